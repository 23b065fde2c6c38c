package relay

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestCollectionListingLeavesAHostsRateLimitToTakedowns(t *testing.T) {
	const limit = 500
	var requestCount atomic.Int64
	repos := make([]map[string]any, probedPageLength)
	for index := range repos {
		repos[index] = map[string]any{"did": fmt.Sprintf("did:web:user%d.test", index), "active": true}
	}
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("RateLimit-Limit", strconv.Itoa(limit))
		w.Header().Set("RateLimit-Remaining", strconv.FormatInt(max(0, limit-requestCount.Add(1)), 10))
		w.Header().Set("RateLimit-Reset", "300")
		if strings.HasSuffix(r.URL.Path, ".listRepos") {
			_ = xrpc.WriteJSON(w, map[string]any{"repos": repos, "cursor": "next"})
		} else {
			_ = xrpc.WriteJSON(w, map[string]any{"collections": []string{}})
		}
	}))
	defer host.Close()
	network := netclient.NewUnguarded()
	defer network.Close()
	page := &collectionPage{collectionLister: newCollectionLister(network.HTTP()), collection: "com.example.note"}
	page.network = network
	for index := range 2 * limit / probedPageLength {
		answer := page.fetchHostPage(t.Context(), hostPosition{URL: host.URL, IsProbed: true}, probedPageLength)
		if index == 0 && answer.err != nil {
			t.Fatalf("the first page has error %v, expected none", answer.err)
		}
	}
	if count := requestCount.Load(); count > limit*9/10 {
		t.Errorf("the listings made %d requests, expected about four fifths of limit=%d", count, limit)
	}
}
