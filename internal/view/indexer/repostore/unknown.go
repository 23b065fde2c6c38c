package repostore

import (
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

// unreadOffset stands for the offset of a reloaded state, because Reload precedes the opening of the feed.
const unreadOffset = math.MaxInt64 - 1

// unknownAccounts tracks whether the partition has a withheld or unconfirmed account. Such an account may
// have no entries, so no list reveals its omission. Each member derives this from its own store.
type unknownAccounts struct {
	withheldCount  atomic.Int64
	hasUnconfirmed bool
	// completeOffset is an offset from which no state has had such an account, or math.MaxInt64, or unreadOffset.
	completeOffset atomic.Int64
}

// HasUnknownAccounts reports whether the state at offset, or a later one, may have an account that is withheld
// or unconfirmed. It is safe for concurrent use.
func (m *Machine) HasUnknownAccounts(offset int64) bool {
	if m.unknown.completeOffset.Load() == unreadOffset {
		m.unknown.completeOffset.CompareAndSwap(unreadOffset, m.options.GetLoggedOffset())
	}
	return offset < m.unknown.completeOffset.Load()
}

// reload scans every account.
func (u *unknownAccounts) reload(reader pebble.Reader) error {
	u.completeOffset.Store(math.MaxInt64)
	unconfirmed, err := LoadUnconfirmed(reader)
	if err != nil {
		return err
	}
	var withheldCount int64
	var stored account
	if err := store.Scan(reader, store.PrefixBounds([]byte{tableAccount}), func(_, value []byte) error {
		err := stored.decode(value)
		if err == nil && stored.isUnknown() {
			withheldCount++
		}
		return err
	}); err != nil {
		return err
	}
	u.withheldCount.Store(withheldCount)
	u.hasUnconfirmed = !unconfirmed.IsEmpty()
	u.finishCommand(unreadOffset)
	return nil
}

// countChange is called by concurrent writers.
func (u *unknownAccounts) countChange(wasUnknown, isUnknown bool) {
	if isUnknown && !wasUnknown {
		u.withheldCount.Add(1)
	} else if wasUnknown && !isUnknown {
		u.withheldCount.Add(-1)
	}
}

func (u *unknownAccounts) applyCheckpoint(checkpoint reposync.Checkpoint) {
	for _, entry := range checkpoint {
		if entry.Key == reposync.UnconfirmedKey {
			u.hasUnconfirmed = !reposync.Unconfirmed(entry.Value).IsEmpty()
		}
	}
}

// finishCommand takes the offset after a command, before any reader has the events of that command.
func (u *unknownAccounts) finishCommand(offset int64) {
	if u.hasUnconfirmed || u.withheldCount.Load() > 0 {
		u.completeOffset.Store(math.MaxInt64)
	} else if u.completeOffset.Load() >= unreadOffset {
		u.completeOffset.Store(offset)
	}
}
