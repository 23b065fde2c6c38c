// Package replication runs a deterministic state machine on a group of 1, 3 or 5 members, with etcd's Raft over
// Pebble. A command is applied once a majority has it on disk. Only the Raft log is synced on the write path: the
// store and the emitted event log are written lazily, and a restart reproduces their lost tail from the Raft log.
//
// The driver keeps time. Two stages each take all the work that has accumulated: the appender writes the Raft log, and
// the applier runs the state machine. See pipeline.go for the goroutines that run them. They share the Raft node
// under Group.mutex, which is never held during a write to disk or to the network. Exported methods are safe for
// concurrent use. Only the monotonic clock is relied on.
package replication

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/readindex"
	"mumble.social/mumble/internal/storage/replication/stages"
	"mumble.social/mumble/internal/storage/store"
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
	groupID string // Set before Raft starts.
	metrics *metrics

	// lifetime ends when the member stops. Its cause is errStopped or the failure.
	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup
	isStuck  bool // Run returned while a goroutine was blocked in the store.
	signals  taskSignals

	// Each component is declared in the file with its logic, and says which of its fields need mutex.
	pipeline   pipeline
	proposals  proposalQueue
	peers      peerTable
	routing    routing
	election   electionState
	quiescence quiescence
	snapshots  snapshotState
	removal    removalState
	startup    startupState
	witness    diskWitness
	rollbacks  rollbackState
	diskSpace  diskSpace
	archiver   *archiver

	// These repeat state that mutex protects, for the paths that take no lock.
	isLeading atomic.Bool // Whether leadership is set.
	// isSoleLeader is true while this member leads a group with no other voter, and so can read without a barrier.
	isSoleLeader  atomic.Bool
	formatVersion atomic.Int64 // As of applied.

	logWriteMutex   sync.Mutex // Held by the writer of the Raft log, once Raft has started.
	membershipMutex sync.Mutex // Serializes this member's changes of membership.

	mutex       sync.Mutex
	changed     chan struct{} // Closed when the status, applied, leadership or proposals change; nil without waiters.
	raft        *raft.RawNode // Nil until the member has recovered, and after it stops.
	clock       *raftClock
	status      raft.BasicStatus
	leadership  *leadership // Nil unless this member accepts proposals.
	reads       readindex.Queue
	lastID      entryID // The last entry of the log, durable or not.
	committedID entryID // The last entry that this member committed as leader.
	applied     position
	membership  membership // As of applied.
}

// taskSignals wake the tasks of Run.
type taskSignals struct {
	driver, maintenance, eventWriter, drainer, rollbackWriter, spaceRecovery syncutil.Signal
}

func newTaskSignals() taskSignals {
	return taskSignals{syncutil.NewSignal(), syncutil.NewSignal(), syncutil.NewSignal(), syncutil.NewSignal(), syncutil.NewSignal(), syncutil.NewSignal()}
}

// Open loads the member's state from node.DataDir, calls machine.Reload and registers the group's routes.
// Commands are applied only while Run runs.
func Open(node *daemon.Node, config Config, machine StateMachine) (*Group, error) {
	config = config.applyDefaults(node.PublicURL)
	if err := config.validate(); err != nil {
		return nil, err
	}
	// From here on, the log can receive commands of the latest version.
	if err := node.MigrateFormat(DirectoryName, make([]daemon.Migration, len(config.Migrations))...); err != nil {
		return nil, err
	}
	g := &Group{
		node: node, logger: node.Logger, config: config, machine: machine, id: standaloneID,
		signals: newTaskSignals(), pipeline: pipeline{Scheduler: stages.NewScheduler[applyTask]()}, reads: readindex.NewQueue(),
		peers:   peerTable{byID: make(map[uint64]*peer), announcements: make(map[uint64]announcement), spareOffers: make(map[string]time.Time)},
		startup: startupState{err: errors.New("this member is starting"), callerURLs: make(map[string]bool)},
	}
	g.diskSpace.entryRoomBytes = unlimitedBytes
	g.lifetime, g.stop = context.WithCancelCause(context.Background())
	var err error
	if g.replica, err = openReplica(node.FS, node.FS.PathJoin(node.DataDir, DirectoryName), config, node.Logger, g.stop); err != nil {
		return nil, err
	}
	g.trimCtx = g.lifetime
	if err := g.initialize(); err != nil {
		return nil, errors.Join(err, g.closeFiles())
	}
	return g, nil
}

