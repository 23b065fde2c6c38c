package command

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestCommandsDoNotActOnTheCopyOfAFormerHost(t *testing.T) {
	u := startMovingUser(t)
	otherDevice := u.signInOnNewDevice()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	for _, args := range [][]string{{"change-password", "--new-password", "another password"}, {"delete", u.did}, {"apps", "list"}} {
		otherDevice.expect(exitFailure, "has moved from", append([]string{"account"}, args...)...)
	}
}

func TestPublishedMoveEndsWithoutASessionOnTheOldHost(t *testing.T) {
	u := startMovingUser(t)
	u.interruptMigration("Activating the account", "--to", u.hosts[1].URL)
	u.expect(0, "Signed out", "account", "logout")
	u.expect(0, "is now", "account", "migrate")
	u.expect(0, "at://", "post", "second")
	u.expectPosts(1, "first", "second")
}

func TestKeyOfAPostOutlivesAKillALoginAndAMove(t *testing.T) {
	u := startMovingUser(t)
	hostURL, _ := url.Parse(u.hosts[0].URL)
	forwarder, killedDirectory := httputil.NewSingleHostReverseProxy(hostURL), filepath.Join(t.TempDir(), "mumble")
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "createRecord") { // What a kill during the request leaves.
			if err := os.CopyFS(killedDirectory, os.DirFS(u.configDirectory)); err != nil {
				t.Error(err)
			}
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	u.expect(0, "Signed in", "account", "login", u.did, "--host", proxy.URL)
	u.expect(0, "at://", "post", "second")

	restarted := userShell{t, killedDirectory}
	restarted.expect(0, "Signed in", "account", "login", u.did)
	restarted.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	restarted.expect(0, "nothing was added", "post", "second")
	u.expectPosts(1, "first", "second")
	restarted.expect(0, "at://", "post", "second")
	u.expectPosts(1, "first", "second", "second")
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestFirstRotationKeyDoesNotUndoAChangeDuringThePrompt(t *testing.T) {
	u := startMovingUser(t)
	handle, root := u.hosts[0].FormatHandle("alicia"), newRootCommand()
	t.Setenv("MUMBLE_CONFIG_DIR", u.signInOnNewDevice().configDirectory)
	root.Writer, root.ErrWriter, root.Reader = io.Discard, io.Discard, readerFunc(func(buffer []byte) (int, error) {
		return copy(buffer, shellPassword+"\n"), u.openApp(0).Procedure(t.Context(), "com.atproto.identity.updateHandle", map[string]string{"handle": handle}, nil)
	})
	status := run(t.Context(), root, []string{"mumble", "account", "rotate-key", "--rotation-key"})
	if actual := u.fetchIdentity().Handle(); actual != handle || status != exitFailure {
		t.Errorf("status %d and handle %s, expected a failure and %s", status, actual, handle)
	}
}

func TestNameOfTwoAccountsSelectsNeither(t *testing.T) {
	u := startMovingUser(t)
	u.expect(0, "Created", "account", "create", "alice", "--host", u.hosts[1].URL)
	u.expect(0, "Signed out", "account", "logout")
	u.expect(exitFailure, "exactly one", "account", "delete", "alice")
	u.expectPosts(0, "first")
}

func TestConcurrentPostsWithOneTextAreAllPublished(t *testing.T) {
	const postCount = 8
	u := startMovingUser(t)
	var commands sync.WaitGroup
	for range postCount {
		root := newRootCommand()
		root.Writer, root.ErrWriter = io.Discard, io.Discard
		commands.Go(func() { run(t.Context(), root, []string{"mumble", "post", "first"}) })
	}
	commands.Wait()
	u.expectPosts(0, slices.Repeat([]string{"first"}, postCount+1)...)
}
