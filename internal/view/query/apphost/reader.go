package apphost

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// largeRecordBytes is the size below which the records of one page cannot much exceed endpoint.MaxPageBytes.
const largeRecordBytes = 16 << 10

// reader implements app.Reader for one run of a handler. Its methods for lists are in lists.go.
type reader struct {
	call    *endpoint.Call
	app     *hostedApp
	now     func() time.Time
	isQuery bool
	// isRanking hides the request from the app, because a ranking is shared between requests. Like a
	// count, a ranking includes the entries of withheld accounts, so it need not load their authors.
	isRanking bool
	// omitsRankedRecords means that a ranking has asked for a profile or a list of an unknown account.
	omitsRankedRecords bool
	// largeRecordSizes has, by URI, those of the records that the app has read that exceed largeRecordBytes.
	largeRecordSizes map[string]int
	// err fails the request, whatever the app returns.
	err error
	// lastUnknown is set if the view could not say whether a record or an account exists. It fails a query, whereas a feed omits the post.
	lastUnknown error
}

func (r *reader) Viewer() string {
	if r.isRanking {
		return ""
	}
	return string(r.call.Viewer())
}

func (r *reader) Param(name string) string {
	if r.isRanking {
		return ""
	}
	return r.call.Params.Get(name)
}

func (r *reader) Params(name string) []string {
	if r.isRanking {
		return nil
	}
	values, _ := r.call.Params.GetRequiredList(name) // The only error is that there is none.
	return values
}

func (r *reader) Now() time.Time { return r.now().Truncate(time.Second) }

// failApp sets and returns err.
func (r *reader) failApp(format string, args ...any) error {
	r.err = xrpc.NewError(http.StatusInternalServerError, "InternalServerError", "app "+r.app.Name+" "+format, args...)
	return r.err
}

// isShown reports whether the viewer may see the records of did. A miss counts as visible.
func (r *reader) isShown(did ids.DID) bool {
	if r.isRanking {
		return true
	}
	actor := r.call.Reader.Actor(did)
	return actor == nil || (r.call.IsShown(actor) && !r.call.HasBlock(actor))
}

func (r *reader) isItemShown(item *cache.Item) bool {
	return r.isShown(item.Source()) && (r.isRanking || !r.call.Labels.IsRedacted(item.URI()))
}

// requireKnown reports the revision of did, unless that is empty, and fails a query if the view cannot say which records it has.
// A feed is marked instead. A ranking loads no account for this, because it includes the entries of withheld ones.
func (r *reader) requireKnown(did ids.DID) {
	if r.isRanking || did == "" {
		return
	}
	if err := endpoint.CheckWithheld(r.call.ReportDID(did)); err != nil {
		r.lastUnknown, r.call.OmitsRecords = err, true
	}
}

// markIfUnknown marks the response if text is the DID of an account for which IsUnknown holds.
func (r *reader) markIfUnknown(text string) {
	if !strings.HasPrefix(text, "did:") {
		return
	}
	if did, err := ids.ParseDID(text); err == nil && endpoint.CheckWithheld(r.call.Reader.Actor(did)) != nil {
		r.call.OmitsRecords, r.omitsRankedRecords = true, true
	}
}

// findRecord requires that bsky.IsRecordURI accepts uri.
func (r *reader) findRecord(uri string) (_ *viewstate.Record, isShown bool) {
	did, _ := bsky.SplitURI(uri)
	record := r.call.Reader.Record(uri)
	if !r.isShown(did) || record == nil || !record.Found || (!r.isRanking && r.call.Labels.IsRedacted(uri)) {
		return nil, false
	}
	return &record.Record, true
}

// requireRecord is findRecord for any text, with requireKnown.
func (r *reader) requireRecord(uri string) (record *viewstate.Record, isShown bool) {
	if !bsky.IsRecordURI(uri) {
		return nil, false
	}
	did, _ := bsky.SplitURI(uri)
	r.requireKnown(did)
	if record, isShown = r.findRecord(uri); isShown && r.isQuery && len(record.Value) > largeRecordBytes {
		if r.largeRecordSizes == nil {
			r.largeRecordSizes = make(map[string]int)
		}
		r.largeRecordSizes[uri] = len(record.Value)
	}
	return record, isShown
}

// countLargeRecordBytes estimates the size of a result without encoding it.
func (r *reader) countLargeRecordBytes() (byteCount int) {
	for _, size := range r.largeRecordSizes {
		byteCount += size
	}
	return byteCount
}

