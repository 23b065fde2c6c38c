package bsky

import (
	"cmp"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/viewstate"
)

// The positions of the indexes in Indexes. The comments name the key.
const (
	IndexLikes         viewstate.IndexID = iota // The liked URI.
	IndexReposts                                // The reposted URI.
	IndexReplies                                // The parent's URI.
	IndexQuotes                                 // The quoted URI.
	IndexFollows                                // The followed DID.
	IndexBlocks                                 // The blocked DID.
	IndexAuthorFeed                             // The DID of the author of a post or repost.
	IndexMediaFeed                              // The DID of the author of a post with images, a gallery or video.
	IndexPosts                                  // The DID of the author of a post.
	IndexNotifications                          // The DID that a post, like or repost notifies.
	IndexLatest                                 // LatestKey, for every post that is not a reply.
	IndexListItems                              // GetListKey of the list. The value is the listed DID.
	IndexListMembers                            // GetMemberKey of the list and the listed DID.
	IndexListBlocks                             // The URI of the blocked list.
	IndexGates                                  // The DID of the author of a threadgate or a postgate.
	IndexPostSearch                             // A term of the text of a post, or of an Attribute.
	IndexAccountSearch                          // A term of a handle or of a display name.
	IndexCatalogSearch                          // A term of the name of a feed generator or starter pack, or its collection as AttributeKind.
	IndexCreations                              // GetCreatorKey of a list, feed generator, starter pack or labeler.
	IndexNestedReplies                          // The root of a reply to another reply. The value is the parent.
	IndexContinuations                          // GetContinuationKey of the parent of a reply that has the same author.
)

// EngagementIndexCount is the number of leading indexes whose counts a post view shows.
const EngagementIndexCount = int(IndexQuotes) + 1

// LatestKey is the only key of IndexLatest.
const LatestKey = "latest"

// Indexes returns the indexes that the query tier needs. A view's schema starts with them.
func Indexes() []viewstate.Index {
	posts := []string{PostCollection}
	indexes := []viewstate.Index{
		IndexLikes:      {Name: "likes", Collections: []string{LikeCollection}, Distinct: true, HasSubjectKeys: true, Extract: extractSubjectURI},
		IndexReposts:    {Name: "reposts", Collections: []string{RepostCollection}, Distinct: true, HasSubjectKeys: true, Extract: extractSubjectURI},
		IndexReplies:    {Name: "replies", Collections: posts, Extract: forPosts(extractParent)},
		IndexQuotes:     {Name: "quotes", Collections: posts, Extract: forPosts(extractQuote)},
		IndexFollows:    {Name: "follows", Collections: []string{FollowCollection}, Distinct: true, HasSubjectKeys: true, Extract: extractSubjectDID},
		IndexBlocks:     {Name: "blocks", Collections: []string{BlockCollection}, Distinct: true, HasSubjectKeys: true, Extract: extractSubjectDID},
		IndexAuthorFeed: {Name: "authorFeed", Collections: []string{PostCollection, RepostCollection}, Local: true, Uncounted: true, Extract: extractFeedItem},
		IndexMediaFeed:  {Name: "mediaFeed", Version: 1, Collections: posts, Local: true, Uncounted: true, Extract: forPosts(extractMediaItem)},
		IndexPosts:      {Name: "posts", Collections: posts, Local: true, Uncounted: true, Unlisted: true, Extract: forPosts(extractAuthor)},
		IndexLatest:     {Name: "latest", Collections: posts, Uncounted: true, Extract: forPosts(extractLatest)},

		IndexNotifications: {Name: "notifications", Version: 1, Collections: []string{PostCollection, LikeCollection, RepostCollection, ProfileCollection}, Uncounted: true, Extract: extractRecipients},

		IndexListItems:   {Name: "listItems", Collections: []string{ListItemCollection}, Distinct: true, DistinctByValue: true, Local: true, Extract: extractListItem},
		IndexListMembers: {Name: "listMembers", Collections: []string{ListItemCollection}, Distinct: true, IncludesHidden: true, Local: true, Uncounted: true, Extract: extractListMember},
		IndexListBlocks:  {Name: "listBlocks", Collections: []string{ListBlockCollection}, Distinct: true, Uncounted: true, Extract: extractBlockedList},
		IndexGates:       {Name: "gates", Collections: []string{ThreadgateCollection, PostgateCollection}, Local: true, Uncounted: true, Extract: extractGateAuthor},

		IndexPostSearch:    {Name: "postSearch", Version: 4, Collections: posts, Text: true, Digest: fulltext.UnicodeVersions, Extract: forPosts(extractPostTerms)},
		IndexAccountSearch: {Name: "accountSearch", Version: 2, Collections: []string{ProfileCollection}, Text: true, Digest: fulltext.UnicodeVersions, Extract: extractProfileTerms, ExtractHandle: extractHandleTerms},
		IndexCatalogSearch: {Name: "catalogSearch", Version: 2, Collections: []string{GeneratorCollection, StarterPackCollection}, Text: true, Digest: fulltext.UnicodeVersions, Extract: extractCatalogTerms},
		IndexCreations:     {Name: "creations", Collections: []string{ListCollection, GeneratorCollection, StarterPackCollection, LabelerCollection}, Local: true, Extract: extractCreator},
		IndexNestedReplies: {Name: "nestedReplies", Collections: posts, Uncounted: true, Extract: forPosts(extractNestedReply)},
		IndexContinuations: {Name: "continuations", Collections: posts, Local: true, Uncounted: true, Extract: forPosts(extractContinuation)},
	}
	for id := range indexes {
		indexes[id].Extract = ForValidPaths(indexes[id].Extract)
	}
	return indexes
}

