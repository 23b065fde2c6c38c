package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/blocksource"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	maxReconnectDelay = 2 * time.Second
	// A host that has been down for long is tried after this part of its outage. It requests a crawl when it returns.
	outageDivisor, maxOutageDelay = 30, time.Minute
	// Another member of a replicated source is tried quickly, for the time that an election takes.
	failoverDelay       = 50 * time.Millisecond
	maxFailoverAttempts = 60
	// maxLanedSources bounds the memory of stream.Request.Lanes.
	maxLanedSources = 16
)

var (
	errUnrequestedAnnouncement = errors.New("an #announcement replaces a commit that must be sent in full")
)

// runSource keeps a subscription open for ever. Without a stored cursor it starts at the live end,
// and the head audit supplies what came before.
func (g *Pipeline) runSource(ctx context.Context, src *subscription) error {
	seq, err := g.env.LoadSeq(src.Cursor.Key)
	if err != nil {
		return err
	}
	events, err := g.loadIdentityEvents(src, seq)
	if err != nil {
		return err
	}
	g.env.WithLock(func() { src.Seq, src.ResumedSeq, src.identityEvents = seq, seq, events })
	for failureCount, failingSince := 0, time.Now(); ; failureCount++ {
		startedAt := time.Now()
		err := g.subscribe(ctx, src)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if g.recordDisconnection(src, err) && time.Since(startedAt) > maxReconnectDelay {
			failureCount, failingSince = 0, time.Now()
		}
		if failureCount == 0 {
			g.env.Logger.Warn("subscription ended; retrying", "source", src.URL, "error", err)
		}
		delay := syncutil.ComputeRetryDelay(failureCount, maxReconnectDelay)
		if _, memberCount := g.env.Network.SelectMember(src.URL); memberCount > 1 && failureCount < maxFailoverAttempts {
			delay = failoverDelay
		} else if src.Host != nil {
			delay = max(delay, min(time.Since(failingSince)/outageDivisor, maxOutageDelay))
		}
		if err := syncutil.Sleep(ctx, max(delay, hostclient.GetRetryAfter(err)), src.Wake); err != nil {
			return err
		}
	}
}

// subscribe reads one connection until it ends.
func (g *Pipeline) subscribe(ctx context.Context, src *subscription) error {
	ctx, disconnect := context.WithCancelCause(ctx)
	defer disconnect(nil)
	request := stream.Request{URL: src.URL, Slots: &g.env.Slots, AcceptsCompression: !netclient.IsLoopbackURL(src.URL)}
	if request.AcceptsCompression {
		request.Lanes = g.lanes
	}
	if request.AcceptsSlowKeepalives = g.env.Role.SubscribesToHosts(); g.env.Selection != nil {
		request.Filter = g.env.Selection // An announcement would not show the collections of its commit.
	} else if g.env.Role.ReadsAhead() {
		request.AcceptsAnnouncements, request.AcceptsProvisional, request.AcceptsPackedProofs, request.Blocks = true, true, true, src.blockSwitch
	}
	g.env.Lock()
	err := g.env.WaitForSignal(ctx, src.Wake, func() bool { return src.Host == nil || !src.Host.Policy.Banned })
	src.Disconnect, request.Cursor = disconnect, src.Seq
	if src.Seq != nil {
		src.SubscribedSeq = max(src.SubscribedSeq, *src.Seq)
	}
	if src.Host != nil {
		defer g.env.WithLock(g.peers.BeginExchange(src.Host))
	}
	g.env.Unlock()
	if err != nil {
		return err
	}
	request.OnConnect = func(window *stream.Window) { g.recordConnection(src, window) }
	return stream.Subscribe(ctx, g.env.Network, request, func(frames [][]byte) error { return g.receiveFrames(ctx, src, frames) })
}

func (g *Pipeline) recordConnection(src *subscription, window *stream.Window) {
	g.env.Lock()
	defer g.env.Unlock()
	health, now := &src.Health, time.Now()
	if src.Seq == nil && health.HasAttempted { // The first listing covers the time before the first attempt.
		health.LiveStartAt = now
	}
	hasBacklog := src.Seq != nil && (window == nil || *src.Seq < window.LastSeq)
	if src.InitialEndSeq == nil && src.Seq != nil && window != nil && window.TrimmedSeq <= *src.Seq && *src.Seq <= window.LastSeq {
		src.InitialEndSeq = &window.LastSeq
	}
	if src.Seq == nil && window != nil {
		src.Seq = new(window.LastSeq)
		g.output.Finish(resumestate.Token{Span: src.Cursor.OpenSpan(strconv.FormatInt(window.LastSeq, 10))})
		// The next batch must have it, or a restart would begin at the live end again and skip what lies between.
		g.output.StoreCursorsNow()
	}
	// Only the first backlog is due to this node. Otherwise a source could postpone the audit for ever by reconnecting.
	if hasBacklog && health.ConnectedAt.IsZero() {
		src.DelayedAt = now
	}
	health.IsConnected, health.HasAttempted, health.IsRefusing = true, true, false
	health.LastError, health.ConnectedAt, health.HasExtensions = nil, now, window != nil
	if src.Host != nil {
		// A host that was away may have been restored, which its stream need not show.
		src.Host.Audit.Wake.Notify()
		src.Host.Repairs.RetryAt = time.Time{}
		src.Host.Repairs.Wake.Notify()
	}
}

