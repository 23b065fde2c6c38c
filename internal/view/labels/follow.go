package labels

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	resolveTimeout = 5 * time.Second
	// maxKeyAge bounds how long a superseded key stays in use.
	maxKeyAge = time.Second
	// minResolveInterval bounds the requests that forged labels can cause.
	minResolveInterval = 200 * time.Millisecond
	// connectionLifetime bounds how long a superseded URL stays in use.
	connectionLifetime = 10 * time.Minute
	// The protocol does not mark the end of the history. A stream is taken to have reached it once it has
	// delivered a label that was created during the connection, or has been silent, for longer in a backfill, and passes checkEnd.
	backfillSilence, resumeSilence = 5 * time.Second, time.Second
	maxClockSkew                   = 5 * time.Minute
	minRetryDelay, maxRetryDelay   = 100 * time.Millisecond, 10 * time.Second
	// labelsPerTurn take about a millisecond to verify.
	labelsPerTurn = 32
)

const subscribeMethod = "com.atproto.label.subscribeLabels"

var (
	// errStreamSilent ends a subscription that may have delivered the whole history.
	errStreamSilent = errors.New("the stream is silent")
	// errHistorySilent replaces it while the subscription's historyCheck is pending.
	errHistorySilent = errors.New("the stream is silent before the event at the stored cursor")
)

// labeler follows one label stream into its table. It has one subscription at a time, and repeats each one
// that is refused, because a labeler may limit their number or rate.
type labeler struct {
	*table
	did      ids.DID
	node     *daemon.Node
	logger   *slog.Logger
	resolver *identity.Resolver
	// isStarting is true until this process has received the labels that it missed, or startTimer has expired.
	isStarting atomic.Bool
	startTimer *activetime.Timer
	openedAt   time.Time
	isDefault  bool
	// isFull is true while the stream is stopped at the size limit.
	isFull    atomic.Bool
	connected prometheus.Gauge
	results   *prometheus.CounterVec

	// Only run uses these fields.
	service     identity.Service
	resolvedAt  time.Time // When the request for service began.
	resolutions *rate.Limiter
	// hasReachedEnd is true once this process has read the stream to its end.
	hasReachedEnd bool
	// For silentDuration in all, no subscription has delivered an event after silentCursor.
	silentDuration time.Duration
	silentCursor   int64
	// isRereading is true from a change of the history until the stream has caught up.
	isRereading bool
	// wasCursorAccepted is true from a successful checkStoredCursor until the next attempt to subscribe.
	wasCursorAccepted bool
	reconciliation    reconciliation
}

// needsEndCheck reports whether the stream may have a backlog, whose end is still to be found.
func (l *labeler) needsEndCheck() bool { return !l.hasReachedEnd || !l.isComplete() || l.isRereading }

// isComplete reports whether the node has every label up to its cursor, and can receive more.
func (l *labeler) isComplete() bool { return l.progress.Load().HasCaughtUp }

// run reconnects until ctx is canceled.
func (l *labeler) run(ctx context.Context) {
	l.startTimer.Reset(maxStartDelay)
	defer l.startTimer.Stop()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		start := time.Now()
		err := l.followStream(ctx)
		l.connected.Set(0)
		if errors.Is(err, errStreamSilent) {
			delay, err = minRetryDelay, l.checkEnd(ctx)
		} else if errors.Is(err, errHistorySilent) {
			if delay, err = minRetryDelay, l.checkStoredCursor(ctx); err == nil && l.needsEndCheck() {
				err = l.checkEnd(ctx)
			}
		}
		// A node that has never had the labels of an optional labeler does not wait for them.
		if err != nil && !l.isDefault && !l.isComplete() {
			l.isStarting.Store(false)
		}
		if errors.Is(err, errTableFull) {
			l.isFull.Store(true)
			l.isStarting.Store(false)
		}
		if err != nil && ctx.Err() == nil && time.Since(start) < connectionLifetime {
			l.logger.Warn("label stream failed", "error", err)
		}
		if time.Since(start) > maxRetryDelay {
			delay = minRetryDelay
		}
		if syncutil.Sleep(ctx, delay, nil) != nil {
			return
		}
	}
}

