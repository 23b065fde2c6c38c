package permission

import (
	"reflect"
	"testing"
)

func TestScopesAllowExactlyWhatTheyName(t *testing.T) {
	const post, timeline, view = "app.bsky.feed.post", "app.bsky.feed.getTimeline", "did:web:localhost%3A4300#bsky_appview"
	for _, test := range []struct {
		scopes           string
		allowed, refused Access
	}{
		{"atproto", Access{}, Access{"repo", post, "create"}},
		{"repo:" + post, Access{"repo", post, "delete"}, Access{"repo", "app.bsky.feed.like", "create"}},
		{"repo:*?action=create&action=update", Access{"repo", post, "update"}, Access{"repo", post, "delete"}},
		{"repo?collection=a.b.c&collection=" + post, Access{"repo", post, "create"}, Access{"rpc", post, view}},
		{"rpc:*?aud=did:web:localhost%253A4300%23bsky_appview", Access{"rpc", timeline, view}, Access{"rpc", timeline, "did:web:other#bsky_appview"}},
		{"rpc:" + timeline + "?aud=*", Access{"rpc", timeline, view}, Access{"rpc", "*", view}},
		{"blob:image/*", Access{"blob", "image/png", ""}, Access{"blob", "video/mp4", ""}},
		{"blob:image/svg+xml", Access{"blob", "image/svg+xml", ""}, Access{"blob", "image/png", ""}},
		{"account:email", ReadEmail, Access{"account", "email", "manage"}},
		{"account:email?action=manage", ReadEmail, Access{"account", "repo", "manage"}},
		{"identity:handle", Access{"identity", "handle", ""}, Access{"identity", "*", ""}},
		{"transition:generic", Access{"rpc", timeline, view}, Access{"rpc", "Chat.Bsky.convo.getLog", view}},
		{"transition:generic transition:chat.bsky", Access{"rpc", "chat.bsky.convo.getLog", view}, ReadEmail},
		{"transition:email transition:chat.bsky", ReadEmail, Access{"rpc", "chat.bsky.convo.getLog", view}},
	} {
		set := ParseSet(test.scopes)
		if set.String() != test.scopes || set.Require(test.allowed) != nil || set.Require(test.refused) == nil {
			t.Errorf("%q parses as %q; %v gives %v, and %v gives %v", test.scopes, set, test.allowed, set.Require(test.allowed), test.refused, set.Require(test.refused))
		}
	}
	if set := ParseSet("openid repo repo:app.* repo:*?action=read repo:*?until=1 rpc:a.b.c rpc:*?aud=* blob:*/png atproto:x account:email?attr=repo"); len(set) > 0 {
		t.Errorf("malformed scopes grant %q", set)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("rpc?lxm=a.b.c&lxm=d.e.f&aud=did:web:x%253A1%23y")
	f.Add("blob:image/svg+xml")
	f.Fuzz(func(t *testing.T, scope string) {
		if parsed, err := Parse(scope); err == nil && !reflect.DeepEqual(ParseSet(parsed.String()), Set{parsed}) {
			t.Fatalf("%q formats as %q, which parses as %q", scope, parsed, ParseSet(parsed.String()))
		}
	})
}
