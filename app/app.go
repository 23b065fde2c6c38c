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
	// Lexicons are JSON schema documents. A record of a collection that one of them defines reaches
	// an index only if it is valid. Records of other collections can have any shape. Every definition
	// that such a lexicon refers to must be included, except com.atproto.repo.strongRef and the defs of
	// com.atproto.repo, com.atproto.label and com.atproto.moderation.
	Lexicons []string
	Indexes  []Index
	Feeds    []Feed
	Queries  []Query
}

// Index derives, for each key, a list of entries and its length.
type Index struct {
	// Name is unique in the app.
	Name string
	// Version must be incremented when the output of Extract changes. The view then rebuilds the
	// index from the records that it has stored.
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
}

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
	Time     time.Time
	Value    string
	// IsReply and IsRepost are set in the Timeline list only. The Value of a repost is the URI of
	// the reposted post.
	IsReply, IsRepost bool
}

// List names a sequence of entries, newest first.
type List struct {
	// Index is the name of one of the app's indexes.
	Index string
	Key   string
}

// Lists that the view keeps for every app.
var (
	// Timeline holds the posts and reposts of the viewer and of the accounts that the viewer follows.
	Timeline = List{Index: "mumble:timeline"}
	// LatestPosts holds every post that is not a reply.
	LatestPosts = List{Index: "mumble:latest"}
)

// Feed is a sequence of posts that app.bsky.feed.getFeed serves. The view adds authors, counts,
// embeds and viewer state, and omits what the viewer may not see. A feed sets either Select, to be
// in time order, or Rank.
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
	// Handle returns a value to encode as JSON. An error is sent as InvalidRequest, with its text.
	Handle func(reader Reader) (any, error)
}

// Counts are the numbers of records that refer to a post.
type Counts struct{ Likes, Reposts, Replies, Quotes int }

// Reader reads one consistent state of the view, for the duration of one call of an app's function.
//
// Its methods never block. For data that is not in memory they return a zero result; the view then
// discards the function's result, loads the data and calls the function again. Naming an index that
// the app does not declare fails the request.
type Reader interface {
	// Viewer returns the DID of the authenticated caller, or "".
	Viewer() string
	// Param returns a parameter of the request, or "".
	Param(name string) string

	// Page returns the part of the merged lists that the "limit" and "cursor" parameters select, and
	// the cursor of the next page, which is "" at the end. A record that is in several of the lists has one entry.
	Page(lists ...List) (entries []Entry, cursor string, err error)
	// Scan returns the newest entries of list that are not after asOf, up to limit, which is at most
	// MaxScanEntries.
	Scan(list List, asOf time.Time, limit int) []Entry
	// Count returns the length of one of the app's lists.
	Count(list List) int
	// Lookup returns the URI of the record of did that has an entry in a list of a Distinct index,
	// or "".
	Lookup(list List, did string) string
	// Record returns the record at uri, of any collection. It is not validated.
	Record(uri string) (record Record, isFound bool)
	// CountEngagement returns the counts of the post at uri.
	CountEngagement(uri string) Counts
}

// MaxScanEntries is the largest limit of Reader.Scan.
const MaxScanEntries = 1000
