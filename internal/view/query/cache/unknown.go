package cache

import (
	"slices"

	"mumble.social/mumble/internal/view/viewstate"
)

// NoteUseOfAllAccounts declares that any account could contribute an item to the response.
func (r *Reader) NoteUseOfAllAccounts() {
	r.mayOmitAccounts = r.mayOmitAccounts || r.HasUnknownAccounts()
}

// HasUnknownAccounts reports whether some account was unknown during the read, so that any count may lack its records.
func (r *Reader) HasUnknownAccounts() bool {
	return r.hadUnknownAccounts || r.generation.unknownFeedCount.Load() > 0
}

// MayOmitAccounts reports whether the last read called NoteUseOfAllAccounts while some account was unknown.
func (r *Reader) MayOmitAccounts() bool { return r.mayOmitAccounts }

// prepareUnknownAccounts covers the states that readers can see while batch is applied. It requires generation.writeMu.
func (f *feed) prepareUnknownAccounts(batch viewstate.ChangeBatch) {
	if batch.HasUnknownAccounts || slices.ContainsFunc(batch.Changes, func(change viewstate.Change) bool { return change.Account.IsUnknown() }) {
		f.setUnknownAccounts(true)
	}
}

// setUnknownAccounts requires generation.writeMu.
func (f *feed) setUnknownAccounts(hasUnknownAccounts bool) {
	if hasUnknownAccounts && !f.hasUnknownAccounts {
		f.generation.unknownFeedCount.Add(1)
	} else if f.hasUnknownAccounts && !hasUnknownAccounts {
		f.generation.unknownFeedCount.Add(-1)
	}
	f.hasUnknownAccounts = hasUnknownAccounts
}
