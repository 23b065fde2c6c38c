package mst

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

// A packed proof has the nodes of a partial tree without their CBOR syntax, and without the hashes that follow from them.
//
//	proof = uvarint(kind of the root: linkAbsent or linkIncluded) [node]
//	node  = uvarint(entryCount<<2 | kind of l) [digest of l] entry... node...
//	entry = uvarint(p<<2 | kind of t) uvarint(len(k)<<1 | v has the raw codec) k (digest of v) [digest of t]
//
// A link has a digest only if it is linkOmitted. The nodes that end a node are its included children, in key order.
const (
	linkAbsent = iota
	linkOmitted
	linkIncluded

	linkKindBits = 2
	linkKindMask = 1<<linkKindBits - 1
)

var errPackedProof = fmt.Errorf("%w: a packed proof is truncated, too deep or too large, or has an unknown kind of link", ErrMalformed)

// Packer converts proofs to their packed form. The zero value is ready, and its memory is reused.
type Packer struct {
	takeNode func(id cid.CID) []byte
	output   []byte
	children [][]byte // The included children of the nodes on the current path.
	isValid  bool
}

// AppendProof appends the packed form of the nodes that are connected to root. takeNode returns nil for a node that
// the proof lacks, and for one that it has returned before. ok is false if a block is no node.
func (p *Packer) AppendProof(dst []byte, root cid.CID, takeNode func(id cid.CID) []byte) (packed []byte, ok bool) {
	p.takeNode, p.output, p.isValid = takeNode, dst, true
	if p.classifyLink(&root) == linkIncluded {
		p.output = append(p.output, linkIncluded)
		p.appendChildren(0, 0)
	} else {
		p.output = append(p.output, linkAbsent)
	}
	packed, p.takeNode, p.output = p.output, nil, nil
	return packed, p.isValid
}

// classifyLink returns the kind of a link, and adds its node to p.children if that is linkIncluded.
func (p *Packer) classifyLink(id *cid.CID) (kind uint64) {
	if !id.Defined() {
		return linkAbsent
	}
	p.isValid = p.isValid && id.Codec() == cid.CodecCBOR
	block := p.takeNode(*id)
	if block == nil {
		return linkOmitted
	}
	p.children = append(p.children, block)
	return linkIncluded
}

// appendChildren appends and removes p.children[first:].
func (p *Packer) appendChildren(first, depth int) {
	for index, end := first, len(p.children); index < end && p.isValid; index++ {
		if p.isValid = depth <= maxHeight; p.isValid {
			p.appendNode(p.children[index])
			p.appendChildren(end, depth+1)
		}
	}
	clear(p.children[first:])
	p.children = p.children[:first]
}

func (p *Packer) appendNode(block []byte) {
	// The link l ends the block, but precedes the other links in key order.
	var left, right, value cid.CID
	if linkStart := len(block) - dagcbor.LinkSize; linkStart >= len(encodedLeftKey) {
		if tail := dagcbor.NewReader(block[linkStart-len(encodedLeftKey):]); tail.Consume(encodedLeftKey) {
			left = tail.ReadNullableLink()
		}
	}
	reader := dagcbor.NewReader(block)
	reader.Expect(encodedNodeStart)
	entryCount, leftKind := reader.ReadArrayHeader(), p.classifyLink(&left)
	p.output = binary.AppendUvarint(p.output, uint64(entryCount)<<linkKindBits|leftKind)
	p.appendDigestIf(leftKind == linkOmitted, &left)
	for ; entryCount > 0 && reader.Err() == nil; entryCount-- {
		suffix, prefixLength := readEntry(&reader, &right, &value)
		p.isValid = p.isValid && prefixLength >= 0 && prefixLength <= MaxKeyLength
		rightKind, lengthAndCodec := p.classifyLink(&right), uint64(len(suffix))<<1
		if value.Codec() == cid.CodecRaw {
			lengthAndCodec |= 1
		}
		p.output = binary.AppendUvarint(p.output, uint64(prefixLength)<<linkKindBits|rightKind)
		p.output = append(binary.AppendUvarint(p.output, lengthAndCodec), suffix...)
		p.appendDigestIf(true, &value)
		p.appendDigestIf(rightKind == linkOmitted, &right)
	}
	reader.Expect(encodedLeftKey)
	p.isValid = p.isValid && reader.ReadNullableLink() == left && reader.Finish() == nil
}

func (p *Packer) appendDigestIf(condition bool, id *cid.CID) {
	if condition {
		digest := id.Digest()
		p.output = append(p.output, digest[:]...)
	}
}

