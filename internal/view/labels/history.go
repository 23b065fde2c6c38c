package labels

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// A labeler that is restored from a backup reuses sequence numbers. Once it has passed the stored cursor it
// sends no FutureCursor, so only the event at that cursor shows the restore.

var (
	errHistoryChanged = errors.New("the labeler no longer has the event at the stored cursor, so its stream is read again from the start")
	errProbeFinished  = errors.New("the probe found no change of the history")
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

func isLabelsFrame(frame []byte) bool {
	reader := dagcbor.NewReader(frame)
	return reader.ReadValue().Get("t").Text() == "#labels"
}

// checkHistory requests the event at the stored cursor again. If the labeler sends another, it resets the cursor and
// returns errHistoryChanged. It returns errProbeSilent if no event arrives within timeout.
func (l *labeler) checkHistory(ctx context.Context, timeout time.Duration) error {
	state := l.progress.Load().streamState
	if state.Cursor == 0 || state.LastEvent.Seq != state.Cursor || l.isRereading {
		return nil
	}
	err := l.probeStream(ctx, state.Cursor-1, timeout, func(header, body dagcbor.Value) error {
		if header.Get("op").Int() == -1 || body.Get("name").Text() == "OutdatedCursor" {
			return errProbeFinished // The subscription at the cursor handles these.
		}
		if header.Get("t").Text() != "#labels" || body.Get("seq").Int() < state.Cursor {
			return nil
		}
		for encoded := range body.Get("labels").Items() {
			if hashLabel(encoded) == state.LastEvent.LabelHash {
				return errProbeFinished
			}
		}
		return errHistoryChanged
	})
	switch {
	case errors.Is(err, errProbeFinished):
		return nil
	case errors.Is(err, errHistoryChanged), errors.Is(err, errFutureCursor):
		l.logger.Warn("label stream has changed, and is read again from the start", "cursor", state.Cursor)
		l.isRereading = true
		return cmp.Or(l.applyLabels(nil, streamState{HasCaughtUp: state.HasCaughtUp}), errHistoryChanged)
	}
	return err
}
