package viewstate

import (
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
)

// Limits on one call of Partition.Fill. A request above them is refused with ErrInvalidQuery.
const (
	// MaxFillQueries is the largest number of queries.
	MaxFillQueries = 4096
	// MaxQueryLimit is the largest Query.Limit.
	MaxQueryLimit = 10_000
	// MaxFillRows is the largest sum of Query.RowCount over the queries.
	MaxFillRows = 250_000
)

// QueryKind selects what a Query reads.
type QueryKind uint8

// The kinds of query. Each comment names the fields of Query that are used, then those of Result.
const (
	// QueryAccount: DID. Found, Account.
	QueryAccount QueryKind = iota + 1
	// QueryHandle: Key (a lowercase handle). Found, Account. Any partition may hold the answer.
	QueryHandle
	// QueryRecord: DID, Path. Found, Record.
	QueryRecord
	// QueryList: Index, Key, After (exclusive), Limit. Entries in list order, More. Each partition
	// holds the entries of its own sources.
	QueryList
	// QueryCount: Index, Key. Count: the length of this partition's part of the list.
	QueryCount
	// QueryCounts: Index, Key. Counts: the results of QueryCount for the indexes from zero through
	// Index, all of which must be counted. Trailing zeros may be absent.
	QueryCounts
	// QueryLookup: Index (Distinct), Key, DID (the source). Found, Entries (one, if found).
	QueryLookup
	// QuerySourceEntries: DID, Index, Path (exclusive cursor), Limit. Entries in descending path
	// order, More, Cursor. The entries of one record are never split across pages, so a page can
	// exceed Limit. A page is shorter than Limit, with More set, if many records have no entry.
	// With AllowsEdges, some entries may be in Edges instead. With AllowsOmission too, a first page may have
	// OmittedPostKey instead of More.
	QuerySourceEntries
	// QuerySourceCount: DID, Index. Count: the number of entries whose source is DID.
	QuerySourceCount
	// QueryPaths: DID, Path (exclusive cursor), Limit, WithValues. Records of all collections in
	// ascending path order, More, Cursor. With values, a page is also bounded in bytes.
	QueryPaths
	// QueryAccounts: DID (exclusive cursor), Limit. Accounts in ascending DID order, More.
	QueryAccounts
	// QuerySearch: Index (Text), Key (of a Search), After (exclusive), Limit. Entries in list order, More.
	// The entries are candidates: they include every match up to the last one, and the caller must check
	// each against its record. A page can be shorter than Limit with More set, but is then not empty.
	QuerySearch
	// QueryTakedownPaths: DID, Key (a collection), Path (exclusive cursor), Limit. The Records of that collection that are
	// taken down, as in QueryPaths without values, More, Cursor. A page can be empty with More set.
	QueryTakedownPaths
)

// Query is one read. It is comparable, so it can be a map key. An empty cursor selects the first
// page.
type Query struct {
	Kind       QueryKind
	Index      IndexID
	WithValues bool
	// A partition may ignore these three. AllowsDeferral, which requires ReadsList, asks it for a result that
	// IsDeferred in place of one that needs its store.
	AllowsEdges, AllowsOmission, AllowsDeferral bool
	Limit                                       int
	DID                                         ids.DID
	Path                                        string
	Key                                         string
	After                                       Position
	// Encoding, if set, is shared by the equal queries that are sent to other partitions.
	Encoding *SharedEncoding
}

// SharedEncoding holds the wire form of a query, once the client of any partition has needed it.
type SharedEncoding struct {
	Once  sync.Once
	Bytes []byte
}

// RowCount returns the number of rows that q counts toward MaxFillRows.
func (q *Query) RowCount() int { return max(q.Limit, 1) }

// ReadsList reports whether q is a QueryList, a QueryCount or a QueryCounts.
func (q *Query) ReadsList() bool { return q.Kind >= QueryList && q.Kind <= QueryCounts }

// Result is the answer to one Query. The fields that its kind does not use are zero.
type Result struct {
	// Err wraps ErrUnavailable if this query alone cannot be answered, because its index is being built.
	Err   error
	Found bool
	// IsUnconfirmed, for QueryAccount and QueryHandle, means that the partition has not compared the
	// account with its host yet: it may exist although it is not Found, or be newer than Account. The
	// change feed does not report the confirmation, so a cache must repeat the query.
	IsUnconfirmed bool
	// MayBecomeUnconfirmed, for such a query that finds nothing, means that the reversal of a host's policy could set
	// IsUnconfirmed. The result holds while ChangeBatch.UnconfirmedDigest equals UnconfirmedDigest, unless that is zero.
	MayBecomeUnconfirmed bool
	UnconfirmedDigest    uint32
	// More reports that the listing may continue after this page.
	More bool
	// Cursor is the Query.Path of the next page, if More is set.
	Cursor   string
	Count    int64
	Counts   []int64
	Account  *Account
	Record   *Record
	Entries  []Entry
	Records  []Record
	Accounts []Account
	Edges    []Edge
	// OmittedPostKey, if set, means that the result lacks some edges, none of which has a higher PostKey.
	OmittedPostKey ids.TID
}

// IsDeferred reports whether the partition has declined a query that AllowsDeferral.
func (r *Result) IsDeferred() bool { return r.More && len(r.Entries) == 0 }

// PostCollection is that of the post of an Edge.
const PostCollection = "app.bsky.feed.post"

// Edge is an entry without its time and value, in an index that HasSubjectKeys. Its key is Account or, with a
// PostKey, the URI of that account's post.
type Edge struct {
	RecordKey ids.TID // Never zero, and below 2^62.
	Account   ids.PackedPLC
	PostKey   ids.TID
}

// AppendKey appends the entry's key.
func (e *Edge) AppendKey(dst []byte) []byte {
	if e.PostKey == 0 {
		return e.Account.Append(dst)
	}
	return e.PostKey.Append(append(e.Account.Append(append(dst, "at://"...)), "/"+PostCollection+"/"...))
}

// FillResponse holds one result per query, all of which hold in the state at Position.
type FillResponse struct {
	Position FeedPosition
	Results  []Result
}
