package render

import (
	"cmp"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/viewstate"
)

// Profile holds the parts of the three profile views that depend on neither viewer nor revision.
type Profile struct {
	// Fields holds the members of profileViewDetailed. Those of the smaller views are prefixes.
	Fields                  string
	basicLength, viewLength int32
	// RequiresViewer reports the self-label that asks not to be shown to anonymous readers.
	RequiresViewer bool
}

// NewProfile renders an account with its profile record, whose Value may be nil. An account that is not
// visible becomes a placeholder that shows only its DID.
func NewProfile(account *viewstate.Account, stored *viewstate.Record, mediaURL string) Profile {
	record := dagcbor.Value(stored.Value)
	handle := cmp.Or(account.Handle, string(syntax.HandleInvalid))
	if !account.Visible() {
		handle, record = string(syntax.HandleInvalid), nil
	}
	var buffer [1024]byte
	fields := dagcbor.AppendJSONString(append(buffer[:0], `"did":`...), account.DID)
	fields = appendTextMember(fields, "handle", handle)
	fields = appendTextMember(fields, "displayName", TruncateText(record.Get("displayName").Text(), 640, 64))
	fields = appendTextMember(fields, "pronouns", TruncateText(record.Get("pronouns").Text(), 200, 20))
	fields = appendImageMember(fields, mediaURL, mediaurl.Avatar, stored, record)
	if createdAt := record.Get("createdAt").Text(); createdAt != "" && IsDatetime(createdAt) {
		fields = appendTextMember(fields, "createdAt", createdAt)
	}
	if record.Exists() {
		fields = AppendSelfLabels(fields, stored)
	}
	basicLength := len(fields)

	fields = appendTextMember(fields, "description", TruncateText(record.Get("description").Text(), 2560, 256))
	if record.Exists() {
		fields = AppendDatetime(appendName(fields, "indexedAt"), stored.SortTime)
	}
	viewLength := len(fields)

	fields = appendImageMember(fields, mediaURL, mediaurl.Banner, stored, record)
	if website := record.Get("website").Text(); website != "" && isURI(website) {
		fields = appendTextMember(fields, "website", website)
	}
	if uri, pinnedCID := GetPinnedPost(record); uri != "" {
		fields = append(append(append(fields, `,"pinnedPost":{"uri":"`...), uri...), `","cid":"`...)
		fields = append(pinnedCID.AppendString(fields), `"}`...)
	}
	return Profile{
		Fields: string(fields), basicLength: int32(basicLength), viewLength: int32(viewLength),
		RequiresViewer: slices.Contains(ListSelfLabels(record), "!no-unauthenticated"),
	}
}

// SliceDID returns the account's DID, whose length is given, as a substring of Fields.
func (p *Profile) SliceDID(length int) ids.DID { return ids.DID(p.Fields[len(`"did":"`):][:length]) }

// BasicFields returns the members of profileViewBasic.
func (p *Profile) BasicFields() string { return p.Fields[:p.basicLength] }

// ViewFields returns the members of profileView.
func (p *Profile) ViewFields() string { return p.Fields[:p.viewLength] }

// GetPinnedPost returns the post that a profile record pins, or "" if it has no valid reference.
func GetPinnedPost(record dagcbor.Value) (uri string, postCID cid.CID) {
	reference := record.Get("pinnedPost")
	if uri = reference.Get("uri").Text(); !bsky.IsPostURI(uri) {
		return "", cid.CID{}
	}
	postCID, err := cid.Parse(reference.Get("cid").Text())
	if err != nil {
		return "", cid.CID{}
	}
	return uri, postCID
}

// appendImageMember appends the member of value, the content of record, that has the name of preset.
func appendImageMember(dst []byte, mediaURL string, preset mediaurl.Preset, record *viewstate.Record, value dagcbor.Value) []byte {
	if blob := getBlobCID(value.Get(string(preset))); blob.Defined() {
		return appendImageURL(appendName(dst, string(preset)), string(appendEscaped(nil, mediaURL)), preset, record, blob)
	}
	return dst
}
