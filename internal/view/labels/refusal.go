package labels

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// maxKeyDelay is how long a DID document, or a cache of it, may lack the key that has signed a label.
const maxKeyDelay = 24 * time.Hour

// refusal describes dropped labels that a later key may verify. It is zero if there are none.
type refusal struct {
	Cursor int64  // Precedes the first of them.
	Key    string // The one in the DID document then, in multibase.
	Time   int64  // Of the last, in Unix microseconds.
}

// addRefusal takes the labels after the stored cursor that have a bad signature. It ignores those
// from before maxKeyDelay, which have former keys and would make each rotation repeat the whole stream.
func (l *labeler) addRefusal(refused *refusal, forged []label) {
	now := l.node.Now().UnixMicro()
	if !slices.ContainsFunc(forged, func(dropped label) bool { return dropped.getTime("cts") > now-maxKeyDelay.Microseconds() }) {
		return
	}
	if refused.Time = now; refused.Key == "" {
		refused.Cursor, refused.Key = l.progress.Load().Cursor, l.service.LabelKey.Multibase()
	}
}

// checkRefusal polls the DID document at a tenth of the age of the refusal. Once the key has changed, it moves the cursor back and returns an error.
func (l *labeler) checkRefusal(ctx context.Context) error {
	state := l.progress.Load().streamState
	refused := state.Refusal
	if refused.Key == "" {
		return nil
	}
	age := l.node.Now().Sub(time.UnixMicro(refused.Time))
	if time.Since(l.resolvedAt) > age/10 {
		if err := l.resolveService(ctx); err != nil {
			return err
		}
	}
	if state.Refusal = (refusal{}); l.service.LabelKey.Multibase() != refused.Key {
		state.Cursor = min(state.Cursor, refused.Cursor)
		if err := l.applyLabels(nil, state); err != nil {
			return err
		}
		return fmt.Errorf("the labeler has a new key, so its stream is read again from cursor=%d", state.Cursor)
	}
	if age > maxKeyDelay {
		return l.applyLabels(nil, state)
	}
	return nil
}
