package view

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/changestream"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/query/apphost"
)

const (
	// markerText is in every record of the author, and endText in the last record that a stream sends.
	markerText, endText = "markedtext", "endofstream"
	// Of the records of third parties, one reply has gatedText, and one quoted post has quotedText.
	gatedText, quotedText = "gatedtext", "quotedtext"
	jetstreamRoute        = "GET " + changestream.JetstreamPath
	anyCID                = "bafyreidfayvfuwqa7qlnopdjiqrxzs6blmoeu4rujcjtnci5beludirz2a"
)

type object = map[string]any

// contentView has an author with a record of each kind, a third party whose records refer to those, and a viewer.
type contentView struct {
	*testView
	author, other, viewer           *hosttest.Account
	defaultLabeler, optionalLabeler *labeltest.Labeler
	acceptHeader                    string
	// uris has every record and feed. records has the CIDs of the author's.
	uris               []string
	records            map[string]string
	gatedRoot, quoted  string
	imageURL, videoURL string
	tokens             map[string]string
	revs               map[ids.DID]ids.TID
}

func newReference(uri string) object { return object{"uri": uri, "cid": anyCID} }

func newReplyRecord(text, parent, root string) object {
	return object{"text": text, "reply": object{"parent": newReference(parent), "root": newReference(root)}}
}

func newQuoteRecord(text, uri string) object {
	return object{"text": text, "embed": object{"$type": bsky.EmbedRecord, "record": newReference(uri)}}
}

// createRecord takes an optional record key.
func (v *contentView) createRecord(account *hosttest.Account, collection string, record object, recordKey ...string) string {
	v.t.Helper()
	input := object{"collection": collection, "record": object{"$type": collection, "createdAt": time.Now().UTC().Format(time.RFC3339Nano)}}
	if maps.Copy(input["record"].(object), record); len(recordKey) > 0 {
		input["rkey"] = recordKey[0]
	}
	result, err := account.Write(v.t.Context(), "createRecord", input)
	if err != nil {
		v.t.Fatal(err)
	}
	if v.uris, v.revs[account.DID] = append(v.uris, result.URI), result.Commit.Rev; account == v.author {
		v.records[result.URI] = result.CID.String()
	}
	return result.URI
}

// createGate creates a gate that also applies to existing posts, because it is older than they are.
func (v *contentView) createGate(account *hosttest.Account, collection, postURI string, record object) {
	record["post"], record["createdAt"] = postURI, testCreatedAt
	v.createRecord(account, collection, record, postURI[strings.LastIndexByte(postURI, '/')+1:])
}

func startContentView(t *testing.T) *contentView {
	t.Parallel()
	v := &contentView{
		testView: &testView{Network: indexertest.StartNetwork(t), t: t}, defaultLabeler: labeltest.Start(t), optionalLabeler: labeltest.Start(t),
		records: make(map[string]string), tokens: make(map[string]string), revs: make(map[ids.DID]ids.TID),
	}
	v.config = Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, CacheBytes: 64 << 20}
	v.config.Labels = labels.Config{DefaultLabelers: []ids.DID{v.defaultLabeler.DID}, Labelers: []ids.DID{v.optionalLabeler.DID}}
	var err error
	if v.apps, err = apphost.CreateSet([]string{"following", "media", "polls", "events"}, apps.ListFactories(), nil); err != nil {
		t.Fatal(err)
	}
	v.startNode()
	accounts := []*hosttest.Account{v.Host.CreateAccount("first"), v.Host.CreateAccount("second"), v.Host.CreateAccount("third")}
	slices.SortFunc(accounts, func(a, b *hosttest.Account) int { return cmp.Compare(a.DID, b.DID) }) // The order of a stream's snapshots.
	v.author, v.other, v.viewer = accounts[0], accounts[1], accounts[2]
	v.createContent()
	v.waitForWrites()
	v.createRecord(v.other, bsky.PostCollection, object{"text": endText})
	v.waitForWrites()
	return v
}

