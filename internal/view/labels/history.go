package labels

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// A labeler that is restored from a backup reuses sequence numbers. Once it has passed the stored cursor it
// sends no FutureCursor, so only the event at that cursor shows the restore.

var (
	errHistoryChanged = errors.New("the labeler no longer has the event at the stored cursor, so its stream is read again from the start")
	errEventTrimmed   = errors.New("the labeler has trimmed the event at the stored cursor, so the next subscription starts after it")
)

// eventDigest identifies an event by its last label. It is zero for an event without labels.
type eventDigest struct {
	Seq       int64
	LabelHash uint64
}

func computeEventDigest(body dagcbor.Value) (digest eventDigest) {
	for encoded := range body.Get("labels").Items() {
		digest = eventDigest{body.Get("seq").Int(), hashLabel(encoded)}
	}
	return digest
}

// hashLabel omits the signature, which a labeler may replace after a rotation of its key.
func hashLabel(encoded dagcbor.Value) uint64 {
	return xxhash.Sum64(slices.Concat(encoded.Get("uri"), encoded.Get("val"), encoded.Get("cts")))
}

// historyCheck is the state of a subscription that starts one event before the stored cursor, to compare that event.
type historyCheck struct {
	cursor    int64 // Of the subscription.
	isPending bool
}

func (l *labeler) newHistoryCheck() historyCheck {
	state := l.progress.Load().streamState
	if state.Cursor == 0 || state.LastEvent.Seq != state.Cursor || l.isRereading {
		return historyCheck{cursor: state.Cursor}
	}
	return historyCheck{cursor: state.Cursor - 1, isPending: true}
}

// checkHistory returns the frames after the stored cursor. If the labeler has another event there, it resets the cursor and fails.
func (l *labeler) checkHistory(check *historyCheck, frames [][]byte) ([][]byte, error) {
	state := l.progress.Load().streamState
	for ; check.isPending && len(frames) > 0; frames = frames[1:] {
		reader := dagcbor.NewReader(frames[0])
		header, body := reader.ReadValue(), reader.ReadValue()
		switch isEvent := header.Get("t").Text() == "#labels"; {
		case body.Get("name").Text() == "OutdatedCursor":
			state.LastEvent = eventDigest{}
			return nil, cmp.Or(l.applyLabels(nil, state), errEventTrimmed)
		case isEvent && body.Get("seq").Int() >= state.Cursor && hasLabel(body, state.LastEvent.LabelHash):
			check.isPending = false
		case isEvent && body.Get("seq").Int() >= state.Cursor, body.Get("error").Text() == "FutureCursor":
			return nil, cmp.Or(l.restartStream(), errHistoryChanged)
		case header.Get("op").Int() == -1:
			return frames, nil
		}
	}
	return frames, nil
}

// checkStoredCursor follows errHistorySilent. Either the labeler has removed the event at the stored cursor, or it was
// restored and ends just before that cursor. Only the latter refuses it. Without an answer, checkStoredCursor fails.
func (l *labeler) checkStoredCursor(ctx context.Context) error {
	switch answer := l.probeCursor(ctx, l.progress.Load().Cursor); {
	case errors.Is(answer, errFutureCursor):
		return cmp.Or(l.restartStream(), errHistoryChanged)
	case errors.Is(answer, errProbeSilent), errors.Is(answer, errStreamContinues):
		l.wasCursorAccepted = true
		return nil
	default:
		return answer
	}
}

func hasLabel(event dagcbor.Value, hash uint64) bool {
	for encoded := range event.Get("labels").Items() {
		if hashLabel(encoded) == hash {
			return true
		}
	}
	return false
}

// restartStream moves the cursor to the start, and keeps the labels.
func (l *labeler) restartStream() error {
	l.isRereading = true
	return l.applyLabels(nil, streamState{HasCaughtUp: l.isComplete()})
}
