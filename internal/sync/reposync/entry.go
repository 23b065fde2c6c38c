package reposync

import (
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
)

// repoEntry is a repository with work in progress. It exists until that work is done and the sink
// has acknowledged all of its changes, so the sink's head is current for any DID without an entry.
// core.mu guards every field but did.
type repoEntry struct {
	repostate.Machine
	isLoaded bool // head is valid. No change is made before then.
	pinCount int  // Goroutines that use the entry while they do not hold core.mu.

	inputs        syncutil.Queue[*input] // In order of arrival, which is the order of delivery.
	hasWebBarrier bool
	webBytes      int           // The memory budget of a did:web's inputs.
	deferred      *deferredRepo // Nil if it has no deferred frames.
	// heldSpans keeps the cursors of held commits from advancing until they are applied or the
	// repair is in the checkpoint.
	heldSpans    []*cursorSpan
	chargedBytes int // The part of core.bufferedBytes.

	queuedOutputs     int // Not yet in a batch.
	bulkOutputs       int // Those of queuedOutputs that are in the bulk lane.
	unackedOutputs    int
	unackedIdentities int // Those of unackedOutputs that change the identity.

	// isMarked says that the checkpoint has, or will have, a repair marker under markedHost.
	isMarked   bool
	markedHost repostate.HostID

	isPrioritized bool
	isLarge       bool // The host refused to export it in a batch.
	lacksDocument bool // The last barrier of this did:web failed.
	usage         hostpolicy.Usage
	schedule      scheduleEntry
	// cancelSnapshot ends the request that has locked the records.
	cancelSnapshot func()
}

// acquireEntry returns the entry of did. The caller pins it or gives it work, or calls flush.
func (e *core) acquireEntry(did ids.DID) *repoEntry {
	entry := e.entries[did]
	if entry == nil {
		entry = &repoEntry{Machine: repostate.NewMachine(did, e.role)}
		e.entries[did], entry.usage = entry, e.hosts.accountUsage[did]
		if head := e.cache.get(did); head != nil {
			entry.setStoredHead(*head)
		}
	}
	return entry
}

// peekHead returns the head of did if it is in memory.
func (e *core) peekHead(did ids.DID) *repostate.Head {
	entry := e.entries[did]
	switch {
	case entry == nil:
		return e.cache.get(did)
	case entry.isLoaded:
		return &entry.Head
	default:
		return nil
	}
}

// setStoredHead takes a head that was read while the entry existed.
func (entry *repoEntry) setStoredHead(head repostate.Head) {
	if !entry.isLoaded {
		entry.Head, entry.isLoaded = head, true
		entry.isMarked, entry.markedHost = entry.HasUnfinishedRepair(), head.Host
	}
}

// loadHead reads the head of did from the sink.
func (e *core) loadHead(did ids.DID) (repostate.Head, error) {
	head, err := e.sink.LoadHead(did)
	if err != nil {
		return repostate.Head{}, fmt.Errorf("load the head of did=%s: %w", did, err)
	}
	return head, nil
}

func (e *core) hasIdentity(did ids.DID) bool {
	_, found := e.mirror.Lookup(did)
	return found
}

// refreshIdentity gives the mirror's identity to a loaded entry, and reports whether there is one.
// Reading it under core.mu makes every machine see identities in the mirror's order.
func (e *core) refreshIdentity(entry *repoEntry, now time.Time) bool {
	id, found := e.mirror.Lookup(entry.DID)
	if !found {
		return false
	}
	if entry.cancelSnapshot != nil && id.Epoch != entry.Identity.Epoch {
		entry.cancelSnapshot()
	}
	entry.ObserveIdentity(id, now)
	return true
}

