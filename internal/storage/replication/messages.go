package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/storage/replication/rollback"
	"mumble.social/mumble/internal/storage/replication/transport"
)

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
	g.mutex.Lock()
	hello := streamHello{announcement: g.buildAnnouncement(), URL: g.config.MemberURL, GroupID: g.groupID}
	g.mutex.Unlock()
	monitored := &transport.MonitoredConn{Conn: conn, Timeout: g.getPeerTimeout()}
	if err := transport.SendJSON(bufio.NewWriter(monitored), hello); err != nil {
		return err
	}
	// The first keepalive confirms that the receiver has registered the stream, and so can fence it.
	if err := monitored.AwaitKeepalive(); err != nil {
		return err
	}
	target.isConnected.Store(true)
	defer target.isConnected.Store(false)
	g.logger.Info("connected to a member", "member", target.url)
	tasks.Go(func() (err error) {
		for err == nil {
			target.keepaliveCount.Add(1)
			err = monitored.AwaitKeepalive()
		}
		return err
	})
	tasks.Go(func() error {
		return target.outbound.consume(ctx, func(_ context.Context, messages []*raftpb.Message) error {
			return transport.WriteMessages(monitored, messages)
		})
	})
	if err = tasks.Wait(); g.lifetime.Err() == nil {
		g.logger.Info("lost the connection to a member", "member", target.url, "error", err)
	}
	return err
}

// receiveMessages delivers one peer's messages to Raft, until the stream fails or a newer one replaces it.
func (g *Group) receiveMessages(ctx context.Context, conn net.Conn) error {
	acknowledged := transport.NewAcknowledgingConn(conn)
	progress := &transport.ProgressReader{Reader: acknowledged, Interval: g.config.ElectionTimeout * ticksPerHeartbeat / ticksPerElection}
	reader := bufio.NewReaderSize(progress, transport.StreamBufferBytes)
	var hello streamHello
	if err := transport.ReceiveJSON(reader, &hello); err != nil {
		return err
	}
	if err := g.noteCaller(hello.URL, hello.GroupID, hello.MembershipIndex); err != nil {
		return err
	}
	var sender *peer
	var streamNumber uint64
	g.updateRaft(func() {
		if hello.GroupID == g.groupID {
			sender = g.addPeer(hello.URL)
			sender.streamCount++
			streamNumber, sender.heardAt = sender.streamCount, time.Now()
			sender.redial.Notify()
			g.mergeAnnouncement(hello.URL, hello.announcement)
			g.broadcastAnnouncement() // The write reveals an idle connection to the sender's previous process.
		}
	})
	if sender == nil {
		return fmt.Errorf("%s is in another group, or this member is not running", hello.URL)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer conn.Close()
		return acknowledged.SendKeepalives(ctx, g.getProbeInterval(), transport.IdleKeepaliveInterval)
	})
	tasks.Go(func() error {
		progress.Reset()
		progress.OnProgress = func() { g.updateRaft(func() { g.substituteHeartbeat(sender, streamNumber) }) }
		return transport.ReadMessages(reader, func(messages []*raftpb.Message) error {
			progress.Reset()
			return g.stepPeerMessages(sender, streamNumber, messages)
		})
	})
	err := tasks.Wait()
	g.updateRaft(func() {
		if sender.streamCount == streamNumber {
			g.suspectMember(deriveMemberID(sender.url))
		}
	})
	return err
}

var errStreamReplaced = errors.New("the stream was replaced, or this member has stopped")

func (g *Group) stepPeerMessages(sender *peer, streamNumber uint64, messages []*raftpb.Message) error {
	err := errStreamReplaced
	g.updateRaft(func() {
		if sender.streamCount != streamNumber {
			return
		}
		err, sender.heardAt = nil, time.Now()
		for _, message := range messages {
			if divergence := g.checkAppend(sender.url, message); divergence != nil {
				g.stop(divergence)
			}
			switch {
			case g.lifetime.Err() != nil:
			case message.GetTo() != g.id || raft.IsLocalMsg(message.GetType()) || !g.admitsMessage(message):
			case message.GetType() == messageAnnouncement:
				g.receiveAnnouncement(sender.url, message)
			case message.GetType() == raftpb.MsgSnap:
				g.requestSnapshot(sender.url, message)
			default:
				g.stepRaft(message)
			}
		}
	})
	return err
}

// substituteHeartbeat stands in for the heartbeats that are queued behind a large message of the leader. Raft treats an
// empty append below the commit index as a delayed duplicate: it restarts the election timeout, and its answer shows the
// leader that this member is active. It requires mutex.
func (g *Group) substituteHeartbeat(sender *peer, streamNumber uint64) {
	if sender.streamCount != streamNumber || g.status.Lead != deriveMemberID(sender.url) || g.status.GetCommit() == 0 {
		return
	}
	sender.heardAt = time.Now()
	// Raft would confirm the committed entries without comparing them.
	if rollback.IsSameTermRange(g.applied.Term, g.status.GetTerm()) {
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(g.status.Lead), To: &g.id, Term: new(g.status.GetTerm())})
	}
}

// sendMessage requires mutex.
func (g *Group) sendMessage(message *raftpb.Message) {
	target := g.peers.byID[message.GetTo()]
	if target == nil || isVoteRequest(message) && !g.canCampaign() || target.outbound.length() >= maxQueuedMessages || g.isRefusedByRecipient(message) {
		return
	}
	if message.GetType() == raftpb.MsgSnap {
		target.snapshotAt = time.Now()
	}
	target.outbound.push(message)
}
