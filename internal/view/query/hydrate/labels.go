package hydrate

import (
	"bytes"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// SetLabels makes the views include the labels of selection, which may be nil.
func (b *Builder) SetLabels(selection *labels.Selection) {
	if b.Labels = selection; selection != nil {
		selection.Versions = b
	}
}

// HasOtherVersion implements labels.VersionSource.
func (b *Builder) HasOtherVersion(uri string, version cid.CID) bool {
	record := b.Reader.Record(uri)
	return record != nil && record.Found && record.CID != version
}

// IsShown reports whether an account is visible, and not redacted by a labeler of the request.
// If the account IsUnknown, it marks the response as incomplete.
func (b *Builder) IsShown(actor *cache.Actor) bool {
	if !actor.Visible {
		b.OmitsRecords = b.OmitsRecords || actor.IsUnknown()
		return false
	}
	return b.Labels == nil || !b.Labels.IsRedacted(string(actor.Account.DID))
}

// IsRecordShown is the decision whether the viewer may see the existing record at uri, which author wrote, in a list or inside
// another view. ResolvePost makes the same one, and also says why not.
func (b *Builder) IsRecordShown(author *cache.Actor, uri string) bool {
	return b.IsShown(author) && !b.HasBlock(author) && !b.Labels.IsRedacted(uri)
}

// FindRecord finds the record at uri, which must be accepted by bsky.IsRecordURI. isShown is false on
// a miss, and if the record is absent or redacted or its author is not shown.
func (b *Builder) FindRecord(uri string) (record Record, isShown bool) {
	did, _ := bsky.SplitURI(uri)
	record = Record{URI: uri, Content: b.Reader.Record(uri), Author: b.Reader.Actor(did)}
	return record, record.Author != nil && b.IsShown(record.Author) && record.Content != nil && record.Content.Found && !b.Labels.IsRedacted(uri)
}

// MergeLabels adds the labelers' labels of a DID or a record URI to the open view whose members start
// at Body[start]. If those include self-labels, they precede any nested object.
func (b *Builder) MergeLabels(start int, subject string) {
	if b.Labels != nil {
		b.insertLabels(start, subject)
	}
}

func (b *Builder) insertLabels(start int, subject string) {
	const opening = `,"labels":[`
	var buffer [512]byte
	added := b.Labels.AppendLabels(buffer[:0], subject)
	if len(added) == 0 {
		return
	}
	// A string cannot contain these unescaped quotes, but a record can have its own member "labels".
	before, _, isFound := bytes.Cut(b.Body[start:], []byte(opening))
	if isFound && !bytes.Contains(before, []byte(`,"record":{`)) && !bytes.Contains(before, []byte(`,"value":{`)) {
		b.Body = slices.Insert(b.Body, start+len(before)+len(opening), added...)
	} else {
		b.Body = append(append(append(b.Body, opening...), added[:len(added)-1]...), ']')
	}
}

// selectProfileFields returns fields, or only the identifiers of an account whose profile is redacted.
func (b *Builder) selectProfileFields(actor *cache.Actor, fields string) string {
	if !b.Labels.IsProfileRedacted(actor.Account.DID) {
		return fields
	}
	account := actor.Account
	account.Active = b.IsShown(actor)
	return render.NewProfile(&account, &viewstate.Record{}, "").Fields
}

// AppendLabelerView appends a separator and the view of the labeler record at uri, if it has one.
func (b *Builder) AppendLabelerView(uri string, isDetailed bool) {
	if !isDetailed {
		b.AppendRecordViewOf(bsky.LabelerCollection, uri)
	} else if record, hasView := b.resolveRecord(uri); hasView {
		b.AppendSeparator()
		b.Append(`{"$type":"app.bsky.labeler.defs#labelerViewDetailed"`)
		b.appendRecordMembers(&record)
		b.Append(`,"creator":`)
		b.AppendProfile(record.Author)
		b.Body = append(render.AppendLabelerPolicies(b.Body, record.Content.Value), '}')
	}
}
