package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestUndoReadsTheRepositoryIfTheViewCannotAnswer(t *testing.T) {
	const subject, otherSubject = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"
	directoryURL := identitytest.Start(t).URL
	for name, serveView := range map[string]http.HandlerFunc{
		"hidden subject": func(w http.ResponseWriter, _ *http.Request) {
			xrpc.WriteError(w, xrpc.NewError(http.StatusBadRequest, "AccountDeactivated", "the account is deactivated"))
		},
		"lagging view": func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Mumble-Min-Rev") != "" {
				xrpc.WriteError(w, xrpc.NewError(http.StatusServiceUnavailable, "NotYet", "the view lacks the revision"))
				return
			}
			_, _ = io.WriteString(w, `{"posts":[{}]}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			view := httptest.NewServer(serveView)
			defer view.Close()
			alice := signUp(t, hosttest.Start(t, directoryURL), client.Options{ViewURL: view.URL})
			otherDevice, err := client.Resume(alice.Session(), client.Options{})
			for _, did := range []string{subject, otherSubject, subject} {
				post := client.Ref{URI: "at://" + did + "/app.bsky.feed.post/3jzfcijpj2z2a", CID: "bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm"}
				_, followErr := otherDevice.CreateRecord(t.Context(), "app.bsky.graph.follow", map[string]string{"subject": did, "createdAt": "2026-01-02T03:04:05Z"})
				_, likeErr := otherDevice.Like(t.Context(), post)
				err = errors.Join(err, followErr, likeErr)
			}
			_, followErr := alice.Unfollow(t.Context(), subject)
			_, likeErr := alice.Unlike(t.Context(), "at://"+subject+"/app.bsky.feed.post/3jzfcijpj2z2a")
			if err := errors.Join(err, followErr, likeErr); err != nil {
				t.Fatal(err)
			}
			expectRecordCount(t, alice, "app.bsky.graph.follow", 1)
			expectRecordCount(t, alice, "app.bsky.feed.like", 1)
		})
	}
}

func TestOmittedCountsAreNotZero(t *testing.T) {
	var feed client.Feed
	err := json.Unmarshal([]byte(`{"feed":[{"post":{"uri":"a","replyCount":0,"repostCount":0,"likeCount":0}},{"post":{"uri":"b"}}]}`), &feed)
	if err != nil || feed.Items[0].Post.LacksCounts || !feed.Items[1].Post.LacksCounts || feed.Items[1].Post.URI != "b" {
		t.Errorf("feed = %+v, error %v, expected that only the second post lacks counts", feed, err)
	}
}

func TestReadsWaitForAWriteThroughProcedure(t *testing.T) {
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{})
	write := map[string]any{"$type": "com.atproto.repo.applyWrites#create", "collection": "test.example.note", "value": map[string]any{"$type": "test.example.note"}}
	var output client.WriteResult
	err := alice.Procedure(t.Context(), "com.atproto.repo.applyWrites", map[string]any{"repo": alice.Session().DID, "writes": []any{write}}, &output)
	if rev := alice.Session().Rev; err != nil || rev == "" || rev != output.Commit.Rev {
		t.Errorf("the session has revision %q, error %v, expected %q", rev, err, output.Commit.Rev)
	}
}

func TestFollowDoesNotTrustAStaleView(t *testing.T) {
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"viewer":{"following":"at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/app.bsky.graph.follow/deleted"}}`)
	}))
	defer view.Close()
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{ViewURL: view.URL, AllowStaleReads: true})
	if _, err := alice.Follow(t.Context(), "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"); err != nil {
		t.Fatal(err)
	}
	expectRecordCount(t, alice, "app.bsky.graph.follow", 1)
}

func TestLikeAfterAnUnconfirmedOneThatWasUndoneIsWritten(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	transport := lossyTransport{func() bool { defer cancel(); return ctx.Err() == nil }}
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{HTTPClient: &http.Client{Transport: transport}})
	otherDevice, resumeErr := client.Resume(alice.Session(), client.Options{})
	post := client.Ref{URI: "at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/app.bsky.feed.post/3jzfcijpj2z2a", CID: "bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm"}
	if _, err := alice.Like(ctx, post); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected %v", err, client.ErrOutcomeUnknown)
	}
	_, undoErr := otherDevice.Unlike(t.Context(), post.URI)
	if _, err := alice.Like(t.Context(), post); errors.Join(resumeErr, undoErr, err) != nil {
		t.Fatal(errors.Join(resumeErr, undoErr, err))
	}
	expectRecordCount(t, alice, "app.bsky.feed.like", 1)
}

