package labels

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// probeSilence is how long a labeler has to answer a probe's cursor, once it has accepted the connection.
	probeSilence = time.Second
	// emptyTailTimeout is how long new subscriptions must deliver nothing before the sequence numbers that the
	// labeler has issued after the cursor are taken to have no events, as after the removal of an expired label.
	emptyTailTimeout = time.Minute
	// maxCursor is the largest integer of the data model.
	maxCursor = 1<<53 - 1
)

var (
	errFutureCursor = errors.New("the cursor is beyond the end of the stream")
	errProbeSilent  = errors.New("the labeler did not answer the cursor")
)

// checkEnd tells a silent stream that has delivered its history from one that has stalled. A labeler
// must refuse a cursor beyond its last event. Silence is the only evidence for one that refuses no cursor.
// An error means that a new connection gets further than the silent one.
func (l *labeler) checkEnd(ctx context.Context) (isAtEnd bool, err error) {
	cursor := l.progress.Load().Cursor
	var maxErr error
	var probes sync.WaitGroup
	probes.Go(func() { maxErr = l.probeCursor(ctx, maxCursor) })
	nextErr := l.probeCursor(ctx, cursor+1)
	probes.Wait()
	if errors.Is(nextErr, errFutureCursor) || errors.Is(nextErr, errProbeSilent) && errors.Is(maxErr, errProbeSilent) {
		return true, nil
	}
	if currentErr := l.probeCursor(ctx, cursor); !errors.Is(currentErr, errProbeSilent) {
		l.silentSince = time.Time{}
		return false, currentErr
	}
	if l.silentSince.IsZero() || l.silentCursor != cursor {
		l.silentSince, l.silentCursor = time.Now(), cursor
	}
	return errors.Is(nextErr, errProbeSilent) && time.Since(l.silentSince) >= emptyTailTimeout, nil
}

// probeCursor returns errFutureCursor or errProbeSilent, or any other error if the labeler has sent
// another frame or is unreachable.
func (l *labeler) probeCursor(ctx context.Context, cursor int64) error {
	return l.probeStream(ctx, cursor, probeSilence, func(header, _ dagcbor.Value) error {
		if header.Get("t").Text() != "#info" {
			return fmt.Errorf("the stream continues after cursor=%d", cursor)
		}
		return nil
	})
}

// probeStream visits the frames after cursor until visit fails. It returns errProbeSilent at timeout after the connection, and never nil.
func (l *labeler) probeStream(ctx context.Context, cursor int64, timeout time.Duration, visit func(header, body dagcbor.Value) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := activetime.NewTimer(func() { cancel(errProbeSilent) })
	defer timer.Stop()
	request := stream.Request{URL: l.service.URL, NSID: subscribeMethod, Cursor: &cursor, OnConnect: func(*stream.Window) { timer.Reset(timeout) }}
	return stream.Subscribe(ctx, l.node.Network, request, func(frames [][]byte) error {
		for _, frame := range frames {
			reader := dagcbor.NewReader(frame)
			header, body := reader.ReadValue(), reader.ReadValue()
			if body.Get("error").Text() == "FutureCursor" {
				return errFutureCursor
			}
			if err := visit(header, body); err != nil {
				return err
			}
		}
		return nil
	})
}
