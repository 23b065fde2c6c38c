package cache

import (
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// Post is a rendered post with its counts. A URI without a valid post has one too, because its
// counts can change before the post arrives.
type Post struct {
	render.Post
	// Counts is indexed by the engagement indexes of package bsky.
	Counts [bsky.EngagementIndexCount]int32
	author Key
	// Links is nil unless the post replies to or quotes another.
	Links *Links
	// LacksCounts means that Counts is meaningless, because a partition did not answer.
	LacksCounts bool
	Found       bool
	URI         string
	SortTime    int64
}

// Links are the posts that a post refers to. An absent link has an empty URI.
type Links struct {
	Parent, Root, Quote Link
	rootAuthor          Key
}

// Link is a weak reference to a post.
type Link struct {
	Ref
	URI string
}

// NewLink returns a reference to the post at uri, which must be accepted by bsky.IsRecordURI.
func NewLink(uri string) Link { return Link{Ref{Key: HashString(uri)}, uri} }

// Post returns the post at uri, whose reference is ref, or nil on a miss. It fails the read if the
// post LacksCounts.
func (r *Reader) Post(ref *Ref, uri string) *Post {
	post := r.PartialPost(ref, uri)
	if post != nil && post.LacksCounts {
		r.FailForPartialCell()
	}
	return post
}

// PartialPost is Post for a caller that can do without the counts.
func (r *Reader) PartialPost(ref *Ref, uri string) *Post {
	key := ref.Key.derive(rolePost, 0)
	post := find[Post](r, key)
	if post == nil {
		r.addMiss(key, &Post{URI: uri})
	}
	return post
}

func (p *Post) kind() kind { return kindPost }

func (p *Post) clone() cell { return new(*p) }

func (p *Post) planQueries(plan *planner) {
	did, path := bsky.SplitURI(p.URI)
	plan.queryOwner(did, viewstate.Query{Kind: viewstate.QueryRecord, DID: did, Path: path})
	plan.queryAll(viewstate.Query{Kind: viewstate.QueryCounts, Index: viewstate.IndexID(bsky.EngagementIndexCount - 1), Key: p.URI})
}

func (p *Post) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	for index := range min(len(result.Counts), len(p.Counts)) {
		p.Counts[index] += int32(result.Counts[index])
	}
	if result.Found {
		p.setRecord(result.Record)
	}
}

func (p *Post) omitResult(query *viewstate.Query) bool {
	p.LacksCounts = true
	return query.Kind == viewstate.QueryCounts
}

func (p *Post) applyEvent(event event) {
	if event.entry != nil {
		p.Counts[event.entry.Index] += int32(getCountDelta(event.entry))
		return
	}
	p.setRecord(event.record.GetVisibleRecord())
}

// setRecord replaces the content. A deleted record has no value, and so is not a valid post.
func (p *Post) setRecord(record *viewstate.Record) {
	p.Links = nil
	parsed, isValid := bsky.ParsePost(*record)
	if isValid {
		p.Post, isValid = render.NewPost(p.URI, record, &parsed)
	}
	if p.Found = isValid; !isValid {
		p.Post = render.Post{}
		return
	}
	p.URI = p.Post.SliceURI(len(p.URI))
	p.author, p.SortTime = HashDID(record.DID), record.SortTime
	if parsed.Parent != "" || parsed.Quote != "" {
		rootAuthor, _ := bsky.SplitURI(parsed.Root)
		p.Links = &Links{NewLink(parsed.Parent), NewLink(parsed.Root), NewLink(parsed.Quote), HashDID(rootAuthor)}
	}
}

// Record is a record of any collection, as it is stored.
type Record struct {
	// These are set for a like, a repost or a follow, of which a page has many. Members is the result of
	// render.AppendRecordMembers, CreatedAt that of render.AppendCreatedAt, and Subject that of bsky.ParseSubjectURI.
	Members, CreatedAt, Subject string
	viewstate.Record
	Found bool
}

// Record returns the record at uri, which must be accepted by bsky.IsRecordURI, or nil on a miss.
func (r *Reader) Record(uri string) *Record { return r.getRecord(HashString(uri), uri) }

// GetItemRecord is Record for the URI of an item that is not a repost in an author feed.
func (r *Reader) GetItemRecord(item *Item) *Record { return r.getRecord(item.post.Key, item.URI()) }

func (r *Reader) getRecord(uriKey Key, uri string) *Record {
	key := uriKey.derive(roleRecord, 0)
	record := find[Record](r, key)
	if record == nil {
		did, path := bsky.SplitURI(uri)
		r.addMiss(key, &Record{Record: viewstate.Record{DID: did, Path: path}})
	}
	return record
}

func (c *Record) kind() kind { return kindRecord }

func (c *Record) clone() cell { return new(*c) }

func (c *Record) planQueries(plan *planner) {
	plan.queryOwner(c.DID, viewstate.Query{Kind: viewstate.QueryRecord, DID: c.DID, Path: c.Path})
}

func (c *Record) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	if result.Found {
		c.setRecord(result.Record, true)
	}
}

func (c *Record) applyEvent(event event) {
	c.setRecord(event.record.GetVisibleRecord(), !event.record.Deleted)
}

func (c *Record) setRecord(record *viewstate.Record, isFound bool) {
	c.CID, c.Value, c.SortTime, c.Found = record.CID, record.Value, record.SortTime, isFound
	switch c.Members, c.CreatedAt, c.Subject = "", "", ""; c.Collection() {
	case bsky.LikeCollection, bsky.RepostCollection, bsky.FollowCollection:
		var buffer [1024]byte
		c.Members, c.Subject = string(render.AppendRecordMembers(buffer[:0], &c.Record)), bsky.ParseSubjectURI(c.Record)
		c.CreatedAt = string(render.AppendCreatedAt(buffer[:0], &c.Record))
	}
}