// updateRepos calls update, with core.mu held, for each of dids that is in our slots and has a known
// identity. The entry's head is loaded and its identity is current.
func (e *core) updateRepos(dids []ids.DID, update func(index int, entry *repoEntry, now time.Time)) error {
	const chunkSize = 128 // Bounds how long live commits wait for core.mu.
	for start := 0; start < len(dids); start += chunkSize {
		chunk := dids[start:min(len(dids), start+chunkSize)]
		err := e.updateChunk(chunk, func(index int, entry *repoEntry, now time.Time) { update(start+index, entry, now) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *core) updateChunk(dids []ids.DID, update func(int, *repoEntry, time.Time)) error {
	type load struct {
		entry    *repoEntry
		isLoaded bool
		head     repostate.Head
	}
	loads := make([]load, len(dids))
	e.withLock(func() {
		for i, did := range dids {
			if e.config.Slots.Contains(did.Slot()) {
				entry := e.acquireEntry(did)
				entry.pinCount++
				loads[i] = load{entry: entry, isLoaded: entry.isLoaded}
			}
		}
	})
	var err error
	for i := range loads {
		if load := &loads[i]; load.entry != nil && err == nil {
			e.mirror.Lookup(dids[i]) // Any disk read happens here, not under core.mu.
			if !load.isLoaded {
				load.head, err = e.loadHead(dids[i])
			}
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	for i, load := range loads {
		if load.entry == nil {
			continue
		}
		if err == nil {
			load.entry.setStoredHead(load.head)
			if e.refreshIdentity(load.entry, now) {
				update(i, load.entry, now)
			}
		}
		load.entry.pinCount--
		e.flush(load.entry, now)
	}
	return err
}

// flush carries out what the machine decided: it queues its transitions and its repair marker,
// schedules its next step, and frees the entry if nothing is left.
func (e *core) flush(entry *repoEntry, now time.Time) {
	e.flushEffects(entry, now)
	e.releaseIfIdle(entry)
}

func (e *core) flushEffects(entry *repoEntry, now time.Time) {
	suspendedAt, isSuspended := e.repairs.scheduleRepair(entry, now)
	for _, found := range entry.Findings {
		e.recordFinding(entry, found, now)
	}
	entry.Findings = nil
	// A marker is stored no later than the state that needs it, and removed no sooner.
	if entry.IsRepairRequired() || isSuspended {
		e.setMarker(entry, repostate.NewHostID(entry.GetHostURL()))
	}
	if entry.IsErasedAhead() && entry.IsRepairRequired() {
		e.readiness.accounts[entry.DID] = struct{}{}
	}
	for i := range entry.Transitions {
		if commit := entry.Transitions[i].Commit; commit != nil {
			e.hosts.chargeQuotas(e.hosts.byID[entry.Head.Host], entry, int64(commit.SizeBytes), now)
		}
		e.output.queueTransition(entry, &entry.Transitions[i])
	}
	clear(entry.Transitions)
	entry.Transitions = entry.Transitions[:0]
	if entry.isMarked && !entry.IsRepairRequired() && !isSuspended && entry.Identity.Epoch.Defined() && !entry.HasUnfinishedRepair() {
		entry.isMarked = false
		delete(e.readiness.accounts, entry.DID)
		e.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: formatMarkerKey(entry.markedHost, entry.DID)})
	}
	if isSuspended {
		// The marker now belongs to the checkpoint, and the entry is as if it had just been loaded.
		entry.isMarked, entry.Identity = entry.HasUnfinishedRepair(), identity.Identity{}
		if suspendedAt != nil {
			e.output.afterStored(entry, suspendedAt.noteSuspendedRepair)
		}
	}

	e.heldBytes += entry.GetBufferedBytes() - entry.chargedBytes
	entry.chargedBytes = entry.GetBufferedBytes()
	if len(entry.ListBuffered()) == 0 || entry.isMarked {
		for _, span := range entry.heldSpans {
			e.output.finishAfterOutput(entry, receipt{span: span})
		}
		entry.heldSpans = nil
	}
}

func (e *core) setMarker(entry *repoEntry, hostID repostate.HostID) {
	if entry.isMarked && entry.markedHost == hostID {
		return
	}
	e.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: formatMarkerKey(hostID, entry.DID), Value: []byte{1}})
	if entry.isMarked {
		e.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: formatMarkerKey(entry.markedHost, entry.DID)})
	}
	entry.isMarked, entry.markedHost = true, hostID
}

func (e *core) releaseIfIdle(entry *repoEntry) {
	isBusy := entry.pinCount > 0 || entry.inputs.Len() > 0 || entry.deferred != nil || entry.unackedOutputs > 0 || entry.IsRepairActive()
	if isBusy || e.entries[entry.DID] != entry {
		return
	}
	delete(e.entries, entry.DID)
	if entry.usage != (hostpolicy.Usage{}) && !entry.usage.IsEmpty(time.Now()) {
		e.hosts.accountUsage[entry.DID] = entry.usage
	}
	if entry.isLoaded && entry.Head.Exists() {
		e.cache.put(entry.DID, entry.Head)
	}
}
