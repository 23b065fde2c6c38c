package mst

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sort"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

// link refers to a subtree. It is absent (both fields zero), unloaded (only id), clean (both) or dirty (only node).
// Every ancestor of a dirty link is dirty.
type link struct {
	id   cid.CID
	node *node
}

func (l *link) isAbsent() bool { return l.node == nil && !l.id.Defined() }

func (l *link) isDirty() bool { return l.node != nil && !l.id.Defined() }

type entry struct {
	key      []byte
	value    cid.CID
	rightEnd uint32 // The offset after right in the block from which the node was decoded.
	right    link   // The subtree between key and the next entry's key.
}

type node struct {
	left    link
	entries []entry // In ascending key order; every key has the node's height.
	height  int
	block   []byte // The encoding; valid while the link to the node is clean.
	inProof bool
	// hasDecodedLayout means that the encoding differs from block at most in the CIDs of loaded children.
	hasDecodedLayout bool
}

// position is what a node's ancestors require of it.
type position struct {
	height       int    // rootHeight for the root, whose keys determine its height.
	lower, upper []byte // Exclusive key bounds; nil is unbounded.
}

const rootHeight = -1

var rootPosition = position{height: rootHeight}

// getChild returns the link before entry index. An index of len(n.entries) gives the last link.
func (n *node) getChild(index int) *link {
	if index == 0 {
		return &n.left
	}
	return &n.entries[index-1].right
}

// getChildPosition returns the position of getChild(index), given the node's own.
func (n *node) getChildPosition(index int, own position) position {
	own.height = n.height - 1
	if index > 0 {
		own.lower = n.entries[index-1].key
	}
	if index < len(n.entries) {
		own.upper = n.entries[index].key
	}
	return own
}

// findKey returns the index of the first entry whose key is not less than key.
func (n *node) findKey(key []byte) (index int, found bool) {
	const maxLinearEntries = 32
	if len(n.entries) > maxLinearEntries {
		return sort.Find(len(n.entries), func(index int) int { return bytes.Compare(key, n.entries[index].key) })
	}
	for index := range n.entries {
		if order := bytes.Compare(n.entries[index].key, key); order >= 0 {
			return index, order == 0
		}
	}
	return len(n.entries), false
}

func (n *node) isTooWide() bool {
	if len(n.entries) <= MaxNodeKeyBytes/MaxKeyLength {
		return false
	}
	keyBytes := 0
	for index := range n.entries {
		keyBytes += len(n.entries[index].key)
	}
	return len(n.entries) > MaxNodeEntries || keyBytes > MaxNodeKeyBytes
}

func (n *node) isEmpty() bool { return len(n.entries) == 0 && n.left.isAbsent() }

func checkKeyLength(length int) error {
	if length == 0 || length > MaxKeyLength {
		return fmt.Errorf("%w: key length %d is outside [1, %d]", ErrMalformed, length, MaxKeyLength)
	}
	return nil
}

func getCommonPrefixLength(a, b []byte) int {
	length, limit := 0, min(len(a), len(b))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

// A node is {"e": [{"k": suffix, "p": prefix length, "t": right, "v": value}, ...], "l": left}.
const (
	encodedNodeStart  = "\xa2\x61e"
	encodedEntryStart = "\xa4\x61k"
	encodedPrefixKey  = "\x61p"
	encodedRightKey   = "\x61t"
	encodedValueKey   = "\x61v"
	encodedLeftKey    = "\x61l"
)

// appendEncoding appends the node's block. No child link may be dirty.
func (n *node) appendEncoding(dst []byte) []byte {
	if n.hasDecodedLayout {
		return n.appendRelinkedBlock(dst)
	}
	dst = dagcbor.AppendArrayHeader(append(dst, encodedNodeStart...), len(n.entries))
	var previous []byte
	for index := range n.entries {
		entry := &n.entries[index]
		prefixLength := getCommonPrefixLength(previous, entry.key)
		dst = appendEntry(dst, entry.key[prefixLength:], prefixLength, &entry.right.id, &entry.value)
		previous = entry.key
	}
	return dagcbor.AppendLink(append(dst, encodedLeftKey...), n.left.id)
}

// appendRelinkedBlock is appendEncoding for a node that hasDecodedLayout, as most ancestors of an edit do.
func (n *node) appendRelinkedBlock(dst []byte) []byte {
	start := len(dst)
	dst = append(dst, n.block...)
	for index := range n.entries {
		if entry := &n.entries[index]; entry.right.node != nil {
			entry.right.id.PutBytes((*[cid.Size]byte)(dst[start+int(entry.rightEnd)-cid.Size:]))
		}
	}
	if n.left.node != nil {
		n.left.id.PutBytes((*[cid.Size]byte)(dst[len(dst)-cid.Size:]))
	}
	return dst
}

func appendEntry(dst, suffix []byte, prefixLength int, right, value *cid.CID) []byte {
	dst = dagcbor.AppendBytes(append(dst, encodedEntryStart...), suffix)
	dst = dagcbor.AppendInt(append(dst, encodedPrefixKey...), int64(prefixLength))
	dst = dagcbor.AppendLinkFrom(append(dst, encodedRightKey...), right)
	return dagcbor.AppendLinkFrom(append(dst, encodedValueKey...), value)
}

// readEntry is the inverse of appendEntry. Consume is inlined, so each comparison is one or two instructions.
func readEntry(reader *dagcbor.Reader, right, value *cid.CID) (suffix []byte, prefixLength int64) {
	if !reader.Consume(encodedEntryStart) {
		reader.Expect(encodedEntryStart)
	}
	if suffix = reader.ReadBytes(); !reader.Consume(encodedPrefixKey) {
		reader.Expect(encodedPrefixKey)
	}
	if prefixLength = reader.ReadInt(); !reader.Consume(encodedRightKey) {
		reader.Expect(encodedRightKey)
	}
	if *right = (cid.CID{}); !reader.ReadNull() {
		reader.ReadLinkInto(right)
	}
	if !reader.Consume(encodedValueKey) {
		reader.Expect(encodedValueKey)
	}
	reader.ReadLinkInto(value)
	return suffix, prefixLength
}

// loadNode fetches, decodes and checks the node id, in memory from storage.
func loadNode(source BlockSource, id cid.CID, at position, storage *arena, checkHeights bool) (*node, error) {
	block, err := getNodeBlock(source, id)
	if err != nil {
		return nil, err
	}
	n, err := decodeNode(block, storage)
	if err == nil {
		err = n.checkPosition(at, checkHeights)
	}
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", id, err)
	}
	return n, nil
}

