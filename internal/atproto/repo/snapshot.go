package repo

import (
	"cmp"
	"errors"
	"io"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
)

const (
	// DefaultMaxBufferBytes holds an unordered export of about 500,000 typical records.
	DefaultMaxBufferBytes = 256 << 20
	// maxRetainedBytes bounds the records of an export in streamable order that are kept for repeated references.
	maxRetainedBytes = 16 << 20
	// bufferedBlockOverhead approximates the memory of a map entry and of the CID that precedes the block.
	bufferedBlockOverhead = 128
)

// SnapshotOptions limits ReadSnapshot. The caller limits the length of the input.
type SnapshotOptions struct {
	// MaxBufferBytes bounds the blocks held in memory; 0 means DefaultMaxBufferBytes. An export from WriteExport may
	// have any size, and holds at most 16 MiB. One in another order is rejected with ReasonTooLarge if it does not fit.
	MaxBufferBytes int
	// Reserve, if set, is called with each increase of the most memory that was held at once. Its error ends the reading,
	// unless the memory is for a record that is only kept in case a later path repeats it.
	Reserve func(byteCount int) error
	// ReserveOptional, if set, replaces Reserve for such a record.
	ReserveOptional func(byteCount int) error
	// SpoolDirectory takes a temporary file of the records that do not stay in memory, because an export may omit the
	// second copy of any. Default: os.TempDir. With DisableSpool, or if that file fails, such an export is incomplete.
	SpoolDirectory string
	DisableSpool   bool
}

// Snapshot is an export whose commit has been read. It is not safe for concurrent use.
type Snapshot struct {
	Head
	blocks blockStream
}

// SnapshotVisitor receives a snapshot's contents, and may keep the slices but not modify them. Either function may be nil.
type SnapshotVisitor struct {
	// Node receives each MST node.
	Node func(id cid.CID, block []byte) error
	// Record receives each record, which may be any bytes, in ascending path order.
	Record func(path string, id cid.CID, record []byte) error
}

