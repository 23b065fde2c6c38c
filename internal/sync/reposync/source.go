package reposync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	maxPendingBarriers = 1024

	maxReconnectDelay = 2 * time.Second
	// Another member of a replicated source is tried quickly, for the time that an election takes.
	failoverDelay       = 50 * time.Millisecond
	maxFailoverAttempts = 60
)

var (
	errBanned                  = errors.New("the host is banned")
	errUnrequestedAnnouncement = errors.New("an #announcement replaces a commit that must be sent in full")
)

// ingestion reads the streams, and takes their live inputs through verification and barriers to the machines.
type ingestion struct {
	*core
	verifierWake syncutil.Signal
	// The remaining fields are guarded by core.mu.
	sources map[string]*source
	// firstCopies maps the claimed CID of each commit in the pipeline to its first copy.
	firstCopies map[cid.CID]*input
	verifyQueue verifyQueue
	webBarriers *scheduler.Budget // did:web barriers in progress, by source.
	// initialSeqs has SourceStatus.InitialSeq by URL.
	initialSeqs map[string]int64
}

// source is a subscription: to a relay for a view, or to a host for a relay.
// core.mu guards the fields from cursor on.
type source struct {
	url           string
	host          *host // Nil for a relay.
	wake, resumed syncutil.Signal
	barriers      chan *pendingBarrier // Of pointers, because even an idle source has the whole buffer.
	spoolMutex    sync.Mutex           // Keeps concurrent writers from each creating a file. It is taken before core.mu.

	cursor cursorWindow
	seq    *int64 // The last event received, or nil to subscribe at the live end.
	// subscribedSeq is the highest cursor of any subscription, which FutureCursor does not reset.
	subscribedSeq int64
	isSeqDirty    bool // The source is in writer.dirtySources.
	// resumedSeq is the stored cursor at the start, or nil if there was none or events have been lost since.
	// initialEndSeq is the source's last event at the start, once that is known.
	resumedSeq, initialEndSeq      *int64
	inputBytes                     int // Its part of the memory budget.
	deferredCount                  int
	liveCredit                     int                     // The number of deferred commits that may still run as live work.
	residentBytes                  int                     // Of the deferred frames that are in memory.
	spoolFile                      *spoolFile              // The one that takes its next frames, or nil.
	isPaused                       bool                    // Its reader waits for resumed.
	disconnect                     context.CancelCauseFunc // Ends the current connection attempt.
	unverified                     syncutil.Queue[*input]  // Inputs that wait for a verifier.
	health                         sourceHealth
	livePrefetcher, bulkPrefetcher *prefetcher    // Nil for a host.
	backlogCopier                  *backlogCopier // Nil for a host.
	prefetchFailedAt               time.Time      // When its announced frames were last given up.
	prefetch                       prefetchState
	withholding                    withholdingState
	load                           readerLoad
	delayedAt                      time.Time // When this node last kept it from delivering.
	progress                       delivery.Watermark
	watermarks                     map[repostate.HostID]*delivery.Watermark
	laggingAccounts                map[ids.DID]time.Time // When a relay last delivered a part of their backlog.
	webBarrierCount, webBytes      int
	webDelayedAt                   time.Time       // When one of its did:web barriers last exceeded maxPacedWebTime.
	hostURLs                       map[string]bool // The hosts that a relay has accounts of.
	hasRequestedHosts              bool
}

// hasAppliedBacklog reports whether every event between the stored cursor and the engine's start is finished.
func (src *source) hasAppliedBacklog() bool {
	finishedSeq, _ := strconv.ParseInt(src.cursor.value, 10, 64) // It is empty before the first event.
	return src.resumedSeq != nil && src.initialEndSeq != nil && max(finishedSeq, *src.resumedSeq) >= *src.initialEndSeq
}

// pendingBarrier is the barrier that started after inputs were received.
type pendingBarrier struct {
	ticket   barrierTicket
	inputs   []*input
	span     *cursorSpan  // Nil for a did:web.
	deferred []*repoEntry // Those with deferred frames in span.
}

