// Package accountid gives DIDs dense numbers, so that sets of accounts are small and tables of accounts are arrays.
package accountid

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/offheap"
)

// ID stands for a DID in one Table. Zero stands for none.
type ID uint32

const (
	// maxDIDBytes is above the length of any DID that can have a repository: a did:web with a host name and a port.
	maxDIDBytes = 300
	shardBits   = 8
	// textFlag marks the first word of a DID that is no did:plc. The second word is then an index in Table.texts.
	textFlag = 1 << 63
	// BytesPerID is the mean size of an ID in a Table.
	BytesPerID = 16 + 15
	// bytesPerText is what a DID that is no did:plc takes besides that and its text.
	bytesPerText = 96
	// optionalBytesPerID lets a table grow with the network: two accounts that are only followed for each that has posted.
	optionalBytesPerID = 2 * BytesPerID
)

// additionMode says whether a DID without an ID gets one.
type additionMode uint8

const (
	addNever additionMode = iota
	addWithinBudget
	addAlways
)

// Fingerprint is a hash of a DID, by which one Table finds its ID once it has one.
type Fingerprint uint64

// textFingerprintFlag marks the fingerprint of a DID that is no did:plc. It is the lowest bit that a shard does not use.
const textFingerprintFlag = 1 << shardBits

// Table is safe for concurrent use. It never removes an ID, so one for a DID that need not have a repository is optional:
// those have a budget, beyond which callers keep a Fingerprint instead. The zero value is not usable.
type Table struct {
	seed   maphash.Seed
	shards [1 << shardBits]shard
	lastID atomic.Uint32
	dids   offheap.Words // Two words for each ID.

	// OptionalBytes is the budget of optional IDs, besides optionalBytesPerID for each other ID. It is set before the first use.
	OptionalBytes                    int64
	optionalCount, usedOptionalBytes atomic.Int64

	textMu           sync.RWMutex
	textFingerprints map[Fingerprint]ID
	textIDs          map[ids.DID]ID
	texts            []ids.DID
}

// shard is a hash table with linear probing, whose readers take no lock. A slot has 32 bits of the hash of a did:plc above
// its ID, or is zero.
type shard struct {
	slots     atomic.Pointer[[]uint64] // Its length is a power of two.
	mu        sync.Mutex
	usedCount int
}

// NewTable returns an empty table.
func NewTable() *Table {
	t, noSlots := &Table{seed: maphash.MakeSeed(), textIDs: make(map[ids.DID]ID), textFingerprints: make(map[Fingerprint]ID)}, make([]uint64, 1)
	for index := range t.shards {
		t.shards[index].slots.Store(&noSlots)
	}
	return t
}

// Count returns the number of IDs.
func (t *Table) Count() int { return int(t.lastID.Load()) }

// Intern returns the ID of did, which it adds if necessary. It returns zero for a DID that is too long for an account.
func (t *Table) Intern(did ids.DID) ID { return t.resolve(did, addAlways) }

// InternOptional is Intern that returns zero instead of exceeding the budget.
func (t *Table) InternOptional(did ids.DID) ID { return t.resolve(did, addWithinBudget) }

// Find returns the ID of did, or zero if it has none.
func (t *Table) Find(did ids.DID) ID { return t.resolve(did, addNever) }

// ComputeFingerprint has a random seed, so nobody can choose DIDs that collide.
func (t *Table) ComputeFingerprint(did ids.DID) Fingerprint {
	if packed, isPLC := did.Pack(); isPLC {
		return t.ComputePackedFingerprint(packed)
	}
	return Fingerprint(maphash.Comparable(t.seed, did) | textFingerprintFlag)
}

// ComputePackedFingerprint is ComputeFingerprint for a did:plc.
func (t *Table) ComputePackedFingerprint(packed ids.PackedPLC) Fingerprint {
	return Fingerprint(maphash.Comparable(t.seed, packed) &^ textFingerprintFlag)
}

// FindByFingerprint is Find for the DID of fingerprint.
func (t *Table) FindByFingerprint(fingerprint Fingerprint) ID {
	if fingerprint&textFingerprintFlag != 0 {
		t.textMu.RLock()
		defer t.textMu.RUnlock()
		return t.textFingerprints[fingerprint]
	}
	hash := uint64(fingerprint)
	_, id := t.getShard(hash).probe(hash, func(id ID) bool { return t.ComputePackedFingerprint(t.getWords(id)) == fingerprint })
	return id
}

// mayAdd charges an ID of sizeBytes to the budget, if mode requires that.
func (t *Table) mayAdd(mode additionMode, sizeBytes int64) bool {
	if mode != addWithinBudget {
		return mode == addAlways
	}
	requiredCount := int64(t.lastID.Load()) - t.optionalCount.Load()
	if t.usedOptionalBytes.Load()+sizeBytes > t.OptionalBytes+requiredCount*optionalBytesPerID {
		return false
	}
	t.optionalCount.Add(1)
	t.usedOptionalBytes.Add(sizeBytes)
	return true
}

func (t *Table) resolve(did ids.DID, mode additionMode) ID {
	packed, isPLC := did.Pack()
	if !isPLC {
		return t.resolveText(did, mode)
	}
	return t.resolvePLC(packed, maphash.Comparable(t.seed, packed), mode)
}

