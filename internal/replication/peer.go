package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"mumble.social/mumble/internal/netclient"
	"mumble.social/mumble/internal/replication/tunnel"
)

// Routes of the tunnels between members.
const (
	messagesPath = "/_group/messages"
	statusPath   = "/_group/status"
	snapshotPath = "/_group/snapshot"
	forwardPath  = "/_group/forward"
)

const (
	// maxQueuedMessages bounds a peer's queue; Raft's flow control bounds the entries in it. Overflow is dropped.
	maxQueuedMessages = 4 * maxInflightAppends
	// keepaliveInterval is how often the receiver of a message stream proves that the connection works.
	keepaliveInterval = 500 * time.Millisecond
	maxRedialDelay    = time.Second
)

// peer is another member. Group.mutex protects the fields after redial.
type peer struct {
	url      string
	outbound *workQueue[*raftpb.Message]
	redial   signal // Ends the delay before the next connection attempt.
	cancel   context.CancelFunc

	streamCount   uint64    // Numbers the inbound streams. Only the newest may deliver messages.
	heardAt       time.Time // When its last message arrived.
	downloadCount int       // Snapshot downloads in progress.
	snapshotAt    time.Time // When it was last offered a snapshot or was downloading one.
}

// streamHello starts a stream of Raft messages.
type streamHello struct {
	URL     string `json:"url"`
	GroupID string `json:"groupId"`
}

func (g *Group) registerPeerRoutes() (err error) {
	if g.tunnels, err = tunnel.NewEndpoint(g.node.Network, g.config.Secret); err != nil {
		return err
	}
	g.forwarder = newForwarder(g)
	for path, serve := range map[string]func(context.Context, net.Conn) error{
		messagesPath: g.receiveMessages, statusPath: g.serveStatus, snapshotPath: g.serveSnapshot, forwardPath: g.forwarder.serveTunnel,
	} {
		g.node.Router.HandleFunc("GET "+path, g.tunnels.NewHandler(func(ctx context.Context, conn net.Conn) {
			if err := serve(ctx, conn); err != nil {
				g.logger.Debug("connection from a member ended", "path", path, "error", err)
			}
		}))
	}
	g.node.Router.AddResponseHeaders(g.setResponseHeaders)
	return nil
}

func (g *Group) setResponseHeaders(header http.Header) {
	if current := g.advertised.Load(); current != nil && current.members[0] != "" {
		header[netclient.MembersHeader] = current.members
		if current.leader[0] != "" {
			header[netclient.LeaderHeader] = current.leader
		}
	}
}

// getPeerTimeout returns how long a working connection may be silent, or take to open.
func (g *Group) getPeerTimeout() time.Duration {
	return 2*keepaliveInterval + 3*g.config.ElectionTimeout
}

// dialPeer returns a tunnel that is closed when ctx ends. The caller must end ctx.
func (g *Group) dialPeer(ctx context.Context, url, path string) (net.Conn, error) {
	dialCtx, cancel := context.WithTimeout(ctx, g.getPeerTimeout())
	defer cancel()
	conn, err := g.tunnels.Dial(dialCtx, url, path)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// addPeer returns the peer at url, and starts its sender if it is new. It requires mutex and a running Raft node.
func (g *Group) addPeer(url string) *peer {
	id := deriveMemberID(url)
	if g.peers[id] == nil {
		ctx, cancel := context.WithCancel(g.lifetime)
		added := &peer{url: url, outbound: newWorkQueue[*raftpb.Message](), redial: newSignal(), cancel: cancel}
		g.peers[id] = added
		g.tasks.Go(func() { g.runSender(ctx, added) })
	}
	return g.peers[id]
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

// removeFormerPeers forgets the peers that are not members and have been silent. It requires mutex.
func (g *Group) removeFormerPeers() {
	for id, former := range g.peers {
		if _, isMember := g.membership.findMember(id); !isMember && time.Since(former.heardAt) > streamIdleTimeout {
			former.cancel()
			former.streamCount++
			delete(g.peers, id)
		}
	}
}

// runSender keeps a stream of messages open to target, until ctx ends. Messages are dropped while there is none.
func (g *Group) runSender(ctx context.Context, target *peer) {
	var delay time.Duration
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := g.streamMessages(ctx, target)
		g.logger.Debug("connection to a member ended", "member", target.url, "error", err)
		target.outbound.takeAll()
		g.updateRaft(func() { g.raft.ReportUnreachable(deriveMemberID(target.url)) })
		if time.Since(startedAt) > maxRedialDelay {
			delay = 0
		}
		delay = min(2*delay+10*time.Millisecond, maxRedialDelay)
		select {
		case <-ctx.Done():
		case <-target.redial:
		case <-time.After(delay):
		}
	}
}

func (g *Group) streamMessages(ctx context.Context, target *peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	conn, err := g.dialPeer(ctx, target.url, messagesPath)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(conn, streamBufferBytes)
	if err := sendJSON(writer, streamHello{URL: g.config.MemberURL, GroupID: g.groupID}); err != nil {
		return err
	}
	// The first keepalive confirms that the receiver has registered the stream, and so can fence it.
	if err := g.awaitKeepalive(conn); err != nil {
		return err
	}
	tasks.Go(func() (err error) {
		for err == nil {
			err = g.awaitKeepalive(conn)
		}
		return err
	})
	tasks.Go(func() error {
		return target.outbound.consume(ctx, func(_ context.Context, messages []*raftpb.Message) error {
			return writeMessages(writer, messages)
		})
	})
	return tasks.Wait()
}

func (g *Group) awaitKeepalive(conn net.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(g.getPeerTimeout())); err != nil {
		return err
	}
	_, err := conn.Read(make([]byte, 1))
	return err
}