func (g *ingestion) addSource(sourceURL string, h *host) *source {
	if src := g.sources[sourceURL]; src != nil {
		return src
	}
	src := &source{
		url: sourceURL, host: h, wake: syncutil.NewSignal(), barriers: make(chan *pendingBarrier, maxPendingBarriers),
		cursor: cursorWindow{key: sourcePrefix + sourceURL}, watermarks: make(map[repostate.HostID]*delivery.Watermark), resumed: syncutil.NewSignal(),
	}
	g.sources[sourceURL] = src
	if g.role.ReadsAhead() {
		src.livePrefetcher, src.bulkPrefetcher = g.deferral.startPrefetcher(src, false), g.deferral.startPrefetcher(src, true)
		src.backlogCopier = &backlogCopier{core: g.core, source: src}
		g.spawn(src.backlogCopier.run)
	}
	if h == nil {
		src.laggingAccounts = make(map[ids.DID]time.Time)
		g.spawn(func(ctx context.Context) error { return g.hosts.runHostDiscovery(ctx, src) })
	}
	g.spawn(func(ctx context.Context) error { return g.runSource(ctx, src) })
	g.spawn(func(ctx context.Context) error { return g.passBarriers(ctx, src) })
	return src
}

// runSource keeps a subscription open for ever. Without a stored cursor it starts at the live end,
// and the head audit supplies what came before.
func (g *ingestion) runSource(ctx context.Context, src *source) error {
	seq, err := g.loadSeq(src.cursor.key)
	if err != nil {
		return err
	}
	g.withLock(func() { src.seq, src.resumedSeq = seq, seq })
	for failureCount := 0; ; failureCount++ {
		startedAt := time.Now()
		err := g.subscribe(ctx, src)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if g.noteDisconnection(src, err) && time.Since(startedAt) > maxReconnectDelay {
			failureCount = 0
		}
		if failureCount == 0 {
			g.logger.Warn("subscription ended; retrying", "source", src.url, "error", err)
		}
		delay := syncutil.ComputeRetryDelay(failureCount, maxReconnectDelay)
		if _, memberCount := g.network.SelectMember(src.url); memberCount > 1 && failureCount < maxFailoverAttempts {
			delay = failoverDelay
		}
		if err := syncutil.Sleep(ctx, max(delay, getRetryAfter(err)), src.wake); err != nil {
			return err
		}
	}
}

// subscribe reads one connection until it ends.
func (g *ingestion) subscribe(ctx context.Context, src *source) error {
	ctx, disconnect := context.WithCancelCause(ctx)
	defer disconnect(nil)
	request := stream.Request{URL: src.url, Slots: &g.config.Slots, AcceptsCompression: !netclient.IsLoopbackURL(src.url)}
	request.AcceptsAnnouncements = g.role.ReadsAhead()
	g.mu.Lock()
	err := g.waitForSignal(ctx, src.wake, func() bool { return src.host == nil || !src.host.policy.Banned })
	src.disconnect, request.Cursor = disconnect, src.seq
	if src.seq != nil {
		src.subscribedSeq = max(src.subscribedSeq, *src.seq)
	}
	if src.host != nil {
		defer g.withLock(g.beginExchange(src.host))
	}
	g.mu.Unlock()
	if err != nil {
		return err
	}
	request.OnConnect = func(window *stream.Window) { g.noteConnection(src, window) }
	return stream.Subscribe(ctx, g.network, request, func(frames [][]byte) error { return g.receiveFrames(ctx, src, frames) })
}

func (g *ingestion) noteConnection(src *source, window *stream.Window) {
	g.mu.Lock()
	defer g.mu.Unlock()
	hasBacklog := src.seq != nil && (window == nil || *src.seq < window.LastSeq)
	if src.initialEndSeq == nil && src.seq != nil && window != nil && window.TrimmedSeq <= *src.seq && *src.seq <= window.LastSeq {
		src.initialEndSeq = &window.LastSeq
	}
	if src.seq == nil && window != nil {
		src.seq = new(window.LastSeq)
		g.finish(receipt{span: src.cursor.openSpan(strconv.FormatInt(window.LastSeq, 10))})
		// The next batch must have it, or a restart would begin at the live end again and skip what lies between.
		g.output.cursorsWrittenAt = time.Time{}
		g.output.writerWake.Notify()
	}
	health, now := &src.health, time.Now()
	// Only the first backlog is due to this node. Otherwise a source could postpone the audit for ever by reconnecting.
	if hasBacklog && health.connectedAt.IsZero() {
		src.delayedAt = now
	}
	health.isConnected, health.hasAttempted, health.isRefusing = true, true, false
	health.lastError, health.connectedAt, health.hasExtensions = nil, now, window != nil
	if src.host != nil {
		// A host that was away may have been restored, which its stream need not show.
		src.host.audit.wake.Notify()
		src.host.retryAt = time.Time{}
		src.host.repairWake.Notify()
	}
}

