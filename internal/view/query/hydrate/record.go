package hydrate

import (
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// recordViewTypes maps the collections that can be embedded, besides posts, to the types of their views.
var recordViewTypes = map[string]string{
	bsky.GeneratorCollection:   "app.bsky.feed.defs#generatorView",
	bsky.ListCollection:        "app.bsky.graph.defs#listView",
	bsky.StarterPackCollection: "app.bsky.graph.defs#starterPackViewBasic",
	bsky.LabelerCollection:     "app.bsky.labeler.defs#labelerView",
}

// Record is a feed generator, list, starter pack or labeler.
type Record struct {
	URI     string
	Content *cache.Record
	Author  *cache.Actor
}

// resolveRecord finds the record at uri, which must be accepted by bsky.IsRecordURI. hasView is false
// on a miss, and if the record is absent or invalid or its author is not visible.
func (b *Builder) resolveRecord(uri string) (record Record, hasView bool) {
	record, isShown := b.FindRecord(uri)
	return record, isShown && render.HasRecordView(&record.Content.Record)
}

// AppendRecordViewOf appends a separator and the view of the record at uri. It returns false, and
// appends nothing, unless uri names a record in collection that has a view.
func (b *Builder) AppendRecordViewOf(collection, uri string) bool {
	if !bsky.IsURIIn(collection, uri) {
		return false
	}
	record, hasView := b.resolveRecord(uri)
	if hasView {
		b.AppendSeparator()
		b.appendRecordView(&record)
	}
	return hasView
}

// appendRecordView appends the view that recordViewTypes names.
func (b *Builder) appendRecordView(record *Record) {
	collection := record.Content.Collection()
	b.AppendIdentifier(`{"$type":`, recordViewTypes[collection])
	b.appendRecordMembers(record)
	b.Append(`,"creator":`)
	if collection == bsky.StarterPackCollection {
		b.AppendProfileBasic(record.Author)
	} else {
		b.AppendProfile(record.Author)
		b.Body = render.AppendDescription(b.Body, record.Content.Value)
	}
	b.Append("}")
}

func (b *Builder) appendListViewBasic(list *Record) {
	b.Append("{")
	b.appendRecordMembers(list)
	b.Append("}")
}

func (b *Builder) appendRecordMembers(record *Record) {
	b.AppendSeparator()
	start := len(b.Body)
	b.Body = render.AppendRecordFields(b.Body, &record.Content.Record, &record.Author.Account)
	b.MergeLabels(start, record.URI)
	switch record.Content.Collection() {
	case bsky.StarterPackCollection:
		if list := dagcbor.Value(record.Content.Value).Get("list").Text(); bsky.IsURIIn(bsky.ListCollection, list) {
			b.appendCount(`,"listItemCount":`, bsky.IndexListItems, bsky.GetListKey(list))
		}
	case bsky.ListCollection:
		b.appendCount(`,"listItemCount":`, bsky.IndexListItems, bsky.GetListKey(record.URI))
		b.appendRecordViewerState(`"blocked":`, bsky.IndexListBlocks, record.URI)
	default:
		b.appendCount(`,"likeCount":`, bsky.IndexLikes, record.URI)
		b.appendRecordViewerState(`"like":`, bsky.IndexLikes, record.URI)
	}
}

// appendRecordViewerState names the viewer's record about subject in a Distinct index, if there is one.
func (b *Builder) appendRecordViewerState(prefix string, index viewstate.IndexID, subject string) {
	if b.viewer.actor == nil {
		return
	}
	b.Append(`,"viewer":{`)
	if path := b.Reader.Lookup(index, subject, b.viewer.did); path != "" {
		b.AppendIdentifier(prefix, bsky.FormatURI(b.viewer.did, path))
	}
	b.Append("}")
}

// appendEmbeddedRecord appends the view of an embedded record that is not a post.
func (b *Builder) appendEmbeddedRecord(uri string) {
	hidden := Post{State: PostNotFound, URI: uri}
	if recordViewTypes[bsky.GetCollection(uri)] != "" {
		if record, hasView := b.resolveRecord(uri); hasView && b.HasBlock(record.Author) {
			hidden.State, hidden.Author = PostBlocked, record.Author
		} else if hasView {
			b.appendRecordView(&record)
			return
		}
	}
	b.appendHiddenEmbed(&hidden)
}
