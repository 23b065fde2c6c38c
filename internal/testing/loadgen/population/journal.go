package population

import (
	"math/rand/v2"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
)

// Presence is what the model knows about a record at one revision.
type Presence uint8

// The values of Presence.
const (
	Absent Presence = iota
	Uncertain
	Present
)

// change is what is known about the creation or the deletion of a record.
type change struct {
	rev   ids.TID
	state changeState
}

type changeState uint8

const (
	notApplied  changeState = iota // Never sent, or refused.
	undecided                      // In flight, or of unknown outcome.
	appliedAt                      // Applied at rev.
	appliedUpTo                    // Applied at rev or, by an earlier attempt, before it.
)

// hasHappened says whether the change is in effect at rev.
func (c change) hasHappened(rev ids.TID) Presence {
	switch {
	case c.state == notApplied, c.state == appliedAt && rev < c.rev:
		return Absent
	case c.state != undecided && rev >= c.rev:
		return Present
	}
	return Uncertain
}

type entry struct {
	creation, deletion change
	subject            ID
}

func (e entry) getPresence(rev ids.TID) Presence {
	return min(e.creation.hasHappened(rev), Present-e.deletion.hasHappened(rev))
}

// journal holds the records of one account that this run created or deleted.
type journal struct {
	mutex     sync.Mutex
	entries   map[Key]entry
	deletable []Key // Acknowledged, and not yet chosen for deletion.
	lastKey   Key
}

// lockJournal returns the account's journal, locked.
func (a *Account) lockJournal() *journal {
	if a.journal.Load() == nil {
		a.journal.CompareAndSwap(nil, &journal{entries: map[Key]entry{}})
	}
	journal := a.journal.Load()
	journal.mutex.Lock()
	return journal
}

// visitJournal calls visit for each entry, with the journal locked.
func (a *Account) visitJournal(visit func(Key, entry)) {
	if journal := a.journal.Load(); journal != nil {
		journal.mutex.Lock()
		defer journal.mutex.Unlock()
		for key, entry := range journal.entries {
			visit(key, entry)
		}
	}
}

// WasWritten reports whether this run sent a write for the account after loading it.
func (a *Account) WasWritten() bool { return a.journal.Load() != nil }

// Operation is the creation or deletion of one record.
type Operation struct {
	Key     Key
	Delete  bool
	Subject Subject
	// Retained excludes a created record from random deletion.
	Retained bool
}

// BeginCreate allocates a key and marks its creation as in flight. Finish must follow.
func (a *Account) BeginCreate(kind Kind, subject Subject) Operation {
	return a.beginCreate(kind, subject, 0)
}

// BeginWithheldPost is BeginCreate for a retained post of which lying relays drop the stated commits.
func (a *Account) BeginWithheldPost(withholding Withholding) Operation {
	operation := a.beginCreate(Post, Subject{}, withholding)
	operation.Retained = true
	return operation
}

func (a *Account) beginCreate(kind Kind, subject Subject, withholding Withholding) Operation {
	journal := a.lockJournal()
	defer journal.mutex.Unlock()
	key := max(newKey(time.Now(), kind), newKey(journal.lastKey.Time().Add(time.Microsecond), kind)) | Key(withholding)
	journal.lastKey = key
	journal.entries[key] = entry{creation: change{state: undecided}, subject: subject.Account}
	return Operation{Key: key, Subject: subject}
}

// BeginDelete marks the deletion of an existing record as in flight. Finish must follow.
func (a *Account) BeginDelete(key Key) Operation {
	journal := a.lockJournal()
	defer journal.mutex.Unlock()
	return journal.beginDelete(key)
}

func (j *journal) beginDelete(key Key) Operation {
	entry := j.entries[key]
	if key.IsBulk() {
		entry.creation.state = appliedUpTo
	}
	entry.deletion.state = undecided
	j.entries[key] = entry
	return Operation{Key: key, Delete: true}
}

// BeginRandomDelete is BeginDelete for a record that this run created. It returns false if there is none.
func (a *Account) BeginRandomDelete(random *rand.Rand) (Operation, bool) {
	journal := a.lockJournal()
	defer journal.mutex.Unlock()
	if len(journal.deletable) == 0 {
		return Operation{}, false
	}
	index, last := random.IntN(len(journal.deletable)), len(journal.deletable)-1
	key := journal.deletable[index]
	journal.deletable[index] = journal.deletable[last]
	journal.deletable = journal.deletable[:last]
	return journal.beginDelete(key), true
}

// Finish records the result of a commit. rev is set if outcome is acknowledged. retried says that an earlier attempt
// may have taken effect.
func (a *Account) Finish(operations []Operation, outcome history.Outcome, rev ids.TID, retried bool) {
	result := change{rev: rev, state: appliedAt}
	switch {
	case outcome == history.Unknown:
		return
	case outcome == history.Failed:
		result = change{state: notApplied}
	case retried:
		result.state = appliedUpTo
	}
	journal := a.lockJournal()
	defer journal.mutex.Unlock()
	for _, operation := range operations {
		entry := journal.entries[operation.Key]
		if operation.Delete {
			entry.deletion = result
		} else {
			entry.creation = result
		}
		journal.entries[operation.Key] = entry
		if !operation.Delete && !operation.Retained && outcome == history.Acknowledged {
			journal.deletable = append(journal.deletable, operation.Key)
		}
	}
	a.AdvanceHead(result.rev)
}
