package indexer

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// The record in the archive has a digest of each host's heads. An old disk that reaches the same digest, usually through a relay's
// replay, has everything that the lost disk had of that host, whichever source lags or lies. See journal/decisions/replay-confirms-an-old-disk.md.

const (
	digestEntryBytes = 16
	// maxRecordedHosts bounds the digests in a record at 87 kB.
	maxRecordedHosts = 4096
	// noDigests replaces the digests of a record, whereas "" keeps those of the same position.
	noDigests = "none"
	// withheldDigest names a host whose accounts the partition has had, without confirming any disk.
	withheldDigest = 1
)

// hostDigests follows the heads that a session has submitted, which include all that it has served. It is safe for concurrent use.
type hostDigests struct {
	mutex sync.Mutex
	sums  map[repostate.HostID]uint64 // Of hashHead.
	// knownHosts are those that the record named at the start. It does not change.
	knownHosts map[repostate.HostID]bool
	isLoaded   bool // Until then, sums has only the session's changes.
	recorded   map[repostate.HostID]uint64
	awaited    map[repostate.HostID]uint64 // Those of recorded that sums has not reached yet.
}

func newHostDigests(recorded string) *hostDigests {
	d := &hostDigests{sums: make(map[repostate.HostID]uint64), recorded: make(map[repostate.HostID]uint64), knownHosts: make(map[repostate.HostID]bool)}
	if entries, err := base64.StdEncoding.DecodeString(recorded); recorded != noDigests && err == nil && len(entries)%digestEntryBytes == 0 {
		for entry := range slices.Chunk(entries, digestEntryBytes) {
			hostID, sum := repostate.HostID(binary.BigEndian.Uint64(entry)), binary.BigEndian.Uint64(entry[digestEntryBytes/2:])
			if d.knownHosts[hostID] = true; sum != withheldDigest {
				d.recorded[hostID] = sum
			}
		}
	}
	d.awaited = maps.Clone(d.recorded)
	return d
}

// discardRecorded keeps the record from confirming hostIDs. It precedes every other call.
func (d *hostDigests) discardRecorded(hostIDs []repostate.HostID) {
	for _, hostID := range hostIDs {
		delete(d.recorded, hostID)
		delete(d.awaited, hostID)
	}
}

// hashHead covers what readers see of a head. It omits the sync state, which a replay can leave different.
func hashHead(did ids.DID, head *repostate.Head) uint64 {
	if !head.Exists() {
		return 0
	}
	var buffer [256]byte
	shown := repostate.Head{Rev: head.Rev, Commit: head.Commit, Epoch: head.Epoch, Status: head.Status}
	return xxhash.Sum64(append(shown.Append(buffer[:0]), did...))
}

// loadHeads adds the state from before the session's first change, and returns the hosts that have reached their record.
func (d *hostDigests) loadHeads(reader writeback.Iterable, checkCanceled func() error) (reached []repostate.HostID, err error) {
	sums := make(map[repostate.HostID]uint64)
	if err := repostore.ScanHeads(reader, func(did ids.DID, head repostate.Head) error {
		sums[head.Host] += hashHead(did, &head)
		return checkCanceled()
	}); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isLoaded = true
	for hostID, sum := range sums {
		reached = d.addToSum(reached, hostID, sum)
	}
	return reached, nil
}

// observeChanges returns the hosts that reach their record with one of changes.
func (d *hostDigests) observeChanges(changes []repostate.Change) (reached []repostate.HostID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range changes {
		change := &changes[index]
		removed, added := hashHead(change.DID, &change.Previous), hashHead(change.DID, &change.Head)
		if removed != 0 && change.Previous.Host != change.Head.Host {
			reached, removed = d.addToSum(reached, change.Previous.Host, -removed), 0
		}
		reached = d.addToSum(reached, change.Head.Host, added-removed)
	}
	return reached
}

func (d *hostDigests) addToSum(reached []repostate.HostID, hostID repostate.HostID, delta uint64) []repostate.HostID {
	d.sums[hostID] += delta
	if expected, isAwaited := d.awaited[hostID]; isAwaited && d.isLoaded && d.sums[hostID] == expected {
		delete(d.awaited, hostID)
		return append(reached, hostID)
	}
	return reached
}

// encode returns the value for the record, which is empty until loadHeads has ended. An unconfirmed host keeps its recorded digest.
// The other hosts of which the partition has or has had accounts get withheldDigest, so that an empty disk waits for them.
func (d *hostDigests) encode(unconfirmed, omitted map[repostate.HostID]bool) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var entries []byte
	withheld := maps.Clone(d.knownHosts)
	for _, hostID := range slices.Sorted(maps.Keys(d.sums)) {
		sum := d.sums[hostID]
		if unconfirmed[hostID] {
			sum = d.recorded[hostID]
		} else {
			delete(d.recorded, hostID) // It would be outdated if the host became unconfirmed again.
		}
		if withheld[hostID] = sum == 0 || omitted[hostID]; !withheld[hostID] {
			entries = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(entries, uint64(hostID)), sum)
		}
	}
	for _, hostID := range slices.Sorted(maps.Keys(withheld)) {
		if withheld[hostID] {
			entries = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(entries, uint64(hostID)), withheldDigest)
		}
	}
	switch {
	case !d.isLoaded:
		return ""
	case len(entries) == 0:
		return noDigests
	}
	return base64.StdEncoding.EncodeToString(entries[:min(len(entries), maxRecordedHosts*digestEntryBytes)])
}

// finalDigests are the digests of a session that has ended, and the offset up to which they are known to hold.
type finalDigests struct {
	encoded string
	offset  int64
}

// startDigests must precede the engine. Its result loads the stored heads, which has already happened for an old disk,
// so that its replay is compared from the start.
func (s *session) startDigests(ctx context.Context, engine *reposync.Engine) (loadHeads func() error, err error) {
	snapshot, err := s.indexer.group.NewBranchedSnapshot()
	if err != nil {
		return nil, err
	}
	loadHeads = sync.OnceValue(func() error {
		defer snapshot.Close()
		reached, err := s.digests.loadHeads(snapshot, ctx.Err)
		engine.ConfirmHosts(reached)
		return err
	})
	if s.diskAge == diskOld {
		err = loadHeads()
	}
	return loadHeads, err
}

// encodeDigests returns "" until the engine is ready, because it does not know every host before. Unless isFinal, it omits
// the reachable hosts: until its next write, the partition can serve a commit of theirs that no relay has.
func (s *session) encodeDigests(isFinal bool) string {
	engine := s.engine.Load()
	if engine.Ready() != nil {
		return ""
	}
	var omitted map[repostate.HostID]bool
	if !isFinal {
		omitted = engine.ListReachableHosts()
	}
	return s.digests.encode(engine.ListUnconfirmedHosts(), omitted)
}
