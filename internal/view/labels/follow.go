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
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	resolveTimeout = 5 * time.Second
	// minResolveInterval bounds the requests that forged labels can cause.
	minResolveInterval = 200 * time.Millisecond
	// connectionLifetime bounds how long a superseded key or URL stays in use.
	connectionLifetime = 10 * time.Minute
	// The protocol does not mark the end of the history. A stream is taken to have reached it once it has
	// been silent for catchUpSilence, or has delivered a label that was created after the connection.
	catchUpSilence               = time.Second
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 10 * time.Second
	// labelsPerTurn take about a millisecond to verify.
	labelsPerTurn = 32
)

// labeler follows one label stream into its table.
type labeler struct {
	*table
	did      ids.DID
	node     *daemon.Node
	logger   *slog.Logger
	resolver *identity.Resolver
	// isStarting is true until the first connection of this process has caught up or ended.
	isStarting atomic.Bool
	connected  prometheus.Gauge
	results    *prometheus.CounterVec

	// Only run uses these fields.
	service     identity.Service
	resolutions *rate.Limiter
}

// run reconnects until ctx is canceled.
func (l *labeler) run(ctx context.Context) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		start := time.Now()
		err := l.followStream(ctx)
		l.isStarting.Store(false)
		l.connected.Set(0)
		if errors.Is(err, errTableFull) {
			err = errors.Join(err, l.applyLabels(nil, l.progress.Load().Cursor, false))
		}
		if ctx.Err() == nil && time.Since(start) < connectionLifetime {
			l.logger.Warn("label stream failed", "error", err)
		}
		if time.Since(start) > maxRetryDelay {
			delay = minRetryDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func (l *labeler) resolveService(ctx context.Context) error {
	if err := l.resolutions.Wait(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	service, err := l.resolver.ResolveService(ctx, l.did, "atproto_labeler")
	if l.service = service; err == nil && !service.LabelKey.Defined() {
		return fmt.Errorf("the DID document of %s has no supported key #atproto_label", l.did)
	}
	return err
}

// followStream applies the frames of one connection. It never returns nil.
func (l *labeler) followStream(ctx context.Context) error {
	if err := l.resolveService(ctx); err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithTimeout(ctx, connectionLifetime)
	defer cancel()
	batches, ended, connectedAt := make(chan [][]byte), make(chan error, 1), l.node.Now().UnixMicro()
	sendBatch := func(frames [][]byte) error {
		select {
		case batches <- slices.Clone(frames):
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	request := stream.Request{
		URL: l.service.URL, NSID: "com.atproto.label.subscribeLabels", Cursor: &l.progress.Load().Cursor,
		OnConnect: func(*stream.Window) { _ = sendBatch(nil) }, // The next read reports a cancellation.
	}
	reader.Go(func() { ended <- stream.Subscribe(ctx, l.node.Network, request, sendBatch) })
	for silence := (<-chan time.Time)(nil); ; {
		select {
		case err := <-ended:
			return err
		case frames := <-batches:
			l.connected.Set(1)
			lastCreatedAt, err := l.applyFrames(ctx, frames)
			if err != nil {
				return err
			}
			if silence = time.After(catchUpSilence); lastCreatedAt < connectedAt {
				continue
			}
		case <-silence:
		}
		if stored := l.progress.Load(); !stored.HasCaughtUp {
			if err := l.applyLabels(nil, stored.Cursor, true); err != nil {
				return err
			}
		}
		l.isStarting.Store(false)
	}
}

// applyFrames returns the creation time of the last valid label, or zero.
func (l *labeler) applyFrames(ctx context.Context, frames [][]byte) (lastCreatedAt int64, err error) {
	stored := l.progress.Load()
	encoded, cursor, streamErr := l.decodeFrames(frames, stored.Cursor)
	// Frames that span a rotation have signatures by the key before it and the key after it.
	keys := []signing.PublicKey{l.service.LabelKey}
	for chunk := range slices.Chunk(encoded, labelsPerTurn) {
		valid, forgedCount, err := l.verifyLabels(ctx, chunk, keys)
		// A signature is refused only under a document that was fetched after the label arrived.
		if err == nil && forgedCount > 0 && len(keys) == 1 {
			if err = l.resolveService(ctx); err == nil {
				keys = append(keys, l.service.LabelKey)
				valid, forgedCount, err = l.verifyLabels(ctx, chunk, keys)
			}
		}
		if err == nil {
			err = l.applyLabels(valid, stored.Cursor, stored.HasCaughtUp)
		}
		if err != nil {
			return 0, err
		}
		if len(valid) > 0 {
			lastCreatedAt = valid[len(valid)-1].getTime("cts")
		}
		l.results.WithLabelValues("valid").Add(float64(len(valid)))
		l.results.WithLabelValues("bad_signature").Add(float64(forgedCount))
		l.results.WithLabelValues("malformed").Add(float64(len(chunk) - len(valid) - forgedCount))
	}
	return lastCreatedAt, errors.Join(l.applyLabels(nil, cursor, stored.HasCaughtUp), streamErr)
}

// decodeFrames returns the labels in frames, and the cursor that follows them. Both are valid with an error, which is the stream's own.
func (l *labeler) decodeFrames(frames [][]byte, cursor int64) (labels []dagcbor.Value, nextCursor int64, err error) {
	for _, frame := range frames {
		reader := dagcbor.NewReader(frame)
		header, body := reader.ReadValue(), reader.ReadValue()
		switch {
		case reader.Finish() != nil:
			l.results.WithLabelValues("malformed").Inc()
		case header.Get("op").Int() == -1:
			if body.Get("error").Text() == "FutureCursor" { // The labeler has renumbered its stream, and a replay is harmless.
				cursor = 0
			}
			return labels, cursor, fmt.Errorf("the labeler sent the error %.100q: %.300q", body.Get("error").Text(), body.Get("message").Text())
		case header.Get("t").Text() == "#labels":
			labels, cursor = slices.AppendSeq(labels, body.Get("labels").Items()), max(body.Get("seq").Int(), 0)
		case body.Get("name").Text() == "OutdatedCursor" && cursor > 0:
			l.logger.Warn("labels are missing, because the labeler no longer has the cursor", "cursor", cursor)
		}
	}
	return labels, cursor, nil
}

// verifyLabels returns the labels that the first or the last of keys signed, and the number of other well-formed ones.
func (l *labeler) verifyLabels(ctx context.Context, encoded []dagcbor.Value, keys []signing.PublicKey) (valid []label, forgedCount int, err error) {
	turn, err := l.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: string(l.did)})
	if err != nil {
		return nil, 0, err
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
		}
	}
	return valid, len(parsed) - len(valid), nil
}
