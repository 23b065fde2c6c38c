package fault

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/fault/httpproxy"
	"mumble.social/mumble/internal/testing/fault/lyingdirectory"
	"mumble.social/mumble/internal/testing/fault/lyinghost"
	"mumble.social/mumble/internal/testing/fault/syncgate"
	"mumble.social/mumble/internal/testing/fault/tcpproxy"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// node is a process together with the proxies in front of it.
type node struct {
	cluster.Node
	backendURL string // Reaches the process directly.
	host       *lyinghost.Host
	directory  *lyingdirectory.Directory
	syncs      syncgate.Gate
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
	// controlClient has no timeout, because a call to a lying node lasts as long as the lie.
	controlClient *http.Client
	workDir       string

	ctx          context.Context // Of the servers; canceled by Close.
	cancel       context.CancelFunc
	servers      errgroup.Group
	reservations []freeport.Reservation
}

// remoteKinds lists the faults that need no access to the nodes' processes or ports.
var remoteKinds = []string{workload.FaultReplay, workload.FaultWithhold, workload.FaultMigrate, workload.FaultChangeStatus, workload.FaultRotateKey}

// Attach prepares the faults of a workload on a network that is already running. The caller calls Close.
func Attach(definition *workload.Workload, nodes []cluster.Node) (*Installation, error) {
	for _, fault := range definition.ListFaults() {
		if !slices.Contains(remoteKinds, fault.Kind) {
			return nil, fmt.Errorf("fault %s needs a network that the benchmark starts; with --cluster, the kinds are %v", fault.Kind, remoteKinds)
		}
	}
	return newInstallation(definition, nodes, os.TempDir())
}

// Install starts the proxies that a workload's faults need and edits the plan's arguments to use them. The plan's nodes
// have not started yet. The caller calls Close after they have stopped.
func Install(definition *workload.Workload, plan *cluster.Plan) (*Installation, error) {
	i, err := newInstallation(definition, plan.ListNodes(), plan.DataDir)
	if err != nil {
		return nil, err
	}
	for index, spec := range plan.Nodes {
		if err := i.interpose(i.nodes[index], spec.Args); err != nil {
			return nil, errors.Join(err, i.Close())
		}
	}
	return i, nil
}

func newInstallation(definition *workload.Workload, nodes []cluster.Node, parentDir string) (_ *Installation, err error) {
	i := &Installation{
		RecoveryKey: signing.GenerateK256(), faults: definition.ListFaults(), links: &links{}, damage: newDamage(definition.ListFaults()),
		controlClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
	}
	for _, entry := range nodes {
		i.nodes = append(i.nodes, &node{Node: entry, backendURL: entry.URL})
	}
	if err := errors.Join(i.checkTargets(), i.checkLyingNodes(definition)); err != nil {
		return nil, err
	}
	if i.workDir, err = os.MkdirTemp(parentDir, "faults-"); err != nil {
		return nil, err
	}
	i.network = netclient.NewUnguarded()
	i.ctx, i.cancel = context.WithCancel(context.Background())
	return i, nil
}

func (i *Installation) selectRole(role string) []*node {
	return slices.DeleteFunc(slices.Clone(i.nodes), func(candidate *node) bool { return candidate.Role != role })
}

// findNode returns the first node of a service with the role, whose URL is the service's public URL, or nil.
func (i *Installation) findNode(service, role string) *node {
	index := slices.IndexFunc(i.nodes, func(candidate *node) bool { return candidate.Service == service && candidate.Role == role })
	if index < 0 {
		return nil
	}
	return i.nodes[index]
}

// requiredRoles gives the roles that the targets of a kind of fault may have, if it restricts them.
var requiredRoles = map[string][]string{
	workload.FaultReplay: {cluster.RoleRelay}, workload.FaultLyingRelay: {cluster.RoleRelay},
	workload.FaultLyingHost: {cluster.RoleHost}, workload.FaultLyingDirectory: {cluster.RoleDirectory},
	workload.FaultRestore: {cluster.RoleHost, cluster.RoleDirectory},
}

func (i *Installation) checkTargets() error {
	for _, fault := range i.faults {
		matches := matchNodes(i.nodes, fault.Target)
		if fault.Target != "" && len(matches) == 0 {
			return fmt.Errorf("the target %q of fault %s matches no node; names have the form host-0-a, relay-0 or view-0", fault.Target, fault.Kind)
		}
		if fault.Kind == workload.FaultMigrate && i.findNode(fmt.Sprintf("%s-%d", cluster.RoleHost, fault.ToHost), cluster.RoleHost) == nil {
			return fmt.Errorf("fault %s has toHost=%d, but the network has no such host", fault.Kind, fault.ToHost)
		}
		for _, match := range matches {
			if roles := requiredRoles[fault.Kind]; roles != nil && !slices.Contains(roles, match.Role) {
				return fmt.Errorf("the target %q of fault %s matches %s, which is not a %s", fault.Target, fault.Kind, match.Name, strings.Join(roles, " or "))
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
	case cluster.RoleHost:
		return i.hasFault(workload.FaultReplay, workload.FaultWithhold, workload.FaultLyingHost, workload.FaultMigrate)
	case cluster.RoleDirectory:
		return i.hasFault(workload.FaultLyingDirectory)
	}
	return false
}

// interpose builds the chain from a node's public address: a TCP proxy if any link is degraded, a lying server if
// the node's role needs one, and then the process.
func (i *Installation) interpose(target *node, args []string) error {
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
	publicAddress := replaceArgument(args, "--listen", next)
	target.backendURL = "http://" + next

	if needsLiar {
		address := publicAddress
		if needsProxy {
			address = "127.0.0.1:0"
		}
		if next, err = i.serveHTTP(address, i.newLiar(target)); err != nil || !needsProxy {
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

func (i *Installation) newLiar(target *node) http.Handler {
	upstream := httpproxy.New(target.backendURL, i.network.DirectHTTP().Transport)
	if target.Role == cluster.RoleDirectory {
		target.directory = lyingdirectory.New(plc.Client{HTTP: i.network.HTTP(), BaseURL: target.backendURL}, upstream)
		return target.directory
	}
	target.host = &lyinghost.Host{Upstream: upstream, OnFetch: i.damage.recordFetch}
	return target.host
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

// PrepareThread implements cluster.SupervisorConfig.PrepareThread. Only the syncs of a node whose disk a fault can block
// pass through this process.
func (i *Installation) PrepareThread(name string) error {
	for _, fault := range i.faults {
		for _, target := range matchNodes(i.nodes, fault.Target) {
			if fault.Kind == workload.FaultBlockedDisk && target.Name == name {
				return target.syncs.Attach()
			}
		}
	}
	return nil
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
	err := i.servers.Wait()
	for _, reservation := range i.reservations {
		reservation.Release()
	}
	i.network.Close()
	return errors.Join(err, os.RemoveAll(i.workDir))
}
