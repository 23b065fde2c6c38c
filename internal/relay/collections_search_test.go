package relay

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
)

// sparseHost takes 4 s for each page of listReposByCollection, and only its tenth page has an account.
type sparseHost struct{}

func (sparseHost) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(4 * time.Second)
	response := httptest.NewRecorder()
	if index, _ := strconv.Atoi(request.URL.Query().Get("cursor")); index < 9 {
		fmt.Fprintf(response, `{"repos": [], "cursor": "%d"}`, index+1)
	} else {
		fmt.Fprint(response, `{"repos": [{"did": "did:web:alice.test"}]}`)
	}
	return response.Result(), nil
}

func TestSearchWithoutAResultFailsAndContinuesOnTheNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostURL = "https://host.test"
		lister := newCollectionLister(&http.Client{Transport: sparseHost{}})
		loadHead := func(ids.DID) (repostate.Head, error) {
			return repostate.Head{Epoch: cid.SumRaw(nil), Host: repostate.NewHostID(hostURL), Status: repostate.StatusActive}, nil
		}
		for index, step := range []struct {
			client        string
			delay         time.Duration
			expectedCount int
		}{
			{"first", 0, 0}, {"first", time.Minute, 0}, {"second", 0, 0}, {"first", time.Minute, 1},
			{"first", 0, 0}, {"first", 0, 0}, {"first", searchLifetime + time.Second, 0},
		} {
			time.Sleep(step.delay)
			page := &collectionPage{collectionLister: lister, collection: "com.example.item", limit: 10, loadHead: loadHead}
			err := page.fill(t.Context(), pageRequest{client: step.client, collection: page.collection}, []reposync.SourceStatus{{URL: hostURL}})
			if len(page.repos) != step.expectedCount || xrpc.HasErrorName(err, xrpc.Unavailable("").Name) != (step.expectedCount == 0) {
				t.Errorf("request %d gives %v, error = %v, expected %d accounts, and 503 for none", index, page.repos, err, step.expectedCount)
			}
		}
	})
}
