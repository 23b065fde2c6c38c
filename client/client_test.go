package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view/viewtest"
)

func signUp(t *testing.T, host *hosttest.Host, options client.Options) *client.Client {
	t.Helper()
	alice, err := client.SignUp(t.Context(), host.URL+"/", client.SignUpInput{Handle: "@" + host.FormatHandle("Alice")}, options)
	if err != nil {
		t.Fatal(err)
	}
	return alice
}

// startNetwork returns the client of an account that reads from a view.
func startNetwork(t *testing.T, options client.Options) *client.Client {
	directory := identitytest.Start(t)
	host := hosttest.Start(t, directory.URL)
	reader := viewtest.Start(t, directory, host.URL)
	options.ViewURL = reader.URL
	return signUp(t, host, options)
}

func TestReadsIncludeOwnWrites(t *testing.T) {
	alice := startNetwork(t, client.Options{})
	for round := range 20 {
		if round == 10 { // Invalidates the cached service tokens.
			if err := alice.Procedure(t.Context(), "social.mumble.server.rotateSigningKey", nil, nil); err != nil {
				t.Fatal(err)
			}
		}
		posted, postErr := alice.Post(t.Context(), "hello")
		liked, likeErr := alice.Like(t.Context(), posted.Ref)
		timeline, readErr := alice.GetTimeline(t.Context(), client.Page{Limit: 1})
		if err := errors.Join(postErr, likeErr, readErr); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		if len(timeline.Items) != 1 || timeline.Items[0].Post.Ref != posted.Ref || timeline.Items[0].Post.Viewer.Like != liked.URI {
			t.Fatalf("round %d: timeline = %s, expected post %s with like %s", round, timeline.Raw, posted.URI, liked.URI)
		}
	}
}

func TestReadFailsUnlessRevisionIsConfirmed(t *testing.T) {
	standardView := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"feed":[{"post":{"record":{"text":7}}}]}`)
	}))
	defer standardView.Close()
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{ViewURL: standardView.URL})
	if _, err := alice.Post(t.Context(), "hello"); err != nil {
		t.Fatal(err)
	}
	if _, err := alice.GetTimeline(t.Context(), client.Page{}); !errors.Is(err, client.ErrUnconfirmedRevision) {
		t.Fatalf("GetTimeline error = %v, expected %v", err, client.ErrUnconfirmedRevision)
	}
	tolerant, err := client.Resume(alice.Session(), client.Options{ViewURL: standardView.URL, AllowStaleReads: true})
	if err != nil {
		t.Fatal(err)
	}
	if feed, err := tolerant.GetTimeline(t.Context(), client.Page{}); err != nil || len(feed.Items) != 1 {
		t.Fatalf("GetTimeline with AllowStaleReads = %+v, %v, expected one item", feed, err)
	}
}

// expiringTransport refuses one access token as a host refuses an expired one.
type expiringTransport struct {
	expiredToken atomic.Value
}

func (e *expiringTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	token, _ := e.expiredToken.Load().(string)
	if token == "" || request.Header.Get("Authorization") != "Bearer "+token {
		return http.DefaultTransport.RoundTrip(request)
	}
	response := httptest.NewRecorder()
	xrpc.WriteError(response, xrpc.NewError(http.StatusBadRequest, "ExpiredToken", "the token has expired"))
	return response.Result(), nil
}

func TestConcurrentCallsRefreshOnce(t *testing.T) {
	host, transport := hosttest.Start(t, identitytest.Start(t).URL), new(expiringTransport)
	var refreshCount atomic.Int64
	options := client.Options{HTTPClient: &http.Client{Transport: transport}, OnRefresh: func(client.Session) error {
		refreshCount.Add(1)
		return nil
	}}
	session := signUp(t, host, options).Session()
	session.AccessToken = "expired"
	transport.expiredToken.Store(session.AccessToken)
	alice, err := client.Resume(session, options)
	if err != nil {
		t.Fatal(err)
	}
	publishPost := func() error {
		_, err := alice.Post(t.Context(), "hello")
		return err
	}
	var group errgroup.Group
	for range 20 {
		group.Go(publishPost)
	}
	if err := group.Wait(); err != nil || refreshCount.Load() != 1 {
		t.Fatalf("error = %v after %d refreshes, expected none after 1", err, refreshCount.Load())
	}
	if err := alice.Logout(t.Context()); err != nil {
		t.Fatal(err)
	}
	transport.expiredToken.Store(alice.Session().AccessToken)
	if err := publishPost(); !errors.Is(err, client.ErrSessionEnded) {
		t.Fatalf("error after Logout = %v, expected %v", err, client.ErrSessionEnded)
	}
}
