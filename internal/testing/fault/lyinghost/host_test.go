package lyinghost

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func TestExportsAreFalsifiedInTurn(t *testing.T) {
	source := repotest.NewNamed("alice")
	source.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": string(make([]byte, 1000))}))
	var fetched []ids.DID
	host := &Host{
		Upstream: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(source.Export()) }),
		OnFetch:  func(_ string, dids []ids.DID) { fetched = append(fetched, dids...) },
	}
	check := func(expectSigned, expectComplete bool) {
		t.Helper()
		response := httptest.NewRecorder()
		host.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/xrpc/"+methodGetRepo+"?did="+string(source.DID), nil))
		snapshot, err := repo.ReadSnapshot(response.Body, repo.SnapshotOptions{})
		if err != nil {
			t.Fatal(err)
		}
		signed, complete := snapshot.Commit.Verify(source.Key.Public()) == nil, snapshot.Walk(repo.SnapshotVisitor{}) == nil
		if signed != expectSigned || complete != expectComplete {
			t.Errorf("signed=%t and complete=%t, expected %t and %t", signed, complete, expectSigned, expectComplete)
		}
	}
	check(true, true)
	host.SetLies(&Lies{Names: []string{"truncate", "wrongSignature"}})
	check(true, false)
	check(false, true)
	if !slices.Equal(fetched, slices.Repeat([]ids.DID{source.DID}, 3)) {
		t.Errorf("reported fetches of %v, expected three of %s", fetched, source.DID)
	}
}