func TestUnlikeDeletesALikeThatTheViewDoesNotName(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusBadRequest} {
		view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, `{"posts":[{}]}`)
		}))
		defer view.Close()
		alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{ViewURL: view.URL})
		posted, postErr := alice.Post(t.Context(), "hello")
		_, likeErr := alice.Like(t.Context(), posted.Ref)
		_, undoErr := alice.Unlike(t.Context(), strings.Replace(posted.URI, alice.Session().DID, alice.Session().Handle, 1))
		if err := errors.Join(postErr, likeErr, undoErr); err != nil {
			t.Fatal(err)
		}
		expectRecordCount(t, alice, "app.bsky.feed.like", 0)
	}
}

func TestUnlikeDeletesADuplicateThatTheViewHasTakenDown(t *testing.T) {
	visibleURIs := make(chan string, 1)
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Mumble-Repo-Rev", r.Header.Get("Mumble-Min-Rev"))
		_, _ = io.WriteString(w, `{"posts":[{"viewer":{"like":"`+<-visibleURIs+`"}}]}`)
	}))
	defer view.Close()
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{ViewURL: view.URL})
	posted, postErr := alice.Post(t.Context(), "hello")
	_, hiddenErr := alice.Like(t.Context(), posted.Ref)
	visible, visibleErr := alice.Like(t.Context(), posted.Ref)
	visibleURIs <- visible.URI
	close(visibleURIs)
	_, undoErr := alice.Unlike(t.Context(), posted.URI)
	if err := errors.Join(postErr, hiddenErr, visibleErr, undoErr); err != nil {
		t.Fatal(err)
	}
	expectRecordCount(t, alice, "app.bsky.feed.like", 0)
}

// unlikeAfterManyLikes undoes two likes of a post that precede 1,100 others. The view omits the first, to which isDeleted refers.
func unlikeAfterManyLikes(t *testing.T, listsTakedowns bool) (listingCount int, isDeleted bool) {
	visibleURIs, hiddenPaths := make(chan string, 1), make(chan string, 1)
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Mumble-Repo-Rev", r.Header.Get("Mumble-Min-Rev"))
		if strings.HasSuffix(r.URL.Path, ".listTakedownPaths") && listsTakedowns {
			if r.URL.Query().Has("cursor") {
				_, _ = io.WriteString(w, `{"records":[{"path":"app.bsky.feed.like/deleted"},{"path":"`+<-hiddenPaths+`"}]}`)
			} else {
				_, _ = io.WriteString(w, `{"records":[],"cursor":"app.bsky.feed.like/2"}`)
			}
			return
		}
		_, _ = io.WriteString(w, `{"posts":[{"viewer":{"like":"`+<-visibleURIs+`"}}]}`)
	}))
	defer view.Close()
	var counter listingCounter
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{ViewURL: view.URL, HTTPClient: &http.Client{Transport: &counter}})
	posted, postErr := alice.Post(t.Context(), "hello")
	other, otherErr := alice.Post(t.Context(), "other")
	hidden, err := alice.Like(t.Context(), posted.Ref)
	visible, visibleErr := alice.Like(t.Context(), posted.Ref)
	visibleURIs <- visible.URI
	hiddenPaths <- "app.bsky.feed.like/" + path.Base(hidden.URI)
	close(visibleURIs)
	write := map[string]any{"$type": "com.atproto.repo.applyWrites#create", "collection": "app.bsky.feed.like",
		"value": map[string]any{"$type": "app.bsky.feed.like", "createdAt": "2026-01-02T03:04:05Z", "subject": other.Ref}}
	for range 11 {
		input := map[string]any{"repo": alice.Session().DID, "writes": slices.Repeat([]any{write}, 100)}
		err = errors.Join(err, alice.Procedure(t.Context(), "com.atproto.repo.applyWrites", input, nil))
	}
	_, undoErr := alice.Unlike(t.Context(), posted.URI)
	if err := errors.Join(postErr, otherErr, visibleErr, err, undoErr); err != nil {
		t.Fatal(err)
	}
	params := url.Values{"repo": {alice.Session().DID}, "collection": {"app.bsky.feed.like"}, "rkey": {path.Base(hidden.URI)}}
	return int(counter), client.HasErrorName(alice.Query(t.Context(), "com.atproto.repo.getRecord", params, nil), "RecordNotFound")
}

