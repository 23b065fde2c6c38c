// Package hydrate assembles the app.bsky views of posts and accounts, for one viewer, by
// concatenating the cache's fragments. It does no I/O: after a cache miss its output is incomplete,
// and the caller repeats the assembly. A Builder is not safe for concurrent use.
package hydrate

import (
	"strconv"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/relation"
	"mumble.social/mumble/internal/view/viewstate"
)

// Builder appends JSON to Body.
type Builder struct {
	Reader *cache.Reader
	// Labels is nil unless the request accepts a labeler that the view follows.
	Labels *labels.Selection
	Body   []byte
	// SegmentEnds divides Body into parts that other responses are likely to have too.
	SegmentEnds []int
	// MutedLists has the URIs of the lists that the viewer has muted. The viewer's host keeps them.
	MutedLists []string
	// IsIncomplete reports that counts are omitted, because a partition is unavailable.
	IsIncomplete bool
	// OmitsGatedCount reports that a replyCount is omitted, because its threadgate is unknown or has too many replies to check.
	OmitsGatedCount bool
	// OmitsRecords reports that a post or another record is omitted, although it may exist, because its account IsUnknown.
	OmitsRecords bool
	// HasPartialTotals reports that a count may differ from the length of its list.
	HasPartialTotals bool
	// MissingAccount is an account that IsUnknown, and without whose records the response would be wrong.
	MissingAccount *cache.Actor
	// AbsentListOwners has up to maxAbsentListOwners accounts that the view does not store, and whose lists were taken for empty.
	AbsentListOwners []ids.DID
	// HasTooManyListBlocks reports that the viewer's blocks cannot be evaluated.
	HasTooManyListBlocks bool
	viewer               viewer
	// lastThreadgate spares parsing one record for each post of a thread.
	lastThreadgate *Gate
	lastSearch     rootSearch
	// gateByAncestor has the results of followParents, and scannedThreads those of scanOlderReplies by root, in this assembly.
	gateByAncestor map[cache.Key]*Gate
	scannedThreads map[cache.Key]map[string]string
	// listBlocks has the results of findBlockedList in this assembly.
	listBlocks map[listBlockKey]listBlock
	// lastBlocks spares finding the blocks of lastBlocker for each of its followers.
	lastBlocker cache.Key
	lastBlocks  cache.Relation
	// checkedAccountCount is the work of listBlockCandidates in this assembly.
	checkedAccountCount int64
}

// viewer holds the relations of the account on whose behalf the response is built.
type viewer struct {
	did                             ids.DID // Empty for an anonymous request.
	key                             cache.Key
	actor                           *cache.Actor // Nil unless the viewer's own records are used.
	follows, likes, reposts, blocks cache.Relation
	followers, blockers             cache.Relation
	hasListBlocks                   bool
}

// Reset starts an anonymous response, and keeps the buffer.
func (b *Builder) Reset(reader *cache.Reader) {
	*b = Builder{Reader: reader, Body: b.Body[:0], SegmentEnds: b.SegmentEnds[:0]}
}

// EndSegment adds the end of Body to SegmentEnds.
func (b *Builder) EndSegment() { b.SegmentEnds = append(b.SegmentEnds, len(b.Body)) }

// The indexes of the viewer's relations.
var (
	outboundIndexes = []viewstate.IndexID{bsky.IndexFollows, bsky.IndexLikes, bsky.IndexReposts, bsky.IndexBlocks}
	inboundIndexes  = []viewstate.IndexID{bsky.IndexFollows, bsky.IndexBlocks}
)

// PrefetchViewer starts loading what SetViewer reads.
func (b *Builder) PrefetchViewer(did ids.DID) {
	b.Reader.PrefetchRelations(cache.HashDID(did), outboundIndexes, inboundIndexes)
}

// SetViewer makes the views include the viewer's state, and honor the viewer's blocks. actor is the
// viewer's account, or nil on a miss. If it is withheld, the viewer's own records are not used,
// which is right only for an inactive account.
func (b *Builder) SetViewer(did ids.DID, actor *cache.Actor) {
	reader, key := b.Reader, cache.HashDID(did)
	b.viewer = viewer{
		did:       did,
		key:       key,
		followers: reader.Inbound(bsky.IndexFollows, did, key),
		blockers:  reader.Inbound(bsky.IndexBlocks, did, key),
	}
	if actor == nil || !actor.Account.Withheld {
		b.viewer.actor, b.viewer.hasListBlocks = actor, actor != nil && actor.ListBlockCount != 0
		b.viewer.follows = reader.Outbound(bsky.IndexFollows, did, key)
		b.viewer.likes = reader.Outbound(bsky.IndexLikes, did, key)
		b.viewer.reposts = reader.Outbound(bsky.IndexReposts, did, key)
		b.viewer.blocks = reader.Outbound(bsky.IndexBlocks, did, key)
	}
}

// Viewer returns the viewer's DID, or "" for an anonymous request.
func (b *Builder) Viewer() ids.DID { return b.viewer.did }

// ViewerFollows returns the accounts that the viewer follows.
func (b *Builder) ViewerFollows() cache.Relation { return b.viewer.follows }

// Append appends text, which is already JSON.
func (b *Builder) Append(text string) { b.Body = append(b.Body, text...) }

// AppendString appends prefix, and then text as a JSON string. text must be valid UTF-8.
func (b *Builder) AppendString(prefix, text string) {
	b.Body = dagcbor.AppendJSONString(append(b.Body, prefix...), text)
}

// AppendIdentifier is AppendString for text that needs no escaping, such as a DID or a record URI.
func (b *Builder) AppendIdentifier(prefix, identifier string) {
	b.Body = append(append(append(append(b.Body, prefix...), '"'), identifier...), '"')
}

// AppendInt appends prefix, and then value.
func (b *Builder) AppendInt(prefix string, value int64) {
	b.Body = appendInt(append(b.Body, prefix...), value)
}

func appendInt(dst []byte, value int64) []byte {
	if uint64(value) < 10 {
		return append(dst, '0'+byte(value))
	}
	return strconv.AppendInt(dst, value, 10)
}

// appendCount appends prefix, and then the length of the list of key in index, if that is known.
func (b *Builder) appendCount(prefix string, index viewstate.IndexID, key string) {
	if count, isKnown := b.Reader.OptionalCount(index, key); isKnown {
		b.AppendInt(prefix, count)
	} else {
		b.IsIncomplete = true
	}
}

// AppendBool appends prefix, and then value.
func (b *Builder) AppendBool(prefix string, value bool) {
	b.Body = strconv.AppendBool(append(b.Body, prefix...), value)
}

// AppendSeparator appends a comma, unless an array, an object or a member has just been opened.
func (b *Builder) AppendSeparator() {
	if last := b.Body[len(b.Body)-1]; last != '[' && last != '{' && last != ':' {
		b.Body = append(b.Body, ',')
	}
}

// appendRecordURI appends the member `"name":"at://did/collection/recordKey"` unless recordKey is
// empty. prefix is the quoted name and the colon.
func (b *Builder) appendRecordURI(prefix string, did ids.DID, collection string, recordKey relation.RecordKey) {
	if recordKey.IsZero() {
		return
	}
	b.AppendSeparator()
	body := append(append(append(b.Body, prefix...), `"at://`...), did...)
	body = append(append(append(body, '/'), collection...), '/')
	b.Body = append(recordKey.Append(body), '"')
}
