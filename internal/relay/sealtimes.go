package relay

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/firehose"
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
		if sealedAt == reposync.NotFoundSealTime && change.Previous.Exists() && !change.Previous.Active() && change.Previous.Host == change.Head.Host {
			continue // The seal of the previous status is still needed.
		}
		if key := []byte(sealTimePrefix + change.DID); change.Head.Active() {
			err = errors.Join(err, update.Delete(key, nil))
		} else {
			err = errors.Join(err, update.Set(key, binary.BigEndian.AppendUint64(nil, uint64(sealedAt)), nil))
		}
	}
	return err
}

// storeUpgradeTime sets the row of the empty DID, unless that exists. Every status without a row is older.
func (s *storage) storeUpgradeTime(now time.Time) error {
	if upgradedAt, err := s.loadSealTime("", 0); upgradedAt != 0 || err != nil {
		return err
	}
	return s.db.Set([]byte(sealTimePrefix), binary.BigEndian.AppendUint64(nil, uint64(ids.NewTID(now, 0))), pebble.NoSync)
}

// loadSealTime returns the later of the account's row and answeredTime. Without either, it returns the time of storeUpgradeTime.
func (s *storage) loadSealTime(did ids.DID, answeredTime ids.TID) (ids.TID, error) {
	row, isStored, err := store.Get(s.db, []byte(sealTimePrefix+did))
	if err == nil && !isStored && answeredTime == 0 {
		row, _, err = store.Get(s.db, []byte(sealTimePrefix))
	}
	return max(firehose.ReadSealTime(row), answeredTime), err
}