// ReadSnapshot reads an export up to its commit. The caller checks the commit's DID and signature, then calls Walk if
// it needs the contents. An error is an *Error, or an error of input.
func ReadSnapshot(input io.Reader, options SnapshotOptions) (*Snapshot, error) {
	reader, err := car.NewReader(input)
	if err != nil {
		return nil, classifyError(err)
	}
	snapshot := &Snapshot{blocks: blockStream{
		reader:          reader,
		reserve:         options.Reserve,
		reserveOptional: options.ReserveOptional,
		spool:           recordSpool{directory: options.SpoolDirectory, isDisabled: options.DisableSpool},
		maxBytes:        cmp.Or(options.MaxBufferBytes, DefaultMaxBufferBytes),
		pending:         mst.BlockMap{},
		retained:        mst.BlockMap{},
	}}
	if options.ReserveOptional == nil {
		snapshot.blocks.reserveOptional = options.Reserve
	}
	block, err := snapshot.blocks.GetBlock(reader.Root())
	if err != nil {
		return nil, classifyError(err)
	}
	root := reader.Root()
	if dagcbor.Value(block).Get("version").Int() == 2 {
		block = convertVersion2Commit(block)
		root = cid.SumCBOR(block)
	}
	if snapshot.Head, err = decodeRootBlock(root, block); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// Walk verifies and visits the rest of the export, once. Each visited item is proven by the commit, but the items are
// known to be complete, and the tree canonical, only if Walk returns nil. Blocks after the last needed one are not read.
// An error is an *Error, or an error of the input or the visitor.
func (s *Snapshot) Walk(visitor SnapshotVisitor) error {
	defer s.blocks.spool.close()
	return classifyError(mst.Walk(&s.blocks, s.Commit.Data, mst.Visitor{
		Node: visitor.Node,
		Entry: func(path string, id cid.CID) error {
			if err := ids.ValidateTreeKey(path); err != nil {
				return &Error{Reason: ReasonMalformedTree, Cause: err}
			}
			record, err := s.blocks.getRecord(id)
			if err != nil || visitor.Record == nil {
				return err
			}
			return visitor.Record(path, id, record)
		},
	}))
}

// blockStream serves blocks by CID from an archive that is read once.
// Invariant: measureHeldBytes() <= maxBytes.
type blockStream struct {
	reader                   *car.Reader
	maxBytes                 int
	reserve, reserveOptional func(byteCount int) error
	reservedBytes            int

	pending      mst.BlockMap // Blocks that were read before they were requested.
	pendingBytes int
	unordered    bool // Whether any block has been pending.

	retained      mst.BlockMap // Records already served, which a later path may refer to again.
	retainedBytes int
	spool         recordSpool // The other records already served.
	// excessBytes is the length of the records served from retained, minus that of all blocks read. Bounding it keeps
	// a small archive that refers to one large record many times from causing unbounded work.
	excessBytes int
}

// GetBlock implements mst.BlockSource for blocks that are requested once.
func (s *blockStream) GetBlock(id cid.CID) ([]byte, error) {
	for {
		if block, found, err := s.takeBlock(id); found || err != nil {
			return block, err
		}
	}
}

// takeBlock returns the block id if it is pending or next in the archive. Otherwise the next one becomes pending.
func (s *blockStream) takeBlock(id cid.CID) (data []byte, found bool, err error) {
	if block, found := s.pending[id]; found {
		delete(s.pending, id)
		s.pendingBytes -= len(block) + bufferedBlockOverhead
		return block, true, nil
	}
	block, err := s.reader.Next()
	s.excessBytes -= len(block.Data)
	switch {
	case err == io.EOF:
		return nil, false, mst.NewMissingBlockError(id)
	case err != nil || block.CID == id:
		return block.Data, err == nil, err
	}
	return nil, false, s.addPending(block)
}

func (s *blockStream) addPending(block car.Block) error {
	if s.pending[block.CID] != nil || s.retained[block.CID] != nil || s.spool.findRecord(block.CID) != nil {
		return nil
	}
	s.unordered = true
	s.pending[block.CID] = block.Data
	s.pendingBytes += len(block.Data) + bufferedBlockOverhead
	return s.requireHeldBytes()
}

func (s *blockStream) measureHeldBytes() int {
	return s.pendingBytes + s.retainedBytes + s.spool.measureIndex()
}

func (s *blockStream) requireHeldBytes() error {
	if s.measureHeldBytes() > s.maxBytes {
		return newError(ReasonTooLarge, "the export is not in streamable order and needs more than %d bytes of buffer", s.maxBytes)
	}
	return s.reserveHeldBytes(s.reserve)
}

func (s *blockStream) reserveHeldBytes(reserve func(byteCount int) error) error {
	increase := s.measureHeldBytes() - s.reservedBytes
	if reserve == nil || increase <= 0 {
		return nil
	}
	if err := reserve(increase); err != nil {
		return err
	}
	s.reservedBytes += increase
	return nil
}

func (s *blockStream) getRecord(id cid.CID) ([]byte, error) {
	record := s.retained[id]
	if record == nil {
		record = s.spool.findRecord(id)
	}
	for record == nil {
		block, found, err := s.takeBlock(id)
		if found {
			return block, s.keepRecord(id, block)
		}
		// An export in streamable order with every copy never gets here, and so needs no index.
		if (err == nil || errors.Is(err, mst.ErrMissingBlock)) && s.spool.requestIndex() {
			if err := s.requireHeldBytes(); err != nil {
				return nil, err
			}
			s.spool.buildIndex()
			record = s.spool.findRecord(id)
		}
		if record == nil && err != nil {
			return nil, err
		}
	}
	if s.excessBytes += len(record); s.excessBytes > s.maxBytes {
		return nil, newError(ReasonTooLarge, "repeated records exceed the export's length by more than %d bytes", s.maxBytes)
	}
	return record, nil
}

// keepRecord keeps a served record in case a later path repeats it.
func (s *blockStream) keepRecord(id cid.CID, record []byte) error {
	size := len(record) + bufferedBlockOverhead
	s.retainedBytes += size
	isWithinLimit := s.measureHeldBytes() <= s.maxBytes && (s.retainedBytes <= maxRetainedBytes || s.unordered && s.spool.isDisabled)
	if isWithinLimit && s.reserveHeldBytes(s.reserveOptional) == nil {
		s.retained[id] = record
		return nil
	}
	s.retainedBytes -= size
	if s.spool.addRecord(id, record); !s.spool.isIndexed {
		return nil
	}
	return s.requireHeldBytes()
}
