package repostore

import (
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/storage/store"
)

// From format 6 on, the replayed gaps are a key of the checkpoint, which the successors of a partition receive with its changes.
var replayedGapsKey = slices.Concat(checkpointPrefix, []byte("viewReplayedGaps"))

// LoadReplayedGaps returns viewstate.SeekResult.ReplayedGapEnds.
func LoadReplayedGaps(reader store.Getter) (gapEnds []int64, err error) {
	_, err = store.View(reader, replayedGapsKey, func(value []byte) error { return json.Unmarshal(value, &gapEnds) })
	return gapEnds, err
}

// saveReplayedGap keeps the last two gaps, because a cursor that precedes an earlier one precedes both.
func saveReplayedGap(tx Transaction, gapEnd int64) error {
	gapEnds, err := LoadReplayedGaps(tx)
	if err != nil || slices.Contains(gapEnds, gapEnd) {
		return err
	}
	gapEnds = append(gapEnds, gapEnd)
	slices.Sort(gapEnds)
	value, err := json.Marshal(gapEnds[max(0, len(gapEnds)-2):])
	tx.Set(replayedGapsKey, value)
	return err
}
