package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// resumeWithUnconfirmedPost returns a client whose post "hello" was saved without a response, and which has otherCount later such writes.
func resumeWithUnconfirmedPost(t *testing.T, otherCount int) *client.Client {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	transport := lossyTransport{func() bool { cancel(); return true }}
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{HTTPClient: &http.Client{Transport: transport}})
	if _, err := alice.Post(ctx, "hello"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected %v", err, client.ErrOutcomeUnknown)
	}
	var others strings.Builder
	clock := syntax.NewTIDClock(0)
	for index := range otherCount {
		fmt.Fprintf(&others, " %024x:%s", index, clock.Next())
	}
	session := alice.Session()
	session.UnconfirmedWrites += others.String()
	alice, err := client.Resume(session, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return alice
}

func TestUnconfirmedWriteOutlastsThousandsOfLaterOnes(t *testing.T) {
	alice := resumeWithUnconfirmedPost(t, 5000)
	for _, text := range []string{"other", "hello"} {
		if _, err := alice.Post(t.Context(), text); err != nil {
			t.Fatal(err)
		}
	}
	expectRecordCount(t, alice, "app.bsky.feed.post", 2)
	if entries := strings.Split(alice.Session().UnconfirmedWrites, " "); len(entries) != 5000 {
		t.Errorf("%d writes are unconfirmed, expected 5000", len(entries))
	}
}

func TestWriteAboveTheLimitOfUnconfirmedOnesIsRefusedUntilOneIsRepeated(t *testing.T) {
	alice := resumeWithUnconfirmedPost(t, 99_999)
	if _, err := alice.Post(t.Context(), "other"); !errors.Is(err, client.ErrTooManyUnconfirmedWrites) {
		t.Fatalf("error = %v, expected %v", err, client.ErrTooManyUnconfirmedWrites)
	}
	for _, text := range []string{"hello", "other"} {
		if _, err := alice.Post(t.Context(), text); err != nil {
			t.Fatal(err)
		}
	}
	expectRecordCount(t, alice, "app.bsky.feed.post", 2)
}

func TestReadsReportTheOmissionsOfAView(t *testing.T) {
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Mumble-Incomplete"] = []string{"totals", "counts, records"}
		_, _ = io.WriteString(w, `{"feed":[],"posts":[]}`)
	}))
	defer view.Close()
	alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{ViewURL: view.URL})
	feed, feedErr := alice.GetTimeline(t.Context(), client.Page{})
	profile, err := alice.GetProfile(t.Context(), alice.Session().DID)
	if expected := (client.Omissions{Records: true, Counts: true, Totals: true}); feed.Omissions != expected || profile.Omissions != expected {
		t.Errorf("omissions = %+v and %+v, error %v, expected %+v", feed.Omissions, profile.Omissions, errors.Join(feedErr, err), expected)
	}
	if _, err := alice.GetPost(t.Context(), "at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/app.bsky.feed.post/key"); err == nil || !strings.Contains(err.Error(), "try again") {
		t.Errorf("GetPost = %v, expected an error that does not deny the post", err)
	}
}