// decodeNode checks the encoding, the prefix compression and the order of keys.
func decodeNode(block []byte, storage *arena) (*node, error) {
	reader := dagcbor.NewReader(block)
	reader.Expect(encodedNodeStart)
	entryCount := reader.ReadArrayHeader()
	if entryCount > MaxNodeEntries {
		return nil, ErrTooWide
	}
	n := storage.newNode(0, entryCount)
	n.block, n.hasDecodedLayout = block, true
	var previous []byte
	keyBytes := 0
	for index := range n.entries {
		entry := &n.entries[index]
		entry.right.node = nil
		suffix, prefixLength := readEntry(&reader, &entry.right.id, &entry.value)
		if reader.Err() != nil {
			break
		}
		entry.rightEnd = uint32(reader.Offset() - dagcbor.LinkSize - len(encodedValueKey))
		// The key follows previous, and the prefix is maximal, exactly if the first differing byte is greater.
		if prefixLength < 0 || prefixLength > int64(len(previous)) || len(suffix) == 0 ||
			int(prefixLength) < len(previous) && suffix[0] <= previous[prefixLength] {
			return nil, fmt.Errorf("%w: entry %d is out of order or its prefix length %d is not canonical", ErrMalformed, index, prefixLength)
		}
		if err := checkKeyLength(int(prefixLength) + len(suffix)); err != nil {
			return nil, err
		}
		if keyBytes += int(prefixLength) + len(suffix); keyBytes > MaxNodeKeyBytes {
			return nil, ErrTooWide
		}
		entry.key = storage.keys.allocate(int(prefixLength) + len(suffix))
		copy(entry.key[copy(entry.key, previous[:prefixLength]):], suffix)
		previous = entry.key
	}
	reader.Expect(encodedLeftKey)
	n.left.id = reader.ReadNullableLink()
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return n, nil
}

// checkPosition sets the node's height, and checks that the node is canonical at that position.
func (n *node) checkPosition(at position, checkHeights bool) error {
	n.height = max(at.height, 0)
	if len(n.entries) == 0 {
		if isRoot := at.height == rootHeight; isRoot != n.left.isAbsent() || at.height == 0 {
			return fmt.Errorf("%w: a node without entries at the top or bottom of the tree", ErrMalformed)
		}
		return nil
	}
	first, last := n.entries[0].key, n.entries[len(n.entries)-1].key
	if bytes.Compare(first, at.lower) <= 0 || at.upper != nil && bytes.Compare(last, at.upper) >= 0 {
		return fmt.Errorf("%w: keys %.80q to %.80q are not between %.80q and %.80q", ErrMalformed, first, last, at.lower, at.upper)
	}
	if at.height == rootHeight {
		n.height = KeyHeight(first)
	}
	hasChildren := n.left.id.Defined()
	for index := range n.entries {
		entry := &n.entries[index]
		hasChildren = hasChildren || entry.right.id.Defined()
		if checkHeights {
			if err := (placedKey{entry.key, n.height}).checkHeight(KeyHeight(entry.key)); err != nil {
				return err
			}
		}
	}
	if hasChildren && n.height == 0 {
		return fmt.Errorf("%w: a node of height 0 has a subtree", ErrMalformed)
	}
	return nil
}
