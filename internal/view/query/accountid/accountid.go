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
)

// Table is safe for concurrent use. It never removes an ID. The zero value is not usable.
type Table struct {
	seed   maphash.Seed
	shards [1 << shardBits]shard
	lastID atomic.Uint32
	dids   offheap.Words // Two words for each ID.

	textMu  sync.RWMutex
	textIDs map[ids.DID]ID
	texts   []ids.DID
}

// shard is a hash table with linear probing. A slot has 32 bits of the hash of a did:plc above its ID, or is zero.
type shard struct {
	mu        sync.Mutex
	slots     []uint64 // Its length is a power of two.
	usedCount int
	_         [24]byte // Completes a cache line.
}

// NewTable returns an empty table.
func NewTable() *Table { return &Table{seed: maphash.MakeSeed(), textIDs: make(map[ids.DID]ID)} }

// Count returns the number of IDs.
func (t *Table) Count() int { return int(t.lastID.Load()) }

// Intern returns the ID of did, which it adds if necessary. It returns zero for a DID that is too long for an account.
func (t *Table) Intern(did ids.DID) ID { return t.resolve(did, true) }

// Find returns the ID of did, or zero if it has none.
func (t *Table) Find(did ids.DID) ID { return t.resolve(did, false) }

func (t *Table) resolve(did ids.DID, mayAdd bool) ID {
	packed, isPLC := did.Pack()
	if !isPLC {
		return t.resolveText(did, mayAdd)
	}
	return t.resolvePLC(packed, mayAdd)
}

// InternPLC is Intern for a did:plc.
func (t *Table) InternPLC(packed ids.PackedPLC) ID { return t.resolvePLC(packed, true) }

func (t *Table) resolvePLC(packed ids.PackedPLC, mayAdd bool) ID {
	hash := maphash.Comparable(t.seed, packed)
	s := &t.shards[hash%(1<<shardBits)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usedCount >= len(s.slots)/4*3 {
		s.grow()
	}
	for index := hash >> 32; ; index++ {
		slot := &s.slots[index&uint64(len(s.slots)-1)]
		if *slot == 0 && mayAdd {
			*slot = hash>>32<<32 | uint64(t.add(packed))
			s.usedCount++
			return ID(*slot)
		}
		if *slot == 0 || *slot>>32 == hash>>32 && t.getWords(ID(*slot)) == packed {
			return ID(*slot)
		}
	}
}

func (s *shard) grow() {
	slots := make([]uint64, max(8, 2*len(s.slots)))
	mask := uint64(len(slots) - 1)
	for _, slot := range s.slots {
		if slot == 0 {
			continue
		}
		index := slot >> 32 & mask
		for slots[index] != 0 {
			index = (index + 1) & mask
		}
		slots[index] = slot
	}
	s.slots = slots
}

func (t *Table) resolveText(did ids.DID, mayAdd bool) ID {
	t.textMu.Lock()
	defer t.textMu.Unlock()
	id := t.textIDs[did]
	if id == 0 && mayAdd && len(did) <= maxDIDBytes {
		did, id = ids.DID(strings.Clone(string(did))), t.add([2]uint64{textFlag, uint64(len(t.texts))})
		t.textIDs[did], t.texts = id, append(t.texts, did)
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