func (g *Group) initialize() error {
	g.openArchiver()
	g.metrics = registerMetrics(g)
	err := g.checkMigrationCount(g.initial.Position.MigrationCount)
	if err == nil {
		err = errors.Join(g.checkDivergenceFile(), g.loadState(g.initial), g.witness.generations.load(g.fs, g.directory),
			readJSONFile(g.fs, g.fs.PathJoin(g.directory, rollbacksFileName), &g.rollbacks.record),
			readJSONFile(g.fs, g.fs.PathJoin(g.directory, runFileName), &g.archiver.run.file))
		g.rollbacks.saved = g.rollbacks.record
	}
	switch {
	case err != nil:
	case len(g.config.Members) > 0:
		g.id = deriveMemberID(g.config.MemberURL)
		err = g.registerPeerRoutes()
	case g.membership.GroupID != "":
		err = fmt.Errorf("%s belongs to the group of %v; pass --member, --member-url and --group-secret-file",
			g.node.DataDir, g.membership.listVoterURLs())
	case g.applied.Index == 0 && g.archiver.log == nil:
		err = g.writeInitialState(membership{})
	}
	if err != nil {
		return err
	}
	g.registerAdminRoutes()
	if err := g.machine.Reload(g.db); err != nil {
		return fmt.Errorf("load state: %w", err)
	}
	if g.hasEventCommands.Load() {
		if err := g.replayEventCommands(); err != nil {
			return fmt.Errorf("replay the logs: %w", err)
		}
		g.witness.eventSeq = g.events.LastSeq()
	}
	if g.witness.Witness, err = g.node.OpenWitness(DirectoryName, g.getWitnessPosition()); g.id != standaloneID {
		g.witness.eventSeq = 0
		g.hasEventCommands.Store(false)
	}
	return err
}

// writeInitialState durably stores a membership before Raft starts. A new history starts at index 1, so that a member
// with an empty disk always gets a snapshot, which has the membership. It needs no migration.
func (g *Group) writeInitialState(initial membership) error {
	state := storedState{Position: g.applied, Membership: g.membership.withMembersOf(initial)}
	// A member can get its snapshot before the log of a restore is applied, and must not look like a replaced one.
	state.Membership.Service = *g.archiver.service.Load()
	isNew := state.Position.Index == 0
	if isNew {
		if g.events.AppendedSeq() > 0 {
			return fmt.Errorf("%s holds part of a group's snapshot; empty it, or let it rejoin that group", g.node.DataDir)
		}
		state.Position.Index, state.Position.Term, state.Position.MigrationCount = 1, 1, int64(len(g.config.Migrations))
		if g.archiver.log != nil {
			state.Membership.Service = serviceState{ID: cryptorand.Text(), IsNew: true, Incarnation: 1}
		}
	}
	batch := g.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(writePosition(batch, state.Position), writeMembership(batch, state.Membership)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	if err := g.flushStore(g.lifetime); err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var err error
	if isNew {
		err = g.log.AlignWithStore(entryID{Term: 1, Index: 1})
	}
	return errors.Join(err, g.loadState(state))
}

// Run takes part in the group until ctx is canceled, which returns nil, or until storage or the state machine fails.
func (g *Group) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { g.stop(errStopped) })()
	g.startTask(g.runDriver)
	for range pipelineWorkerCount {
		g.startTask(g.runWorker)
	}
	g.startTask(g.runMaintenance)
	g.startTask(g.runEventWriter)
	g.startTask(g.runRollbackWriter)
	g.startTask(g.runMigrations)
	g.startTask(g.runErasure)
	g.startTask(g.runDiskWatch)
	g.startTask(g.runSpaceRecovery)
	if g.recent != nil {
		g.startTask(g.runDrainer)
	}
	if g.archiver.log != nil {
		g.startTask(g.runArchiver)
		g.startTask(g.watchRecord)
		g.startTask(g.watchPauses)
	}
	if g.routing.forwarder != nil {
		g.startTask(g.routing.forwarder.Run)
		g.startTask(g.runReplacements)
		g.startTask(g.archiveMembers)
	}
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
	isClean := errors.Is(context.Cause(g.lifetime), errStopped)
	if isClean && g.node.Disk.CheckBuffer(0) == nil { // The flush would otherwise wait for space.
		ctx, cancel := activetime.WithTimeout(context.Background(), stallTimeout)
		defer cancel()
		if err = g.flushStore(ctx); errors.Is(err, context.DeadlineExceeded) {
			g.logger.Warn("the store was not flushed in time, so the next start may replay the Raft log", "timeout", stallTimeout)
			err = nil
		}
	}
	if isClean || errors.Is(context.Cause(g.lifetime), logarchive.ErrSuperseded) {
		err = errors.Join(err, g.leaveArchive(isClean && err == nil))
	}
	return errors.Join(err, g.closeFiles(), g.witness.Close())
}

// Reader returns this member's store, which must not be closed. Call ReadBarrier first for a linearizable read.
func (g *Group) Reader() pebble.Reader {
	return g.getDatabase()
}

// View is store.View for this member's store.
func (g *Group) View(key []byte, visit func(value []byte) error) (found bool, err error) {
	if overlay := g.overlay; overlay != nil {
		return overlay.View(key, visit)
	}
	return store.View(g.db, key, visit)
}

// Events returns the log of emitted events, for reading only. It holds only committed events. A follower's log can be
// behind the leader's, so call ReadBarrier before concluding that a cursor is in the future.
func (g *Group) Events() *eventlog.Log {
	return g.events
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

// buildConfState requires mutex, as do CountMembers and isSoleVoter.
func (g *Group) buildConfState() *raftpb.ConfState {
	if g.id == standaloneID {
		return &raftpb.ConfState{Voters: []uint64{standaloneID}}
	}
	return g.membership.buildConfState()
}

// CountMembers returns the size of the group as this member knows it.
func (g *Group) CountMembers() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.countMembers()
}

// ListMemberURLs returns the voters as this member knows them. A standalone member lists itself.
func (g *Group) ListMemberURLs() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.id == standaloneID {
		return []string{g.config.MemberURL}
	}
	return g.membership.listVoterURLs()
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
