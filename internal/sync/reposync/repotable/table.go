// Package repotable holds the repositories with work in progress: each one's state machine, and the inputs that wait for it.
//
// Invariant: whoever gives an input or an identity to a machine calls Flush or FlushEffects before releasing the engine's
// mutex, so that the queued output and the scheduled repair always match the machine.
package repotable

import (
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
)

// Effects carries out what a machine has decided: it queues its transitions and its repair marker, and schedules its next step.
type Effects interface {
	ApplyEffects(entry *Entry, now time.Time)
}

// Table has an Entry for each repository with work. The engine's mutex guards it, and is held in every method but Update.
type Table struct {
	env           *env.Env
	effects       Effects
	Entries       map[ids.DID]*Entry
	cache         *headCache // The stored heads of other repositories.
	BufferedBytes int        // In all reorder buffers.
	// AccountUsage has that of the accounts without an entry, while it is above zero.
	AccountUsage map[ids.DID]hostpolicy.Usage
	// Unconfirmed has the accounts that stay unconfirmed, whatever their host's state, until their repair marker is removed.
	Unconfirmed map[ids.DID]struct{}
}

// NewTable returns an empty table that caches cacheBytes of heads.
func NewTable(environment *env.Env, effects Effects, cacheBytes int64) *Table {
	return &Table{
		env: environment, effects: effects, Entries: make(map[ids.DID]*Entry), cache: newHeadCache(cacheBytes),
		AccountUsage: make(map[ids.DID]hostpolicy.Usage), Unconfirmed: make(map[ids.DID]struct{}),
	}
}

// Acquire returns the entry of did. The caller pins it or gives it work, or calls flush.
func (t *Table) Acquire(did ids.DID) *Entry {
	entry := t.Entries[did]
	if entry == nil {
		entry = &Entry{Machine: repostate.NewMachine(did, t.env.Role)}
		t.Entries[did], entry.Usage = entry, t.AccountUsage[did]
		if head := t.cache.get(did); head != nil {
			entry.SetStoredHead(*head)
		}
	}
	return entry
}

// PeekHead returns the head of did if it is in memory.
func (t *Table) PeekHead(did ids.DID) *repostate.Head {
	entry := t.Entries[did]
	switch {
	case entry == nil:
		return t.cache.get(did)
	case entry.IsLoaded:
		return &entry.Head
	default:
		return nil
	}
}

// RefreshIdentity gives the directory replica's identity to a loaded entry, and reports whether there is one.
// Reading it under the engine's mutex makes every machine see identities in the directory replica's order.
func (t *Table) RefreshIdentity(entry *Entry, now time.Time) bool {
	id, found := t.env.Identities.Lookup(entry.DID)
	if !found {
		return false
	}
	if entry.CancelSnapshot != nil && id.Epoch != entry.Identity.Epoch {
		entry.CancelSnapshot()
	}
	entry.ObserveIdentity(id, now)
	return true
}

// Update calls update, with the engine's mutex held, for each of dids that is in our slots and has a known
// identity. The entry's head is loaded and its identity is current.
func (t *Table) Update(dids []ids.DID, update func(index int, entry *Entry, now time.Time)) error {
	const chunkSize = 128 // Bounds how long live commits wait for the engine's mutex.
	for start := 0; start < len(dids); start += chunkSize {
		chunk := dids[start:min(len(dids), start+chunkSize)]
		err := t.updateChunk(chunk, func(index int, entry *Entry, now time.Time) { update(start+index, entry, now) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) updateChunk(dids []ids.DID, update func(int, *Entry, time.Time)) error {
	type load struct {
		entry    *Entry
		isLoaded bool
		head     repostate.Head
	}
	loads := make([]load, len(dids))
	t.env.WithLock(func() {
		for i, did := range dids {
			if t.env.Slots.Contains(did.Slot()) {
				entry := t.Acquire(did)
				entry.PinCount++
				loads[i] = load{entry: entry, isLoaded: entry.IsLoaded}
			}
		}
	})
	var err error
	for i := range loads {
		if load := &loads[i]; load.entry != nil && err == nil {
			t.env.Identities.Lookup(dids[i]) // Any disk read happens here, not under the engine's mutex.
			if !load.isLoaded {
				load.head, err = t.env.LoadHead(dids[i])
			}
		}
	}
	t.env.Lock()
	defer t.env.Unlock()
	now := time.Now()
	for i, load := range loads {
		if load.entry == nil {
			continue
		}
		if err == nil {
			load.entry.SetStoredHead(load.head)
			if t.RefreshIdentity(load.entry, now) {
				update(i, load.entry, now)
			}
		}
		load.entry.PinCount--
		t.Flush(load.entry, now)
	}
	return err
}

// Flush is FlushEffects, and frees the entry if nothing is left.
func (t *Table) Flush(entry *Entry, now time.Time) {
	t.FlushEffects(entry, now)
	t.ReleaseIfIdle(entry)
}

// FlushEffects carries out what the entry's machine has decided.
func (t *Table) FlushEffects(entry *Entry, now time.Time) {
	t.effects.ApplyEffects(entry, now)
	t.BufferedBytes += entry.GetBufferedBytes() - entry.chargedBytes
	entry.chargedBytes = entry.GetBufferedBytes()
}

// ExpireUsage forgets the quota usage that has drained.
func (t *Table) ExpireUsage(now time.Time) {
	maps.DeleteFunc(t.AccountUsage, func(_ ids.DID, usage hostpolicy.Usage) bool { return usage.IsEmpty(now) })
}

// ReleaseIfIdle frees an entry without work, and caches its head.
func (t *Table) ReleaseIfIdle(entry *Entry) {
	isBusy := entry.PinCount > 0 || entry.Inputs.Len() > 0 || entry.UnackedOutputs > 0 || entry.IsRepairActive()
	if isBusy || t.Entries[entry.DID] != entry {
		return
	}
	delete(t.Entries, entry.DID)
	if entry.Usage != (hostpolicy.Usage{}) && !entry.Usage.IsEmpty(time.Now()) {
		t.AccountUsage[entry.DID] = entry.Usage
	}
	if entry.IsLoaded && entry.Head.Exists() {
		t.cache.put(entry.DID, entry.Head)
	}
}
