package repostore

import (
	"math"
	"sync/atomic"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// unreadOffset stands for the offset of a reloaded state, because Reload precedes the opening of the feed.
const unreadOffset = math.MaxInt64 - 1

// unknownAccounts tracks the accounts whose entries in lists and counts are those of no revision. No list reveals that.
// Each member derives this from its own store.
type unknownAccounts struct {
	// lost covers the time while hasLostAccounts.
	lost              accountPresence
	hasLostAccounts   bool // That of the unconfirmed set.
	unconfirmedDigest atomic.Uint32
	superseded        supersededAccounts
	// leaving counts the accounts for which isLeavingCounts holds. It also covers superseded.partialAccounts.
	leaving accountPresence
}

// accountPresence tracks whether the partition has any account of one kind.
type accountPresence struct {
	count atomic.Int64
	// absentOffset is an offset from which no state has had such an account, or math.MaxInt64, or unreadOffset.
	absentOffset atomic.Int64
}

// HasUnknownAccounts reports whether the state at offset, or a later one, may lack records that the partition once had,
// or that it has yet to backfill. It is safe for concurrent use.
func (m *Machine) HasUnknownAccounts(offset int64) bool {
	return m.unknown.lost.isPresent(offset, m.options.GetLoggedOffset)
}

// HasPartialCounts is HasUnknownAccounts for an account whose entries are changing in parts, and that GetWithheldKeys does not cover.
func (m *Machine) HasPartialCounts(offset int64) bool {
	return m.unknown.leaving.isPresent(offset, m.options.GetLoggedOffset)
}

func (p *accountPresence) isPresent(offset int64, getLoggedOffset func() int64) bool {
	if p.absentOffset.Load() == unreadOffset {
		p.absentOffset.CompareAndSwap(unreadOffset, getLoggedOffset())
	}
	return offset < p.absentOffset.Load()
}

// countChange is called by concurrent writers.
func (p *accountPresence) countChange(wasPresent, isPresent bool) {
	if isPresent && !wasPresent {
		p.count.Add(1)
	} else if wasPresent && !isPresent {
		p.count.Add(-1)
	}
}

func (p *accountPresence) finishCommand(offset int64, hasUncounted bool) {
	if hasUncounted || p.count.Load() > 0 {
		p.absentOffset.Store(math.MaxInt64)
	} else if p.absentOffset.Load() >= unreadOffset {
		p.absentOffset.Store(offset)
	}
}

// reload scans every account.
func (u *unknownAccounts) reload(reader writeback.Reader) error {
	for _, presence := range [...]*accountPresence{&u.lost, &u.leaving} {
		presence.absentOffset.Store(math.MaxInt64)
		presence.count.Store(0)
	}
	unconfirmed, err := LoadUnconfirmed(reader)
	if err != nil {
		return err
	}
	u.superseded.reset()
	var stored account
	if err := store.Scan(reader, store.PrefixBounds([]byte{tableAccount}), func(key, value []byte) error {
		err := stored.decode(value)
		if err == nil && (isHeadSuperseded(stored.head) || stored.hasJob()) {
			stored.did, _, err = compact.DecodeDID(key[1:])
			u.superseded.observeAccount(&stored, true)
		}
		u.leaving.countChange(false, err == nil && stored.isLeavingCounts())
		return err
	}); err != nil {
		return err
	}
	u.observeUnconfirmed(unconfirmed)
	u.finishCommand(unreadOffset)
	return nil
}

func (u *unknownAccounts) observeUnconfirmed(unconfirmed repostate.Unconfirmed) {
	u.hasLostAccounts = unconfirmed.HasLostAccounts()
	u.unconfirmedDigest.Store(unconfirmed.ComputeDigest())
}

// GetUnconfirmedDigest returns the digest of the latest set of unconfirmed accounts. It is safe for concurrent use.
func (m *Machine) GetUnconfirmedDigest() uint32 { return m.unknown.unconfirmedDigest.Load() }

func (u *unknownAccounts) applyResumeState(resumeState repostate.ResumeState) {
	for _, entry := range resumeState {
		if entry.Key == repostate.UnconfirmedKey {
			u.observeUnconfirmed(entry.Value)
		}
	}
}

// finishCommand takes the offset after a command, before any reader has the events of that command.
func (u *unknownAccounts) finishCommand(offset int64) {
	u.lost.finishCommand(offset, u.hasLostAccounts)
	u.superseded.finishCommand(offset)
	u.leaving.finishCommand(offset, u.superseded.hasPartialAccounts())
}
