// Package replication runs a deterministic state machine on a group of 1, 3 or 5 members, with etcd's Raft over
// Pebble. A command is applied once a majority has it on disk. The Raft log is the only fsync on the write path: the
// store and the emitted event log are written lazily, and a restart reproduces their lost tail from the Raft log.
//
// Three goroutines form a pipeline, each taking all the work that has accumulated: the driver proposes commands and
// keeps time, the appender writes the Raft log, and the applier runs the state machine. They share the Raft node
// under Group.mutex, which is never held during a write to disk or to the network. Exported methods are safe for
// concurrent use. Only the monotonic clock is read.
package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/daemon"
	"mumble.social/mumble/internal/eventlog"
)

// stallTimeout bounds the wait for goroutines after a failure. Pebble blocks writes for as long as flushes fail.
const stallTimeout = 10 * time.Second

var errStopped = errors.New("the member has stopped")

// Group is this process's member of a replicated group. It implements daemon.Service, daemon.Replicated and
// daemon.Drainer. A node has at most one.
type Group struct {
	*replica
	node    *daemon.Node
	logger  *slog.Logger
	config  Config
	machine StateMachine
	id      uint64
	metrics *metrics

	// lifetime ends when the member stops. Its cause is errStopped or the failure.
	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup
	isStuck  bool // Run returned while a goroutine was blocked in the store.

	driverSignal signal
	appendQueue  *workQueue[*raftpb.Message]
	applyQueue   *workQueue[applyTask]
	// isSoleLeader is true while this member leads a group with no other voter, and so can read without a barrier.
	isSoleLeader atomic.Bool

	mutex      sync.Mutex
	changed    chan struct{} // Closed when a field below changes; nil without waiters.
	raft       *raft.RawNode // Nil until the member has recovered, and after it stops.
	status     raft.BasicStatus
	statusAt   time.Time // When status.Lead or status.RaftState last changed.
	lastID     entryID   // The last entry of the log, durable or not.
	applied    position
	membership membership
	leadership *leadership // Nil unless this member accepts proposals.
	isDraining bool
	proposals  proposalQueue
	reads      readQueue
}

// Open loads the member's state from node.DataDir, calls machine.Reload and registers the group's routes.
// Commands are applied only while Run runs.
func Open(node *daemon.Node, config Config, machine StateMachine) (*Group, error) {
	config = config.applyDefaults(node.PublicURL)
	if err := config.validate(); err != nil {
		return nil, err
	}
	g := &Group{
		node: node, logger: node.Logger, config: config, machine: machine, id: standaloneID,
		driverSignal: newSignal(), appendQueue: newWorkQueue[*raftpb.Message](), applyQueue: newWorkQueue[applyTask](),
		reads: readQueue{lastID: rand.Uint64() >> 1}, // No response to an earlier process matches a request of this one.
	}
	g.lifetime, g.stop = context.WithCancelCause(context.Background())
	var err error
	if g.replica, err = openReplica(node.FS, node.DataDir, config, node.Logger, g.stop); err != nil {
		return nil, err
	}
	if err := g.initialize(); err != nil {
		return nil, errors.Join(err, g.closeFiles())
	}
	return g, nil
}

func (g *Group) initialize() error {
	g.applied, g.membership, g.lastID = g.initial.Position, g.initial.Membership, g.log.getLastID()
	g.metrics = registerMetrics(g)
	if err := g.machine.Reload(g.db); err != nil {
		return fmt.Errorf("load state: %w", err)
	}
	return nil
}

// Run takes part in the group until ctx is canceled, which returns nil, or until storage or the state machine fails.
func (g *Group) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { g.stop(errStopped) })()
	g.startTask(g.runDriver)
	g.startTask(func(ctx context.Context) error { return g.appendQueue.consume(ctx, g.appendMessages) })
	g.startTask(func(ctx context.Context) error { return g.applyQueue.consume(ctx, g.applyTasks) })
	g.startTask(g.runMaintenance)
	<-g.lifetime.Done()
	g.stopRaft()

	exited := make(chan struct{})
	go func() {
		g.tasks.Wait()
		close(exited)
	}()
	failure := context.Cause(g.lifetime)
	if errors.Is(failure, errStopped) {
		<-exited
		return nil
	}
	select {
	case <-exited:
	case <-time.After(stallTimeout):
		g.isStuck = true
	}
	return failure
}

// startTask runs task until the member stops. An error stops the member.
func (g *Group) startTask(task func(context.Context) error) {
	g.tasks.Go(func() {
		if err := task(g.lifetime); err != nil {
			g.stop(err)
		}
	})
}

// Close flushes the store, so that the next start has nothing to replay, and closes the files.
// Every snapshot and iterator must be closed first.
func (g *Group) Close() error {
	if g.isStuck {
		return errors.New("the store was not closed, because a write to it is blocked")
	}
	g.stop(errStopped)
	var err error
	if errors.Is(context.Cause(g.lifetime), errStopped) {
		ctx, cancel := context.WithTimeout(context.Background(), stallTimeout)
		defer cancel()
		err = g.flushStore(ctx)
	}
	return errors.Join(err, g.closeFiles())
}

// Reader returns this member's store, which must not be closed. Call ReadBarrier first for a linearizable read.
func (g *Group) Reader() pebble.Reader {
	return g.db
}

// Events returns the log of emitted events, for reading only. It holds only committed events. A follower's log can be
// behind the leader's, so call ReadBarrier before concluding that a cursor is in the future.
func (g *Group) Events() *eventlog.Log {
	return g.events
}

// WaitForSeq blocks until this member's store includes the effects of the event with the given sequence number.
func (g *Group) WaitForSeq(ctx context.Context, seq int64) error {
	return g.waitUntil(ctx, func() bool { return g.applied.EmittedSeq >= seq })
}

// waitUntil blocks until condition, which runs under mutex, is true. It returns ErrNoLeader if the member stops.
func (g *Group) waitUntil(ctx context.Context, condition func() bool) error {
	for g.lifetime.Err() == nil {
		g.mutex.Lock()
		if condition() {
			g.mutex.Unlock()
			return nil
		}
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mutex.Unlock()
		select {
		case <-changed:
		case <-g.lifetime.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return ErrNoLeader
}

// notifyWaiters requires mutex.
func (g *Group) notifyWaiters() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// buildConfState requires mutex, as do countMembers and isSoleVoter.
func (g *Group) buildConfState() *raftpb.ConfState {
	if g.id == standaloneID {
		return &raftpb.ConfState{Voters: []uint64{standaloneID}}
	}
	return g.membership.buildConfState()
}

func (g *Group) countMembers() int {
	return max(len(g.membership.Members), 1)
}

func (g *Group) isSoleVoter() bool {
	for _, member := range g.membership.Members {
		if member.IsLearner == (member.URL == g.config.MemberURL) {
			return false
		}
	}
	return g.id == standaloneID || len(g.membership.Members) > 0
}
