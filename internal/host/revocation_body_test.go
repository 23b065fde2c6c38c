package host_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestProxiedCallAndReportDoNotOutliveTheirSession(t *testing.T) {
	for method, service := range map[string]string{
		"chat.bsky.convo.sendMessage":         netclient.WebDID(startEchoView(t)) + "#bsky_appview",
		"com.atproto.moderation.createReport": "",
	} {
		t.Run(method, func(t *testing.T) {
			f := newFixtureWithPassword(t)
			content, _ := json.Marshal(object{"reasonType": "spam", "subject": object{"$type": hostapi.RepoSubjectType, "did": f.alice.DID}})
			signOut := sync.OnceFunc(func() {
				client := f.alice.Client
				client.Token = f.alice.RefreshToken
				f.check(f.call(client, "com.atproto.server.deleteSession", nil))
			})
			request, response := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+method, delayedBody{bytes.NewReader(content), signOut}), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + f.alice.AccessToken}, "Atproto-Proxy": {service}}
			if f.host.Node.Router.ServeHTTP(response, request); !strings.Contains(response.Body.String(), "ExpiredToken") {
				t.Errorf("response = %d %.200s, expected ExpiredToken", response.Code, response.Body)
			}
		})
	}
}
