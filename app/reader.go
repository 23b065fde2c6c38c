package app

import "time"

// Reader reads one consistent state of the view, for the duration of one call of an app's function.
//
// Its methods never block. For data that is not in memory they return a zero result; the view then
// discards the function's result, loads the data and calls the function again. Naming an index that
// the app does not declare fails the request. Entries, records and profiles omit inactive accounts, takedowns,
// and accounts that block the viewer or that the viewer blocks.
//
// Only the view implements Reader, which may gain methods. Package apptest runs an app in a test.
type Reader interface {
	// Viewer returns the DID of the authenticated caller, or "".
	Viewer() string
	// Param returns a parameter of the request, or "".
	Param(name string) string
	// Params returns every value of a repeated parameter.
	Params(name string) []string
	// Now returns the current time in whole seconds, so that the requests of one second share the ranges that depend on it.
	Now() time.Time

	// Page returns the part of the merged lists that the "limit" and "cursor" parameters select, and
	// the cursor of the next page, which is "" at the end. A record that is in several of the lists has one entry.
	Page(lists ...List) (entries []Entry, cursor string, err error)
	// ReadPage is Page with an explicit limit and cursor, and a filter.
	ReadPage(request PageRequest) (entries []Entry, cursor string, err error)
	// Scan returns the newest entries of list that are not after asOf, up to limit, which is at most
	// MaxScanEntries. The list must be in time order.
	Scan(list List, asOf time.Time, limit int) []Entry
	// Search is Page for the records of an index with Text that match query, newest first. All of its words must
	// occur. It can have "quoted phrases", -excluded words, and OR between two words.
	Search(index, query string) (entries []Entry, cursor string, err error)
	// Count returns the length of one of the app's lists, of FollowersOf or of FollowsOf. The list can have neither Range nor OfFollowed.
	Count(list List) int
	// Lookup returns the URI of the record of did that has an entry in a list of a Distinct index or in FollowersOf,
	// or "".
	Lookup(list List, did string) string

	// Record returns the record at uri, of any collection. It is not validated. The record of an Entry is valid.
	Record(uri string) (record Record, isFound bool)
	// GetValidRecord is Record for a URI from outside the app's indexes. It finds only a record of collection
	// that conforms to the app's lexicon, if there is one. The URI can have a handle.
	GetValidRecord(collection, uri string) (record Record, isFound bool)
	// CountEngagement returns the counts of the post at uri.
	CountEngagement(uri string) Counts
	// ListLabels returns the self-labels of a record, and its labels from the labelers that the request accepts.
	ListLabels(uri string) []Label
	// GetBlobURL returns the URL of a blob of record at its author's host, or "" if blob is no blob reference.
	GetBlobURL(record Record, blob Value) string
	// GetImageURL is GetBlobURL for a JPEG that the view resizes and caches, and serves while it shows record.
	GetImageURL(record Record, blob Value, preset ImagePreset) string

	// ResolveActor returns the DID of a DID or a handle. Its error is an *Error: ActorNotFound, or InvalidRequest for other text.
	ResolveActor(actor string) (did string, err error)
	// GetProfile returns the profile of an account, also of one without a profile record.
	GetProfile(did string) (profile Profile, isFound bool)
}

// ImagePreset selects the size of an image.
type ImagePreset string

// The longer side of these is at most 400, 1,000 and 2,000 pixels.
const (
	ImageAvatar    ImagePreset = "avatar"
	ImageThumbnail ImagePreset = "feed_thumbnail"
	ImageFullsize  ImagePreset = "feed_fullsize"
)

// MaxScanEntries is the largest limit of Reader.Scan and of a PageRequest.
const MaxScanEntries = 1000

// PageRequest selects a page of merged lists.
type PageRequest struct {
	Lists []List
	// Limit is from 1 to MaxScanEntries. With zero, the "limit" and "cursor" parameters of the request apply.
	Limit int
	// Cursor is "" for the first page.
	Cursor string
	// Filter, if set, selects entries. A page ends after 2,000 were examined, so it can be short and have a cursor.
	Filter func(entry Entry) bool
}

// Counts are the numbers of records that refer to a post.
type Counts struct{ Likes, Reposts, Replies, Quotes int }

// Profile has the JSON form of app.bsky.actor.defs#profileViewBasic.
type Profile struct {
	DID string `json:"did"`
	// Handle is "handle.invalid" unless it is verified.
	Handle      string `json:"handle"`
	DisplayName string `json:"displayName,omitempty"`
	// Avatar is the URL of an image.
	Avatar string      `json:"avatar,omitempty"`
	Labels []Label     `json:"labels,omitempty"`
	Viewer ViewerState `json:"viewer,omitzero"`
}

// ViewerState is the relation of the viewer to an account.
type ViewerState struct {
	// Following and FollowedBy are the URIs of follow records, or "".
	Following  string `json:"following,omitempty"`
	FollowedBy string `json:"followedBy,omitempty"`
	// Muted is set by the view for a member of a muted list. For any other mute, the viewer's host sets it in the response.
	Muted bool `json:"muted,omitempty"`
}

// Label has the JSON form of com.atproto.label.defs#label.
type Label struct {
	// Source is the DID of a labeler, or that of the author for a self-label.
	Source    string `json:"src"`
	URI       string `json:"uri"`
	CID       string `json:"cid,omitempty"`
	Value     string `json:"val"`
	CreatedAt string `json:"cts"`
	ExpiresAt string `json:"exp,omitempty"`
}
