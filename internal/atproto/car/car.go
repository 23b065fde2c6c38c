// Package car reads and writes CAR v1 archives. Except in ParseUnchecked, every block that it returns has been checked
// against its CID. The package has no shared state; a Reader or Writer belongs to one goroutine.
package car

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/cid/sha256lanes"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

// MaxBlockSize is the length of the largest block that is read, in bytes.
const MaxBlockSize = 2_000_000

var (
	// ErrMalformed reports a framing error, an unsupported CID or an oversized block.
	ErrMalformed = errors.New("malformed CAR")
	// ErrTruncated reports an archive that ends inside the header or a block.
	ErrTruncated = errors.New("truncated CAR")
	// ErrHashMismatch reports a block that does not hash to its CID.
	ErrHashMismatch = errors.New("block does not match its CID")
)

// The header is the map {"roots": [...], "version": 1}.
const (
	headerPrefix = "\xa2\x65roots"
	headerSuffix = "\x67version\x01"
	headerLength = len(headerPrefix) + 1 + dagcbor.LinkSize + len(headerSuffix)
)

// Block is a block and its CID.
type Block struct {
	CID  cid.CID
	Data []byte
}

// Compare orders blocks by CID.
func (b Block) Compare(other Block) int { return b.CID.Compare(other.CID) }

// AppendHeader appends the header of an archive with one root, which must be defined.
func AppendHeader(dst []byte, root cid.CID) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(headerLength)), headerPrefix...)
	return append(dagcbor.AppendLink(dagcbor.AppendArrayHeader(dst, 1), root), headerSuffix...)
}

// AppendBlock appends one block to an archive.
func AppendBlock(dst []byte, id cid.CID, data []byte) []byte {
	return append(appendBlockPrefix(dst, id, len(data)), data...)
}

func appendBlockPrefix(dst []byte, id cid.CID, length int) []byte {
	return id.Append(binary.AppendUvarint(dst, uint64(cid.Size+length)))
}

// Encode returns an archive of blocks.
func Encode(root cid.CID, blocks ...Block) []byte {
	return EncodeAndAlias(nil, root, slices.Clone(blocks))
}

// EncodeAndAlias returns an archive of blocks, in buffer if it fits, and points each block's Data into the archive.
func EncodeAndAlias(buffer []byte, root cid.CID, blocks []Block) []byte {
	capacity := 1 + headerLength
	for _, block := range blocks {
		capacity += maxLengthPrefix + cid.Size + len(block.Data)
	}
	archive := AppendHeader(slices.Grow(buffer[:0], capacity), root)
	for index, block := range blocks {
		archive = AppendBlock(archive, block.CID, block.Data)
		blocks[index].Data = slices.Clip(archive[len(archive)-len(block.Data):])
	}
	return archive
}

// Parse returns the first root of an in-memory archive and appends its blocks, which alias archive, to dst.
func Parse(dst []Block, archive []byte) (root cid.CID, blocks []Block, err error) {
	root, blocks, err = ParseUnchecked(dst, archive)
	if err == nil {
		err = checkHashes(blocks[len(dst):])
	}
	if err != nil {
		return cid.CID{}, nil, err
	}
	return root, blocks, nil
}

// ParseUnchecked is Parse without the comparison of each block with its CID, for an archive that has been checked before.
func ParseUnchecked(dst []Block, archive []byte) (root cid.CID, blocks []Block, err error) {
	section, archive, err := cutSection(archive)
	if err == nil {
		root, err = parseHeader(section)
	}
	for err == nil && len(archive) > 0 {
		if section, archive, err = cutSection(archive); err == nil {
			dst = append(dst, Block{})
			err = splitBlock(section, &dst[len(dst)-1])
		}
	}
	if err != nil {
		return cid.CID{}, nil, err
	}
	return root, dst, nil
}

func checkHashes(blocks []Block) error {
	batch := sha256lanes.AcquireBatch()
	defer batch.Release()
	for index := range blocks {
		batch.Add(blocks[index].Data)
	}
	for index, digest := range batch.Sum() {
		if id := &blocks[index].CID; id.Digest() != digest {
			return fmt.Errorf("%w: %s", ErrHashMismatch, id)
		}
	}
	return nil
}

// maxLengthPrefix is the length of the varint of the largest section.
const maxLengthPrefix = 3

// parseSectionLength decodes the minimal varint at the start of data.
func parseSectionLength(data []byte) (length, prefixLength int, err error) {
	value, width := binary.Uvarint(data[:min(len(data), maxLengthPrefix)])
	switch {
	case width == 0 && len(data) < maxLengthPrefix:
		return 0, 0, fmt.Errorf("%w: incomplete section length", ErrTruncated)
	case width == 0 || value > cid.Size+MaxBlockSize:
		return 0, 0, fmt.Errorf("%w: a block exceeds %d bytes", ErrMalformed, MaxBlockSize)
	case data[width-1] == 0:
		return 0, 0, fmt.Errorf("%w: section length %d is zero or not minimally encoded", ErrMalformed, value)
	}
	return int(value), width, nil
}

func cutSection(data []byte) (section, rest []byte, err error) {
	length, prefixLength, err := parseSectionLength(data)
	if err != nil {
		return nil, nil, err
	}
	data = data[prefixLength:]
	if length > len(data) {
		return nil, nil, fmt.Errorf("%w: a section of %d bytes has only %d", ErrTruncated, length, len(data))
	}
	return data[:length:length], data[length:], nil
}

func parseHeader(section []byte) (cid.CID, error) {
	if usual := dagcbor.NewReader(section); usual.Consume(headerPrefix + "\x81") { // One root and no other field.
		if root := usual.ReadLink(); usual.Consume(headerSuffix) && usual.Finish() == nil {
			return root, nil
		}
	}
	if err := dagcbor.Validate(section); err != nil {
		return cid.CID{}, fmt.Errorf("%w: header: %w", ErrMalformed, err)
	}
	header := dagcbor.Value(section)
	if version := header.Get("version").Int(); version != 1 {
		return cid.CID{}, fmt.Errorf("%w: version is %d, expected 1", ErrMalformed, version)
	}
	roots := dagcbor.NewReader(header.Get("roots"))
	roots.ReadArrayHeader()
	root := roots.ReadLink()
	if err := roots.Err(); err != nil {
		return cid.CID{}, fmt.Errorf("%w: first root: %w", ErrMalformed, err)
	}
	return root, nil
}

func splitBlock(section []byte, block *Block) error {
	if len(section) >= cid.Size && block.CID.SetBytes((*[cid.Size]byte)(section)) {
		block.Data = section[cid.Size:]
		return nil
	}
	_, err := cid.FromBytes(section[:min(len(section), cid.Size)])
	return fmt.Errorf("%w: %w", ErrMalformed, err)
}

func parseBlock(section []byte) (block Block, err error) {
	if err := splitBlock(section, &block); err != nil {
		return Block{}, err
	}
	if !block.CID.Matches(block.Data) {
		return Block{}, fmt.Errorf("%w: %s", ErrHashMismatch, block.CID)
	}
	return block, nil
}