// Unpacker restores the blocks of packed proofs. It computes their CIDs and checks nothing else, so a Tree must read
// them like any others. The zero value is ready, and its memory is reused.
type Unpacker struct {
	input    []byte
	isValid  bool
	maxBytes int
	encoded  []byte
	nodes    []unpackedNode // In pre-order.
	linkEnds []int          // The offsets in encoded at which the included links of the nodes on the current path end.
}

type unpackedNode struct {
	digest     [sha256.Size]byte
	start, end int // In Unpacker.encoded.
}

// ReadProof appends the nodes of the packed proof at the start of input to dst, and returns the rest of input.
// They have at most about maxBytes together, and are valid until the next call.
func (u *Unpacker) ReadProof(dst []car.Block, input []byte, maxBytes int) (blocks []car.Block, rest []byte, err error) {
	u.input, u.isValid, u.maxBytes = input, true, maxBytes
	u.encoded, u.nodes, u.linkEnds = u.encoded[:0], u.nodes[:0], u.linkEnds[:0]
	if kind := u.readNumber(linkIncluded); kind == linkIncluded {
		u.readNode(0)
	} else if kind != linkAbsent {
		u.isValid = false
	}
	if rest, u.input = u.input, nil; !u.isValid {
		return dst, nil, errPackedProof
	}
	for index := range u.nodes {
		n := &u.nodes[index]
		dst = append(dst, car.Block{CID: cid.FromCBORDigest(n.digest), Data: u.encoded[n.start:n.end:n.end]})
	}
	return dst, rest, nil
}

// readNode adds a node and its included descendants to u.nodes.
func (u *Unpacker) readNode(depth int) {
	nodeIndex, start, firstLink := len(u.nodes), len(u.encoded), len(u.linkEnds)
	header := u.readNumber(MaxNodeEntries<<linkKindBits | linkKindMask)
	var left, right, value cid.CID
	if u.readLink(header, &left) {
		u.linkEnds = append(u.linkEnds, 0)
	}
	u.encoded = dagcbor.AppendArrayHeader(append(u.encoded, encodedNodeStart...), header>>linkKindBits)
	for count := header >> linkKindBits; count > 0 && u.isValid; count-- {
		prefixAndKind, lengthAndCodec := u.readNumber(MaxKeyLength<<linkKindBits|linkKindMask), u.readNumber(MaxKeyLength<<1|1)
		suffix := u.readBytes(lengthAndCodec >> 1)
		if value = cid.FromCBORDigest(u.readDigest()); lengthAndCodec&1 == 1 {
			value = cid.FromRawDigest(value.Digest())
		}
		isIncluded := u.readLink(prefixAndKind, &right)
		if u.encoded = appendEntry(u.encoded, suffix, prefixAndKind>>linkKindBits, &right, &value); isIncluded {
			u.linkEnds = append(u.linkEnds, len(u.encoded)-dagcbor.LinkSize-len(encodedValueKey))
		}
	}
	if u.encoded = dagcbor.AppendLinkFrom(append(u.encoded, encodedLeftKey...), &left); header&linkKindMask == linkIncluded {
		u.linkEnds[firstLink] = len(u.encoded)
	}
	end := len(u.encoded)
	u.nodes, u.isValid = append(u.nodes, unpackedNode{start: start, end: end}), u.isValid && depth <= maxHeight && end <= u.maxBytes
	for index := firstLink; index < len(u.linkEnds) && u.isValid; index++ {
		childIndex := len(u.nodes)
		u.readNode(depth + 1)
		copy(u.encoded[u.linkEnds[index]-sha256.Size:], u.nodes[childIndex].digest[:])
	}
	u.linkEnds, u.nodes[nodeIndex].digest = u.linkEnds[:firstLink], sha256.Sum256(u.encoded[start:end])
}

// readLink sets id to the link whose kind is in the low bits of header. That of an included node gets its digest later.
func (u *Unpacker) readLink(header int, id *cid.CID) (isIncluded bool) {
	switch header & linkKindMask {
	case linkAbsent:
		*id = cid.CID{}
	case linkOmitted:
		*id = cid.FromCBORDigest(u.readDigest())
	case linkIncluded:
		*id = EmptyRoot
		return true
	default:
		u.isValid = false
	}
	return false
}

func (u *Unpacker) readNumber(limit uint64) int {
	number, width := binary.Uvarint(u.input)
	if width <= 0 || number > limit {
		u.isValid = false
		return 0
	}
	u.input = u.input[width:]
	return int(number)
}

func (u *Unpacker) readBytes(length int) (data []byte) {
	if length > len(u.input) {
		u.isValid = false
		return nil
	}
	data, u.input = u.input[:length], u.input[length:]
	return data
}

func (u *Unpacker) readDigest() (digest [sha256.Size]byte) {
	if data := u.readBytes(sha256.Size); data != nil {
		return [sha256.Size]byte(data)
	}
	return digest
}
