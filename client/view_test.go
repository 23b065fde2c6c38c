package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestQueryViewReachesAnAppsQueryThroughTheHost(t *testing.T) {
	const nsid = "com.example.getBookmarks"
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]string{"path": r.URL.Path})
	}))
	t.Cleanup(view.Close)
	host := hosttest.Start(t, identitytest.Start(t).URL, func(h *hosttest.Host) { h.HostConfig.ViewURL = view.URL })
	var output struct{ Path string }
	if err := signUp(t, host, client.Options{}).QueryView(t.Context(), nsid, nil, &output); err != nil || output.Path != xrpc.PathPrefix+nsid {
		t.Errorf("QueryView = %+v, error %v, expected the view's response to %s", output, err, nsid)
	}
}
