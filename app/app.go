// Package app is the interface between a view and the applications that it serves.
//
// An app declares which collections it indexes and how its feeds and queries read those indexes.
// The view does the rest: it verifies and orders commits, repairs gaps, removes the entries of
// deleted records and inactive accounts, honors minimum revisions and blocks, and partitions and
// replicates the state. Package appmain builds a program that serves an app.
//
// Every function of an app must be safe for concurrent use, must not block, and must have no side
// effects: the view calls it again for a repair, a reindexing or a cache miss.
package app

import (
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
)

// App is a set of indexes, and of the feeds and queries that read them.
type App struct {
	// Name is unique in a view: lowercase letters, digits and hyphens.
	Name string
	// ServiceID, such as "events_appview", adds a service to the view's DID document. Clients then send
	// "Atproto-Proxy: VIEW-DID#events_appview" to their hosts. "#bsky_appview" works in any case.
	ServiceID string
	// Lexicons are JSON schema documents. A record of a collection that one of them defines reaches
	// an index only if it is valid. Records of other collections can have any shape. Every definition
	// that such a lexicon refers to must be included, except com.atproto.repo.strongRef and the defs of
	// com.atproto.repo, com.atproto.label and com.atproto.moderation.
	Lexicons []string
	Indexes  []Index
	Feeds    []Feed
	Queries  []Query
}

// Index derives, for each key, a list of entries and its length. With Text instead of Extract, it serves Reader.Search.
type Index struct {
	// Name is unique in the app.
	Name string
	// Version must be incremented when the output of Extract, SortKey or Text changes. The view then
	// rebuilds the index from the records that it has stored.
	Version int
	// Collections are the NSIDs of the records that are passed to Extract.
	Collections []string
	// Distinct keeps one entry per account and key, as for votes. It enables Reader.Lookup.
	Distinct bool
	// Uncounted disables Reader.Count, which saves one stored row per entry.
	Uncounted bool
	// Extract emits up to 64 entries of a record, with keys and values of up to 4 KiB each. Keys
	// must depend on nothing but the record's URI and Value. If it panics, the record has no entry.
	Extract func(record Record, emit func(key, value string))
	// SortKey, if set, orders each list by its result, lowest first, instead of newest first. A result
	// beyond ±MaxSortKey counts as that bound. Use UnixMilli for a time.
	SortKey func(record Record) int64
	// Descending lists the highest SortKey first.
	Descending bool
	// Text returns the searchable texts of a record. Their first 2,048 words are indexed.
	Text func(record Record) []string
}

// MaxSortKey is the largest magnitude of a sort key. In milliseconds, it is 71,000 years.
const MaxSortKey = 1<<51 - 1

// Record is a verified record.
type Record struct {
	URI        string
	DID        string
	Collection string
	CID        string
	// Time is the earlier of the record's createdAt and its arrival in the view. It never changes.
	Time  time.Time
	Value Value
}

// Value is a record or a part of one. Its accessors return a zero result if the value is absent or
// has another type, so they can be chained: record.Value.Get("subject").Get("uri").Text(). The
// others are Int, Bool, Bytes, Exists, Len, and the iterators Items and Entries. It can be part of
// a query's result.
type Value = dagcbor.Value

// ListTags returns the hashtags of a post record without "#", as the view's search finds them.
func ListTags(post Value) []string { return bsky.ListTags(post) }

// Entry is one element of a list.
type Entry struct {
	// URI and DID name the record that the entry was extracted from, and its author.
	URI, DID string
	// Time is that of the record. It is zero in an index with a SortKey, and in FollowsOf.
	Time time.Time
	// SortKey is the result of the index's SortKey, or else Time in Unix microseconds.
	SortKey int64
	Value   string
	// IsReply and IsRepost are set in the Timeline list only. The Value of a repost is the URI of
	// the reposted post.
	IsReply, IsRepost bool
}

// List names a sequence of entries, newest first or in the order of its index's SortKey. Lists that are
// read together must have the same order and the same Range.
type List struct {
	// Index is the name of one of the app's indexes.
	Index string
	Key   string
	// OfFollowed replaces Key by the DID of each account that the viewer follows, and merges those lists.
	OfFollowed bool
	Range      Range
}

// Range selects the entries whose Entry.SortKey is from Min to Max, inclusive. The zero value selects all.
type Range struct {
	Min, Max       int64
	HasMin, HasMax bool
}

// From returns the part of the list whose sort keys are at least minKey.
func (l List) From(minKey int64) List {
	l.Range.Min, l.Range.HasMin = minKey, true
	return l
}

// Through returns the part of the list whose sort keys are at most maxKey.
func (l List) Through(maxKey int64) List {
	l.Range.Max, l.Range.HasMax = maxKey, true
	return l
}

// FollowersOf lists the follows of an account, newest first. Each Entry.DID is a follower.
func FollowersOf(did string) List { return List{Index: "mumble:followers", Key: did} }

// FollowsOf lists the follows by an account, in descending order of their record keys. Each Entry.Value is
// a followed DID. It cannot have a Range, or be merged with another list.
func FollowsOf(did string) List { return List{Index: "mumble:follows", Key: did} }

// Lists that the view keeps for every app.
var (
	// Timeline holds the posts and reposts of the viewer and of the accounts that the viewer follows.
	Timeline = List{Index: "mumble:timeline"}
	// LatestPosts holds every post that is not a reply.
	LatestPosts = List{Index: "mumble:latest"}
)

// Feed is a sequence of posts that app.bsky.feed.getFeed and getFeedSkeleton serve. The view adds authors, counts,
// embeds and viewer state, and omits what the viewer may not see. A feed sets either Select, to be
// in the order of lists, or Rank.
type Feed struct {
	// Name is the record key of the feed's URI, and is unique in a view.
	Name        string
	DisplayName string
	Description string
	// RequiresViewer refuses requests without a service token.
	RequiresViewer bool

	// Select returns the lists whose entries are merged into the feed.
	Select func(reader Reader) []List
	// GetPost returns the URI of the post to show for an entry, or "" to skip it. The default is
	// the entry's own record, or what it reposts.
	GetPost func(reader Reader, entry Entry) string

	// Rank returns up to MaxRankedPosts post URIs, best first, for all viewers. It should use only
	// the entries up to asOf: later pages ask for the same asOf as the first, possibly on another node.
	Rank func(reader Reader, asOf time.Time) []string
}

// MaxRankedPosts is the number of posts that are kept of a ranking.
const MaxRankedPosts = 500

// Query is an XRPC query of the app's own.
type Query struct {
	NSID           string
	RequiresViewer bool
	// Handle returns a value to encode as JSON. An error is sent as InvalidRequest, with its text, unless it is an *Error.
	Handle func(reader Reader) (any, error)
	// OmitMutedFrom names an array in the result. The viewer's host, which alone knows the viewer's mutes,
	// removes each of its elements whose member "author" is the Profile of a muted account.
	OmitMutedFrom string
}

// Error is an XRPC error with a name that clients can test for.
type Error struct {
	Name, Message string
	// Status is the HTTP status, from 400 to 599. The default is 400.
	Status int
}

func (e *Error) Error() string { return e.Name + ": " + e.Message }
