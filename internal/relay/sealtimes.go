package relay

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

// addSealTimes adds the rows of sealTimePrefix to the update that stores the statuses of changes.
func (s *storage) addSealTimes(changes []reposync.Change, update *pebble.Batch) (err error) {
	for index := range changes {
		change, sealedAt := &changes[index], ids.TID(0)
		if change.Previous.Status == change.Head.Status && (change.Head.Active() || change.Previous.Host == change.Head.Host) {
			continue
		}
		if !change.Head.Active() && s.getAnsweredSealTime != nil {
			sealedAt = s.getAnsweredSealTime(change.Head.Host, change.DID)
		}
		if key := []byte(sealTimePrefix + change.DID); sealedAt == 0 {
			err = errors.Join(err, update.Delete(key, nil))
		} else {
			err = errors.Join(err, update.Set(key, binary.BigEndian.AppendUint64(nil, uint64(sealedAt)), nil))
		}
	}
	return err
}

// loadSealTime returns 0 if the account has no row.
func (s *storage) loadSealTime(did ids.DID) (sealedAt ids.TID, err error) {
	_, err = store.View(s.db, []byte(sealTimePrefix+did), func(value []byte) error {
		sealedAt = ids.TID(binary.BigEndian.Uint64(value))
		return nil
	})
	return sealedAt, err
}
