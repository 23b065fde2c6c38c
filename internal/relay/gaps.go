package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	// gapPrefix is followed by the DID of an account that has a gap. The value is sealOnlyGap, backfillGap, or empty for any other export.
	gapPrefix   = "g"
	sealOnlyGap = "s"
	backfillGap = "b"

	// backfillBatchSize bounds the exports of backfilled accounts that another gap waits for.
	backfillBatchSize = 16

	postponedGapDelay = time.Minute
)

// gap is a change of an account that the relay may have learned of without the host's stream. It needs the account's seal.
type gap struct {
	head reposync.Head
	// needsExport says that the host's commits in the relay's stream do not lead to head.
	needsExport bool
	// isBackfill says that the export follows the host's other gaps, because head only precedes the relay's first listing.
	isBackfill bool
	isDequeued bool   // selectBatch has taken it from the backlog.
	number     uint64 // It differs between any two gaps, and is not zero.
}

// hasExport reports whether the gap is closed by an export.
func (g gap) hasExport() bool { return g.needsExport && g.head.Status != reposync.StatusDeleted }

// gapQueue holds the gaps until the relay has stored what a restored host needs to pass them. It is safe for concurrent use.
type gapQueue struct {
	db    *pebble.DB
	seals *sealStore
	// createdAt is when the relay started with an empty store, or zero. Earlier heads are not gaps in its stream.
	createdAt time.Time
	// minBackfillTime is one retention age before the relay's start. A stream that had always run would retain each later commit.
	minBackfillTime time.Time
	wake            chan struct{}

	mutex      sync.Mutex
	gaps       map[ids.DID]gap
	lastNumber uint64
	sealed     map[ids.DID]struct{} // The pending gaps that lack only their export.
	// pending holds the gaps whose data has not been copied, and due those of them that can be copied now.
	// Each key of due is in newHosts or has one goroutine, which removes it.
	pending, due   map[reposync.HostID]map[ids.DID]struct{}
	newHosts       []reposync.HostID
	uncheckedSeals []streamedSeal // For addInactiveGaps.
	// backlog holds the pending gaps that deferBackfills has removed from due. Each of its keys is one of due.
	backlog map[reposync.HostID][]deferredGap
}

type streamedSeal struct {
	host reposync.HostID
	did  ids.DID
}

// deferredGap is outdated once the account's gap has another number.
type deferredGap struct {
	did    ids.DID
	number uint64
}

func (s *storage) loadGapQueue(createdAt, minBackfillTime time.Time) error {
	s.gaps = &gapQueue{
		db: s.db, seals: s.seals, createdAt: createdAt, wake: make(chan struct{}, 1), gaps: make(map[ids.DID]gap), sealed: make(map[ids.DID]struct{}),
		pending: make(map[reposync.HostID]map[ids.DID]struct{}), due: make(map[reposync.HostID]map[ids.DID]struct{}),
		minBackfillTime: minBackfillTime, backlog: make(map[reposync.HostID][]deferredGap),
	}
	return store.Scan(s.db, store.PrefixBounds([]byte(gapPrefix)), func(key, value []byte) error {
		did := ids.DID(key[len(gapPrefix):])
		head, err := s.LoadHead(did)
		s.gaps.setGap(did, gap{head: head, needsExport: string(value) != sealOnlyGap, isBackfill: string(value) == backfillGap})
		return err
	})
}

// breaksChain reports whether the current host's commits in the stream no longer lead to the account's head after change.
func (q *gapQueue) breaksChain(change *reposync.Change) bool {
	previous, head := &change.Previous, &change.Head
	if !previous.Exists() {
		hasMoved := change.Identity != nil && change.Identity.Rotated && (head.Rev == 0 || head.Rev.Time().After(q.createdAt))
		return hasMoved || !change.IsBackfill && (change.SkipsCommits || !head.Active())
	}
	// An account that is inactive in a new epoch may have left its host and returned.
	isUnverifiable := head.State == reposync.AwaitingHost && !head.Active() && (previous.Epoch != head.Epoch || previous.Active())
	return previous.Host != head.Host || isUnverifiable || change.SkipsCommits && previous.Data != head.Data
}

// isRecentBackfill reports whether change adds an account without its commits, of which a backup of its host may lack some.
func (q *gapQueue) isRecentBackfill(change *reposync.Change) bool {
	head := &change.Head
	return change.IsBackfill && !change.Previous.Exists() && (change.SkipsCommits || !head.Active()) &&
		(head.Rev == 0 || head.Rev.Time().After(q.minBackfillTime))
}

// mayLackSeal reports whether the host may have a seal for the account that its stream has not delivered, or that was not admitted.
func (q *gapQueue) mayLackSeal(change *reposync.Change) (bool, error) {
	previous, head := &change.Previous, &change.Head
	if previous.Exists() || change.Identity == nil {
		hasArrived := previous.State == reposync.AwaitingHost && head.State != reposync.AwaitingHost
		return hasArrived || previous.Epoch != head.Epoch || previous.Status != head.Status, nil
	}
	hasSeal, err := q.seals.hasStreamedSeal(change.Identity.Host, change.DID)
	return !hasSeal, err
}