func (v *contentView) createContent() {
	author, other, viewer := v.author, v.other, v.viewer
	v.imageURL = v.postMedia(author, "3kaaaaaaaaaa2", "image/jpeg", encodeNoise(8, 8)).Text("images.0.thumb")
	video := v.postMedia(author, "3kaaaaaaaaaa3", "video/mp4", wrapInMP4("video"))
	v.videoURL = strings.Replace(video.Text("playlist"), mediaurl.PlaylistFile, mediaurl.OriginalFile, 1)
	for _, recordKey := range []string{"3kaaaaaaaaaa2", "3kaaaaaaaaaa3"} {
		var record struct{ URI, CID string }
		if err := v.Client().Query(v.t.Context(), "com.atproto.repo.getRecord", url.Values{"repo": {string(author.DID)}, "collection": {bsky.PostCollection}, "rkey": {recordKey}}, &record); err != nil {
			v.t.Fatal(err)
		}
		v.records[record.URI] = record.CID
	}
	v.createRecord(author, bsky.ProfileCollection, object{"displayName": markerText}, "self")
	v.createRecord(author, bsky.LabelerCollection, object{"policies": object{"labelValues": []any{markerText}}}, "self")
	post := v.createRecord(author, bsky.PostCollection, object{"text": markerText, "tags": []any{"tag"}})
	list := v.createRecord(author, bsky.ListCollection, object{"name": markerText, "purpose": "app.bsky.graph.defs#curatelist"})
	feed := v.createRecord(author, bsky.GeneratorCollection, object{"displayName": markerText, "did": v.optionalLabeler.DID})
	pack := v.createRecord(author, bsky.StarterPackCollection, object{"name": markerText, "list": list})
	event := v.createRecord(author, "social.mumble.event.event", object{"name": markerText, "startsAt": "2098-01-01T00:00:00Z"})
	v.createRecord(author, "social.mumble.poll.poll", object{"post": post, "options": []any{markerText, "other"}})
	v.createRecord(author, bsky.ListItemCollection, object{"list": list, "subject": other.DID})
	listRule := object{"$type": bsky.ThreadgateCollection + "#listRule", "list": list}
	v.createGate(author, bsky.ThreadgateCollection, post, object{"allow": []any{listRule}})

	v.createRecord(other, bsky.ProfileCollection, object{"displayName": "other", "joinedViaStarterPack": newReference(pack)}, "self")
	v.createRecord(other, bsky.PostCollection, newReplyRecord("reply", post, post))
	v.createRecord(other, bsky.RepostCollection, object{"subject": newReference(post)})
	v.createRecord(viewer, bsky.LikeCollection, object{"subject": newReference(post)})
	for _, uri := range []string{post, list, feed, pack} {
		v.createRecord(other, bsky.PostCollection, newQuoteRecord("quote", uri))
	}
	v.createGate(other, bsky.ThreadgateCollection, v.createRecord(other, bsky.PostCollection, object{"text": "gated"}), object{"allow": []any{listRule}})
	v.createRecord(other, bsky.StarterPackCollection, object{"name": "pack", "list": list, "feeds": []any{object{"uri": feed}}})
	otherEvent := v.createRecord(other, "social.mumble.event.event", object{"name": "event", "startsAt": "2098-01-01T00:00:00Z"})
	for _, uri := range []string{event, otherEvent} {
		v.createRecord(author, "social.mumble.event.reply", object{"parent": uri, "text": markerText})
		v.createRecord(author, "social.mumble.event.rsvp", object{"event": uri})
	}
	otherList := v.createRecord(other, bsky.ListCollection, object{"name": "list", "purpose": "app.bsky.graph.defs#curatelist"})
	v.createRecord(other, bsky.ListItemCollection, object{"list": otherList, "subject": author.DID})

	v.gatedRoot = v.createRecord(viewer, bsky.PostCollection, object{"text": "root"})
	reply := v.createRecord(author, bsky.PostCollection, newReplyRecord(markerText, v.gatedRoot, v.gatedRoot))
	v.createRecord(viewer, bsky.PostCollection, newReplyRecord("reply", v.createRecord(other, bsky.PostCollection, newReplyRecord(gatedText, reply, v.gatedRoot)), v.gatedRoot))
	v.createRecord(author, bsky.PostCollection, newQuoteRecord(markerText, v.gatedRoot))
	v.createRecord(author, bsky.LikeCollection, object{"subject": newReference(v.gatedRoot)})
	v.createRecord(author, bsky.RepostCollection, object{"subject": newReference(v.gatedRoot)})
	tagged := v.createRecord(other, bsky.PostCollection, object{"text": "tagged", "tags": []any{"tag"}})
	v.createGate(other, bsky.ThreadgateCollection, tagged, object{"hiddenReplies": []any{v.createRecord(author, bsky.PostCollection, newReplyRecord(markerText, tagged, tagged))}})
	ownList := v.createRecord(viewer, bsky.ListCollection, object{"name": "list", "purpose": "app.bsky.graph.defs#curatelist"})
	v.createRecord(viewer, bsky.ListItemCollection, object{"list": ownList, "subject": author.DID})
	v.createRecord(viewer, bsky.StarterPackCollection, object{"name": "pack", "list": ownList})
	v.createRecord(viewer, bsky.ListBlockCollection, object{"subject": list}) // It blocks nobody, because that is no moderation list.
	v.quoted = v.createRecord(viewer, bsky.PostCollection, object{"text": quotedText})
	v.createRecord(other, bsky.PostCollection, newQuoteRecord("quote", v.quoted))
	for _, pair := range [][2]*hosttest.Account{{author, viewer}, {author, other}, {other, author}, {viewer, other}} {
		v.createRecord(pair[0], bsky.FollowCollection, object{"subject": pair[1].DID})
	}
	for _, name := range []string{"following", "media", "polls"} {
		v.uris = append(v.uris, fmt.Sprintf("at://%s/%s/%s", v.Node.DID, bsky.GeneratorCollection, name))
	}
}

