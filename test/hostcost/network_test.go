// Package hostcost measures the whole-process CPU time and the latency of one host's writes. It runs a directory and
// the host's members as processes, with one subscriber and no relay or view. See journal/decisions/host-cost-per-commit.md.
//
//	go build -o mumble ./cmd/mumble
//	go test ./test/hostcost -bench . -benchtime 1x -timeout 0 -binary $PWD/mumble -data-dir DIR
package hostcost

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/sync/stream"
)

var (
	binaryPath     = flag.String("binary", "", "`path` of the mumble program")
	dataDirectory  = flag.String("data-dir", "", "`directory` that keeps the population between runs (default: a temporary one)")
	accountCount   = flag.Int("accounts", 1_000_000, "accounts of a new population")
	memberCount    = flag.Int("members", 1, "members of the host")
	processorCount = flag.Int("processors", 4, "GOMAXPROCS of each member")
	cacheBytes     = flag.String("cache-bytes", "512MiB", "--cache-bytes of each member")
	warmup         = flag.Duration("warmup", 10*time.Second, "time under load before a measurement")
	duration       = flag.Duration("duration", 30*time.Second, "time of a measurement")
)

const requestTimeout = 30 * time.Second

// network is a running directory and host.
type network struct {
	*testing.B
	directory  string
	supervisor *cluster.Supervisor
	members    []cluster.Node
	clients    []*fasthttp.HostClient // Parallel to members.
	nextClient atomic.Uint32

	frameCount, frameBytes atomic.Int64
}

func startNetwork(b *testing.B) *network {
	if *binaryPath == "" {
		b.Skip("-binary is not set")
	}
	n := &network{B: b, directory: cmp.Or(*dataDirectory, b.TempDir())}
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views, topology.BasePort = 1, *memberCount, 1, 0, 0
	topology.Args = map[string][]string{cluster.RoleHost: {"--retention-bytes", "256MiB", "--cache-bytes", *cacheBytes}}
	if *archiveCommits != "" {
		topology.Args[cluster.RoleHost] = append(topology.Args[cluster.RoleHost], "--archive-commits", *archiveCommits)
	}
	plan, err := cluster.NewPlan(topology, cluster.Options{DataDir: n.directory, Archive: selectArchive(b)})
	n.check(err)
	b.Cleanup(plan.Release)
	plan.Nodes = slices.DeleteFunc(plan.Nodes, func(node *cluster.NodeSpec) bool { return node.Role == cluster.RoleRelay })
	for _, node := range plan.Nodes {
		if index := slices.Index(node.Args, "--relay"); index >= 0 {
			node.Args = slices.Delete(node.Args, index, index+2)
		}
		node.Env = slices.DeleteFunc(node.Env, func(variable string) bool { return strings.HasPrefix(variable, "MUMBLE_RELAY=") })
		node.Env = append(node.Env, fmt.Sprint("GOMAXPROCS=", *processorCount))
	}
	n.supervisor, err = cluster.StartSupervisor(plan, cluster.SupervisorConfig{Binary: *binaryPath})
	n.check(err)
	b.Cleanup(n.supervisor.Close)
	n.check(n.supervisor.WaitUntilReady(b.Context()))
	n.members = n.supervisor.Manifest().SelectRole(cluster.RoleHost)
	for _, member := range n.members {
		n.clients = append(n.clients, &fasthttp.HostClient{Addr: strings.TrimPrefix(member.URL, "http://"), MaxConns: 1 << 15})
	}
	return n
}

func (n *network) check(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// subscribe counts the frames of the host's stream until the benchmark ends.
func (n *network) subscribe() {
	client := netclient.NewUnguarded()
	var subscriber sync.WaitGroup
	subscriber.Go(func() {
		err := stream.Subscribe(n.Context(), client, stream.Request{URL: n.members[0].URL}, func(frames [][]byte) error {
			for _, frame := range frames {
				n.frameCount.Add(1)
				n.frameBytes.Add(int64(len(frame)))
			}
			return nil
		})
		if n.Context().Err() == nil {
			n.Errorf("the subscription ended: %v", err)
		}
	})
	n.Cleanup(func() {
		subscriber.Wait()
		client.Close()
	})
}

// callProcedure posts body to the next member in turn, and returns a copy of the response.
func (n *network) callProcedure(nsid, token string, body []byte) ([]byte, error) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	index := int(n.nextClient.Add(1)) % len(n.clients)
	request.SetRequestURI(n.members[index].URL + "/xrpc/" + nsid)
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetContentType("application/json")
	request.Header.Set("Authorization", "Bearer "+token)
	request.SetBodyRaw(body)
	if err := n.clients[index].DoTimeout(request, response, requestTimeout); err != nil {
		return nil, err
	}
	if response.StatusCode() != http.StatusOK {
		return nil, fmt.Errorf("%s: status %d: %s", nsid, response.StatusCode(), response.Body())
	}
	return slices.Clone(response.Body()), nil
}

// sumMetric adds up a metric over the members.
func (n *network) sumMetric(ctx context.Context, name string) (sum float64) {
	for _, member := range n.members {
		metrics, err := scrape.Fetch(ctx, http.DefaultClient, member.URL)
		n.check(err)
		sum += metrics.Sum(name)
	}
	return sum
}

func (n *network) readCPUMicroseconds() float64 {
	return 1e6 * n.sumMetric(n.Context(), "process_cpu_seconds_total")
}
