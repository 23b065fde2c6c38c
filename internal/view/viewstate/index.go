// Package viewstate is the contract between the two tiers of a view. Indexers own partitions of
// the state and implement Partition; query nodes read it through batched fills and keep their
// caches coherent with each partition's change feed.
//
// The package knows records and index definitions, and nothing about any application. Values that
// cross the contract are immutable, and the receiver may retain them. Partition and Routing are
// safe for concurrent use.
package viewstate

import (
	"cmp"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// Limits on index definitions and their output.
const (
	// MaxIndexes is the largest number of indexes in one view.
	MaxIndexes = 128
	// MaxEntriesPerRecord is the number of keys kept for one record in one index.
	MaxEntriesPerRecord = 64
	// MaxKeyBytes is the size of the longest key. An entry with a longer key is not indexed.
	MaxKeyBytes = 4096
	// MaxEntryValueBytes is the size of the largest entry value. An entry with a larger value is
	// not indexed.
	MaxEntryValueBytes = 4096
	// MaxSortTime is the largest Position.SortTime.
	MaxSortTime = 1<<52 - 1
)

// AccountRecordKey is the key of the record that describes its account.
const AccountRecordKey = "self"

// IndexID is the position of an index in the view's []Index. Nodes may have different slices.
type IndexID uint8

// Index defines a secondary index: a list of entries and their count for each key. Entries are
// stored with their source repository, so each partition holds a part of every list.
type Index struct {
	// Name identifies the index in the stored schema.
	Name string
	// Version must be incremented when the output of Extract changes. Each indexer then rebuilds
	// this index from its stored records.
	Version int
	// Digest identifies other inputs of Extract, such as lexicons. A change has the effect of a new Version.
	Digest string
	// Collections are the NSIDs of the records that are passed to Extract.
	Collections []string
	// Distinct keeps at most one entry per (source, key): that of the record with the smallest
	// path. When that record is deleted, the next one takes over. It also enables QueryLookup.
	Distinct bool
	// DistinctByValue modifies Distinct to keep one entry per (source, key, value), without QueryLookup.
	DistinctByValue bool
	// HasSubjectKeys promises that the index has one collection, that of likes, reposts, follows or blocks, and that the only
	// key of a record in the usual form is its subject. Partitions can then list its entries as Edges, without Extract.
	HasSubjectKeys bool
	// IncludesHidden keeps the entries of accounts that are inactive or withheld. Such an index has no QuerySourceEntries.
	IncludesHidden bool
	// ReadsSortTime lets Extract use Record.SortTime.
	ReadsSortTime bool
	// Local declares that every key starts with the source's DID, so that only the partition of
	// that DID holds the list.
	Local bool
	// Uncounted disables QueryCount for the index, which saves one stored row per entry.
	Uncounted bool
	// Unlisted modifies Uncounted to disable QueryList too, so that an entry has no stored row. QuerySourceCount,
	// QuerySourceEntries and the change feed still have the entries. An index that ceases to be Unlisted needs a new Version.
	Unlisted bool
	// Text makes the keys terms, of which a record may have MaxTermsPerRecord, without values. They are
	// in no change feed, and only QuerySearch reads them.
	Text bool
	// MaxTerms, if positive, replaces MaxTermsPerRecord.
	MaxTerms int
	// ExtractHandle, if set, makes a Text index one of accounts. It emits the terms of a verified handle.
	// The index has one collection, and Extract must emit only for its AccountRecordKey. All terms of an
	// account are at that record's path, with a SortTime of zero, even if the record does not exist.
	ExtractHandle func(did ids.DID, handle string, emit func(term string))
	// ExtractSortTime, if set, replaces Record.SortTime in the Position of a record's entries. It is called only for a record
	// that has entries, must be pure, and returns a value from zero to MaxSortTime. A Text index cannot have it.
	ExtractSortTime func(record Record) int64
	// Extract emits the entries of record. It must be pure and safe for concurrent use, and must
	// accept any bytes as the record's value. emit copies value. If a key is emitted twice, the first
	// value is kept. record.SortTime is arbitrary, unless the index ReadsSortTime.
	Extract func(record Record, emit func(key string, value []byte))
}

// GetPosition returns the position of the entries of record.
func (i *Index) GetPosition(record Record) Position {
	if i.ExtractSortTime != nil {
		record.SortTime = i.ExtractSortTime(record)
	}
	return Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path}
}

// Record is one record of a repository.
type Record struct {
	DID  ids.DID
	Path string // collection/rkey
	CID  cid.CID
	// Value is the record's block, which dagcbor.Validate may reject. It is nil if the query did not
	// ask for values.
	Value []byte
	// SortTime is min(createdAt, time first indexed) in Unix microseconds, and never negative. It
	// is assigned once per path, and survives updates and repair.
	SortTime int64
	// IsTakenDown means that the view's operator has hidden the record. It has no entries, and of the
	// queries only QueryPaths returns it.
	IsTakenDown bool
	// Memo is set only in a call of Index.Extract.
	Memo *Memo
}

// Memo is shared by the Extract calls of one record, so that they parse it once.
type Memo struct {
	Value        any  // It starts as nil.
	HasValidPath bool // It starts as false.
	// Rejection may be set by an Extract call that skips an invalid record, for the indexer to log and count.
	Rejection error
}

// Collection returns the NSID part of the record's path.
func (r Record) Collection() string {
	collection, _, _ := strings.Cut(r.Path, "/")
	return collection
}

// Position is the location of an entry in a list, and also the paging cursor.
type Position struct {
	SortTime int64
	Source   ids.DID
	Path     string
}

// IsZero reports whether p is the cursor that precedes every entry.
func (p Position) IsZero() bool { return p == Position{} }

// Compare returns a negative number if p is listed before other. Lists are in descending order of
// (SortTime, Source, Path), so the newest entry is first. Neither position may be zero.
func (p Position) Compare(other Position) int {
	if p.SortTime != other.SortTime {
		return cmp.Compare(other.SortTime, p.SortTime)
	}
	return cmp.Or(cmp.Compare(other.Source, p.Source), cmp.Compare(other.Path, p.Path))
}

// Entry is one element of the list of (Index, Key).
type Entry struct {
	Index IndexID
	Key   string
	Position
	Value []byte
}
