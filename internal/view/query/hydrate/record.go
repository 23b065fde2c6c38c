package hydrate

import (
	"slices"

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
	return record, isShown && bsky.HasRecordView(&record.Content.Record)
}

// FindRecordOf returns nil unless uri, which may be any text, names a cached record in collection that has a view.
func (b *Builder) FindRecordOf(collection, uri string) *Record {
	if bsky.IsURIIn(collection, uri) {
		if record, hasView := b.resolveRecord(uri); hasView {
			return &record
		}
	}
	return nil
}

// FindNestedRecord is FindRecordOf for a record that the request does not name, which a block therefore hides.
func (b *Builder) FindNestedRecord(collection, uri string) *Record {
	if record := b.FindRecordOf(collection, uri); record != nil && b.IsRecordShown(record.Author, uri) {
		return record
	}
	return nil
}

// AppendRecordViewOf appends a separator and the view of the result of FindRecordOf, or returns false.
func (b *Builder) AppendRecordViewOf(collection, uri string) bool {
	record := b.FindRecordOf(collection, uri)
	if record != nil {
		b.AppendSeparator()
		b.AppendRecordView(record)
	}
	return record != nil
}

// AppendRecordView appends the view that recordViewTypes names.
func (b *Builder) AppendRecordView(record *Record) {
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
	b.Body = render.AppendRecordFields(b.Body, &record.Content.Record, b.Reader.GetMediaURL())
	b.MergeLabels(start, record.URI)
	switch record.Content.Collection() {
	case bsky.StarterPackCollection:
		if list := record.GetListURI(); list != "" {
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
	if slices.Contains(b.MutedLists, subject) {
		b.AppendSeparator()
		b.Append(`"muted":true`)
	}
	b.Append("}")
}

// appendEmbeddedRecord appends the view of an embedded record that is not a post.
func (b *Builder) appendEmbeddedRecord(uri string) {
	hidden := Post{State: PostNotFound, URI: uri}
	if recordViewTypes[bsky.GetCollection(uri)] != "" {
		record, hasView := b.resolveRecord(uri)
		if hidden.Author = record.Author; !hasView {
			hidden.State = b.getAbsentState(record.Author)
		} else if hidden.State = b.getBlockState(record.Author); hidden.State == PostVisible {
			b.AppendRecordView(&record)
			return
		}
	}
	b.appendHiddenEmbed(&hidden)
}
