package population

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// IsComplete reports whether the model has every write to the account.
func (p *Population) IsComplete(id ID) bool { return p.Share.Owns(id) && !p.Reused }

// GetLoadedRev returns the revision of an account that every view had before the traffic.
func (p *Population) GetLoadedRev(id ID) ids.TID { return p.accounts[id].LoadedRev }

// GetPresence says whether a record is in a repository at rev, which is at least the account's LoadedRev.
func (p *Population) GetPresence(id ID, key Key, rev ids.TID) Presence {
	if journal := p.accounts[id].journal.Load(); journal != nil {
		journal.mutex.Lock()
		entry, found := journal.entries[key]
		journal.mutex.Unlock()
		if found {
			return entry.getPresence(rev)
		}
	}
	switch {
	case key.IsBulk() && !p.isBulkRecord(id, key):
		return Absent
	case key.IsBulk() && (p.IsComplete(id) || !p.IsVolatile(id)):
		return Present
	case p.IsComplete(id), p.Share.Owns(id) && key.Time().After(p.created):
		return Absent
	}
	return Uncertain
}

// ListPresent returns the records of a kind that are certainly in a repository at rev and were created strictly
// between after and before.
func (p *Population) ListPresent(id ID, kind Kind, rev ids.TID, after, before time.Time) []Key {
	var keys []Key
	isInRange := func(key Key) bool { return key.Time().After(after) && key.Time().Before(before) }
	p.accounts[id].visitJournal(func(key Key, entry entry) {
		if key.Kind() == kind && !key.IsBulk() && isInRange(key) && entry.getPresence(rev) == Present {
			keys = append(keys, key)
		}
	})
	count := p.accounts[id].BulkCount(kind)
	if count == 0 {
		return keys
	}
	for index := max(0, p.findBulkIndex(id, kind, before)); index < count; index++ {
		key := p.BulkKey(id, kind, index)
		if !key.Time().After(after) {
			break
		}
		if isInRange(key) && p.GetPresence(id, key, rev) == Present {
			keys = append(keys, key)
		}
	}
	return keys
}

// ListAllPresent returns every record that is certainly in a repository at rev.
func (p *Population) ListAllPresent(id ID, rev ids.TID) []Key {
	keys := []Key{ProfileKey}
	for kind := range kindCount {
		keys = append(keys, p.ListPresent(id, kind, rev, time.Time{}, time.Now().Add(time.Hour))...)
	}
	return keys
}

// CountPosts returns bounds of the size of the post collection at rev. The account must be complete.
func (p *Population) CountPosts(id ID, rev ids.TID) (lowest, highest int) {
	account := &p.accounts[id]
	lowest = account.BulkCount(Post) + account.BulkCount(Reply)
	highest = lowest
	account.visitJournal(func(key Key, entry entry) {
		if !key.Kind().IsPost() {
			return
		}
		if key.IsBulk() {
			lowest, highest = lowest-1, highest-1
		}
		switch entry.getPresence(rev) {
		case Present:
			lowest, highest = lowest+1, highest+1
		case Uncertain:
			highest++
		}
	})
	return lowest, highest
}

// GetFollows returns the presence at rev of the follow of each account that id may follow. id must be complete.
func (p *Population) GetFollows(id ID, rev ids.TID) map[ID]Presence {
	follows := map[ID]Presence{}
	for _, subject := range p.ListFollows(id) {
		follows[subject] = Present
	}
	p.accounts[id].visitJournal(func(key Key, entry entry) {
		if presence := entry.getPresence(rev); key.Kind() == Follow && presence > follows[entry.subject] {
			follows[entry.subject] = presence
		}
	})
	return follows
}
