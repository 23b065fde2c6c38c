package labels

import (
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// probeSilence is how long a labeler has to answer a probe's cursor, once it has accepted the connection.
	probeSilence = time.Second
	// emptyTailTimeout is how long new subscriptions must deliver nothing before the sequence numbers that the
	// labeler has issued after the cursor are taken to have no events, as after the removal of an expired label.
	emptyTailTimeout = time.Minute
	// maxProbeRetryDelay ends the attempts of a probe that is refused.
	maxProbeRetryDelay = 4 * time.Second
	// maxCursor is the largest integer of the data model.
	maxCursor = 1<<53 - 1
)

// The answers to a probe.
var (
	errFutureCursor    = errors.New("the cursor is beyond the end of the stream")
	errStreamContinues = errors.New("the stream has an event after the cursor")
	errProbeSilent     = errors.New("the labeler did not answer the cursor")
)

// checkEnd follows errStreamSilent, and calls markCaughtUp unless the stream may have stalled. A labeler
// must refuse a cursor beyond its last event. Silence is the only evidence for one that refuses no cursor.
func (l *labeler) checkEnd(ctx context.Context) error {
	cursor, start := l.progress.Load().Cursor, time.Now()
	if l.silentCursor != cursor {
		l.silentCursor, l.silentDuration = cursor, 0
	}
	answer := l.probeCursor(ctx, cursor+1)
	isAtEnd := errors.Is(answer, errFutureCursor) || errors.Is(answer, errProbeSilent) && errors.Is(l.probeCursor(ctx, maxCursor), errProbeSilent)
	if l.silentDuration += l.getSilenceTimeout() + time.Since(start); errors.Is(answer, errStreamContinues) || ctx.Err() != nil {
		l.silentDuration = 0
	}
	if isAtEnd || l.silentDuration >= emptyTailTimeout {
		return l.markCaughtUp()
	}
	return nil
}

// probeCursor returns one of the answers to a probe, or else why the labeler has refused every attempt.
func (l *labeler) probeCursor(ctx context.Context, cursor int64) error {
	for delay := minRetryDelay; ; delay *= 2 {
		err := l.subscribeOnce(ctx, cursor)
		isAnswer := errors.Is(err, errFutureCursor) || errors.Is(err, errStreamContinues) || errors.Is(err, errProbeSilent)
		if isAnswer || delay > maxProbeRetryDelay || syncutil.Sleep(ctx, delay, nil) != nil {
			return err
		}
	}
}

// subscribeOnce is one attempt of probeCursor.
func (l *labeler) subscribeOnce(ctx context.Context, cursor int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := activetime.NewTimer(func() { cancel(errProbeSilent) })
	defer timer.Stop()
	request := stream.Request{URL: l.service.URL, NSID: subscribeMethod, Cursor: &cursor, OnConnect: func(*stream.Window) { timer.Reset(probeSilence) }}
	return stream.Subscribe(ctx, l.node.Network, request, func(frames [][]byte) error {
		for _, frame := range frames {
			reader := dagcbor.NewReader(frame)
			switch header, body := reader.ReadValue(), reader.ReadValue(); {
			case body.Get("error").Text() == "FutureCursor":
				return errFutureCursor
			case header.Get("op").Int() == -1:
				return newStreamError(body)
			case header.Get("t").Text() != "#info":
				return errStreamContinues
			}
		}
		return nil
	})
}