// markCaughtUp records that the table has the labeler's whole history.
func (l *labeler) markCaughtUp() error {
	state := l.progress.Load().streamState
	state.HasCaughtUp = true
	if err := l.applyLabels(nil, state); err != nil {
		return err
	}
	l.hasReachedEnd, l.isRereading = true, false
	l.isFull.Store(false)
	l.isStarting.Store(false)
	return nil
}

func (l *labeler) resolveService(ctx context.Context) error {
	if err := l.resolutions.Wait(ctx); err != nil {
		return err
	}
	ctx, cancel := activetime.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	l.resolvedAt = time.Now()
	service, err := l.resolver.ResolveService(ctx, l.did, "atproto_labeler")
	if l.service = service; err == nil && !service.LabelKey.Defined() {
		return fmt.Errorf("the DID document of %s has no supported key #atproto_label", l.did)
	}
	return err
}

// followStream applies the frames of one connection. It never returns nil.
func (l *labeler) followStream(ctx context.Context) error {
	wasCursorAccepted := l.wasCursorAccepted
	l.wasCursorAccepted = false
	if err := l.resolveService(ctx); err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithTimeout(ctx, connectionLifetime)
	defer cancel()
	history := l.newHistoryCheck()
	batches, ended, connectedAt := make(chan [][]byte), make(chan error, 1), l.node.Now().UnixMicro()
	sendBatch := func(frames [][]byte) error {
		select {
		case batches <- slices.Clone(frames):
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	request := stream.Request{
		URL: l.service.URL, NSID: subscribeMethod, Cursor: new(history.cursor),
		OnConnect: func(*stream.Window) { _ = sendBatch(nil) }, // The next read reports a cancellation.
	}
	reader.Go(func() { ended <- stream.Subscribe(ctx, l.node.Network, request, sendBatch) })
	var silence <-chan struct{} // Nil before the connection, and once it has caught up.
	stopSilence := context.CancelFunc(func() {})
	defer func() { stopSilence() }()
	for keyChecks := time.Tick(maxKeyAge); ; {
		select {
		case <-keyChecks:
			if err := l.checkRefusal(ctx); err != nil {
				return err
			} else if err := l.reconcileTakedowns(ctx); err != nil {
				return err
			}
		case err := <-ended:
			return err
		case frames := <-batches:
			l.connected.Set(1)
			frames, err := l.checkHistory(&history, frames)
			if err != nil {
				return err
			}
			lastCreatedAt, err := l.applyFrames(ctx, frames)
			if err != nil {
				return err
			}
			if lastCreatedAt != 0 && l.isDefault && time.Since(l.openedAt) < maxCatchUpDuration {
				l.startTimer.Reset(maxStartDelay)
			}
			switch stopSilence(); {
			case history.isPending && !wasCursorAccepted:
				silence, stopSilence = l.startSilenceTimer()
			case !l.needsEndCheck():
				silence = nil
			case lastCreatedAt < connectedAt || lastCreatedAt > l.node.Now().Add(maxClockSkew).UnixMicro():
				silence, stopSilence = l.startSilenceTimer()
			default:
				if silence, err = nil, l.markCaughtUp(); err != nil {
					return err
				}
			}
		case <-silence:
			if history.isPending {
				return errHistorySilent
			}
			return errStreamSilent
		}
	}
}

func (l *labeler) getSilenceTimeout() time.Duration {
	if l.isComplete() {
		return resumeSilence
	}
	return backfillSilence
}

func (l *labeler) startSilenceTimer() (elapsed <-chan struct{}, stop context.CancelFunc) {
	ctx, stop := activetime.WithTimeout(context.Background(), l.getSilenceTimeout())
	return ctx.Done(), stop
}

// applyFrames returns the creation time of the last valid label, or zero.
func (l *labeler) applyFrames(ctx context.Context, frames [][]byte) (lastCreatedAt int64, err error) {
	next := l.progress.Load().streamState
	encoded, streamErr := l.decodeFrames(frames, &next)
	var valid, forged []label
	if len(encoded) > 0 {
		if valid, forged, err = l.selectValidLabels(ctx, encoded); err != nil {
			return 0, err
		}
	}
	l.addRefusal(&next.Refusal, forged)
	if len(valid) > 0 {
		lastCreatedAt = valid[len(valid)-1].getTime("cts")
	}
	return lastCreatedAt, errors.Join(l.applyLabels(valid, next), streamErr)
}

// selectValidLabels returns the labels that the labeler's current key has signed, and the other well-formed ones.
func (l *labeler) selectValidLabels(ctx context.Context, encoded []dagcbor.Value) (selected, refused []label, err error) {
	isKeyCurrent := time.Since(l.resolvedAt) > maxKeyAge
	if isKeyCurrent {
		if err := l.resolveService(ctx); err != nil {
			return nil, nil, err
		}
	}
	// Frames that span a rotation have signatures by the key before it and the key after it.
	keys := []signing.PublicKey{l.service.LabelKey}
	for chunk := range slices.Chunk(encoded, labelsPerTurn) {
		valid, forged, err := l.verifyLabels(ctx, chunk, keys)
		// A signature is refused only under a document that was fetched after the label arrived.
		if err == nil && len(forged) > 0 && !isKeyCurrent {
			if err = l.resolveService(ctx); err == nil {
				keys, isKeyCurrent = append(keys, l.service.LabelKey), true
				valid, forged, err = l.verifyLabels(ctx, chunk, keys)
			}
		}
		if err != nil {
			return nil, nil, err
		}
		selected, refused = append(selected, valid...), append(refused, forged...)
		l.results.WithLabelValues("valid").Add(float64(len(valid)))
		l.results.WithLabelValues("bad_signature").Add(float64(len(forged)))
		l.results.WithLabelValues("malformed").Add(float64(len(chunk) - len(valid) - len(forged)))
	}
	return selected, refused, nil
}

// decodeFrames returns the labels in frames, and advances state past them. It does both also if it returns the stream's error.
func (l *labeler) decodeFrames(frames [][]byte, state *streamState) (labels []dagcbor.Value, err error) {
	for _, frame := range frames {
		reader := dagcbor.NewReader(frame)
		header, body := reader.ReadValue(), reader.ReadValue()
		switch {
		case reader.Finish() != nil:
			l.results.WithLabelValues("malformed").Inc()
		case header.Get("op").Int() == -1:
			if body.Get("error").Text() == "FutureCursor" { // The labeler has renumbered its stream, and a replay is harmless.
				state.Cursor, state.Refusal = 0, refusal{}
			}
			return labels, newStreamError(body)
		case header.Get("t").Text() == "#labels":
			labels, state.Cursor = slices.AppendSeq(labels, body.Get("labels").Items()), max(body.Get("seq").Int(), 0)
			state.LastEvent = computeEventDigest(body)
		case body.Get("name").Text() == "OutdatedCursor" && state.Cursor > 0:
			err := fmt.Errorf("the labeler no longer has cursor=%d, so its stream is read again from the start", state.Cursor)
			*state = streamState{GapTime: l.node.Now().UnixMicro()}
			return labels, err
		}
	}
	return labels, nil
}

func newStreamError(body dagcbor.Value) error {
	return fmt.Errorf("the labeler sent the error %.100q: %.300q", body.Get("error").Text(), body.Get("message").Text())
}

// verifyLabels returns the labels that the first or the last of keys signed, and the other well-formed ones.
func (l *labeler) verifyLabels(ctx context.Context, encoded []dagcbor.Value, keys []signing.PublicKey) (valid, forged []label, err error) {
	turn, err := l.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: string(l.did)})
	if err != nil {
		return nil, nil, err
	}
	defer turn.Release()
	var parsed []label
	var items []signing.BatchItem
	for _, value := range encoded {
		if received, isValid := parseLabel(value, l.did); isValid {
			parsed = append(parsed, received)
			items = append(items, signing.BatchItem{Key: keys[0], Digest: received.computeDigest(), Signature: received.Get("sig").Bytes()})
		}
	}
	signing.VerifyBatch(items)
	for index, item := range items {
		if lastKey := keys[len(keys)-1]; item.Valid || (lastKey != item.Key && lastKey.Verify(item.Digest, item.Signature) == nil) {
			valid = append(valid, parsed[index])
		} else {
			forged = append(forged, parsed[index])
		}
	}
	return valid, forged, nil
}
