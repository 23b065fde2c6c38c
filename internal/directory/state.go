package directory

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/storage/store"
)

// First bytes of the keys. Sequence numbers start at 1 and have no gaps.
const (
	prefixIdentity  = 'i' // DID hash -> sequence number of its last entry, plc.Chain.
	prefixEntry     = 'o' // Sequence number -> storedEntry.
	prefixHead      = 'h' // -> logHead.
	prefixNullified = 'n' // Operation CID -> nothing.
	prefixUpdate    = 'u' // Sequence number of an operation other than a genesis -> DID hash.
	// Since signedLogVersion:
	prefixTreeHash    = 't' // tlog.StoredHashIndex -> hash.
	prefixMigratedSeq = 'm' // -> the last entry that buildTree has hashed.
	prefixKeySeed     = 'k' // -> the private key of the checkpoints.
	prefixRebuilding  = 'r' // -> nothing. Present until a rebuild has read every copy.
	prefixWitness     = 'w' // -> witnessState.
	prefixCopy        = 'c' // URL of a copy of the log -> nothing, or one byte if an operator has removed it.
)

var errCorruptValue = errors.New("directory value is corrupt")

var (
	headKey        = []byte{prefixHead}
	migratedSeqKey = []byte{prefixMigratedSeq}
	keySeedKey     = []byte{prefixKeySeed}
	witnessKey     = []byte{prefixWitness}
	rebuildingKey  = []byte{prefixRebuilding}
)

func makeCopyKey(url string) []byte {
	return append([]byte{prefixCopy}, url...)
}

func makeIdentityKey(hash plc.DIDHash) []byte {
	return append([]byte{prefixIdentity}, hash[:]...)
}

func makeSeqKey(prefix byte, seq int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(seq))
}

func makeNullifiedKey(operation cid.CID) []byte {
	return operation.Append([]byte{prefixNullified})
}

func makeBoundsAfter(prefix byte, afterSeq int64) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: makeSeqKey(prefix, min(afterSeq, math.MaxInt64-1)+1), UpperBound: []byte{prefix + 1}}
}

// logHead describes the last entry of the log.
type logHead struct {
	Seq         int64
	CreatedAtMs int64
}

// entryHeader precedes an entry's export line in storage.
type entryHeader struct {
	Slot        uint16
	PreviousSeq int64 // The same DID's previous entry, or 0.
	CreatedAtMs int64
}

var entryHeaderBytes = binary.Size(entryHeader{})

// storedEntry is an entry of the log, which never changes.
type storedEntry struct {
	entryHeader
	seq  int64
	line []byte // The plc.Entry in the sequenced format.
}

func encodeFixed(value any) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, value) // Fails only for a type of variable size.
	return encoded
}

// decodeEntry returns an entry whose line aliases value.
func decodeEntry(seq int64, value []byte) (storedEntry, error) {
	entry := storedEntry{seq: seq}
	headerBytes, err := binary.Decode(value, binary.BigEndian, &entry.entryHeader)
	entry.line = value[headerBytes:]
	return entry, err
}

// state reads the directory's data from a snapshot or a transaction.
type state struct {
	reader interface {
		store.Getter
		store.Iterable
	}
}

// readFixed reverses encodeFixed, and leaves value unchanged if key is absent.
func (s state) readFixed(key []byte, value any) error {
	_, err := store.View(s.reader, key, func(encoded []byte) error {
		_, err := binary.Decode(encoded, binary.BigEndian, value)
		return err
	})
	return err
}

func (s state) getHead() (head logHead, err error) {
	err = s.readFixed(headKey, &head)
	return head, err
}

// getIdentity returns 0 and an empty chain for an unknown DID.
func (s state) getIdentity(hash plc.DIDHash) (lastSeq int64, chain plc.Chain, err error) {
	_, err = store.View(s.reader, makeIdentityKey(hash), func(value []byte) (err error) {
		if len(value) < 8 {
			return errCorruptValue
		}
		lastSeq = int64(binary.BigEndian.Uint64(value))
		chain, err = plc.DecodeChain(value[8:])
		return err
	})
	return lastSeq, chain, err
}

func (s state) getEntry(seq int64) (storedEntry, error) {
	value, found, err := store.Get(s.reader, makeSeqKey(prefixEntry, seq))
	if err != nil {
		return storedEntry{}, err
	}
	if !found {
		return storedEntry{}, fmt.Errorf("%w: entry %d is missing", errCorruptValue, seq)
	}
	return decodeEntry(seq, value)
}

// getAuditEntry returns an entry in the format of audit logs and the export by timestamp.
func (s state) getAuditEntry(stored storedEntry) (entry plc.Entry, err error) {
	if err := json.Unmarshal(stored.line, &entry); err != nil {
		return entry, err
	}
	operation, err := cid.Parse(entry.CID)
	if err != nil {
		return entry, err
	}
	_, isNullified, err := store.Get(s.reader, makeNullifiedKey(operation))
	entry.Type, entry.Seq, entry.Nullified = "", 0, &isNullified
	return entry, err
}

const (
	// maxPageBytes ends a page of unusually large operations early.
	maxPageBytes = 16 << 20
	// maxScannedBytes bounds the time that a page of few slots takes.
	maxScannedBytes = 64 << 20
)

// readPage returns up to request.Count entries, and the sequence
// number of the last. The slot filter spares the first and the last entry,
// because a replica anchors consecutive pages on them.
func (s state) readPage(request plc.ExportRequest, head logHead) (page plc.ExportPage, lastSeq int64, err error) {
	lastSeq = request.After
	var scannedBytes, pageBytes int
	err = store.Scan(s.reader, makeBoundsAfter(prefixEntry, request.After), func(_, value []byte) error {
		lastSeq++
		if len(value) < entryHeaderBytes {
			return fmt.Errorf("%w: entry %d has %d bytes", errCorruptValue, lastSeq, len(value))
		}
		scannedBytes += len(value)
		isLast := lastSeq == head.Seq || len(page.Lines)+1 >= request.Count || pageBytes >= maxPageBytes || scannedBytes >= maxScannedBytes
		slot := int(binary.BigEndian.Uint16(value)) // Decoding the whole header would dominate a filtered scan.
		if request.Slots == nil || request.Slots.Contains(slot) || len(page.Lines) == 0 || isLast {
			page.Lines, pageBytes = append(page.Lines, bytes.Clone(value[entryHeaderBytes:])), pageBytes+len(value)
		} else if request.Signed {
			page.OmittedLeaves = append(page.OmittedLeaves, plc.NewLeaf(slot, value[entryHeaderBytes:]))
		}
		if isLast {
			return store.ErrStopScan
		}
		return nil
	})
	return page, lastSeq, err
}
