package replication

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/forward"
	"mumble.social/mumble/internal/storage/replication/transport"
)

// Routes of the tunnels between members.
const (
	messagesPath = "/_group/messages"
	statusPath   = "/_group/status"
	snapshotPath = "/_group/snapshot"
)

const (
	// maxQueuedMessages bounds a peer's queue; Raft's flow control bounds the entries in it. Overflow is dropped.
	maxQueuedMessages = 4 * maxInflightAppends
	maxRedialDelay    = time.Second
)

// peerTable is what this member knows of the other nodes. Group.mutex protects the fields after tunnels.
type peerTable struct {
	tunnels *transport.Endpoint // Nil for a standalone member.

	byID            map[uint64]*peer
	announcements   map[uint64]announcement // The last one of each other member, by ID.
	spareOffers     map[string]time.Time    // When each spare last offered itself, by URL.
	replicatedIndex uint64                  // Every member has the entries up to this index, as a leader last announced.
}

// peer is another member. Group.mutex protects the fields after redial.
type peer struct {
	url            string
	addedAt        time.Time
	forwardedCount atomic.Int64 // Requests forwarded to it that are in progress.
	keepaliveCount atomic.Int64 // Keepalives received from it.
	isConnected    atomic.Bool  // It acknowledges the stream of messages to it.
	outbound       *workQueue[*raftpb.Message]
	redial         syncutil.Signal // Ends the delay before the next connection attempt.
	cancel         context.CancelFunc

	streamCount   uint64    // Numbers the inbound streams. Only the newest may deliver messages.
	heardAt       time.Time // When its last message arrived.
	downloadCount int       // Snapshot downloads in progress.
	snapshotAt    time.Time // When it was last offered a snapshot or was downloading one.
	probedAt      time.Time // When a heartbeat response from it was last admitted in StateProbe.
	handoverAt    time.Time // When it was last asked to take over the leadership.
}

// streamHello starts a stream of Raft messages.
type streamHello struct {
	announcement
	URL     string `json:"url"`
	GroupID string `json:"groupId"`
}

func (g *Group) registerPeerRoutes() (err error) {
	if g.peers.tunnels, err = transport.NewEndpoint(g.node.Network, g.config.Secret, g.config.AcceptedSecret); err != nil {
		return err
	}
	g.routing.forwarder = forward.New(g.lifetime, g.node.Router, g.peers.tunnels, g.getPeerTimeout(), g.logger)
	for path, serve := range map[string]func(context.Context, net.Conn) error{
		messagesPath: g.receiveMessages, statusPath: g.serveStatus, snapshotPath: g.serveSnapshot, forward.Path: g.routing.forwarder.ServeTunnel,
		forward.SmallWritesPath: g.routing.forwarder.ServeSmallWrites,
	} {
		g.node.Router.HandleFunc("GET "+path, g.peers.tunnels.NewHandler(func(ctx context.Context, conn net.Conn) {
			if err := serve(ctx, conn); err != nil {
				g.logger.Debug("connection from a member ended", "path", path, "error", err)
			}
		}))
	}
	g.node.Router.AddResponseHeaders(g.setResponseHeaders)
	g.node.Router.AddGuard(g.checkServiceNames)
	return nil
}

func (g *Group) setResponseHeaders(header http.Header) {
	if current := g.routing.advertised.Load(); current != nil && current.members[0] != "" {
		header[netclient.MembersHeader], header[netclient.ServiceHeader] = current.members, current.service
		if current.leader[0] != "" {
			header[netclient.LeaderHeader] = current.leader
		}
	}
}

// getPeerTimeout returns how long a working connection may be silent, or take to open.
func (g *Group) getPeerTimeout() time.Duration {
	return 2*g.getProbeInterval() + 3*g.config.ElectionTimeout
}

// dialPeer returns a tunnel that is closed when ctx ends. The caller must end ctx.
func (g *Group) dialPeer(ctx context.Context, url, path string) (net.Conn, error) {
	dialCtx, cancel := activetime.WithTimeout(ctx, g.getPeerTimeout())
	defer cancel()
	conn, err := g.peers.tunnels.Dial(dialCtx, url, path)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// addPeer returns the peer at url, and starts its sender if it is new. It requires mutex and a running Raft node.
func (g *Group) addPeer(url string) *peer {
	id := deriveMemberID(url)
	if g.peers.byID[id] == nil {
		ctx, cancel := context.WithCancel(g.lifetime)
		added := &peer{url: url, addedAt: time.Now(), outbound: newWorkQueue[*raftpb.Message](), redial: syncutil.NewSignal(), cancel: cancel}
		g.peers.byID[id] = added
		g.tasks.Go(func() { g.runSender(ctx, added) })
	}
	return g.peers.byID[id]
}

// connectMembers makes the members peers, even followers, so that an election does not wait for handshakes.
// It requires mutex.
func (g *Group) connectMembers() {
	for _, member := range g.membership.Members {
		if member.URL != g.config.MemberURL {
			g.addPeer(member.URL)
		}
	}
}

// countConnectedVoters includes this member. It requires mutex.
func (g *Group) countConnectedVoters() (count int64) {
	if g.id == standaloneID {
		return 1
	}
	for _, url := range g.membership.listVoterURLs() {
		if voter := g.peers.byID[deriveMemberID(url)]; url == g.config.MemberURL || voter != nil && voter.isConnected.Load() {
			count++
		}
	}
	return count
}

// removeFormerPeers forgets the peers that are not members and have been silent. It requires mutex.
func (g *Group) removeFormerPeers() {
	for id, former := range g.peers.byID {
		if _, isMember := g.membership.findMember(id); !isMember && time.Since(former.heardAt) > transport.StreamIdleTimeout {
			former.cancel()
			former.streamCount++
			delete(g.peers.byID, id)
		}
	}
}
