package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// No revision shows a change of status or identity. So the archive has what the relay has last announced: one position
// in the directory for every did:plc, and an entry for each account that is inactive or a did:web. A relay that has lost
// its disk compares each account with those. See journal/decisions/announced-accounts.md.

const (
	directorySeqObjectName = "announced-directory-seq"
	announcedShardCount    = 64
	hashBytes              = len(accountlimit.AccountHash{})
	announcedEntryBytes    = hashBytes + len(announcedState{})
	// announcedScanPageSize heads are read in each recordWriteInterval, until a session has read all.
	announcedScanPageSize = 100_000
	maxCursorLead         = 1024
)

func formatAnnouncedName(shardIndex int) string { return fmt.Sprintf("announced-%02x", shardIndex) }

func selectShard(hash accountlimit.AccountHash) int { return int(hash[0]) % announcedShardCount }

// announcedState is an account's status and, for a did:web, a digest of its identity. The zero value has no entry.
type announcedState [8]byte

func newAnnouncedState(did ids.DID, head *repostate.Head) (state announcedState) {
	if !did.IsPLC() {
		digest := sha256.Sum256(binary.BigEndian.AppendUint64(head.Epoch.Append(nil), head.IdentityVersion))
		state = announcedState(digest[:])
	}
	state[0] = byte(head.Status)
	return state
}

func (s announcedState) getStatus() repostate.AccountStatus { return repostate.AccountStatus(s[0]) }

// hasOtherIdentity is false if s has no digest.
func (s announcedState) hasOtherIdentity(current announcedState) bool {
	s[0], current[0] = 0, 0
	return s != announcedState{} && s != current
}

// announcedShard is a sequence of hashes of DIDs, in ascending order, each followed by its announcedState.
type announcedShard []byte

// findEntry returns the byte offset at which the entry of hash is, or belongs.
func (s announcedShard) findEntry(hash accountlimit.AccountHash) (offset int, found bool) {
	index, found := sort.Find(len(s)/announcedEntryBytes, func(index int) int {
		return bytes.Compare(hash[:], s[index*announcedEntryBytes:][:hashBytes])
	})
	return index * announcedEntryBytes, found
}

func (s announcedShard) getState(hash accountlimit.AccountHash) announcedState {
	if offset, found := s.findEntry(hash); found {
		return announcedState(s[offset+hashBytes:])
	}
	return announcedState{}
}

// mergeStates returns a copy of s with changes applied.
func (s announcedShard) mergeStates(changes announcedStates) announcedShard {
	merged := make(announcedShard, 0, len(s)+len(changes)*announcedEntryBytes)
	for _, hash := range slices.SortedFunc(maps.Keys(changes), func(a, b accountlimit.AccountHash) int { return bytes.Compare(a[:], b[:]) }) {
		offset, found := s.findEntry(hash)
		if merged, s = append(merged, s[:offset]...), s[offset:]; found {
			s = s[announcedEntryBytes:]
		}
		if state := changes[hash]; state != (announcedState{}) {
			merged = append(append(merged, hash[:]...), state[:]...)
		}
	}
	return append(merged, s...)
}

type announcedStates map[accountlimit.AccountHash]announcedState

// announcedAccounts has the entries that the archive may lack.
type announcedAccounts struct {
	mutex   sync.Mutex
	unsaved [announcedShardCount]announcedStates

	// The remaining fields belong to the caller of saveAnnounced. An earlier session can have ended with unsaved
	// entries, so each scans the heads once.
	scanned           announcedStates
	nextScanKey       []byte
	isScanned         bool
	savedDirectorySeq int64
}

// setState requires the mutex.
func (a *announcedAccounts) setState(hash accountlimit.AccountHash, state announcedState) {
	shard := &a.unsaved[selectShard(hash)]
	if *shard == nil {
		*shard = make(announcedStates)
	}
	(*shard)[hash] = state
}

