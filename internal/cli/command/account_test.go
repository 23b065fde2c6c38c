package command

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
)

func TestFormerHandleDoesNotSelectTheRenamedAccount(t *testing.T) {
	u := startMovingUser(t)
	formerHandle := u.hosts[0].FormatHandle("alice")
	requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.identity.updateHandle", map[string]string{"handle": u.hosts[0].FormatHandle("alicia")}, nil))
	u.copyDevice().expect(exitFailure, "does not name", "account", "delete", formerHandle)
	u.expect(0, "Created", "account", "create", "alice", "--host", u.hosts[0].URL)
	u.expect(0, "at://", "post", "--account", formerHandle, "of the second account")
	u.expect(0, "Deleted", "account", "delete", formerHandle)
	u.expect(0, "at://", "post", "--account", "alicia", "second")
	u.expectPosts(0, "first", "second")

	// The document of the deleted account still claims the handle.
	u.expect(0, "Created", "account", "create", "alice", "--host", u.hosts[0].URL)
	u.expect(0, "at://", "post", "--account", "alice", "of the third account")
}

func TestOnlyDeletionNeedsTheDirectoryToConfirmAHandle(t *testing.T) {
	u := startMovingUser(t)
	unavailable := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	defer unavailable.Close()
	u.expect(0, "Signed in", "account", "login", u.did, "--host", u.hosts[0].URL, "--directory", unavailable.URL)
	u.expect(0, "at://", "post", "--account", "alice", "second")
	u.expect(exitFailure, "by its DID", "account", "delete", "alice")
	u.expect(0, "Deleted", "account", "delete", u.did)
}

func TestPostNamedHelpIsPublished(t *testing.T) {
	u := startMovingUser(t)
	u.expect(0, "at://", "post", "help")
	u.expect(0, "at://", "post", "--", "h")
	u.expect(0, "USAGE", "post", "--help")
	u.expectPosts(0, "first", "help", "h")
}

func TestRotationKeyChangeKeepsAConcurrentChangeOfTheHost(t *testing.T) {
	u := startMovingUser(t)
	directoryURL, _ := url.Parse(u.directory.BaseURL)
	app, forwarder := u.openApp(0), httputil.NewSingleHostReverseProxy(directoryURL)
	var rotated struct{ SigningKey string }
	rotateSigningKey := sync.OnceFunc(func() {
		if err := app.Procedure(t.Context(), "social.mumble.server.rotateSigningKey", nil, &rotated); err != nil {
			t.Error(err)
		}
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			rotateSigningKey()
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	output := decodeOutput[map[string]string](t, u.expect(0, "did:key:", "account", "rotate-key", "--rotation-key", "--json", "--directory", proxy.URL))
	rotateSigningKey() // Orders the read of rotated.
	if identity := u.fetchIdentity(); identity.SigningKey() != rotated.SigningKey || len(identity.RotationKeys) != 2 || identity.RotationKeys[0] != output["rotationKey"] {
		t.Fatalf("identity = %+v, expected the signing key %s and the rotation key %s", identity, rotated.SigningKey, output["rotationKey"])
	}
	u.expect(0, "at://", "post", "second")
}
