package state

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// maxScannedChanges bounds the time for which one page of a filtered listing holds the lock.
const maxScannedChanges = 100_000

// changeList orders accounts by their latest event, so that the accounts changed after a seq are
// a suffix of it. Its size is proportional to the number of accounts, and nothing in it expires.
type changeList struct {
	// changes is sorted by seq. A change whose account has changed again has the repoIndex staleIndex.
	changes    []change
	staleCount int
}

type change struct {
	seq       int64
	repoIndex int32
	slot      int16
}

const staleIndex = -1

func compareChanges(a, b change) int { return cmp.Compare(a.seq, b.seq) }

// findAfter returns the index of the first change above seq.
func (l *changeList) findAfter(seq int64) int {
	return sort.Search(len(l.changes), func(index int) bool { return l.changes[index].seq > seq })
}

// moveToEnd replaces the change at previousSeq, if that is not 0, by next.
func (l *changeList) moveToEnd(previousSeq int64, next change) {
	if previousSeq != 0 {
		l.changes[l.findAfter(previousSeq)-1].repoIndex = staleIndex
		l.staleCount++
	}
	l.changes = append(l.changes, next)
	if l.staleCount > len(l.changes)/2 {
		l.changes = slices.DeleteFunc(l.changes, func(candidate change) bool { return candidate.repoIndex == staleIndex })
		l.staleCount = 0
	}
}

func (l *changeList) getLastSeq() int64 {
	if len(l.changes) == 0 {
		return 0
	}
	return l.changes[len(l.changes)-1].seq
}

// term names the leader that assigned the event seqs from firstSeq up to the next term. IDs are
// random, so a host that is restored from an old disk gives its new events another ID.
type term struct {
	firstSeq int64
	id       int64
}

// findTermID returns the ID of the term that assigned seq, or 0 if there is none.
func (m *accountTable) findTermID(seq int64) int64 {
	index := sort.Search(len(m.terms), func(index int) bool { return m.terms[index].firstSeq > seq })
	if index == 0 || seq > m.changeList.getLastSeq() {
		return 0
	}
	return m.terms[index-1].id
}

const cursorFormat = "%x-%d"

// A cursor's ID is that of its seq's term, with a hash of the listing epoch above the low cursorTermBits. A start that may have
// lost commits thus resets every listing: a consumer can have a lost commit from a relay while its cursor is still before that commit.
const cursorTermBits = 32

func computeCursorID(termID int64, epoch ids.TID) int64 {
	const hashModulus = 1<<(63-cursorTermBits) - 1
	return termID ^ int64(epoch%hashModulus)<<cursorTermBits
}

// HasCursorTerm reports whether the result of ParseCursor names the term that has assigned seq, in any listing epoch.
func (s *Store) HasCursorTerm(cursorID, seq int64) bool {
	s.machine.mutex.RLock()
	defer s.machine.mutex.RUnlock()
	termID := s.machine.findTermID(seq)
	return termID != 0 && (cursorID^termID)%(1<<cursorTermBits) == 0
}

// ParseCursor returns the parts of a cursor of ListChanges, which are zero for an empty one.
func ParseCursor(cursor string) (cursorID, seq int64, err error) {
	if cursor != "" {
		if _, err := fmt.Sscanf(cursor, cursorFormat, &cursorID, &seq); err != nil || fmt.Sprintf(cursorFormat, cursorID, seq) != cursor {
			return 0, 0, xrpc.InvalidRequest("cursor=%.80q is not a cursor of listChangedRepos", cursor)
		}
	}
	return cursorID, seq, nil
}

// ListChanges returns the heads in slots that changed after cursor, or all heads if it is empty.
func (s *Store) ListChanges(cursor string, limit int, slots ids.SlotRange) (hostapi.ChangedRepos, error) {
	cursorID, seq, cursorErr := ParseCursor(cursor)
	epoch, err := s.readListingEpoch()
	if err := cmp.Or(cursorErr, err); err != nil {
		return hostapi.ChangedRepos{}, err
	}
	page, selected := s.machine.selectChanges(epoch, cursorID, seq, limit, slots)
	page.Repos = make([]hostapi.Head, len(selected))
	for index, changed := range selected {
		page.Repos[index] = s.summaries.summarize(changed)
	}
	return page, nil
}

// selectChanges returns a page without its heads, and their rows. It takes the mutex.
func (m *accountTable) selectChanges(epoch ids.TID, cursorID, seq int64, limit int, slots ids.SlotRange) (page hostapi.ChangedRepos, selected []changedRepo) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if termID := m.findTermID(seq); seq != 0 && (termID == 0 || cursorID != computeCursorID(termID, epoch)) {
		page.Reset, seq = true, 0
	}
	for index, next := range m.changeList.changes[m.changeList.findAfter(seq):] {
		if page.More = len(selected) == limit || index == maxScannedChanges; page.More {
			break
		}
		seq = next.seq
		if next.repoIndex != staleIndex && slots.Contains(int(next.slot)) {
			selected = append(selected, changedRepo{seq, m.repos[next.repoIndex]})
		}
	}
	page.Cursor = fmt.Sprintf(cursorFormat, computeCursorID(m.findTermID(seq), epoch), seq)
	return page, selected
}
