package hydrate

import (
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/render"
)

// maxQuoteDepth is the number of nested quotes in a post view.
const maxQuoteDepth = 2

// PostState says whether the viewer may see a post.
type PostState uint8

// The values of PostState.
const (
	// PostMissed means that the post or its author is not cached yet.
	PostMissed PostState = iota
	// PostNotFound means that the post is absent or invalid, or that its author is not visible.
	PostNotFound
	// PostUnavailable means that the view cannot say now whether the post exists, or whether the viewer may see it.
	// It has no placeholder.
	PostUnavailable
	PostBlocked
	PostVisible
)

// Post is a post as the viewer sees it. Content and Author are set if it is blocked or visible.
type Post struct {
	State PostState
	// hasThreadgate means that SetThreadgate has set threadgate.
	hasThreadgate bool
	threadgate    *Gate
	URI           string
	Content       *cache.Post
	Author        *cache.Actor
	ref           *cache.Ref
}

// ResolvePost finds the post at uri, whose reference is ref.
func (b *Builder) ResolvePost(ref *cache.Ref, uri string) Post {
	post := Post{State: PostMissed, URI: uri, ref: ref, Content: b.Reader.PartialPost(ref, uri)}
	switch {
	case post.Content == nil:
		// Fetch the author in the same round.
		did, _ := bsky.SplitURI(uri)
		b.Reader.Actor(did)
		return post
	case !post.Content.Found:
		did, _ := bsky.SplitURI(uri)
		post.State = b.getAbsentState(b.Reader.Actor(did))
		return post
	}
	switch post.Author = b.Reader.Author(post.Content); {
	case post.Author == nil:
	case !b.IsShown(post.Author) || b.Labels.IsRedacted(uri):
		post.State = b.getAbsentState(post.Author)
	default:
		post.State = b.getBlockState(post.Author)
	}
	return post
}

// getAbsentState returns the state of a record that is not shown. author is nil on a miss.
func (b *Builder) getAbsentState(author *cache.Actor) PostState {
	if author == nil || !author.IsUnknown() {
		return PostNotFound
	}
	b.OmitsRecords = true
	return PostUnavailable
}

// getBlockState returns the state of a record that is shown unless a block hides it.
func (b *Builder) getBlockState(author *cache.Actor) PostState {
	switch isBlocked, isKnown := b.checkBlocks(author); {
	case isBlocked:
		return PostBlocked
	case !isKnown:
		b.OmitsRecords = true
		return PostUnavailable
	}
	return PostVisible
}

// ResolveLink is ResolvePost for a link.
func (b *Builder) ResolveLink(link *cache.Link) Post { return b.ResolvePost(&link.Ref, link.URI) }

// ResolveURI is ResolvePost for a URI, which must be accepted by bsky.IsRecordURI.
func (b *Builder) ResolveURI(uri string) Post {
	link := cache.NewLink(uri)
	return b.ResolveLink(&link)
}

// ParentLink returns the link to the post that a visible post replies to, or nil.
func (p *Post) ParentLink() *cache.Link {
	if links := p.Content.Links; links != nil && links.Parent.URI != "" {
		return &links.Parent
	}
	return nil
}

// RootURI returns the URI of the first post of a visible post's thread.
func (p *Post) RootURI() string {
	if p.ParentLink() != nil {
		return p.Content.Links.Root.URI
	}
	return p.URI
}

// AppendPostView appends the postView of a visible post.
func (b *Builder) AppendPostView(post *Post) {
	b.Append("{")
	b.appendPostMembers(post)
}

// appendPostMembers appends the members of a postView, and its closing brace.
func (b *Builder) appendPostMembers(post *Post) {
	b.Append(post.Content.Fields)
	b.MergeLabels(len(b.Body)-len(post.Content.Fields), post.URI)
	b.appendAuthorAndCounts(post)
	if post.Content.Links != nil || post.Content.Media != "" {
		b.appendEmbed(`,"embed":`, post, 1, "")
	}
	if post.Author.GateCount > 0 && post.ParentLink() == nil {
		b.AppendThreadgate(b.FindThreadgate(post))
	}
	if viewer := &b.viewer; viewer.did != "" {
		b.Append(`,"viewer":{`)
		if viewer.likes.MayContain(post.ref.Key) && (post.Content.Counts[bsky.IndexLikes] > 0 || post.Content.LacksCounts) {
			b.appendRecordURI(`"like":`, viewer.did, bsky.LikeCollection, b.Reader.FindRecordKey(viewer.likes, post.ref.Key, post.URI))
		}
		if viewer.reposts.MayContain(post.ref.Key) && (post.Content.Counts[bsky.IndexReposts] > 0 || post.Content.LacksCounts) {
			b.appendRecordURI(`"repost":`, viewer.did, bsky.RepostCollection, b.Reader.FindRecordKey(viewer.reposts, post.ref.Key, post.URI))
		}
		if post.Author.GateCount != 0 || post.ParentLink() != nil {
			b.appendGateState(post)
		}
		if viewer.actor != nil && post.Author.Key == viewer.key {
			if pinnedURI, _ := render.GetPinnedPost(viewer.actor.ProfileRecord()); pinnedURI == post.URI {
				b.AppendSeparator()
				b.Append(`"pinned":true`)
			}
		}
		b.Append("}")
	}
	b.Append("}")
}

