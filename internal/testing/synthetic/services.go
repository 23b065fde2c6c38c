package synthetic

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

// serviceGroup owns the goroutines that serve requests. The first that fails cancels the run.
type serviceGroup struct {
	fail    context.CancelCauseFunc
	running sync.WaitGroup
}

func (s *serviceGroup) start(name string, serve func() error) {
	s.running.Go(func() {
		if err := serve(); err != nil {
			s.fail(fmt.Errorf("%s: %w", name, err))
		}
	})
}

func (s *serviceGroup) wait() { s.running.Wait() }

// startServices completes the DID table and starts this machine's synthetic nodes. The directory starts last,
// because a view does not wait for a host that it cannot reach.
func (g *generator) startServices(ctx context.Context, services *serviceGroup) error {
	services.start("peer server", func() error { return g.peers.serve(ctx) })
	var hostURLs []string
	for _, host := range g.Network.Hosts {
		hostURLs = append(hostURLs, host.Members[0].URL)
	}
	g.data, g.hosts = dataset.New(g.definition.Dataset, g.definition.Seed, hostURLs), make([]*server.Host, len(hostURLs))
	waitCtx, cancel := context.WithTimeout(ctx, g.definition.BackfillTimeout)
	defer cancel()
	if err := g.completeTable(waitCtx); err != nil {
		return err
	}
	g.startNodes(ctx, services, cluster.RoleHost, func(node *daemon.Node, index int) (_ daemon.Service, err error) {
		g.hosts[index], err = server.OpenHost(node, g.data, index, g.observeFetch)
		return g.hosts[index], err
	})
	g.startNodes(ctx, services, cluster.RoleRelay, func(node *daemon.Node, _ int) (daemon.Service, error) {
		return server.OpenRelay(node, hostURLs)
	})
	g.Printf("the hosts have signed their first commits")
	g.peers.announce(eventServing, nil)
	for index := range g.share.Count {
		if _, err := g.peers.waitFor(waitCtx, index, eventServing); err != nil {
			return fmt.Errorf("wait for the hosts of generator %d: %w", index+1, err)
		}
	}
	g.startNodes(ctx, services, cluster.RoleDirectory, func(node *daemon.Node, _ int) (daemon.Service, error) {
		return server.OpenDirectory(node, g.data), nil
	})
	return ctx.Err()
}

// completeTable computes this generator's shard of the DID table, and copies the others.
func (g *generator) completeTable(ctx context.Context) error {
	started := time.Now()
	g.Printf("generator %v: computing its part of %d DIDs", g.share, g.data.Accounts)
	if err := g.data.ComputeTableShard(g.share); err != nil {
		return err
	}
	g.peers.announce(eventTable, g.data.GetTableShard(g.share))
	g.Printf("computed after %.1f s", time.Since(started).Seconds())
	for offset := 1; offset < g.share.Count; offset++ {
		other := population.Share{Index: (g.share.Index + offset) % g.share.Count, Count: g.share.Count}
		body, err := g.peers.waitFor(ctx, other.Index, eventTable)
		if err != nil {
			return fmt.Errorf("copy the DIDs of generator %v: %w", other, err)
		}
		if shard := g.data.GetTableShard(other); len(body) != copy(shard, body) || len(body) != len(shard) {
			return fmt.Errorf("generator %v sent %d bytes of DIDs, expected %d; it must have the same workload", other, len(body), len(shard))
		}
	}
	g.data.IndexTable()
	g.Printf("the DID table is complete after %.1f s", time.Since(started).Seconds())
	g.Recorder.Raise("did_table_ms", report.Milliseconds(time.Since(started)))
	return nil
}

// startNodes starts this machine's nodes of one role, and returns when each is open or ctx has ended. open receives
// the node's index among all nodes of the role.
func (g *generator) startNodes(ctx context.Context, services *serviceGroup, role string, open func(*daemon.Node, int) (daemon.Service, error)) {
	for index, node := range (cluster.Manifest{Nodes: g.plan.ListNodes()}).SelectRole(role) {
		if g.plan.FindNode(node.Name).Machine != g.config.Machine {
			continue
		}
		address, _ := url.Parse(node.URL) // The plan built it.
		listenHost := "0.0.0.0"
		if g.config.Machine == cluster.LocalMachine {
			listenHost = "127.0.0.1"
		}
		config := daemon.Config{
			Role: "synthetic-" + role, Listen: net.JoinHostPort(listenHost, address.Port()), DataDir: node.DataDir, PublicURL: node.URL,
			AllowPrivateNetwork: true, AdminTokenFile: g.plan.AdminTokenFile, LogLevel: slog.LevelWarn, LogOutput: g.Progress,
		}
		isOpen := make(chan struct{})
		services.start(node.Name, func() error {
			return daemon.Run(ctx, config, func(environment *daemon.Node) (daemon.Service, error) {
				service, err := open(environment, index)
				if err == nil {
					close(isOpen)
				}
				return service, err
			})
		})
		select {
		case <-isOpen:
		case <-ctx.Done():
		}
	}
}