// listingCounter counts listRecords requests.
type listingCounter int

func (c *listingCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, ".listRecords") {
		*c++
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestUndoDeletesAnOldRecordThatTheViewHasTakenDown(t *testing.T) {
	if listingCount, isDeleted := unlikeAfterManyLikes(t, true); !isDeleted || listingCount != 0 {
		t.Errorf("isDeleted=%t after listingCount=%d, expected true without a listing", isDeleted, listingCount)
	}
	if _, isDeleted := unlikeAfterManyLikes(t, false); !isDeleted {
		t.Error("the record stays if the view cannot list its takedowns")
	}
}

func TestUndoFailsAtAFormerHost(t *testing.T) {
	const did = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	supersededKey := xrpc.NewError(http.StatusUnauthorized, "BadJwtSignature", "the key is superseded")
	for name, test := range map[string]struct {
		accountStatus string
		viewErr       error
		isFormerHost  bool
	}{
		"Mumble host without a view": {`{"validDid":false,"migrationVersion":"1"}`, xrpc.InvalidRequest("injected failure"), true},
		"standard host":              {`{"validDid":false}`, supersededKey, true},
		"current host":               {`{"validDid":true}`, supersededKey, false},
		"foreign rotation keys":      {`{"validDid":false}`, xrpc.InvalidRequest("injected failure"), false},
	} {
		responses := map[string]string{".getLatestCommit": `{"rev":"3jzfcijpj2z2a"}`, ".listRecords": `{"records":[]}`, ".checkAccountStatus": test.accountStatus}
		host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if response, isLocal := responses[path.Ext(r.URL.Path)]; isLocal {
				_, _ = io.WriteString(w, response)
			} else {
				xrpc.WriteError(w, test.viewErr)
			}
		}))
		defer host.Close()
		alice, err := client.Resume(client.Session{Host: host.URL, DID: did, AccessToken: "token"}, client.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := alice.Unfollow(t.Context(), did); err != nil != test.isFormerHost || err != nil && !strings.Contains(err.Error(), "has left") {
			t.Errorf("%s: error = %v, expected one about a former host: %t", name, err, test.isFormerHost)
		}
	}
}

func TestUndoDeletesARecordThatTheHostHasTakenDown(t *testing.T) {
	const subject, otherSubject = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		xrpc.WriteError(w, xrpc.NewError(http.StatusBadRequest, "AccountDeactivated", "the account is deactivated"))
	}))
	defer view.Close()
	host := hosttest.Start(t, identitytest.Start(t).URL)
	alice, admin := signUp(t, host, client.Options{ViewURL: view.URL}), host.NewAdminClient()
	var keptURI string
	for _, did := range []string{subject, otherSubject} {
		follow, err := alice.Follow(t.Context(), did)
		reference := map[string]string{"$type": "com.atproto.repo.strongRef", "uri": follow.URI, "cid": follow.CID}
		input := map[string]any{"subject": reference, "takedown": map[string]bool{"applied": true}}
		if err := errors.Join(err, admin.Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", input, nil)); err != nil {
			t.Fatal(err)
		}
		keptURI = follow.URI
	}
	_, undoErr := alice.Unfollow(t.Context(), subject)
	var page struct{ Takendown []string }
	err := alice.Query(t.Context(), "com.atproto.repo.listRecords", url.Values{"repo": {alice.Session().DID}, "collection": {"app.bsky.graph.follow"}}, &page)
	if !slices.Equal(page.Takendown, []string{keptURI}) {
		t.Errorf("the follows are %v, error %v, expected only %s", page.Takendown, errors.Join(undoErr, err), keptURI)
	}
}