func (b *Builder) appendAuthorAndCounts(post *Post) {
	counts := &post.Content.Counts
	b.Append(`,"author":`)
	b.AppendProfileBasic(post.Author)
	b.appendRepoRev(post.Author)
	if post.Content.LacksCounts {
		b.IsIncomplete = true
		return
	}
	b.Reader.NoteUseOfCounts(post.URI)
	if replyCount, isExact := b.CountReplies(post); isExact {
		b.Body = appendInt(append(b.Body, `,"replyCount":`...), replyCount)
	} else {
		b.OmitsGatedCount = true
	}
	body := appendInt(append(b.Body, `,"repostCount":`...), int64(counts[bsky.IndexReposts]))
	body = appendInt(append(body, `,"likeCount":`...), int64(counts[bsky.IndexLikes]))
	b.Body = appendInt(append(body, `,"quoteCount":`...), int64(counts[bsky.IndexQuotes]))
}

func hasQuote(post *Post) bool {
	return post.Content.Links != nil && post.Content.Links.Quote.URI != ""
}

// appendEmbed appends the embed view of a post between prefix and suffix, if it has one. depth is that of its quote.
func (b *Builder) appendEmbed(prefix string, post *Post, depth int, suffix string) {
	content, start := post.Content, len(b.Body)
	if hasQuote(post) {
		closing := "}"
		if b.Append(prefix); content.Media == "" {
			b.Append(`{"$type":"app.bsky.embed.record#view","record":`)
		} else {
			b.Append(`{"$type":"app.bsky.embed.recordWithMedia#view","media":`)
			b.Body, closing = append(content.AppendMedia(b.Body, b.Reader.GetMediaURL()), `,"record":{"record":`...), "}}"
		}
		quoteStart := len(b.Body)
		if b.appendQuote(post, depth); len(b.Body) > quoteStart {
			b.Body = append(append(b.Body, closing...), suffix...)
			return
		}
		b.Body = b.Body[:start]
	}
	if content.Media != "" {
		b.Body = append(content.AppendMedia(append(b.Body, prefix...), b.Reader.GetMediaURL()), suffix...)
	}
}

// appendQuote appends nothing if the quoted record is unavailable.
func (b *Builder) appendQuote(post *Post, depth int) {
	link := &post.Content.Links.Quote
	if bsky.GetCollection(link.URI) != bsky.PostCollection {
		b.appendEmbeddedRecord(link.URI)
		return
	}
	quoted := b.HideIfBlockedFrom(b.ResolveLink(link), post)
	if quoted.State != PostVisible {
		b.appendHiddenEmbed(&quoted)
		return
	}
	if b.IsDetached(post, &quoted) {
		b.AppendIdentifier(`{"$type":"app.bsky.embed.record#viewDetached","detached":true,"uri":`, link.URI)
		b.Append("}")
		return
	}
	b.Append(`{"$type":"app.bsky.embed.record#viewRecord",`)
	start := len(b.Body)
	b.Body = quoted.Content.AppendEmbeddedFields(b.Body)
	b.MergeLabels(start, quoted.URI)
	b.appendAuthorAndCounts(&quoted)
	if depth < maxQuoteDepth {
		b.appendEmbed(`,"embeds":[`, &quoted, depth+1, "]")
	}
	b.Append("}")
}

func (b *Builder) appendHiddenEmbed(post *Post) {
	if post.State != PostUnavailable {
		b.appendHiddenPost(post, "app.bsky.embed.record#viewNotFound", "app.bsky.embed.record#viewBlocked")
	}
}

// AppendHiddenPost appends the notFoundPost or blockedPost that stands for a post that is not visible.
func (b *Builder) AppendHiddenPost(post *Post) {
	b.appendHiddenPost(post, "app.bsky.feed.defs#notFoundPost", "app.bsky.feed.defs#blockedPost")
}

