// Package backlog holds the commits that are not live, unverified, and feeds them to the machines as fast as the scheduler
// and the sink allow: fairly by host, then by account. A frame waits in memory, in the spool, or in its relay's log. The
// stored cursors stay behind it, so it needs no durability of its own. See journal/decisions/deferral.md.
package backlog

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/purgetree"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Pipeline verifies and delivers the commits that leave the backlog.
type Pipeline interface {
	NewBatch() repotable.InputBatch
	// ResumeIfDrained is called, with the engine's mutex held, when the backlog of src has shrunk.
	ResumeIfDrained(src *peer.Source)
}

// Backlog has the deferred frames of all sources. The engine's mutex guards it, and is held in every method that does not take a context.
type Backlog struct {
	env      *env.Env
	peers    *peer.Table
	repos    *repotable.Table
	output   *output.Writer
	trees    *purgetree.Table
	pipeline Pipeline
	spool    *spool

	sources map[*peer.Source]*sourceBacklog
	// restored has the frames of an earlier engine. It has no stream, and is not in sources.
	restored *sourceBacklog
	// entries are the repositories with deferred frames, which pin them.
	entries map[*repotable.Entry]struct{}
	// Such a repository is in one of these queues or a prefetcher's, unless a worker has a run
	// of it or its next frame waits for its barrier.
	live, bulk workQueue
	// backgroundWeight is that of the commits that background workers have taken and the sink has not stored, and
	// verifyingWeight the part that is not delivered yet.
	backgroundWeight, verifyingWeight int
	// isThrottled says that the scheduler last limited background work to its guaranteed share.
	isThrottled bool
	// isPaused says that background work waits for late reads.
	isPaused bool
	// promotedCount is the number of background workers whose turn is in the live class.
	promotedCount int
	// prefersBulk alternates background work between the queues.
	prefersBulk bool
}

// sourceBacklog is the part of the backlog that one source has delivered.
type sourceBacklog struct {
	*peer.Source
	deferredCount int
	liveCredit    int             // The number of deferred commits that may still run as live work.
	residentBytes int             // Of the deferred frames that are in memory.
	overflow      []overflowFrame // Those that its reader has yet to write to the spool.

	spoolMutex  sync.Mutex // Keeps concurrent writers from each creating a file. It is taken before the engine's mutex.
	spoolFile   *spoolFile // The one that takes its next frames, or nil.
	spoolFullAt time.Time  // When one of its frames last found no room in the spool.

	// These are for a relay only.
	livePrefetcher, bulkPrefetcher *prefetcher
	backlogCopier                  *copier
	endangeredSeq                  int64 // The frames up to here will be trimmed, and find no room in the spool.
	prefetch                       prefetchState
}

// New returns an empty backlog. retainsSpool leaves the spool's files for the node's next engine.
func New(environment *env.Env, peers *peer.Table, repos *repotable.Table, writer *output.Writer, trees *purgetree.Table, node *daemon.Node, retainsSpool bool) *Backlog {
	return &Backlog{
		env: environment, peers: peers, repos: repos, output: writer, trees: trees, spool: newSpool(environment, writer, node, retainsSpool),
		sources: make(map[*peer.Source]*sourceBacklog), restored: &sourceBacklog{Source: peer.NewSource("spool", nil)}, entries: make(map[*repotable.Entry]struct{}),
		live: workQueue{wake: syncutil.NewSignal()}, bulk: workQueue{wake: syncutil.NewSignal()},
	}
}

// Start spawns the workers, which give their commits to pipeline.
func (d *Backlog) Start(pipeline Pipeline) {
	d.pipeline = pipeline
	for range d.env.ProcessorCount {
		d.env.Spawn(func(ctx context.Context) error { return d.runWorker(ctx, scheduler.Bulk) })
		d.env.Spawn(func(ctx context.Context) error { return d.runWorker(ctx, scheduler.Live) })
	}
}

// Close is called, without the engine's mutex, once its goroutines have exited.
func (d *Backlog) Close() { d.spool.closeFiles() }

// AddSource must precede the first frame of origin.
func (d *Backlog) AddSource(origin *peer.Source) {
	src := &sourceBacklog{Source: origin}
	if d.sources[origin] = src; d.env.Role.ReadsAhead() {
		src.livePrefetcher, src.bulkPrefetcher = d.startPrefetcher(src, false), d.startPrefetcher(src, true)
		src.backlogCopier = &copier{Backlog: d, source: src}
		d.env.Spawn(src.backlogCopier.run)
	}
}

// Add queues a commit behind the others of its repository from origin. It waits until Schedule is called for its span.
func (d *Backlog) Add(origin *peer.Source, entry *repotable.Entry, event *repotable.PeekedEvent, token resumestate.Token, isCatchUp bool) {
	src := d.sources[origin]
	token.Span.PrefetchDelay = src.prefetch.delay
	pending := d.addFrame(src, entry, newDeferredFrame(event, token), isCatchUp)
	if event.ReferencedBytes > 0 {
		return
	}
	if overflow, found := d.selectOverflow(pending); found {
		src.overflow = append(src.overflow, overflow)
	}
}

// Schedule releases the frames of a span that has passed its identity barrier. entries are those that have such frames.
func (d *Backlog) Schedule(span *resumestate.Span, entries []*repotable.Entry) {
	span.HasPassedBarrier = true
	for _, entry := range entries {
		if state := getDeferred(entry); state != nil && state.item == nil {
			d.scheduleRepo(entry)
		}
	}
}

// TakeOverflow returns a function that moves the frames of origin which exceed its memory to the spool, or nil if there
// are none. Its reader calls that without the engine's mutex, before those frames pass their barrier.
func (d *Backlog) TakeOverflow(origin *peer.Source) (write func()) {
	src := d.sources[origin]
	frames := src.overflow
	if src.overflow = nil; len(frames) == 0 {
		return nil
	}
	return func() { d.writeFrames(src, frames) }
}

func (d *Backlog) addFrame(src *sourceBacklog, entry *repotable.Entry, frame deferredFrame, isCatchUp bool) *deferredQueue {
	state := getDeferred(entry)
	if state == nil {
		state = &deferredRepo{}
		d.entries[entry], entry.Deferred, entry.PinCount = struct{}{}, state, entry.PinCount+1
	}
	pending := state.findQueue(src.Source)
	if pending == nil {
		pending = state.addQueue(src)
	}
	if frame.data == nil {
		frame.token.Reduce(d.env.Memory, deferredOverheadBytes)
	}
	pending.highestRev = max(pending.highestRev, frame.rev)
	frame.highestRev = pending.highestRev
	pending.frames.Push(frame)
	hasRestoredFrames := state.findQueue(d.restored.Source) != nil
	startsBacklog := frame.isReference() || src.Health.HasExtensions && hasRestoredFrames
	if pending.isBacklog = pending.isBacklog || startsBacklog; pending.isBacklog {
		src.backlogCopier.addFrame(backlogFrame{entry, pending, pending.removedCount + pending.frames.Len() - 1, frame.seq})
	}
	pending.reservedBytes += frame.token.ByteCount
	src.deferredCount, src.residentBytes = src.deferredCount+1, src.residentBytes+len(frame.data)
	if !isCatchUp && !frame.isBulk() {
		src.liveCredit++
	}
	d.env.Metrics.DeferredCommits.Inc()
	if pending.frames.Len() == 1 { // Only the first frames of the queues decide where a repository waits.
		d.scheduleRepo(entry)
	}
	return pending
}