// observeChanges queues the gaps of changes, and adds them to update.
func (q *gapQueue) observeChanges(changes []reposync.Change, update *pebble.Batch) error {
	for index := range changes {
		change := &changes[index]
		mayLackSeal, err := q.mayLackSeal(change)
		added := gap{head: change.Head, needsExport: q.breaksChain(change)}
		if !added.needsExport && q.isRecentBackfill(change) {
			added.needsExport, added.isBackfill = true, true
		}
		if err == nil && (added.needsExport || mayLackSeal) {
			value := []byte(sealOnlyGap)
			if added = q.addGap(change.DID, added); added.isBackfill {
				value = []byte(backfillGap)
			} else if added.needsExport {
				value = nil
			}
			err = update.Set([]byte(gapPrefix+change.DID), value, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addGap replaces the account's gap with added, which inherits its need for an export, and returns the result.
func (q *gapQueue) addGap(did ids.DID, added gap) gap {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous := q.gaps[did]; !added.needsExport {
		added.needsExport, added.isBackfill, added.isDequeued = previous.needsExport, previous.isBackfill, previous.isDequeued
	}
	q.setGap(did, added)
	return added
}

// reopenGap copies an account that awaits its host again. It may have been active, and written, since the last copy.
func (q *gapQueue) reopenGap(hostURL string, did ids.DID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.uncheckedSeals = append(q.uncheckedSeals, streamedSeal{reposync.NewHostID(hostURL), did})
	if open := q.gaps[did]; open.head.State == reposync.AwaitingHost && open.head.Host == reposync.NewHostID(hostURL) {
		q.setGap(did, open)
	}
}

func (q *gapQueue) setGap(did ids.DID, added gap) {
	q.removeGap(did)
	q.lastNumber++
	added.number = q.lastNumber
	head := &added.head
	if q.gaps[did] = added; q.pending[head.Host] == nil {
		q.pending[head.Host] = make(map[ids.DID]struct{})
	}
	if q.pending[head.Host][did] = struct{}{}; head.State == reposync.AwaitingHost && head.Active() {
		return // The host's answer will change the head.
	}
	if q.due[head.Host] == nil {
		q.due[head.Host], q.newHosts = make(map[ids.DID]struct{}), append(q.newHosts, head.Host)
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
	q.due[head.Host][did] = struct{}{}
}

func (q *gapQueue) removeGap(did ids.DID) {
	host := q.gaps[did].head.Host
	delete(q.due[host], did)
	if delete(q.pending[host], did); len(q.pending[host]) == 0 {
		delete(q.pending, host)
	}
	delete(q.gaps, did)
	delete(q.sealed, did)
}

// markSealed records that the seals of copied are stored, except for the accounts that have had another gap since.
func (q *gapQueue) markSealed(copied map[ids.DID]gap) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for did, open := range copied {
		if q.gaps[did] == open {
			q.sealed[did] = struct{}{}
		}
	}
}

// deferBackfills moves the gaps with isBackfill from batch, whose seals are stored, to the backlog.
func (q *gapQueue) deferBackfills(batch map[ids.DID]gap) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for did, open := range batch {
		if host := open.head.Host; open.isBackfill && !open.isDequeued && q.gaps[did] == open {
			delete(batch, did)
			delete(q.due[host], did)
			q.backlog[host] = append(q.backlog[host], deferredGap{did, open.number})
		}
	}
}

// lacksSeal reports whether the account's seal has yet to be copied since its last change.
func (q *gapQueue) lacksSeal(did ids.DID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isPending := q.pending[q.gaps[did].head.Host][did]
	_, isSealed := q.sealed[did]
	return isPending && !isSealed
}

// closeGap does nothing if the account has had another gap since. An account that awaits its host keeps its gap for the arrival.
func (q *gapQueue) closeGap(did ids.DID, closed gap) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.gaps[did] != closed {
		return nil
	}
	if q.removeGap(did); closed.head.State == reposync.AwaitingHost {
		q.gaps[did] = closed
		return nil
	}
	return q.db.Delete([]byte(gapPrefix+did), pebble.NoSync)
}

// postponeGap leaves a gap pending until the account changes again, or for postponedGapDelay: the host may be upgraded meanwhile.
func (q *gapQueue) postponeGap(did ids.DID, postponed gap) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.gaps[did] == postponed {
		delete(q.due[postponed.head.Host], did)
		time.AfterFunc(postponedGapDelay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			if q.gaps[did] == postponed {
				q.setGap(did, postponed)
			}
		})
	}
}

// selectBatch returns some of a host's due gaps. After an empty result, the host's goroutine must exit.
func (q *gapQueue) selectBatch(host reposync.HostID) map[ids.DID]gap {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.due[host]) < backfillBatchSize && len(q.backlog[host]) > 0; q.backlog[host] = q.backlog[host][1:] {
		next := q.backlog[host][0]
		if open := q.gaps[next.did]; open.number == next.number {
			open.isDequeued = true
			q.gaps[next.did], q.due[host][next.did] = open, struct{}{}
		}
	}
	batch := make(map[ids.DID]gap)
	for did := range q.due[host] {
		if batch[did] = q.gaps[did]; len(batch) == hostapi.MaxSealBatchSize {
			break
		}
	}
	if len(batch) == 0 {
		delete(q.due, host)
		delete(q.backlog, host)
	}
	return batch
}

func (q *gapQueue) countPending(hostURL string) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	host := reposync.NewHostID(hostURL)
	if slices.ContainsFunc(q.uncheckedSeals, func(seal streamedSeal) bool { return seal.host == host }) {
		return max(1, len(q.pending[host]))
	}
	return len(q.pending[host])
}