// recordDisconnection reports whether the attempt had connected.
func (g *Pipeline) recordDisconnection(src *subscription, err error) (wasConnected bool) {
	g.env.Lock()
	defer g.env.Unlock()
	wasConnected = src.Health.IsConnected
	if wasConnected {
		src.Health.DisconnectedAt = time.Now()
	}
	src.Health.IsConnected, src.Health.HasAttempted, src.Health.LastError = false, true, err
	if wasConnected {
		g.SelectBlockSources(time.Now())
	}
	networkError, isNetworkError := errors.AsType[net.Error](err)
	src.Health.IsRefusing = !wasConnected && !(isNetworkError && networkError.Timeout())
	if frameError, ok := errors.AsType[*firehose.Error](err); ok && frameError.Name == "FutureCursor" {
		// The source's sequence was reset. A host's new log is short and is what a relay republishes.
		src.Seq = nil
		if src.Host != nil {
			src.Seq = new(int64(0))
		}
		g.recordLostEvents(src, frameError.Name)
	}
	return wasConnected
}

// SelectBlockSources is called once in each TickInterval. The engine's mutex is held.
func (g *Pipeline) SelectBlockSources(now time.Time) {
	relays := make([]*blocksource.Relay, len(g.env.Relays))
	for index, relayURL := range g.env.Relays {
		src := g.peers.Sources[relayURL]
		relays[index], src.Blocks.IsConnected = &src.Blocks, src.Health.IsConnected
	}
	g.blockSelector.Update(relays, now)
	for _, relayURL := range g.env.Relays {
		src := g.findSubscription(g.peers.Sources[relayURL])
		src.blockSwitch.Set(!src.Blocks.OnlyAnnounces)
	}
}

// recordLostEvents starts the audits that find what a source can no longer deliver.
func (g *Pipeline) recordLostEvents(src *subscription, name string) {
	g.env.Logger.Warn("source cannot resume at our cursor; the head audit repairs the difference", "source", src.URL, "reason", name)
	g.env.Metrics.CursorLosses.WithLabelValues(name).Inc()
	src.Health.EventsLostAt, src.ResumedSeq = time.Now(), nil
	for _, h := range g.peers.ByURL {
		if src.Host == nil || src.Host == h {
			h.Audit.Wake.Notify()
		}
	}
}

// receivedFrames is a batch of frames of which only the envelopes have been read.
type receivedFrames struct {
	events         []repotable.PeekedEvent
	firstSeq       int64
	lastSeq        int64
	newestRev      ids.TID
	commitCount    int
	newCommitCount int // Those that admitFrames did not drop as duplicates or as unselected.
	byteCount      int // The events' reservation of the memory budget.
	malformed      []error
	isOutdated     bool
	streamError    error // An error frame, which ends the stream.
}

func (g *Pipeline) peekFrames(frames [][]byte) receivedFrames {
	batch := receivedFrames{events: make([]repotable.PeekedEvent, 0, len(frames))}
	for _, frame := range frames {
		summary, referencedBytes, err := stream.Peek(frame)
		if referencedBytes > 0 && (!g.env.Role.ReadsAhead() || !summary.DID.IsPLC()) {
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
		case summary.DID != "" && g.env.Slots.Contains(summary.DID.Slot()):
			batch.events = append(batch.events, repotable.PeekedEvent{Summary: summary, Frame: frame, ReferencedBytes: referencedBytes})
			batch.byteCount += len(frame) + inputOverheadBytes
			if summary.Type == firehose.TypeCommit {
				batch.commitCount++
				batch.newestRev = max(batch.newestRev, summary.Rev)
			}
		}
	}
	return batch
}

// markProvisional finds the commits that repeat the seq before them.
func (b *receivedFrames) markProvisional(previousSeq int64) {
	for index := range b.events {
		event := &b.events[index]
		event.IsProvisional, previousSeq = event.Summary.Seq == previousSeq, event.Summary.Seq
	}
}

// recordBatch records what a batch shows about its source.
func (g *Pipeline) recordBatch(src *subscription, batch *receivedFrames, now, wallTime time.Time) {
	if batch.commitCount > 0 {
		src.RecordFrames(batch.newestRev, g.env.Timing, now, wallTime)
	}
	for _, err := range batch.malformed {
		g.peers.Reject("", src.URL, verify.ReasonMalformedFrame, err.Error())
		g.peers.PenalizeSource(src.Source, verify.ReasonMalformedFrame, now)
	}
	if batch.isOutdated {
		g.recordLostEvents(src, "OutdatedCursor")
	}
	if batch.lastSeq > 0 {
		src.Seq = new(batch.lastSeq)
		g.recordReceivedSeq(src)
		// A standard source does not say where its backlog ends, and another may lie.
		isAfterStart := wallTime.Sub(batch.newestRev.Time()) < now.Sub(g.env.StartedAt)
		if isAfterStart && (src.InitialEndSeq == nil || now.Sub(src.Health.ConnectedAt) > g.env.Timing.InitialBacklogTimeout && *src.InitialEndSeq > *src.Seq) {
			src.InitialEndSeq = src.Seq
		}
	}
}