// noteDisconnection reports whether the attempt had connected.
func (g *ingestion) noteDisconnection(src *source, err error) (wasConnected bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	wasConnected = src.health.isConnected
	if wasConnected {
		src.health.disconnectedAt = time.Now()
	}
	src.health.isConnected, src.health.hasAttempted, src.health.lastError = false, true, err
	networkError, isNetworkError := errors.AsType[net.Error](err)
	src.health.isRefusing = !wasConnected && !(isNetworkError && networkError.Timeout())
	if frameError, ok := errors.AsType[*firehose.Error](err); ok && frameError.Name == "FutureCursor" {
		// The source's sequence was reset. A host's new log is short and is what a relay republishes.
		src.seq = nil
		if src.host != nil {
			src.seq = new(int64(0))
		}
		g.noteLostEvents(src, frameError.Name)
	}
	return wasConnected
}

// noteLostEvents starts the audits that find what a source can no longer deliver.
func (g *ingestion) noteLostEvents(src *source, name string) {
	g.logger.Warn("source cannot resume at our cursor; the head audit repairs the difference", "source", src.url, "reason", name)
	g.metrics.cursorLosses.WithLabelValues(name).Inc()
	src.health.eventsLostAt, src.resumedSeq = time.Now(), nil
	for _, h := range g.hosts.byURL {
		if src.host == nil || src.host == h {
			h.audit.wake.Notify()
		}
	}
}

// receivedFrames is a batch of frames of which only the envelopes have been read.
type receivedFrames struct {
	events         []peekedEvent
	firstSeq       int64
	lastSeq        int64
	newestRev      ids.TID
	commitCount    int
	newCommitCount int // Those that admitFrames did not drop as duplicates.
	byteCount      int // The events' claim on the memory budget.
	malformed      []error
	isOutdated     bool
	streamError    error // An error frame, which ends the stream.
}

func (g *ingestion) peekFrames(frames [][]byte) receivedFrames {
	batch := receivedFrames{events: make([]peekedEvent, 0, len(frames))}
	for _, frame := range frames {
		summary, announcedBytes, err := stream.Peek(frame)
		if announcedBytes > 0 && (!g.role.ReadsAhead() || !summary.DID.IsPLC()) {
			err = errUnrequestedAnnouncement
		}
		if summary.Seq > 0 {
			batch.firstSeq, batch.lastSeq = cmp.Or(batch.firstSeq, summary.Seq), summary.Seq
		}
		switch {
		case err != nil:
			batch.malformed = append(batch.malformed, err)
		case summary.Type == firehose.TypeInfo || summary.Type == firehose.TypeError:
			switch event, _ := firehose.Decode(frame); event := event.(type) {
			case *firehose.Info:
				batch.isOutdated = batch.isOutdated || event.Name == "OutdatedCursor"
			case *firehose.Error:
				batch.streamError = fmt.Errorf("the source ended the stream: %w", event)
			}
		case summary.DID != "" && g.config.Slots.Contains(summary.DID.Slot()):
			batch.events = append(batch.events, peekedEvent{summary: summary, frame: frame, announcedBytes: announcedBytes})
			batch.byteCount += len(frame) + inputOverheadBytes
			if summary.Type == firehose.TypeCommit {
				batch.commitCount++
				batch.newestRev = max(batch.newestRev, summary.Rev)
			}
		}
	}
	return batch
}

// noteBatch records what a batch shows about its source.
func (g *ingestion) noteBatch(src *source, batch *receivedFrames, now, wallTime time.Time) {
	src.noteFrames(batch, g.timing, now, wallTime)
	for _, err := range batch.malformed {
		g.reject("", src.url, verify.ReasonMalformedFrame, err.Error())
		g.blameSource(src, verify.ReasonMalformedFrame, now)
	}
	if batch.isOutdated {
		g.noteLostEvents(src, "OutdatedCursor")
	}
	if batch.lastSeq > 0 {
		src.seq = new(batch.lastSeq)
		g.output.noteReceivedSeq(src)
		// A standard source does not say where its backlog ends, and another may lie.
		isAfterStart := wallTime.Sub(batch.newestRev.Time()) < now.Sub(g.startedAt)
		if isAfterStart && (src.initialEndSeq == nil || now.Sub(src.health.connectedAt) > g.timing.InitialBacklogTimeout && *src.initialEndSeq > *src.seq) {
			src.initialEndSeq = src.seq
		}
	}
}