// InternAll is Intern for count did:plc, with overlapping cache misses. It calls setID in order.
func (t *Table) InternAll(count int, getDID func(index int) ids.PackedPLC, setID func(index int, id ID)) {
	t.resolveAll(count, getDID, setID, addAlways)
}

// InternAllOptional is InternAll with InternOptional.
func (t *Table) InternAllOptional(count int, getDID func(index int) ids.PackedPLC, setID func(index int, id ID)) {
	t.resolveAll(count, getDID, setID, addWithinBudget)
}

func (t *Table) resolveAll(count int, getDID func(index int) ids.PackedPLC, setID func(index int, id ID), mode additionMode) {
	const batchLength = 64
	var hashes [batchLength]uint64
	for start := 0; start < count; start += batchLength {
		batch := hashes[:min(batchLength, count-start)]
		for index := range batch {
			batch[index] = maphash.Comparable(t.seed, getDID(start+index))
		}
		for _, hash := range batch { // No branch depends on these loads.
			slots := *t.getShard(hash).slots.Load()
			atomic.LoadUint64(&slots[hash>>32&uint64(len(slots)-1)])
		}
		for _, hash := range batch {
			_, probable := t.getShard(hash).probe(hash, func(ID) bool { return true })
			t.Prefetch(probable)
		}
		for index, hash := range batch {
			setID(start+index, t.resolvePLC(getDID(start+index), hash, mode))
		}
	}
}

func (t *Table) getShard(hash uint64) *shard { return &t.shards[hash%(1<<shardBits)] }

// probe returns the first slot that is free, or whose hash is that of the argument and whose ID isMatch accepts.
func (s *shard) probe(hash uint64, isMatch func(ID) bool) (*uint64, ID) {
	slots := *s.slots.Load()
	for index := hash >> 32; ; index++ {
		slot := &slots[index&uint64(len(slots)-1)]
		if value := atomic.LoadUint64(slot); value == 0 || value>>32 == hash>>32 && isMatch(ID(value)) {
			return slot, ID(value)
		}
	}
}

func (t *Table) resolvePLC(packed ids.PackedPLC, hash uint64, mode additionMode) ID {
	s, isMatch := t.getShard(hash), func(id ID) bool { return t.getWords(id) == packed }
	if _, id := s.probe(hash, isMatch); id != 0 || mode == addNever {
		return id
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usedCount >= len(*s.slots.Load())/4*3 {
		s.grow()
	}
	slot, id := s.probe(hash, isMatch)
	if id == 0 && t.mayAdd(mode, BytesPerID) {
		id = t.add(packed)
		atomic.StoreUint64(slot, hash>>32<<32|uint64(id))
		s.usedCount++
	}
	return id
}

func (s *shard) grow() {
	old := *s.slots.Load()
	slots := make([]uint64, max(8, 2*len(old)))
	mask := uint64(len(slots) - 1)
	for _, value := range old {
		if value == 0 {
			continue
		}
		index := value >> 32 & mask
		for slots[index] != 0 {
			index = (index + 1) & mask
		}
		slots[index] = value
	}
	s.slots.Store(&slots)
}

func (t *Table) resolveText(did ids.DID, mode additionMode) ID {
	t.textMu.Lock()
	defer t.textMu.Unlock()
	id := t.textIDs[did]
	if id == 0 && len(did) <= maxDIDBytes && t.mayAdd(mode, int64(BytesPerID+bytesPerText+len(did))) {
		did, id = ids.DID(strings.Clone(string(did))), t.add([2]uint64{textFlag, uint64(len(t.texts))})
		t.textIDs[did], t.textFingerprints[t.ComputeFingerprint(did)], t.texts = id, id, append(t.texts, did)
	}
	return id
}

func (t *Table) add(words [2]uint64) ID {
	id := t.lastID.Add(1)
	t.dids.Allocate(2 * uint64(id))
	copy(t.dids.Slice(2*uint64(id)), words[:])
	return ID(id)
}

func (t *Table) getWords(id ID) [2]uint64 {
	words := [2]uint64(t.dids.Slice(2 * uint64(id)))
	runtime.KeepAlive(t)
	return words
}

// Prefetch starts loading the DID of id.
func (t *Table) Prefetch(id ID) { t.dids.Prefetch(2*uint64(id), 2) }

// AppendDID appends the DID of id, which must not be zero.
func (t *Table) AppendDID(dst []byte, id ID) []byte {
	words := t.getWords(id)
	if words[0] != textFlag {
		return ids.PackedPLC(words).Append(dst)
	}
	t.textMu.RLock()
	defer t.textMu.RUnlock()
	return append(dst, t.texts[words[1]]...)
}

// GetDID returns the DID of id, which must not be zero.
func (t *Table) GetDID(id ID) ids.DID {
	var buffer [32]byte
	return ids.DID(t.AppendDID(buffer[:0], id))
}

// CompareDIDs compares the DIDs of two IDs.
func (t *Table) CompareDIDs(a, b ID) int {
	var aBuffer, bBuffer [32]byte
	return bytes.Compare(t.AppendDID(aBuffer[:0], a), t.AppendDID(bBuffer[:0], b))
}
