package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// lossyTransport delivers each write, and then loses its response if isLost returns true.
type lossyTransport struct{ isLost func() bool }

func (l lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "Record") && l.isLost() {
		return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
	}
	return response, err
}

func expectRecordCount(t *testing.T, account *client.Client, collection string, expected int) {
	t.Helper()
	var page struct{ Records []client.Ref }
	err := account.Query(t.Context(), "com.atproto.repo.listRecords", url.Values{"repo": {account.Session().DID}, "collection": {collection}}, &page)
	if err != nil || len(page.Records) != expected {
		t.Errorf("%s has %d records, error = %v; expected %d", collection, len(page.Records), err, expected)
	}
}

func TestWriteWhoseResponseIsLostHappensOnce(t *testing.T) {
	writeCount := 0
	transport := lossyTransport{func() bool { writeCount++; return writeCount <= 2 }}
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{HTTPClient: &http.Client{Transport: transport}})
	if result, err := alice.Post(t.Context(), "hello"); err != nil || result.URI == "" || alice.Session().Rev == "" {
		t.Errorf("Post = %+v, %v, with the session at revision %q; expected a URI and a revision", result, err, alice.Session().Rev)
	}
	expectRecordCount(t, alice, "app.bsky.feed.post", 1)
}

func TestUnconfirmedWriteThatAResumedClientRepeatsHappensOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	transport := lossyTransport{func() bool { cancel(); return true }}
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{HTTPClient: &http.Client{Transport: transport}})
	if _, err := alice.Post(ctx, "hello"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected %v", err, client.ErrOutcomeUnknown)
	}
	alice, err := client.Resume(alice.Session(), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		text          string
		expectedCount int
	}{{"other", 2}, {"hello", 2}, {"hello", 3}} {
		if _, err := alice.Post(t.Context(), step.text); err != nil {
			t.Fatal(err)
		}
		expectRecordCount(t, alice, "app.bsky.feed.post", step.expectedCount)
	}
}

func TestUndoDeletesEveryDuplicate(t *testing.T) {
	alice := startNetwork(t, client.Options{AllowStaleReads: true})
	posted, err := alice.Post(t.Context(), "hello")
	for range 3 {
		_, likeErr := alice.Like(t.Context(), posted.Ref)
		_, repostErr := alice.Repost(t.Context(), posted.Ref)
		_, followErr := alice.CreateRecord(t.Context(), "app.bsky.graph.follow", map[string]string{"subject": alice.Session().DID, "createdAt": "2026-01-02T03:04:05Z"})
		err = errors.Join(err, likeErr, repostErr, followErr)
	}
	_, likeErr := alice.Unlike(t.Context(), posted.URI)
	_, repostErr := alice.Unrepost(t.Context(), posted.URI)
	_, followErr := alice.Unfollow(t.Context(), alice.Session().DID)
	if err := errors.Join(err, likeErr, repostErr, followErr); err != nil {
		t.Fatal(err)
	}
	for _, collection := range []string{"app.bsky.feed.like", "app.bsky.feed.repost", "app.bsky.graph.follow"} {
		expectRecordCount(t, alice, collection, 0)
	}
}

// restoredHostTransport loses the first write, and refuses its request ID from then on.
type restoredHostTransport struct {
	lostID string
	onLoss func()
}

func (t *restoredHostTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	switch id := r.Header.Get(hostapi.RequestIDHeader); {
	case id != "" && t.lostID == "":
		t.lostID = id
		t.onLoss()
		return nil, io.ErrUnexpectedEOF
	case id != "" && id == t.lostID:
		recorder := httptest.NewRecorder()
		xrpc.WriteError(recorder, xrpc.NewError(http.StatusConflict, hostapi.ErrorRequestHistoryLost, "injected refusal"))
		return recorder.Result(), nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestWriteGetsANewKeyAfterARestoredHostRefusesItsRepetition(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	transport := &restoredHostTransport{onLoss: cancel}
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{HTTPClient: &http.Client{Transport: transport}})
	if _, err := alice.Post(ctx, "hello"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected %v", err, client.ErrOutcomeUnknown)
	}
	if _, err := alice.Post(t.Context(), "hello"); !client.HasErrorName(err, hostapi.ErrorRequestHistoryLost) {
		t.Fatalf("error = %v, expected %s", err, hostapi.ErrorRequestHistoryLost)
	}
	if _, err := alice.Post(t.Context(), "hello"); err != nil {
		t.Fatal(err)
	}
	expectRecordCount(t, alice, "app.bsky.feed.post", 1)
}
