package alerts

import (
	"context"
	"errors"
	"net"
	"net/url"
	"sync"
	"testing"

	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view"
)

const cacheBytes = 32 << 20

// network has a directory, a host of three members with an archive, a relay, a mirror and a view.
type network struct {
	directory *identitytest.Directory
	host      *replicationtest.Cluster[*host.Host]
	relay     *daemontest.Instance[*relay.Relay]
	mirror    *daemontest.Instance[*relay.Mirror]
	view      *daemontest.Instance[*view.View]
	archive   *objectstoretest.Faulty
	disk      *diskspacetest.Disk // The relay's.
	links     links
	alice     *hosttest.Account
}

func startNetwork(t *testing.T) *network {
	n := &network{directory: identitytest.Start(t)}
	n.host = replicationtest.New(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		return host.Open(node, host.Config{
			DirectoryURL: n.directory.URL, RelayURLs: []string{n.relay.URL}, ViewURL: n.view.URL,
			OpenSignup: true, DisableRateLimits: true, CacheBytes: cacheBytes, Replication: config,
		})
	})
	n.relay = daemontest.New(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: n.directory.URL, HostURLs: []string{n.host.URL}, CacheBytes: cacheBytes})
	})
	n.mirror = daemontest.New(t, "mirror", func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: n.relay.URL})
	})
	n.view = daemontest.New(t, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: n.directory.URL, Relays: []string{n.relay.URL}, CacheBytes: cacheBytes})
	})
	location, store := archivetest.NewFaultyLocation()
	n.archive, n.disk = store, diskspacetest.NewDisk(n.relay.Config.DataDir, 100<<30)
	for _, member := range n.host.Members {
		member.Config.Archive, member.Config.Dial = location, n.links.newDialer(getAddress(member.URL))
	}
	for _, config := range []*daemon.Config{&n.mirror.Config, &n.view.Config, &n.host.Members[0].Config, &n.host.Members[1].Config, &n.host.Members[2].Config} {
		config.FS = diskspacetest.NewDisk(config.DataDir, 100<<30) // The machine's own disk may be low.
	}
	n.relay.Config.FS = n.disk
	n.relay.Start()
	n.host.Start()
	n.mirror.Start()
	n.view.Start()
	n.mirror.WaitUntilReady()
	n.view.WaitUntilReady()
	n.alice = hosttest.Wrap(t, n.host.Members[0]).CreateAccount("alice")
	return n
}

func (n *network) listNodeURLs() []string {
	return []string{n.directory.URL, n.host.Members[0].URL, n.host.Members[1].URL, n.host.Members[2].URL, n.relay.URL, n.mirror.URL, n.view.URL}
}

func getAddress(nodeURL string) string {
	parsed, _ := url.Parse(nodeURL) // It is that of a daemontest.Instance.
	return parsed.Host
}

// links can cut the connections of the host's members, which Prometheus still reaches.
type links struct {
	mutex       sync.Mutex
	cutPorts    sync.Map
	connections []link
}

type link struct {
	net.Conn
	ports [2]string
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address) // The dialer reports an invalid address.
	return port
}

func (l *links) isCut(ports [2]string) bool {
	_, isSourceCut := l.cutPorts.Load(ports[0])
	_, isTargetCut := l.cutPorts.Load(ports[1])
	return isSourceCut || isTargetCut
}

func (l *links) newDialer(source string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, target string) (net.Conn, error) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		ports := [2]string{getPort(source), getPort(target)}
		if l.isCut(ports) {
			return nil, errors.New("the link is cut")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, target)
		if err == nil {
			l.connections = append(l.connections, link{conn, ports})
		}
		return conn, err
	}
}

func (l *links) cutOff(nodeURL string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cutPorts.Store(getPort(getAddress(nodeURL)), true)
	for _, connection := range l.connections {
		if l.isCut(connection.ports) {
			_ = connection.Close() // Its user may have closed it.
		}
	}
}