func writeMessages(writer *bufio.Writer, messages []*raftpb.Message) (err error) {
	var encoded []byte
	for _, message := range messages {
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded[:0], message); err != nil {
			return err
		}
		_ = writeFrame(writer, encoded)
	}
	return writer.Flush()
}

// receiveMessages delivers one peer's messages to Raft, until the stream fails or a newer one replaces it.
func (g *Group) receiveMessages(ctx context.Context, conn net.Conn) error {
	reader := bufio.NewReaderSize(conn, streamBufferBytes)
	var hello streamHello
	if err := receiveJSON(reader, &hello); err != nil {
		return err
	}
	var sender *peer
	var streamNumber uint64
	g.updateRaft(func() {
		if hello.GroupID == g.groupID {
			sender = g.addPeer(hello.URL)
			sender.streamCount++
			streamNumber, sender.heardAt = sender.streamCount, time.Now()
			sender.redial.notify()
		}
	})
	if sender == nil {
		return fmt.Errorf("%s is in another group, or this member is not running", hello.URL)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer conn.Close()
		return sendKeepalives(ctx, conn)
	})
	tasks.Go(func() error { return g.deliverMessages(reader, sender, streamNumber) })
	err := tasks.Wait()
	g.updateRaft(func() {
		if sender.streamCount == streamNumber {
			g.suspectMember(deriveMemberID(sender.url))
		}
	})
	return err
}

func sendKeepalives(ctx context.Context, conn net.Conn) error {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for {
		if _, err := conn.Write([]byte{0}); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func (g *Group) deliverMessages(reader *bufio.Reader, sender *peer, streamNumber uint64) error {
	var frame []byte
	var messages []*raftpb.Message
	for {
		var err error
		if frame, err = readFrame(reader, frame); err != nil {
			return err
		}
		message := new(raftpb.Message)
		if err := proto.Unmarshal(frame, message); err != nil {
			return err
		}
		if messages = append(messages, message); hasBufferedFrame(reader) {
			continue
		}
		if !g.stepPeerMessages(sender, streamNumber, messages) {
			return errors.New("the stream was replaced, or this member has stopped")
		}
		clear(messages)
		messages = messages[:0]
		if cap(frame) > 2*maxMessageBytes {
			frame = nil
		}
	}
}

func (g *Group) stepPeerMessages(sender *peer, streamNumber uint64, messages []*raftpb.Message) (isCurrent bool) {
	g.updateRaft(func() {
		if isCurrent = sender.streamCount == streamNumber; !isCurrent {
			return
		}
		sender.heardAt = time.Now()
		for _, message := range messages {
			switch {
			case message.GetTo() != g.id || raft.IsLocalMsg(message.GetType()) || !g.admitsMessage(message):
			case message.GetType() == raftpb.MsgSnap:
				g.requestSnapshot(sender.url, message)
			default:
				g.stepRaft(message)
			}
		}
	})
	return isCurrent
}

// sendMessage requires mutex.
func (g *Group) sendMessage(message *raftpb.Message) {
	target := g.peers[message.GetTo()]
	if target == nil || isVoteRequest(message) && !g.canCampaign() || target.outbound.length() >= maxQueuedMessages {
		return
	}
	if message.GetType() == raftpb.MsgSnap {
		target.snapshotAt = time.Now()
	}
	target.outbound.push(message)
}
