package apps_test

import (
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/querytest"
)

const rsvpCollection = "com.example.rsvp"

// newRSVPApp counts the records whose property "subject" has the given schema.
func newRSVPApp(subjectSchema string, otherLexicons ...string) app.App {
	return app.App{
		Name: "rsvp",
		Lexicons: append(otherLexicons, fmt.Sprintf(`{"lexicon": 1, "id": %q, "defs": {
			"main": {"type": "record", "key": "tid", "record": {"type": "object", "properties": {"subject": %s}}},
			"nested": {"type": "object", "properties": {"next": {"type": "ref", "ref": "#nested"}, "other": {"type": "ref", "ref": "com.example.missing#nested"}}}}}`, rsvpCollection, subjectSchema)),
		Indexes: []app.Index{{Name: "all", Collections: []string{rsvpCollection}, Extract: func(_ app.Record, emit func(key, value string)) { emit("all", "") }}},
		Queries: []app.Query{{NSID: "com.example.countRSVPs", Handle: func(reader app.Reader) (any, error) {
			return reader.Count(app.List{Index: "all", Key: "all"}), nil
		}}},
	}
}

func TestLexiconCanReferToTheProtocolsDefinitions(t *testing.T) {
	network, client := startView(t, []app.App{newRSVPApp(`{"type": "ref", "ref": "com.atproto.repo.strongRef"}`)})
	alice := network.CreateAccount("alice")
	alice.Create(rsvpCollection, newSubject(alice.FormatURI("com.example.event/1")))
	alice.Create(rsvpCollection, object{"subject": object{"uri": "invalid"}})
	client.Synchronize()
	response, _ := client.TrySend("com.example.countRSVPs", querytest.NewParams()) // The client lacks its lexicon.
	if count := fmt.Sprint(response.Value); count != "1" {
		t.Errorf("count=%s, expected 1", count)
	}
}

func TestUnresolvedReferenceIsRefusedByName(t *testing.T) {
	const ownStrongRef = `{"lexicon": 1, "id": "com.atproto.repo.strongRef", "defs": {"main": {"type": "object", "properties": {}}}}`
	for schema, missing := range map[string]string{
		`{"type": "ref", "ref": "com.example.missing"}`:                      "com.example.missing,",
		`{"type": "ref", "ref": "#absent"}`:                                  rsvpCollection + "#absent",
		`{"type": "ref", "ref": "com.atproto.label.defs#absent"}`:            "com.atproto.label.defs#absent",
		`{"type": "array", "items": {"type": "union", "refs": ["#nested"]}}`: "com.example.missing#nested",
		`{"type": "union", "refs": ["com.atproto.label.defs#selfLabels"]}`:   "",
		`{"type": "ref", "ref": "com.atproto.moderation.defs#reasonType"}`:   "",
		`{"type": "ref", "ref": "com.atproto.repo.defs#commitMeta"}`:         "",
		`{"type": "ref", "ref": "com.atproto.repo.strongRef"}`:               "",
	} {
		_, err := apphost.NewSet(newRSVPApp(schema, ownStrongRef))
		if (err == nil) != (missing == "") || err != nil && !strings.Contains(err.Error(), missing) {
			t.Errorf("schema %s: error = %v, expected one that names %q, or none if that is empty", schema, err, missing)
		}
	}
}

func TestSuggestedFeedsArePaged(t *testing.T) {
	_, client := startView(t, nil, "following", "media", "trending")
	all := client.Get("app.bsky.feed.getSuggestedFeeds").Items("feeds")
	if paged := client.ListAll("app.bsky.feed.getSuggestedFeeds", "feeds", 2); len(all) < 3 || fmt.Sprint(paged) != fmt.Sprint(all) {
		t.Errorf("pages = %v, expected at least three feeds: %v", paged, all)
	}
}
