package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/cluster"
	"mumble.social/mumble/internal/eventlog"
	"mumble.social/mumble/internal/fault/lyingdirectory"
	"mumble.social/mumble/internal/fault/lyinghost"
	"mumble.social/mumble/internal/fault/lyingrelay"
	"mumble.social/mumble/internal/fault/tcpproxy"
	"mumble.social/mumble/internal/freeport"
	"mumble.social/mumble/internal/loadgen/transport"
	"mumble.social/mumble/internal/loadgen/workload"
	"mumble.social/mumble/internal/netclient"
	"mumble.social/mumble/internal/plc"
	"mumble.social/mumble/internal/signing"
)

// minRetentionBytes is how much of its stream a lying relay keeps when no replay needs more.
const minRetentionBytes = 512 << 20

// node is a process together with the test tools in front of it.
type node struct {
	*cluster.NodeSpec
	backendURL string // Reaches the process directly.
	relay      *lyingrelay.Relay
	host       *lyinghost.Host
	directory  *lyingdirectory.Directory
	// ownDirectory is the directory as only this host sees it, if the host is to become stale.
	ownDirectory *lyingdirectory.Directory
}

// Installation is the set of test tools around one network.
type Installation struct {
	// RecoveryKey is the user's own rotation key of every migrating account.
	RecoveryKey signing.PrivateKey

	faults  []workload.Fault
	nodes   []*node
	links   *links
	damage  *damage
	network *netclient.Client
	workDir string

	ctx          context.Context // Of the servers; canceled by Close.
	cancel       context.CancelFunc
	servers      errgroup.Group
	reservations []freeport.Reservation
}

// Install starts the tools that a workload's faults need and edits the plan's arguments to use them. The plan's nodes
// have not started yet. The caller calls Close after they have stopped.
func Install(definition *workload.Workload, plan *cluster.Plan) (*Installation, error) {
	i := &Installation{
		RecoveryKey: signing.GenerateK256(), faults: definition.ListFaults(),
		links: &links{}, damage: newDamage(definition.ListFaults()), network: netclient.NewUnguarded(), workDir: filepath.Join(plan.DataDir, "faults"),
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	for _, spec := range plan.Nodes {
		i.nodes = append(i.nodes, &node{NodeSpec: spec, backendURL: spec.URL})
	}
	err := errors.Join(i.checkTargets(), os.RemoveAll(i.workDir))
	for index := 0; err == nil && index < len(i.nodes); index++ {
		err = i.interpose(i.nodes[index], definition)
	}
	if err != nil {
		return nil, errors.Join(err, i.Close())
	}
	return i, nil
}

// requiredRoles gives the role that the targets of a kind of fault must have, if any.
var requiredRoles = map[string]string{
	workload.FaultReplay: cluster.RoleRelay, workload.FaultLyingRelay: cluster.RoleRelay,
	workload.FaultLyingHost: cluster.RoleHost, workload.FaultLyingDirectory: cluster.RoleDirectory,
}

func (i *Installation) checkTargets() error {
	for _, fault := range i.faults {
		matches := matchNodes(i.nodes, fault.Target)
		if fault.Target != "" && len(matches) == 0 {
			return fmt.Errorf("the target %q of fault %s matches no node; names have the form host-0-a, relay-0 or view-0", fault.Target, fault.Kind)
		}
		for _, match := range matches {
			if role := requiredRoles[fault.Kind]; role != "" && match.Role != role {
				return fmt.Errorf("the target %q of fault %s matches %s, which is not a %s", fault.Target, fault.Kind, match.Name, role)
			}
		}
	}
	return nil
}

func (i *Installation) hasFault(kinds ...string) bool {
	return slices.ContainsFunc(i.faults, func(fault workload.Fault) bool { return slices.Contains(kinds, fault.Kind) })
}

func (i *Installation) needsLiar(target *node) bool {
	switch target.Role {
	case cluster.RoleRelay:
		return i.hasFault(workload.FaultReplay, workload.FaultWithhold, workload.FaultLyingRelay, workload.FaultMigrate)
	case cluster.RoleHost:
		return i.hasFault(workload.FaultReplay, workload.FaultWithhold, workload.FaultLyingHost, workload.FaultMigrate)
	case cluster.RoleDirectory:
		return i.hasFault(workload.FaultLyingDirectory)
	}
	return false
}

// interpose builds the chain from a node's public address: a TCP proxy if any link is degraded, a lying server if
// the node's role needs one, and then the process.
func (i *Installation) interpose(target *node, definition *workload.Workload) error {
	if err := i.installOwnDirectory(target, definition); err != nil {
		return err
	}
	needsProxy, needsLiar := i.hasFault(workload.FaultPartition, workload.FaultDelay), i.needsLiar(target)
	if !needsProxy && !needsLiar {
		return nil
	}
	reservation, err := freeport.Reserve()
	if err != nil {
		return err
	}
	i.reservations = append(i.reservations, reservation)
	next := "127.0.0.1:" + reservation.String()
	publicAddress := replaceArgument(target.Args, "--listen", next)
	target.backendURL = "http://" + next

	if needsLiar {
		liar, err := i.newLiar(target, definition.Seed)
		if err != nil {
			return err
		}
		address := publicAddress
		if needsProxy {
			address = "127.0.0.1:0"
		}
		if next, err = i.serveHTTP(address, liar); err != nil || !needsProxy {
			return err
		}
	}
	listener, err := net.Listen("tcp", publicAddress)
	if err != nil {
		return err
	}
	proxy := tcpproxy.Proxy{Backend: next, GetCondition: func(connection tcpproxy.Connection) tcpproxy.Condition {
		return i.links.getCondition(target.Name, connection)
	}}
	i.servers.Go(func() error { proxy.Serve(i.ctx, listener); return nil })
	return nil
}

// replaceArgument sets the value of a flag that args has, and returns the previous value.
func replaceArgument(args []string, flag, value string) (previous string) {
	index := slices.Index(args, flag) + 1
	previous, args[index] = args[index], value
	return previous
}

func (i *Installation) newReverseProxy(backendURL string) http.Handler {
	backend, _ := url.Parse(backendURL) // The plan or this package formatted it.
	return &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(backend)
			request.Out.Host = request.In.Host
		},
		Transport:     i.network.DirectHTTP().Transport,
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
	}
}

