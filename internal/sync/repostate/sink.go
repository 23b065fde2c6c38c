package repostate

import (
	"context"
	"iter"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/identity"
)

// Sink stores an Engine's output. While the Engine runs, nothing else may change a stored Head or
// the resume state. Any error from a Sink, except an export's own error passed back by
// PrepareSnapshot, makes Engine.Run return.
type Sink interface {
	// LoadHead returns the stored head, or the zero Head. It is called concurrently, and must
	// reflect every batch whose wait function has returned.
	LoadHead(did ids.DID) (Head, error)

	// ScanResumeState returns up to limit stored entries with start <= Key < end, in key order.
	// See ReadResumeState. It is called concurrently.
	ScanResumeState(start, end string, limit int) (ResumeState, error)

	// Submit starts storing a batch atomically, after every batch submitted before it, and should
	// return without waiting for the disk. wait blocks until the batch is durable and readable.
	// If a batch is lost, every later one must be lost too. One goroutine calls Submit, and another
	// calls the wait functions in order. The sink may keep the batch but must not modify it.
	Submit(ctx context.Context, batch *Batch) (wait func(context.Context) error, err error)
}

// RecordSink is a Sink that stores records, as an indexer does. A plain Sink, such as a relay,
// stores only heads: its changes carry Frames, and no repository is downloaded for it.
type RecordSink interface {
	Sink

	// PrepareSnapshot reads the complete new content of a repository, in path order, and compares
	// it with the stored records, without any visible effect. It may stage large results on disk.
	// If records yields an error, the sink discards its work and returns that error.
	//
	// It is called concurrently for different repositories. Every earlier change to did is already
	// readable, and its records do not change until the result arrives in Change.Snapshot or is
	// given to DiscardSnapshot. A record's bytes are valid only until the next one is yielded.
	// Results staged by an earlier Engine are never used.
	PrepareSnapshot(ctx context.Context, did ids.DID, records iter.Seq2[Record, error]) (prepared any, err error)

	// DiscardSnapshot releases a result of PrepareSnapshot that will not be applied.
	DiscardSnapshot(ctx context.Context, did ids.DID, prepared any) error
}

// OpsPreparer is a RecordSink that can do a part of its work for a commit before that has its turn in a Batch.
type OpsPreparer interface {
	// PrepareOps sets the PreparedOps of each commit, without any visible effect. It is called concurrently, on a processor
	// that the caller holds. Earlier commits may be unstored, and these may never be submitted.
	PrepareOps(commits []AccountCommit) error
}

// RecordLister is a RecordSink that can list what it has stored.
type RecordLister interface {
	// ListRecordCIDs visits the records of did after afterPath, in path order, until they have about maxBytes. lastPath
	// continues the listing, and is empty at its end. A listing may omit records, but should rarely do so.
	ListRecordCIDs(did ids.DID, afterPath string, maxBytes int, visit func(path string, id cid.CID) error) (lastPath string, err error)
}

// EndFetchFunc is called once the changes that follow from a host's answer are queued for a Sink. The engine stores row, which
// may be empty, after all output so far, and then calls onStored. Neither function may block.
type EndFetchFunc func() (row ResumeStateEntry, onStored func())

// AccountCommit is a commit with a valid signature of DID.
type AccountCommit struct {
	DID ids.DID
	*ProvenCommit
}

// Record is one record of a snapshot.
type Record struct {
	Path  string
	CID   cid.CID
	Value []byte // DAG-CBOR.
}

// Batch is one atomic write to a Sink. Either part may be empty.
type Batch struct {
	Changes     []Change // In order; one repository may have several.
	ResumeState ResumeState
}

// Change moves one repository from Previous to Head, and is visible as one step. A change that
// has neither Ops nor a Snapshot leaves the records as they are. A plain Sink that has a predecessor also gets
// changes with only an Identity, in which neither head exists.
type Change struct {
	DID ids.DID
	// Previous is the head that the sink must have when it applies the change. Anything else means
	// that another writer exists, and the batch must fail.
	Previous Head
	Head     Head
	// Signed prev links can show that the history of Head's commit includes that of Previous, and give the revision
	// of the commit that follows it there. Otherwise these are zero, as they always are on a standard host.
	IsDescendant bool
	ChildRev     ids.TID
	// LastImport is set for the first head of an epoch, if its host reports one.
	LastImport *hostapi.Import
	// LostRevs, for a RecordSink, are those that the host has reported as lost in a restore. Head may equal Previous.
	LostRevs []hostapi.RevRange

	// Identity is set on a repository's first change and whenever its identity changed.
	Identity *identity.Identity
	// NeedsHandleCheck says that an #identity event has arrived, so the claimed handle may now resolve
	// differently. Identity is set, and Head may equal Previous.
	NeedsHandleCheck bool

	// Ops are the verified operations of one commit, for a RecordSink. Each Prev is proven.
	Ops []repo.Op
	// PreparedOps is nil, or what an OpsPreparer has made of Ops.
	PreparedOps any
	// Snapshot is a result of RecordSink.PrepareSnapshot, which replaces all records.
	Snapshot any

	// Frames are the events that a plain Sink republishes, in order, with its own sequence
	// numbers (firehose.AppendWithSeq).
	Frames [][]byte
	// IsHistory says, for a plain Sink, that the change was fetched, not streamed, before the first listing of the account's
	// host was complete.
	IsHistory bool
	// RepeatsStatus says that Frames has an #account because of Machine.RepeatStatus. Head may equal Previous.
	RepeatsStatus bool
	// Block is the signed commit of Head, if the change has moved to that commit, or has reactivated it in a RecordSink.
	Block []byte
}

// MaxCommitRecordBytes bounds the records of Change.Ops. It is reached only by a commit whose operations share blocks.
const MaxCommitRecordBytes = firehose.MaxBlocksSize

// CountRecordBytes returns the size of the records that ops write.
func CountRecordBytes(ops []repo.Op) (byteCount int) {
	for index := range ops {
		byteCount += len(ops[index].Record)
	}
	return byteCount
}
