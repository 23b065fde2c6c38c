package cache

import (
	"slices"
	"sync/atomic"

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

// HasPartialCounts reports whether any count may include a part of the records of an inactive account.
func (r *Reader) HasPartialCounts() bool { return r.generation.partialFeedCount.Load() > 0 }

// MayOmitAccounts reports whether the last read called NoteUseOfAllAccounts while some account was unknown.
func (r *Reader) MayOmitAccounts() bool { return r.mayOmitAccounts }

// prepareUnknownAccounts covers the states that readers can see while batch is applied. It requires generation.writeMu.
func (f *feed) prepareUnknownAccounts(batch viewstate.ChangeBatch) {
	if batch.HasUnknownAccounts || slices.ContainsFunc(batch.Changes, func(change viewstate.Change) bool { return change.Account.IsUnknown() }) {
		f.hasUnknownAccounts.set(true, &f.generation.unknownFeedCount)
	}
	if batch.HasPartialCounts {
		f.hasPartialCounts.set(true, &f.generation.partialFeedCount)
	}
}

// finishUnknownAccounts follows prepareUnknownAccounts once batch is applied.
func (f *feed) finishUnknownAccounts(batch viewstate.ChangeBatch) {
	f.hasUnknownAccounts.set(batch.HasUnknownAccounts, &f.generation.unknownFeedCount)
	f.hasPartialCounts.set(batch.HasPartialCounts, &f.generation.partialFeedCount)
}

// countedFlag is a flag of one feed. Its generation has the number of feeds in which it is set.
type countedFlag bool

func (c *countedFlag) set(isSet bool, feedCount *atomic.Int32) {
	if isSet && !bool(*c) {
		feedCount.Add(1)
	} else if bool(*c) && !isSet {
		feedCount.Add(-1)
	}
	*c = countedFlag(isSet)
}