func (i *Installation) newLyingDirectory(backendURL string) *lyingdirectory.Directory {
	return lyingdirectory.New(plc.Client{HTTP: i.network.HTTP(), BaseURL: backendURL}, i.newReverseProxy(backendURL))
}

func (i *Installation) newLiar(target *node, seed uint64) (_ http.Handler, err error) {
	switch target.Role {
	case cluster.RoleDirectory:
		target.directory = i.newLyingDirectory(target.backendURL)
		return target.directory, nil
	case cluster.RoleHost:
		target.host = &lyinghost.Host{Upstream: i.newReverseProxy(target.backendURL), OnFetch: i.damage.recordFetch}
		return target.host, nil
	}
	options := eventlog.Options{Dir: filepath.Join(i.workDir, target.Name), RetentionBytes: minRetentionBytes, TailBytes: 64 << 20}
	for _, fault := range i.faults {
		if fault.Kind == workload.FaultReplay && slices.Contains(matchNodes(i.nodes, fault.Target), target) {
			options.RetentionBytes, options.RetentionAge = 0, max(options.RetentionAge, fault.Age+time.Minute)
		}
	}
	target.relay, err = lyingrelay.Open(lyingrelay.Config{
		UpstreamURL: target.backendURL, Log: options, Seed: seed, Fallback: i.newReverseProxy(target.backendURL), Withhold: i.damage.withholdEvent,
	})
	if err != nil {
		return nil, err
	}
	i.servers.Go(func() error { return target.relay.Run(i.ctx) })
	i.servers.Go(func() (err error) {
		for err == nil && transport.Sleep(i.ctx, 5*time.Second) {
			err = target.relay.ApplyRetention()
		}
		return err
	})
	return target.relay, nil
}

// installOwnDirectory lets a host that is to become stale read the directory through a server that can conceal the move.
func (i *Installation) installOwnDirectory(target *node, definition *workload.Workload) error {
	isStaleHost := func(fault workload.Fault) bool {
		if fault.Kind != workload.FaultMigrate || !fault.Stale {
			return false
		}
		class := definition.Population.Classes[definition.Population.FindClass(fault.Class)]
		return target.Service == fmt.Sprintf("%s-%d", cluster.RoleHost, *class.Host)
	}
	if !slices.ContainsFunc(i.faults, isStaleHost) {
		return nil
	}
	if definition.Topology.DirectoryReplicas > 1 {
		return errors.New("a stale migration needs directoryReplicas 1, because the stale host would find the other members")
	}
	target.ownDirectory = i.newLyingDirectory(i.nodes[0].backendURL)
	address, err := i.serveHTTP("127.0.0.1:0", target.ownDirectory)
	replaceArgument(target.Args, "--directory", "http://"+address)
	return err
}

// serveHTTP serves handler until Close, and returns the address at which it listens.
func (i *Installation) serveHTTP(address string, handler http.Handler) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return i.ctx }}
	context.AfterFunc(i.ctx, func() { _ = server.Close() })
	i.servers.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return listener.Addr().String(), nil
}

// Bypass returns the nodes with the URLs that reach them past the test tools. The load generator uses those, so it
// can still ask a node that is cut off from all others.
func (i *Installation) Bypass(nodes []cluster.Node) []cluster.Node {
	direct := slices.Clone(nodes)
	for index := range direct {
		direct[index].URL = i.nodes[index].backendURL
	}
	return direct
}

// Close stops the tools and deletes their files.
func (i *Installation) Close() error {
	i.cancel()
	errs := []error{i.servers.Wait()}
	for _, node := range i.nodes {
		if node.relay != nil {
			errs = append(errs, node.relay.Close())
		}
	}
	for _, reservation := range i.reservations {
		reservation.Release()
	}
	i.network.Close()
	return errors.Join(append(errs, os.RemoveAll(i.workDir))...)
}
