package repostore

import (
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// From format 5 on, the rollbacks are a key of the resume state, which the successors of a partition receive with its changes.
var rollbacksKey = slices.Concat(resumeStatePrefix, []byte("viewRollbacks"))

// maxRollbacks is the number of starts without continuity that a partition keeps.
const maxRollbacks = 256

// LoadRollbacks returns the stored rollbacks, oldest first.
func LoadRollbacks(reader store.Getter) (rollbacks []viewstate.Rollback, err error) {
	_, err = store.View(reader, rollbacksKey, func(value []byte) error { return json.Unmarshal(value, &rollbacks) })
	return rollbacks, err
}

// LoadFeedTime returns an upper bound of the Time of the stored changes.
func LoadFeedTime(reader store.Getter) (feedTime int64, err error) {
	_, err = store.View(reader, sessionKey, func(value []byte) error {
		decoder := wire.NewDecoder(value)
		if _, _, _ = decoder.ReadUint64(), decoder.ReadInt(), decoder.ReadInt(); !decoder.IsAtEnd() {
			feedTime = decoder.ReadInt()
		}
		return decoder.Finish()
	})
	return feedTime, err
}

// saveRollback ignores a nil rollback.
func saveRollback(tx Transaction, rollback *viewstate.Rollback) error {
	if rollback == nil || tx.FormatVersion() < 5 {
		return nil
	}
	rollbacks, err := LoadRollbacks(tx)
	if err != nil {
		return err
	}
	value, err := json.Marshal(append(rollbacks[max(0, len(rollbacks)+1-maxRollbacks):], *rollback))
	tx.Set(rollbacksKey, value)
	return err
}