// addChanges takes changes whose frames are published.
func (a *announcedAccounts) addChanges(changes []repostate.Change, beforeLoss *lossRecord) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range changes {
		change := &changes[index]
		if change.Identity == nil && change.Previous.Status == change.Head.Status || !change.Head.Exists() && !isErasure(change) {
			continue
		}
		previous, current := newAnnouncedState(change.DID, &change.Previous), newAnnouncedState(change.DID, &change.Head)
		if !change.Previous.Exists() {
			previous = beforeLoss.getAnnounced(change.DID)
		}
		if isErasure(change) {
			current[0] = byte(repostate.StatusDeleted)
		}
		if current != previous {
			a.setState(accountlimit.HashAccount(change.DID), current)
		}
	}
}

// scanPage adds the states of the heads to unsaved once it has read the last page.
func (a *announcedAccounts) scanPage(source storage) error {
	if a.isScanned {
		return nil
	}
	bounds, rowCount := store.PrefixBounds([]byte(headPrefix)), 0
	if a.scanned == nil {
		a.scanned = make(announcedStates)
	} else if a.nextScanKey != nil {
		bounds.LowerBound = a.nextScanKey
	}
	err := source.scanRows(bounds, func(key, value []byte) error {
		if rowCount++; rowCount > announcedScanPageSize {
			a.nextScanKey = slices.Clone(key)
			return store.ErrStopScan
		}
		head, _, err := repostate.DecodeHead(value)
		did := ids.DID(key[len(headPrefix):])
		if state := newAnnouncedState(did, &head); state != (announcedState{}) {
			a.scanned[accountlimit.HashAccount(did)] = state
		}
		return err
	})
	if err != nil || rowCount > announcedScanPageSize {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for hash, state := range a.scanned {
		if _, isNewer := a.unsaved[selectShard(hash)][hash]; !isNewer {
			a.setState(hash, state)
		}
	}
	a.scanned, a.isScanned = nil, true
	return nil
}

func (a *announcedAccounts) saveShard(ctx context.Context, target *archive.Archive, shardIndex int) error {
	a.mutex.Lock()
	changes := maps.Clone(a.unsaved[shardIndex])
	a.mutex.Unlock()
	if len(changes) == 0 {
		return nil
	}
	_, err := target.UpdateObject(ctx, formatAnnouncedName(shardIndex), func(stored []byte) ([]byte, error) {
		return announcedShard(stored).mergeStates(changes), nil
	})
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for hash, state := range changes {
		if delete(a.scanned, hash); a.unsaved[shardIndex][hash] == state {
			delete(a.unsaved[shardIndex], hash)
		}
	}
	return nil
}

// saveAnnounced sends no request unless a status or an identity has changed.
func (k *recordKeeper) saveAnnounced(ctx context.Context) error {
	announced := k.sink.announced
	directorySeq, err := k.findAnnouncedDirectorySeq() // Before the shards, which then have the erasures up to it.
	if err != nil {
		return err
	}
	if err := announced.scanPage(k.sink.storage); err != nil {
		return err
	}
	for shardIndex := range announcedShardCount {
		if err := announced.saveShard(ctx, k.archive, shardIndex); err != nil {
			return err
		}
	}
	if directorySeq == announced.savedDirectorySeq {
		return nil
	}
	_, err = k.archive.UpdateObject(ctx, directorySeqObjectName, func([]byte) ([]byte, error) { return strconv.AppendInt(nil, directorySeq, 10), nil })
	if err == nil {
		announced.savedDirectorySeq = directorySeq
	}
	return err
}

// findAnnouncedDirectorySeq returns the engine's stored position in the directory, extended by the later identities
// that stored heads have already. Without that position it returns savedDirectorySeq.
func (k *recordKeeper) findAnnouncedDirectorySeq() (seq int64, err error) {
	found, err := k.sink.group.View([]byte(resumeStatePrefix+resumestate.DirectoryCursorKey), func(value []byte) (err error) {
		seq, err = strconv.ParseInt(string(value), 10, 64)
		return err
	})
	if !found || err != nil {
		return k.sink.announced.savedDirectorySeq, err
	}
	changed, _, err := k.identities.ChangesSince(seq, maxCursorLead)
	for index := range changed {
		if head, err := k.sink.LoadHead(changed[index].DID); err != nil || head.IdentityVersion != uint64(changed[index].Seq) {
			return seq, err
		}
		seq = changed[index].Seq
	}
	return seq, err
}
