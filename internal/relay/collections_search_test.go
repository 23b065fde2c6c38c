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

// endlessHosts answers with one account for the host honest.test, and for any other with an empty page and a new cursor after pageTime.
type endlessHosts struct{ pageTime time.Duration }

func (h endlessHosts) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if request.URL.Host == "honest.test" {
		fmt.Fprint(response, `{"repos": [{"did": "did:web:alice.test"}]}`)
	} else {
		time.Sleep(h.pageTime)
		index, _ := strconv.Atoi(request.URL.Query().Get("cursor"))
		fmt.Fprintf(response, `{"repos": [], "cursor": "%d"}`, index+1)
	}
	return response.Result(), nil
}

func TestHostWithEndlessPagesNeitherHidesOtherHostsNorKeepsTheListingOpen(t *testing.T) {
	for _, pageTime := range []time.Duration{time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const honestURL = "https://honest.test"
			lister := newCollectionLister(&http.Client{Transport: endlessHosts{pageTime}})
			sources := []reposync.SourceStatus{{URL: "https://endless.test", IsListed: true, AccountCount: 5}, {URL: honestURL, IsListed: true, AccountCount: 1}}
			loadHead := func(ids.DID) (repostate.Head, error) {
				return repostate.Head{Epoch: cid.SumRaw(nil), Host: repostate.NewHostID(honestURL), Status: repostate.StatusActive}, nil
			}
			request := pageRequest{collection: "com.example.item"}
			for requestCount := range 200 {
				page := &collectionPage{collectionLister: lister, collection: request.collection, limit: 10, loadHead: loadHead}
				err := page.fill(t.Context(), request, sources)
				if requestCount == 0 && len(page.repos) != 1 {
					t.Fatalf("pageTime=%s: the first page has %v, error = %v; expected the honest host's account", pageTime, page.repos, err)
				}
				if err == nil {
					if request.cursor = page.formatCursor(); request.cursor == "" {
						return
					}
				}
			}
			t.Errorf("pageTime=%s: the listing has not ended after 200 requests", pageTime)
		})
	}
}
