package relay

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
)

// orphansKey holds the orphans that are above their stored heads, as JSON.
const orphansKey = "o"

// orphan is a commit or a #sync that is in the log although the end of its batch, with the store's update, is not.
// Subscribers may have read it, so it stays there, and is left out when the engine applies it again.
type orphan struct {
	DID    ids.DID `json:"did"`
	Rev    ids.TID `json:"rev"`
	Commit cid.CID `json:"commit,omitzero"` // Undefined for a #sync.
}

type orphanSet map[orphan]bool

// loadOrphans takes the frames that follow the log's last update, and stores them, because the next update hides them.
func (s *storage) loadOrphans(frames []firehose.Summary) error {
	var orphans []orphan
	isStored, err := store.View(s.db, []byte(orphansKey), func(value []byte) error { return json.Unmarshal(value, &orphans) })
	if err != nil || !isStored && len(frames) == 0 {
		return err
	}
	for _, frame := range frames {
		orphans = append(orphans, orphan{frame.DID, frame.Rev, frame.Commit})
	}
	s.orphans = make(orphanSet)
	for _, candidate := range orphans {
		head, err := s.LoadHead(candidate.DID)
		if err != nil {
			return err
		}
		if candidate.Rev > head.Rev {
			s.orphans[candidate] = true
		}
	}
	value, err := json.Marshal(slices.Collect(maps.Keys(s.orphans)))
	return errors.Join(err, s.db.Set([]byte(orphansKey), value, pebble.Sync))
}

// removePublished returns batch without the frames that are in the set, and removes those from the set.
func (o orphanSet) removePublished(batch *repostate.Batch) *repostate.Batch {
	if len(o) == 0 {
		return batch
	}
	filtered := &repostate.Batch{Changes: slices.Clone(batch.Changes), Checkpoint: batch.Checkpoint}
	for index := range filtered.Changes {
		change := &filtered.Changes[index]
		change.Frames = slices.DeleteFunc(slices.Clone(change.Frames), func(frame []byte) bool {
			summary, _ := firehose.Peek(frame)
			candidate := orphan{summary.DID, summary.Rev, summary.Commit}
			isPublished := o[candidate]
			delete(o, candidate)
			return isPublished
		})
	}
	return filtered
}