func (b *Builder) appendHiddenPost(post *Post, notFoundType, blockedType string) {
	if post.State != PostBlocked {
		b.AppendIdentifier(`{"$type":`, notFoundType)
		b.AppendIdentifier(`,"uri":`, post.URI)
		b.Append(`,"notFound":true}`)
		return
	}
	b.AppendIdentifier(`{"$type":`, blockedType)
	b.AppendIdentifier(`,"uri":`, post.URI)
	b.Append(`,"blocked":true`)
	b.AppendBlockedAuthor(post.Author)
	b.Append("}")
}

// AppendBlockedAuthor appends the member "author" of a blocked post.
func (b *Builder) AppendBlockedAuthor(author *cache.Actor) {
	b.AppendIdentifier(`,"author":{"did":`, string(author.Account.DID))
	b.appendActorViewerState(author)
	b.Append("}")
}

// AppendFeedItem appends the feedViewPost of an item of a feed, after a separator. It returns false,
// and appends nothing, if the viewer may not see the item. A miss counts as visible.
func (b *Builder) AppendFeedItem(item *cache.Item) bool {
	post := b.ResolvePost(item.Post())
	var reposter *cache.Actor
	if item.Flags&bsky.FeedRepost != 0 {
		if reposter = b.Reader.Source(item); reposter == nil {
			return true
		}
		if !b.IsRecordShown(reposter, item.URI()) {
			return false
		}
	}
	if post.State != PostVisible {
		return post.State == PostMissed
	}
	b.OpenFeedViewPost(&post)
	if reposter != nil {
		b.AppendRepostReason(item.URI(), item.SortTime, reposter)
	}
	b.Append("}")
	return true
}

// AppendRepostReason appends the member "reason" for the repost record at uri.
func (b *Builder) AppendRepostReason(uri string, sortTime int64, reposter *cache.Actor) {
	b.AppendIdentifier(`,"reason":{"$type":"app.bsky.feed.defs#reasonRepost","uri":`, uri)
	b.Body = render.AppendDatetime(append(b.Body, `,"indexedAt":`...), sortTime)
	b.Append(`,"by":`)
	b.AppendProfileBasic(reposter)
	b.Append("}")
}

// OpenFeedViewPost appends a separator and the feedViewPost of a visible post, without its closing
// brace, so that the caller can add a reason.
func (b *Builder) OpenFeedViewPost(post *Post) {
	b.AppendSeparator()
	b.Append(`{"post":{`)
	b.appendPostMembers(post)
	parentLink := post.ParentLink()
	if parentLink == nil {
		return
	}
	gate := b.findReplyGate(post)
	if b.ViolatesGate(gate, post.URI) {
		return
	}
	parent, rootLink := b.ResolveLink(parentLink), &post.Content.Links.Root
	parent.SetThreadgate(gate) // findReplyGate has searched from the parent, if that is visible.
	unblockedParent := b.HideIfBlockedFrom(parent, post)
	parent = b.HideIfRefused(unblockedParent)
	root := parent
	if rootLink.Key != parentLink.Key {
		root = b.HideIfBlockedFrom(b.HideIfBlockedFrom(b.HideIfRefused(b.ResolveLink(rootLink)), post), &parent)
	}
	if parent.State == PostUnavailable || root.State == PostUnavailable {
		return
	}
	b.Append(`,"reply":{"parent":`)
	parentStart := len(b.Body)
	b.AppendPostOrPlaceholder(&parent)
	parentView := b.Body[parentStart:]
	b.Append(`,"root":`)
	if rootLink.Key == parentLink.Key {
		b.Body = append(b.Body, parentView...)
	} else {
		b.AppendPostOrPlaceholder(&root)
	}
	b.appendGrandparentAuthor(&unblockedParent) // Clients filter by it, and it has nothing of a refused parent.
	b.Append("}")
}

// AppendPostOrPlaceholder appends a postView, a notFoundPost or a blockedPost, with its $type.
func (b *Builder) AppendPostOrPlaceholder(post *Post) {
	if post.State != PostVisible {
		b.AppendHiddenPost(post)
		return
	}
	b.Append(`{"$type":"app.bsky.feed.defs#postView",`)
	b.appendPostMembers(post)
}

func (b *Builder) appendGrandparentAuthor(parent *Post) {
	if parent.State != PostVisible || parent.ParentLink() == nil {
		return
	}
	did, _ := bsky.SplitURI(parent.ParentLink().URI)
	if author := b.Reader.Actor(did); author != nil && b.IsShown(author) && !b.HasBlock(author) {
		b.Append(`,"grandparentAuthor":`)
		b.AppendProfileBasic(author)
	}
}
