package writeback

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"
)

// nodeID is the index of a chunk, from 1, in the high half, and an offset in units of nodeAlignment in the low half.
// Zero is no node. With these instead of pointers, the garbage collector scans nothing of a table.
type nodeID uint32

const (
	nodeAlignment = 4
	// Chunks double from minChunkBytes. A node above a quarter of maxChunkBytes has a chunk of its own.
	minChunkBytes = 2 << 10
	maxChunkBytes = nodeAlignment << 16
)

// arena is the memory of one table. It is safe for concurrent use.
type arena struct {
	chunks    atomic.Pointer[[][]byte]
	sizeBytes atomic.Int64

	mutex          sync.Mutex
	idleAllocators []*allocator
}

func (a *arena) getNode(id nodeID) node {
	if id == 0 {
		return nil
	}
	return (*a.chunks.Load())[id>>16-1][int(id&0xffff)*nodeAlignment:]
}

func (a *arena) addChunk(sizeBytes int) (firstID nodeID, chunk []byte) {
	chunk = make([]byte, sizeBytes)
	a.sizeBytes.Add(int64(sizeBytes))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var chunks [][]byte
	if previous := a.chunks.Load(); previous != nil {
		chunks = *previous
	}
	chunks = append(chunks, chunk)
	a.chunks.Store(&chunks)
	return nodeID(len(chunks)) << 16, chunk
}

// allocator belongs to one goroutine, so that concurrent writers share no cache line.
type allocator struct {
	arena      *arena
	nextID     nodeID
	unused     []byte
	chunkBytes int
}

func (a *arena) acquireAllocator() *allocator {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	last := len(a.idleAllocators) - 1
	if last < 0 {
		return &allocator{arena: a}
	}
	idle := a.idleAllocators[last]
	a.idleAllocators = a.idleAllocators[:last]
	return idle
}

func (a *allocator) release() {
	a.arena.mutex.Lock()
	defer a.arena.mutex.Unlock()
	a.arena.idleAllocators = append(a.arena.idleAllocators, a)
}

func (a *allocator) allocate(sizeBytes int) (id nodeID, memory []byte) {
	sizeBytes = (sizeBytes + nodeAlignment - 1) &^ (nodeAlignment - 1)
	if sizeBytes > maxChunkBytes/4 {
		return a.arena.addChunk(sizeBytes)
	}
	if sizeBytes > len(a.unused) {
		a.chunkBytes = min(max(2*a.chunkBytes, minChunkBytes, sizeBytes), maxChunkBytes)
		a.nextID, a.unused = a.arena.addChunk(a.chunkBytes)
	}
	id, memory = a.nextID, a.unused
	a.nextID, a.unused = id+nodeID(sizeBytes/nodeAlignment), memory[sizeBytes:]
	return id, memory
}

// node is one version of a row: its sequence number, the lengths of its key and value, its kind and its height, then
// its links, key and value. Only the links change. The slice continues to the end of the chunk.
type node []byte

const (
	nodeHeaderBytes = 16
	linkBytes       = 4
)

func (a *allocator) newNode(kind writeKind, seq uint32, height int, key, value []byte) (nodeID, node) {
	keyOffset := nodeHeaderBytes + height*linkBytes
	id, memory := a.allocate(keyOffset + len(key) + len(value))
	binary.LittleEndian.PutUint32(memory, seq)
	binary.LittleEndian.PutUint32(memory[4:], uint32(len(key)))
	binary.LittleEndian.PutUint32(memory[8:], uint32(len(value)))
	memory[12], memory[13] = byte(kind), byte(height)
	copy(memory[keyOffset+copy(memory[keyOffset:], key):], value)
	return id, memory
}

func (n node) getSeq() uint32     { return binary.LittleEndian.Uint32(n) }
func (n node) getKind() writeKind { return writeKind(n[12]) }

func (n node) getLinks() []atomic.Uint32 {
	return unsafe.Slice((*atomic.Uint32)(unsafe.Pointer(&n[nodeHeaderBytes])), n[13])
}

func (n node) getTower() tower { return tower{(*atomic.Uint32)(unsafe.Pointer(&n[nodeHeaderBytes]))} }

func (n node) getKey() []byte {
	start := nodeHeaderBytes + int(n[13])*linkBytes
	end := start + int(binary.LittleEndian.Uint32(n[4:]))
	return n[start:end:end]
}

func (n node) getValue() []byte {
	start := nodeHeaderBytes + int(n[13])*linkBytes + int(binary.LittleEndian.Uint32(n[4:]))
	end := start + int(binary.LittleEndian.Uint32(n[8:]))
	return n[start:end:end]
}

// hasKey accepts a nil node.
func (n node) hasKey(key []byte) bool { return n != nil && bytes.Equal(n.getKey(), key) }

// isBefore orders nodes by key, and the versions of one key from the newest.
func (n node) isBefore(key []byte, seq uint32) bool {
	order := bytes.Compare(n.getKey(), key)
	return order < 0 || order == 0 && n.getSeq() > seq
}