func (v *contentView) waitForWrites() {
	for did, rev := range v.revs {
		v.waitForResponse("social.mumble.view.getRepoStatus", url.Values{"did": {string(did)}}, `"rev":"`+rev.String())
	}
}

// readStream returns the messages at path, up to the one with endText.
func (v *testView) readStream(path string) (messages []byte) {
	conn, buffered, _, err := ws.Dial(v.t.Context(), strings.Replace(v.URL, "http", "ws", 1)+path)
	if err != nil {
		v.t.Fatal(err)
	}
	defer conn.Close()
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if buffered != nil {
		stream.Reader = buffered
	}
	for err = conn.SetDeadline(time.Now().Add(time.Minute)); err == nil && !bytes.Contains(messages, []byte(endText)); {
		var message []byte
		message, err = wsutil.ReadServerText(stream)
		messages = append(messages, message...)
	}
	if err != nil {
		v.t.Fatal(err)
	}
	return messages
}

// fetchBody returns nothing for a refusal, which may repeat the parameters.
func (v *contentView) fetchBody(requestURL, token string) []byte {
	request, _ := http.NewRequestWithContext(v.t.Context(), http.MethodGet, requestURL, nil)
	if request.Header.Set(labels.AcceptHeader, v.acceptHeader); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		v.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

func (v *contentView) getToken(nsid string) string {
	if v.tokens[nsid] == "" {
		var output struct{ Token string }
		params := url.Values{"aud": {v.Node.DID}, "lxm": {nsid}, "exp": {fmt.Sprint(time.Now().Add(30 * time.Minute).Unix())}}
		_ = v.viewer.Client.Query(v.t.Context(), "com.atproto.server.getServiceAuth", params, &output) // Without a token, the read is anonymous.
		v.tokens[nsid] = output.Token
	}
	return v.tokens[nsid]
}

// exposure is a response of route to the parameters that name the record at uri, or its account. A route without parameters has no uri.
type exposure struct {
	route, uri string
	body       []byte
}

// readEveryRoute returns the responses of each route that takes GET, for each record. Media counts as having markerText.
func (v *contentView) readEveryRoute() (exposures []exposure) {
	procedures := v.Node.Router.ListPostRoutes()
	for _, route := range v.Node.Router.ListRoutes() {
		switch {
		case route == changestream.NSID:
			exposures = append(exposures, exposure{route, "", v.readStream(xrpc.PathPrefix + route + "?did=" + string(v.author.DID) + "&did=" + string(v.other.DID))})
		case route == jetstreamRoute:
			exposures = append(exposures, exposure{route, "", v.readStream(changestream.JetstreamPath + "?cursor=1")})
		case route == mediaurl.ImagePattern && v.fetchBody(v.imageURL, "") != nil, route == mediaurl.VideoPattern && v.fetchBody(v.videoURL, "") != nil:
			exposures = append(exposures, exposure{route, "", []byte(markerText)})
		case !strings.Contains(route, "/") && !slices.Contains(procedures, route):
			for _, uri := range v.uris {
				exposures = append(exposures, exposure{route, uri, v.fetchBody(v.URL+xrpc.PathPrefix+route+"?"+v.deriveParams(route, uri).Encode(), v.getToken(route))})
			}
		}
	}
	return exposures
}

func (v *contentView) deriveParams(route, uri string) url.Values {
	did, path := bsky.SplitURI(uri)
	collection, recordKey, _ := strings.Cut(path, "/")
	params := url.Values{"collection": {collection}, "rkey": {recordKey}}
	for _, name := range []string{"uri", "uris", "anchor", "list", "feed", "feeds", "starterPack"} {
		params.Set(name, uri)
	}
	for _, name := range []string{"actor", "actors", "did", "dids", "repo"} {
		params.Set(name, string(did))
	}
	switch {
	case strings.Contains(route, ".search"):
		return url.Values{"q": {markerText}, "query": {markerText}}
	case strings.Contains(route, ".notification."): // Their "feed" is no URI.
		return nil
	case route == "app.bsky.graph.getListMutes":
		return url.Values{"mutedList": {uri}}
	}
	return params
}

// listExposingRoutes returns the routes that have text in a response that isPermitted refuses.
func listExposingRoutes(exposures []exposure, text string, isPermitted func(exposure) bool) (routes []string) {
	for _, found := range exposures {
		if bytes.Contains(found.body, []byte(text)) && (isPermitted == nil || !isPermitted(found)) && !slices.Contains(routes, found.route) {
			routes = append(routes, found.route)
		}
	}
	return routes
}

// routesWithoutContent cannot have the text of the author's records in the test. Any other route must show it before a rule applies.
var routesWithoutContent = []string{
	"GET /{$}", "GET /oauth-client-metadata.json", "GET /directory-evidence.json", "GET /.well-known/did.json", "GET /.well-known/atproto-did",
	"GET /healthz", "GET /readyz", "GET /metrics", "GET /debug/pprof/{profile}", "_health",
	// These are for the operator.
	"social.mumble.admin.listMembers", "social.mumble.admin.getBackup", MethodListTakedowns,
	// These have only the view's own data, identifiers or numbers.
	"app.bsky.feed.getSuggestedFeeds", "app.bsky.feed.describeFeedGenerator", "app.bsky.feed.getFeedSkeleton", "app.bsky.unspecced.getConfig",
	"app.bsky.notification.getUnreadCount", "com.atproto.identity.resolveHandle", "com.atproto.label.queryLabels",
	"social.mumble.sync.traceRepo", "social.mumble.view.getRepoStatus", "social.mumble.view.listRecords", "social.mumble.view.listTakedownPaths",
	// It has the author only after a block.
	"app.bsky.graph.getBlocks",
}

func TestEveryRouteWithContentIsCoveredByTheVisibilityTest(t *testing.T) {
	v := startContentView(t)
	exposing := listExposingRoutes(v.readEveryRoute(), markerText, nil)
	for _, route := range v.Node.Router.ListRoutes() {
		isListed := slices.Contains(routesWithoutContent, route) || strings.HasPrefix(route, "GET /web/") || slices.Contains(v.Node.Router.ListPostRoutes(), route)
		if slices.Contains(exposing, route) == isListed {
			t.Errorf("route %q: isListed=%t; expected it either to show the author's records, or to be in routesWithoutContent", route, isListed)
		}
	}
}

// isAnonymousRoute reports whether the route has neither a viewer nor an accept header.
func isAnonymousRoute(found exposure) bool {
	return slices.Contains([]string{changestream.NSID, jetstreamRoute, mediaurl.ImagePattern, mediaurl.VideoPattern, "com.atproto.sync.getRepo"}, found.route)
}

// isShownAcrossBlock permits the responses about an account or a record that the request itself names, and the viewer's own records,
// which could otherwise not be found and deleted.
func (v *contentView) isShownAcrossBlock(found exposure) bool {
	did, _ := bsky.SplitURI(found.uri)
	switch found.route[strings.LastIndexByte(found.route, '.')+1:] {
	case "getProfile", "getProfiles", "getServices", "getRecord", "getStarterPack", "getStarterPacks", "getFeedGenerator", "getFeedGenerators",
		"getListMutes", "getListsWithMembership", "getStarterPacksWithMembership":
		return did == v.author.DID
	case "getList":
		return did != v.other.DID
	case "getBlocks", "getListBlocks":
		return true
	}
	return isAnonymousRoute(found)
}

func (v *contentView) blockThroughList(blocker, member *hosttest.Account) {
	list := v.createRecord(v.other, bsky.ListCollection, object{"name": "blocked", "purpose": "app.bsky.graph.defs#modlist"})
	v.createRecord(v.other, bsky.ListItemCollection, object{"list": list, "subject": member.DID})
	v.createRecord(blocker, bsky.ListBlockCollection, object{"subject": list})
	v.waitForWrites()
}

// labelSubjects returns once the node has the labels and, for the default labeler, its partition too.
func (v *contentView) labelSubjects(labeler *labeltest.Labeler, value string, versions map[string]string) {
	for subject, version := range versions {
		overrides := object{}
		if version != "" {
			overrides["cid"] = version
		}
		labeler.Publish(labeler.SignLabel(subject, value, overrides))
	}
	labeler.Publish(labeler.SignLabel(string(v.other.DID), endText))
	v.waitForResponse("com.atproto.label.queryLabels", url.Values{"uriPatterns": {string(v.other.DID)}}, endText)
	if err := v.Service.labels.WaitUntilForwarded(v.t.Context(), ids.AllSlots); err != nil {
		v.t.Fatal(err)
	}
}

func (v *contentView) listRecordsWithoutVersions() map[string]string {
	subjects := make(map[string]string)
	for uri := range v.records {
		subjects[uri] = ""
	}
	return subjects
}

// It enumerates the routes, so a new one is covered too.
func TestEveryRouteAppliesEveryVisibilityRule(t *testing.T) {
	account := func(v *contentView) map[string]string { return map[string]string{string(v.author.DID): ""} }
	isOptionalLabelIgnored := func(_ *contentView, found exposure) bool { return isAnonymousRoute(found) }
	// The host's stream has also published what an account wrote before it became inactive.
	isReplay := func(_ *contentView, found exposure) bool { return found.route == jetstreamRoute }
	for name, rule := range map[string]struct {
		apply       func(*contentView)
		text        string
		isPermitted func(*contentView, exposure) bool
	}{
		"operator's takedown of the account": {apply: func(v *contentView) {
			requireSuccess(v.t, v.updateTakedown(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(v.author.DID)}, true))
		}},
		"operator's takedown of each record": {apply: func(v *contentView) {
			for uri := range v.records {
				requireSuccess(v.t, v.updateTakedown(hostapi.Subject{Type: hostapi.RecordSubjectType, URI: uri}, true))
			}
		}},
		"host's takedown": {isPermitted: isReplay, apply: func(v *contentView) {
			status := hostapi.SubjectStatus{Subject: hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(v.author.DID)}, Takedown: &hostapi.StatusFlag{Applied: true}}
			requireSuccess(v.t, v.Host.NewAdminClient().Procedure(v.t.Context(), "com.atproto.admin.updateSubjectStatus", status, nil))
			v.waitForResponse("social.mumble.view.getRepoStatus", url.Values{"did": {string(v.author.DID)}}, "takendown")
		}},
		"deactivation": {isPermitted: isReplay, apply: func(v *contentView) {
			requireSuccess(v.t, v.author.Client.Procedure(v.t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
			v.waitForResponse("social.mumble.view.getRepoStatus", url.Values{"did": {string(v.author.DID)}}, "deactivated")
		}},
		"default label of the account":  {apply: func(v *contentView) { v.labelSubjects(v.defaultLabeler, "!suspend", account(v)) }},
		"default label of each record":  {apply: func(v *contentView) { v.labelSubjects(v.defaultLabeler, "!takedown", v.listRecordsWithoutVersions()) }},
		"default label of each version": {apply: func(v *contentView) { v.labelSubjects(v.defaultLabeler, "!takedown", v.records) }},
		"default label of each version, which is then deleted": {apply: func(v *contentView) {
			v.labelSubjects(v.defaultLabeler, "!takedown", v.records)
			for uri := range v.records {
				_, path := bsky.SplitURI(uri)
				collection, recordKey, _ := strings.Cut(path, "/")
				result, err := v.author.Write(v.t.Context(), "deleteRecord", object{"collection": collection, "rkey": recordKey})
				requireSuccess(v.t, err)
				v.revs[v.author.DID] = result.Commit.Rev
			}
			v.waitForWrites()
		}},
		"optional label of the account": {isPermitted: isOptionalLabelIgnored, apply: func(v *contentView) {
			v.acceptHeader = string(v.optionalLabeler.DID) + ";redact"
			v.labelSubjects(v.optionalLabeler, "!takedown", account(v))
		}},
		"optional label of each record": {isPermitted: isOptionalLabelIgnored, apply: func(v *contentView) {
			v.acceptHeader = string(v.optionalLabeler.DID) + ";redact"
			v.labelSubjects(v.optionalLabeler, "!takedown", v.records)
		}},
		"block by the viewer": {isPermitted: (*contentView).isShownAcrossBlock, apply: func(v *contentView) {
			v.createRecord(v.viewer, bsky.BlockCollection, object{"subject": v.author.DID})
			v.waitForWrites()
		}},
		"block by the author": {isPermitted: (*contentView).isShownAcrossBlock, apply: func(v *contentView) {
			v.createRecord(v.author, bsky.BlockCollection, object{"subject": v.viewer.DID})
			v.waitForWrites()
		}},
		"list block by the viewer": {isPermitted: (*contentView).isShownAcrossBlock, apply: func(v *contentView) { v.blockThroughList(v.viewer, v.author) }},
		"list block by the author": {isPermitted: (*contentView).isShownAcrossBlock, apply: func(v *contentView) { v.blockThroughList(v.author, v.viewer) }},
		"block by a viewer who then deactivates": {isPermitted: (*contentView).isShownAcrossBlock, apply: func(v *contentView) {
			v.createRecord(v.viewer, bsky.BlockCollection, object{"subject": v.author.DID})
			requireSuccess(v.t, v.viewer.Client.Procedure(v.t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
			v.waitForResponse("social.mumble.view.getRepoStatus", url.Values{"did": {string(v.viewer.DID)}}, "deactivated")
		}},
		"threadgate": {text: gatedText, isPermitted: (*contentView).isOutsideThreads, apply: func(v *contentView) {
			v.createGate(v.viewer, bsky.ThreadgateCollection, v.gatedRoot, object{"allow": []any{}})
			v.waitForWrites()
		}},
		"postgate": {text: quotedText, isPermitted: (*contentView).isOutsideEmbeds, apply: func(v *contentView) {
			v.createGate(v.viewer, bsky.PostgateCollection, v.quoted, object{"embeddingRules": []any{object{"$type": bsky.PostgateCollection + "#disableRule"}}})
			v.waitForWrites()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			v, text := startContentView(t), cmp.Or(rule.text, markerText)
			isPermitted := func(found exposure) bool { return rule.isPermitted != nil && rule.isPermitted(v, found) }
			if len(listExposingRoutes(v.readEveryRoute(), text, isPermitted)) == 0 { // It also fills the caches.
				t.Fatal("no route has the text before the rule applies")
			}
			rule.apply(v)
			if routes := listExposingRoutes(v.readEveryRoute(), text, isPermitted); len(routes) > 0 {
				t.Errorf("%q is still in the responses of %q", text, routes)
			}
		})
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// isOutsideThreads reports whether the refused reply is only a post of its own: an item of a feed, or the anchor of a thread without another post.
func (v *contentView) isOutsideThreads(found exposure) bool {
	if isAnonymousRoute(found) || found.route == "com.atproto.repo.getRecord" {
		return true
	}
	paths := listTextPaths(v.t, found.body, gatedText)
	if strings.Contains(found.route, "getPostThread") {
		return bytes.Count(found.body, []byte(`"record":`))-bytes.Count(found.body, []byte(`"threadgate":`)) == 1
	}
	return !slices.ContainsFunc(paths, func(path string) bool { return path != "feed.post.record.text" && path != "posts.record.text" })
}

func (v *contentView) isOutsideEmbeds(found exposure) bool {
	return isAnonymousRoute(found) || !slices.ContainsFunc(listTextPaths(v.t, found.body, quotedText), func(path string) bool { return strings.Contains(path, "embed") })
}

// listTextPaths returns the dotted names of the members of a JSON body whose value is text.
func listTextPaths(t *testing.T, body []byte, text string) (paths []string) {
	var visitValue func(value any, names []string)
	visitValue = func(value any, names []string) {
		switch value := value.(type) {
		case object:
			for name, member := range value {
				visitValue(member, append(names, name))
			}
		case []any:
			for _, element := range value {
				visitValue(element, names)
			}
		case string:
			if value == text {
				paths = append(paths, strings.Join(names, "."))
			}
		}
	}
	var decoded any
	requireSuccess(t, json.Unmarshal(body, &decoded))
	visitValue(decoded, nil)
	return paths
}