// ForValidPaths skips a record whose path is valid in a repository's tree, but not in an AT URI.
func ForValidPaths(extract func(viewstate.Record, emitFunc)) func(viewstate.Record, emitFunc) {
	return func(record viewstate.Record, emit emitFunc) {
		if record.Memo != nil && record.Memo.HasValidPath || ids.ValidatePath(record.Path) == nil {
			if record.Memo != nil {
				record.Memo.HasValidPath = true
			}
			extract(record, emit)
		}
	}
}

type emitFunc = func(key string, value []byte)

// forPosts returns an extractor that calls extract for valid posts only.
func forPosts(extract func(viewstate.Record, Post, emitFunc)) func(viewstate.Record, emitFunc) {
	return func(record viewstate.Record, emit emitFunc) {
		if post := parsePostOnce(record); post != nil {
			extract(record, *post, emit)
		}
	}
}

// parsePostOnce returns nil for an invalid post.
func parsePostOnce(record viewstate.Record) *Post {
	memo := cmp.Or(record.Memo, new(viewstate.Memo))
	if memo.Value == nil {
		memo.Value = (*Post)(nil)
		if post, isValid := ParsePost(record); isValid {
			memo.Value = &post
		}
	}
	return memo.Value.(*Post)
}

// parseSubjectOnce is ParseSubjectURI for a like or a repost that several indexes read.
func parseSubjectOnce(record viewstate.Record) string {
	memo := cmp.Or(record.Memo, new(viewstate.Memo))
	if memo.Value == nil {
		memo.Value = ParseSubjectURI(record)
	}
	return memo.Value.(string)
}

func extractSubjectURI(record viewstate.Record, emit emitFunc) {
	if uri := parseSubjectOnce(record); uri != "" {
		emit(uri, nil)
	}
}

func extractSubjectDID(record viewstate.Record, emit emitFunc) {
	if did, err := ids.ParseDID(dagcbor.Value(record.Value).Get("subject").Text()); err == nil {
		emit(string(did), nil)
	}
}

func extractParent(_ viewstate.Record, post Post, emit emitFunc) {
	if post.Parent != "" {
		emit(post.Parent, nil)
	}
}

func extractNestedReply(_ viewstate.Record, post Post, emit emitFunc) {
	if post.Parent != post.Root {
		emit(post.Root, []byte(post.Parent))
	}
}

// GetContinuationKey returns the key of a post in IndexContinuations.
func GetContinuationKey(postURI string) string { return strings.TrimPrefix(postURI, uriScheme) }

func extractContinuation(record viewstate.Record, post Post, emit emitFunc) {
	if parentAuthor, _ := SplitURI(post.Parent); parentAuthor == record.DID {
		emit(GetContinuationKey(post.Parent), nil)
	}
}

func extractQuote(_ viewstate.Record, post Post, emit emitFunc) {
	if post.Quote != "" {
		emit(post.Quote, nil)
	}
}

func extractAuthor(record viewstate.Record, _ Post, emit emitFunc) { emit(string(record.DID), nil) }

func extractLatest(_ viewstate.Record, post Post, emit emitFunc) {
	if post.Parent == "" {
		emit(LatestKey, nil)
	}
}

// FeedFlags describes an item of an author feed, so that filters need not read its record.
type FeedFlags uint8

// The bits of FeedFlags.
const (
	FeedRepost FeedFlags = 1 << iota
	FeedReply
	// FeedReplyToOther marks a reply whose parent or root has another author.
	FeedReplyToOther
	FeedVideo
)

// IsFeedIndex reports whether the values of index are in the format of ParseFeedValue.
func IsFeedIndex(index viewstate.IndexID) bool {
	return index == IndexAuthorFeed || index == IndexMediaFeed
}

// ParseFeedValue decodes the value of a feed entry: one byte of flags, unless they are all zero,
// and then the reposted URI, if any.
func ParseFeedValue(value []byte) (flags FeedFlags, repostedURI string) {
	if len(value) == 0 {
		return 0, ""
	}
	return FeedFlags(value[0]), string(value[1:])
}

func extractFeedItem(record viewstate.Record, emit emitFunc) {
	if record.Collection() == RepostCollection {
		if uri := parseSubjectOnce(record); GetCollection(uri) == PostCollection {
			emit(string(record.DID), append([]byte{byte(FeedRepost)}, uri...))
		}
	} else if post := parsePostOnce(record); post != nil {
		emit(string(record.DID), encodePostFlags(record.DID, *post))
	}
}

func extractMediaItem(record viewstate.Record, post Post, emit emitFunc) {
	if mediaType := post.MediaType(); mediaType == EmbedImages || mediaType == EmbedGallery || mediaType == EmbedVideo {
		emit(string(record.DID), encodePostFlags(record.DID, post))
	}
}

func encodePostFlags(author ids.DID, post Post) []byte {
	var flags FeedFlags
	if post.Parent != "" {
		flags |= FeedReply
		parentAuthor, _ := SplitURI(post.Parent)
		rootAuthor, _ := SplitURI(post.Root)
		if parentAuthor != author || rootAuthor != author {
			flags |= FeedReplyToOther
		}
	}
	if post.MediaType() == EmbedVideo {
		flags |= FeedVideo
	}
	if flags == 0 {
		return nil
	}
	return []byte{byte(flags)}
}
