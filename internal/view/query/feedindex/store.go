package feedindex

import (
	"math"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/platform/offheap"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/query/accountid"
)

// blockRef is the index of a block in store.blocks, divided by wordsPerUnit. Zero stands for an empty feed.
type blockRef uint32

const (
	wordsPerUnit = 2
	// headerWords precede the head in a block: its account above the block that it replaced, and its first version.
	headerWords        = 2
	maxBlockUnits      = (headerWords + feedhead.MaxWords + wordsPerUnit - 1) / wordsPerUnit
	microsecondsPerKey = 1_000_000
)

// block is one immutable version of an account's feed head.
type block []uint64

func appendBlock(dst []uint64, account accountid.ID, previous blockRef, version uint64, head feedhead.Head) []uint64 {
	dst = append(append(dst, uint64(account)<<32|uint64(previous), version), head...)
	if len(dst)%wordsPerUnit != 0 {
		dst = append(dst, 0)
	}
	return dst
}

func (b block) getAccount() accountid.ID { return accountid.ID(b[0] >> 32) }
func (b block) getPrevious() blockRef    { return blockRef(b[0]) }
func (b block) getVersion() uint64       { return b[1] }
func (b block) getHead() feedhead.Head   { return feedhead.Head(b[headerWords:]) }

// setAccount is for a block that has no account or predecessor, and is not published.
func (b block) setAccount(account accountid.ID) { b[0] = uint64(account) << 32 }

func (b block) countUnits() int {
	return (headerWords + b.getHead().CountWords() + wordsPerUnit - 1) / wordsPerUnit
}

// A key is a number of seconds above a blockRef, so keys sort by time. The number is above the sort time of every item
// that a reader can find from that block, or is zero if there is none.
func makeKey(bound int64, ref blockRef) uint64 {
	return uint64(min((bound+microsecondsPerKey-1)/microsecondsPerKey, math.MaxUint32))<<32 | uint64(ref)
}

// getKeyBound returns a sort time above those of the items of key.
func getKeyBound(key uint64) int64 {
	if key>>32 == math.MaxUint32 {
		return math.MaxInt64
	}
	return int64(key>>32) * microsecondsPerKey
}

// replacement records that the readers from version on no longer need the block old.
type replacement struct {
	version  uint64
	old, new blockRef
}

// store has the feed heads of every version that a reader can use. Readers take no lock. One goroutine at a time may
// call replaceHead and reclaim, and any may add the blocks of accounts that those do not touch.
type store struct {
	keys   offheap.Words // By account.
	blocks offheap.Words
	// firstVersion is that from which the store is complete, or math.MaxUint64.
	firstVersion atomic.Uint64
	replacements []replacement // Oldest first.
	buffer       []uint64

	mu sync.Mutex
	// freeRefs has the first free block of each size. The first word of a free block is the next one.
	freeRefs [maxBlockUnits + 1]blockRef
	endUnit  atomic.Uint64 // It is written under mu.
}

func newStore() *store {
	s := new(store)
	s.firstVersion.Store(math.MaxUint64)
	s.endUnit.Store(1)
	return s
}

func (s *store) getBlock(ref blockRef) block { return s.blocks.Slice(uint64(ref) * wordsPerUnit) }

// findBlock returns the block of version, starting at a later or equal one. It returns nil if the feed had none.
func (s *store) findBlock(ref blockRef, version uint64) block {
	for ref != 0 {
		candidate := s.getBlock(ref)
		if candidate.getVersion() <= version {
			return candidate
		}
		ref = candidate.getPrevious()
	}
	return nil
}

// addBlocks copies consecutive blocks, and returns the reference of the first.
func (s *store) addBlocks(words []uint64) blockRef {
	ref := s.allocate(uint64(len(words) / wordsPerUnit))
	copy(s.getBlock(ref), words)
	return ref
}

func (s *store) allocate(unitCount uint64) blockRef {
	const chunkUnits = offheap.ChunkWords / wordsPerUnit
	s.mu.Lock()
	defer s.mu.Unlock()
	if unitCount <= maxBlockUnits && s.freeRefs[unitCount] != 0 {
		ref := s.freeRefs[unitCount]
		s.freeRefs[unitCount] = blockRef(s.getBlock(ref)[0])
		return ref
	}
	start := s.endUnit.Load()
	if start%chunkUnits+unitCount > chunkUnits {
		start += chunkUnits - start%chunkUnits
	}
	s.blocks.Allocate(start * wordsPerUnit)
	s.endUnit.Store(start + unitCount)
	return blockRef(start)
}

func (s *store) free(ref blockRef) {
	if ref == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	freed := s.getBlock(ref)
	first := &s.freeRefs[freed.countUnits()]
	freed[0], *first = uint64(*first), ref
}

// mayBeUnknown is true if the latest head of account IsUnknown. It reads only the key.
func (s *store) mayBeUnknown(account accountid.ID) bool {
	return getKeyBound(s.keys.Load(uint64(account))) == math.MaxInt64
}

// copyHead returns the latest head of account, in the memory of buffer.
func (s *store) copyHead(buffer []uint64, account accountid.ID) feedhead.Head {
	ref := blockRef(s.keys.Load(uint64(account)))
	if ref == 0 {
		return feedhead.NewEmpty(buffer)
	}
	head := s.getBlock(ref).getHead()
	return append(buffer[:0], head[:head.CountWords()]...)
}

// replaceHead sets the head of account for the readers from version on.
func (s *store) replaceHead(account accountid.ID, version uint64, head feedhead.Head) {
	oldKey := s.keys.Load(uint64(account))
	s.buffer = appendBlock(s.buffer[:0], account, blockRef(oldKey), version, head)
	ref := s.addBlocks(s.buffer)
	s.keys.Store(uint64(account), max(makeKey(head.GetNewestBound(), ref), oldKey>>32<<32|uint64(ref)))
	s.replacements = append(s.replacements, replacement{version, blockRef(oldKey), ref})
}

// reclaim frees the blocks that only readers before oldestVersion could use, and lowers the keys that covered them.
func (s *store) reclaim(oldestVersion uint64) {
	for ; len(s.replacements) > 0 && s.replacements[0].version <= oldestVersion; s.replacements = s.replacements[1:] {
		replaced := s.replacements[0]
		s.free(replaced.old)
		if current := s.getBlock(replaced.new); blockRef(s.keys.Load(uint64(current.getAccount()))) == replaced.new {
			s.keys.Store(uint64(current.getAccount()), makeKey(current.getHead().GetNewestBound(), replaced.new))
		}
	}
}
