package repostore

import (
	"slices"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
)

// The feed lacks the changes that led to the state of the first backfill. From format 4 on, the time at which that
// ended is a key of the resume state, which the successors of a partition receive with its changes.
var feedStartKey = slices.Concat(resumeStatePrefix, []byte("viewFeedStart"))

// saveFeedStart runs before the partition is published. It stores nothing if no account can have had an earlier change.
func (m *Machine) saveFeedStart(tx Transaction) error {
	if tx.FormatVersion() < 4 || m.metadata.IsPublished || m.metadata.Source != nil {
		return nil
	}
	_, hasAccounts, err := findNextDID(tx, tableAccount, "")
	if err != nil {
		return err
	}
	unconfirmed, err := LoadUnconfirmed(tx)
	if hasAccounts || unconfirmed.HasUnfetched() {
		var encoder wire.Encoder
		encoder.PutInt(m.feedTime)
		tx.Set(feedStartKey, encoder.Buffer)
	}
	return err
}

// LoadFeedStart returns the time before which the feed lacks changes, in Unix microseconds, or zero if it lacks none.
func LoadFeedStart(reader store.Getter) (startTime int64, err error) {
	if _, err = store.View(reader, feedStartKey, func(value []byte) error {
		decoder := wire.NewDecoder(value)
		startTime = decoder.ReadInt()
		return decoder.Finish()
	}); err != nil {
		return 0, err
	}
	return AdjustSeekTime(reader, startTime) // The clock may have been ahead.
}