func (r *reader) Record(uri string) (app.Record, bool) {
	if record, isShown := r.requireRecord(uri); isShown {
		return convertRecord(record), true
	}
	return app.Record{}, false
}

func (r *reader) GetValidRecord(collection, uri string) (app.Record, bool) {
	if err := r.app.lexicons.collections[collection]; err != nil {
		r.failApp("cannot validate a record: %v", err)
		return app.Record{}, false
	}
	authority, path := bsky.SplitURI(uri)
	if !strings.HasPrefix(uri, "at://") || !strings.HasPrefix(path, collection+"/") {
		return app.Record{}, false
	}
	if did, err := r.ResolveActor(string(authority)); err == nil {
		if record, isShown := r.requireRecord(bsky.FormatURI(ids.DID(did), path)); isShown && r.app.lexicons.validateRecord(*record) == nil {
			return convertRecord(record), true
		}
	}
	return app.Record{}, false
}

func (r *reader) CountEngagement(uri string) app.Counts {
	if !bsky.IsRecordURI(uri) {
		return app.Counts{}
	}
	r.call.Reader.NoteUseOfAllAccounts()
	link := cache.NewLink(uri)
	post := r.call.Reader.Post(&link.Ref, uri)
	if post == nil {
		return app.Counts{}
	}
	return app.Counts{
		Likes:   int(post.Counts[bsky.IndexLikes]),
		Reposts: int(post.Counts[bsky.IndexReposts]),
		Replies: int(post.Counts[bsky.IndexReplies]),
		Quotes:  int(post.Counts[bsky.IndexQuotes]),
	}
}

// decodeView decodes the JSON object that appendView appends, and leaves the response as it was. So an app gets
// exactly what the standard endpoints show. A ranking has neither viewer nor labelers.
func (r *reader) decodeView(view any, appendView func(*hydrate.Builder)) {
	builder := &r.call.Builder
	if r.isRanking {
		builder = &hydrate.Builder{Reader: r.call.Reader}
	}
	start := len(builder.Body)
	appendView(builder)
	_ = json.Unmarshal(builder.Body[start:], view) // It fails only after a miss.
	builder.Body = builder.Body[:start]
}

func (r *reader) ListLabels(uri string) []app.Label {
	record, isShown := r.requireRecord(uri)
	if !isShown || (r.isRanking || r.call.Labels == nil) && !app.Value(record.Value).Get("labels").Exists() {
		return nil
	}
	var view struct{ Labels []app.Label }
	r.decodeView(&view, func(builder *hydrate.Builder) {
		start := len(builder.Body)
		builder.AppendIdentifier(`{"uri":`, uri)
		builder.Body = render.AppendSelfLabels(builder.Body, record)
		builder.MergeLabels(start, uri)
		builder.Append("}")
	})
	return view.Labels
}

func (r *reader) GetBlobURL(record app.Record, blob app.Value) string {
	did, err := ids.ParseDID(record.DID)
	if err != nil {
		return ""
	}
	if author := r.call.Reader.Actor(did); author != nil {
		return render.FormatBlobURL(&author.Account, blob)
	}
	return ""
}

func (r *reader) GetImageURL(record app.Record, blob app.Value, preset app.ImagePreset) string {
	did, path := bsky.SplitURI(record.URI)
	return render.FormatImageURL(r.call.Reader.GetMediaURL(), mediaurl.Preset(preset), did, path, blob)
}

func (r *reader) ResolveActor(actor string) (string, error) {
	did, err := r.call.ResolveIdentifier("actor", actor)
	switch response := xrpc.ToError(cmp.Or(err, errActorNotFound)); {
	case did != "":
		r.requireKnown(did)
		return string(did), nil
	case response.Status == http.StatusBadRequest:
		return "", &app.Error{Name: response.Name, Message: response.Message}
	}
	r.lastUnknown = err
	return "", err
}

var errActorNotFound error = xrpc.NewError(http.StatusBadRequest, "ActorNotFound", "no account has this handle")

func (r *reader) GetProfile(didText string) (profile app.Profile, isFound bool) {
	did, err := ids.ParseDID(didText)
	if err != nil {
		return profile, false
	}
	r.requireKnown(did)
	actor := r.call.Reader.Actor(did)
	if actor == nil || !actor.Visible || !r.isShown(did) {
		r.markIfUnknown(didText)
		return profile, false
	}
	r.decodeView(&profile, func(builder *hydrate.Builder) { builder.AppendProfileBasic(actor) })
	return profile, true
}
