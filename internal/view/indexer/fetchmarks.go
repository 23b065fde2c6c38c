package indexer

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// A relay's replay cannot bring back what a partition has fetched from a host. So before such a change is stored, the record
// in the archive gets a mark that names the host. Fetches that overlap share one mark, and the disk stores its ID after the
// last of their changes. A disk that has the record's position, but not that ID, waits for those hosts.
// See journal/bugs/recent-copy-lacks-a-fetched-commit.md.

// closedMarkKey, in the resume state, is the ID of the last mark whose changes are all stored.
const closedMarkKey = "viewFetchMark"

// fetchMark is a part of recordedPosition. It is zero if the position includes every fetched change.
type fetchMark struct {
	ID    string `json:"id"`
	Hosts string `json:"hosts"` // From formatHostIDs.
}

// fetchMarks tracks the marks of one session. It is safe for concurrent use.
type fetchMarks struct {
	sessionID uint64
	wake      syncutil.Signal // Asks for an early write of the record.

	mutex          sync.Mutex
	number         uint64 // Of the last mark.
	unqueuedCount  int    // The fetches that keep it open.
	unstoredCounts map[repostate.HostID]int
	recorded       []repostate.HostID // Those that the archive has in that mark, and that no write in progress removes.
	// isOptional says that no fetch waits: the partition does not serve yet, the archive has failed since its last write,
	// or that write took longer than a fetch would wait.
	isOptional bool
	written    chan struct{} // Closed and replaced after each write.
}

func newFetchMarks(sessionID uint64, isServing bool) *fetchMarks {
	return &fetchMarks{
		sessionID: sessionID, wake: syncutil.NewSignal(), unstoredCounts: make(map[repostate.HostID]int), isOptional: !isServing, written: make(chan struct{}),
	}
}

// formatID requires the mutex. The IDs of one session ascend.
func (m *fetchMarks) formatID() string { return fmt.Sprintf("%016x-%016x", m.sessionID, m.number) }

// beginFetch implements reposync.Config.BeginFetch. An outage of the archive delays fetches once, by at most archiveGraceTime.
func (m *fetchMarks) beginFetch(ctx context.Context, hostIDs []repostate.HostID) repostate.EndFetchFunc {
	ctx, cancel := context.WithTimeout(ctx, archiveGraceTime)
	defer cancel()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unqueuedCount++; m.unqueuedCount == 1 {
		m.number, m.recorded = m.number+1, nil
	}
	for _, hostID := range hostIDs {
		m.unstoredCounts[hostID]++
	}
	for !m.isOptional && slices.ContainsFunc(hostIDs, func(hostID repostate.HostID) bool { return !slices.Contains(m.recorded, hostID) }) {
		written := m.written
		m.wake.Notify()
		m.mutex.Unlock()
		select {
		case <-written:
		case <-ctx.Done():
		}
		m.mutex.Lock()
		m.isOptional = m.isOptional || ctx.Err() != nil
	}
	return func() (row repostate.ResumeStateEntry, onStored func()) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.unqueuedCount--; m.unqueuedCount == 0 {
			row = repostate.ResumeStateEntry{Key: closedMarkKey, Value: []byte(m.formatID())}
		}
		return row, func() { m.releaseHosts(hostIDs) }
	}
}

func (m *fetchMarks) releaseHosts(hostIDs []repostate.HostID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, hostID := range hostIDs {
		if m.unstoredCounts[hostID]--; m.unstoredCounts[hostID] == 0 {
			delete(m.unstoredCounts, hostID)
		}
	}
}

// beginWrite returns the mark for a record whose position is read afterwards, and the function that takes the write's result.
func (m *fetchMarks) beginWrite() (mark fetchMark, endWrite func(error)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	startedAt, number, hostIDs := time.Now(), m.number, slices.Sorted(maps.Keys(m.unstoredCounts))
	if m.recorded = slices.DeleteFunc(m.recorded, func(hostID repostate.HostID) bool { return m.unstoredCounts[hostID] == 0 }); len(hostIDs) > 0 {
		mark = fetchMark{ID: m.formatID(), Hosts: formatHostIDs(hostIDs)}
	}
	return mark, func(err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isOptional = err != nil || time.Since(startedAt) > archiveGraceTime; err == nil && m.number == number {
			m.recorded = hostIDs
		}
		close(m.written)
		m.written = make(chan struct{})
	}
}

func (m *fetchMarks) hasFetched() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.number > 0
}

// listOpenHosts returns the hosts of mark, unless the disk has closed it, or a later mark of its session.
func (x *Indexer) listOpenHosts(mark fetchMark) ([]repostate.HostID, error) {
	closedID, err := repostore.LoadResumeStateValue(x.group.Store(), closedMarkKey)
	sessionID, _, _ := strings.Cut(mark.ID, "-")
	if strings.HasPrefix(string(closedID), sessionID) && string(closedID) >= mark.ID {
		return nil, err
	}
	return parseHostIDs(mark.Hosts), err
}

func formatHostIDs(hostIDs []repostate.HostID) string {
	var encoded []byte
	for _, hostID := range hostIDs {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(hostID))
	}
	return base64.StdEncoding.EncodeToString(encoded)
}

func parseHostIDs(text string) (hostIDs []repostate.HostID) {
	const hostIDBytes = 8
	encoded, _ := base64.StdEncoding.DecodeString(text) // The archive authenticates its record.
	for ; len(encoded) >= hostIDBytes; encoded = encoded[hostIDBytes:] {
		hostIDs = append(hostIDs, repostate.HostID(binary.BigEndian.Uint64(encoded)))
	}
	return hostIDs
}
