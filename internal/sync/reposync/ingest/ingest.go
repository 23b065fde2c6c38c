// Package ingest reads the streams, and takes each event to its repository's state machine:
//
//	subscription.go  keeps a connection open, and reads the envelopes of a batch of frames
//	admission.go     drops duplicates, starts the identity barrier, and gives bulk and late commits to the backlog
//	verifier.go      checks the frames with package verify, while the barrier is in progress
//	barrier.go       waits for the barriers
//	delivery.go      compares the result with the identity after the barrier, and calls the machine
package ingest

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/blocksource"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/stream"
)

// Backlog takes the commits that must give way to others. See backlog.Backlog for its methods.
type Backlog interface {
	Add(src *peer.Source, entry *repotable.Entry, event *repotable.PeekedEvent, token resumestate.Token, isCatchUp bool)
	TakeOverflow(src *peer.Source) (write func())
	Schedule(span *resumestate.Span, entries []*repotable.Entry)
	HasCommit(entry *repotable.Entry, rev ids.TID, commit cid.CID, now time.Time) bool
	MustQueue(src *peer.Source, entry *repotable.Entry) bool
	IsFull(src *peer.Source, entry *repotable.Entry) bool
	IsCongested() bool
	GetResidentBytes(src *peer.Source) int
}

// Pipeline has the subscriptions, and the live inputs between a socket and a machine. The engine's mutex guards it.
type Pipeline struct {
	env     *env.Env
	peers   *peer.Table
	repos   *repotable.Table
	output  *output.Writer
	limiter *accountlimit.Limiter
	backlog Backlog

	subscriptions map[*peer.Source]*subscription
	// firstCopies maps the claimed CID of each commit in the pipeline to its first copy.
	firstCopies   map[cid.CID]*repotable.Input
	verifyQueue   verifyQueue
	verifierWake  syncutil.Signal
	barriers      barrierQueue // Of all sources, in order of admission.
	forwarded     []stream.ProvisionalCommit
	blockSelector blocksource.Selector
	WebBarriers   *scheduler.Budget // did:web barriers in progress, by source.
	lanes         *scheduler.Budget // The further connections of distant streams.
	initialSeqs   map[string]int64  // See GetInitialSeq. It is keyed by URL.
	dirtySources  []*subscription   // Those whose seq is in no batch yet.
}

// subscription is the reader of one source, and its inputs that wait.
type subscription struct {
	*peer.Source
	confirmations barrierQueue                     // Its batches whose accounts need a request each.
	unverified    syncutil.Queue[*repotable.Input] // Inputs that wait for a verifier.
	isPaused      bool                             // Its reader waits for resumed.
	resumed       syncutil.Signal
	blockSwitch   *stream.BlockSwitch
	isSeqDirty    bool // It is in Pipeline.dirtySources.

	identityEvents identityEvents

	webBarrierCount, webBytes int
	webDelayedAt              time.Time // When one of its did:web barriers last exceeded MaxPacedWebTime.
}

// New returns a pipeline without sources.
func New(environment *env.Env, peers *peer.Table, repos *repotable.Table, writer *output.Writer, limiter *accountlimit.Limiter, deferred Backlog) (*Pipeline, error) {
	g := &Pipeline{
		env: environment, peers: peers, repos: repos, output: writer, limiter: limiter, backlog: deferred,
		subscriptions: make(map[*peer.Source]*subscription), firstCopies: make(map[cid.CID]*repotable.Input),
		verifierWake: syncutil.NewSignal(), barriers: barrierQueue{wake: syncutil.NewSignal()}, WebBarriers: scheduler.NewBudget(maxWebBarriers),
		lanes: scheduler.NewBudget(maxLanedSources * stream.MaxLanes),
	}
	return g, g.loadInitialSeqs()
}

// Start spawns the tasks that serve all sources. The engine's mutex is held.
func (g *Pipeline) Start() {
	g.env.Identities.SetReadObserver(g.observeReadStart)
	g.env.Spawn(g.passBarriers)
	for range g.env.ProcessorCount {
		g.env.Spawn(g.runVerifier)
	}
}

// Subscribe spawns the reader of origin. The engine's mutex is held.
func (g *Pipeline) Subscribe(origin *peer.Source) {
	src := g.findSubscription(origin)
	src.confirmations.wake = syncutil.NewSignal()
	g.env.Spawn(func(ctx context.Context) error { return g.runSource(ctx, src) })
	g.env.Spawn(func(ctx context.Context) error { return g.confirmAccounts(ctx, src) })
}

// findSubscription also accepts the source of restored frames, which has no reader.
func (g *Pipeline) findSubscription(origin *peer.Source) *subscription {
	src := g.subscriptions[origin]
	if src == nil {
		src = &subscription{Source: origin, resumed: syncutil.NewSignal(), blockSwitch: stream.NewBlockSwitch()}
		g.subscriptions[origin] = src
	}
	return src
}

// NewBatch implements backlog.Pipeline.
func (g *Pipeline) NewBatch() repotable.InputBatch {
	v := g.newVerifier()
	if g.env.Role.StoresRecords() { // A relay's backlog has only bulk commits, and the excess of busy accounts.
		v.batchFactor = g.getMaxBatchFactor()
	}
	return v
}

// ResumeIfDrained implements backlog.Pipeline.
func (g *Pipeline) ResumeIfDrained(src *peer.Source) { g.resumeIfDrained(g.findSubscription(src)) }

// QueueStatus is the state of one source's reader.
type QueueStatus struct {
	UnverifiedCount int  // Inputs that wait for a verifier.
	IsPaused        bool // The source is not read until fewer wait.
}

// GetQueueStatus describes the reader of origin. The engine's mutex is held.
func (g *Pipeline) GetQueueStatus(origin *peer.Source) QueueStatus {
	src := g.findSubscription(origin)
	return QueueStatus{UnverifiedCount: src.unverified.Len(), IsPaused: src.isPaused}
}

// CountLiveCommits returns the number of distinct commits between admission and delivery. The engine's mutex is held.
func (g *Pipeline) CountLiveCommits() int { return len(g.firstCopies) }
