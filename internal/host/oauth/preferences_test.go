package oauth_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/host/preferences"
)

func TestPreferenceScopesExcludePrivateState(t *testing.T) {
	t.Parallel()
	const getMethod, putMethod = "app.bsky.actor.getPreferences", "app.bsky.actor.putPreferences"
	for _, test := range []struct {
		extraScope               string
		readsDrafts, writesMutes bool
	}{{"", false, false}, {" rpc:app.bsky.draft.getDrafts?aud=*", true, false}, {" transition:generic", true, true}} {
		c := newTestClient(t, "atproto rpc:"+getMethod+"?aud=* rpc:"+putMethod+"?aud=*"+test.extraScope)
		c.check(c.owner.Client.Procedure(t.Context(), putMethod, object{"preferences": []object{{"$type": preferences.DraftsType}, {"$type": "app.bsky.first"}}}, nil))
		token := c.obtainTokens().AccessToken
		body := c.expectError(c.sendWithProof(http.MethodGet, "/xrpc/"+getMethod, token, ""), "").body
		if strings.Contains(body, preferences.DraftsType) != test.readsDrafts || !strings.Contains(body, "app.bsky.first") || !json.Valid([]byte(body)) {
			t.Errorf("%+v: the app reads %s", test, body)
		}
		c.expectError(c.sendWithProof(http.MethodPost, "/xrpc/"+putMethod, token, `{"preferences": [{"$type": "`+preferences.MutesType+`"}, {"$type": "app.bsky.second"}]}`), "")
		var stored json.RawMessage
		c.check(c.owner.Client.Query(t.Context(), getMethod, nil, &stored))
		if body = string(stored); strings.Contains(body, preferences.MutesType) != test.writesMutes || !strings.Contains(body, preferences.DraftsType) || !strings.Contains(body, "app.bsky.second") {
			t.Errorf("%+v: the host stores %s", test, body)
		}
	}
}
