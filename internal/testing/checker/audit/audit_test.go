package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/checker/independent"
)

type stalledTransport struct{}

func (stalledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestRequestToAStalledViewTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := xrpc.Client{HTTP: &http.Client{Transport: stalledTransport{}}, BaseURL: "http://view.test"}
		a := &auditor{view: view, export: &independent.Export{}}
		if err := a.compareRecords(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error = %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}

// largeFeed serves a feed of pageCount pages with one large item each, and records the live heap at its first and last page.
type largeFeed struct {
	pageCount, itemBytes int
	heapBytes            []int64
}

func (f *largeFeed) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := strconv.Atoi(request.URL.Query().Get("cursor"))
	if index == 0 || index == f.pageCount-1 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		f.heapBytes = append(f.heapBytes, int64(statistics.HeapAlloc))
	}
	response, cursor := httptest.NewRecorder(), ""
	if index < f.pageCount-1 {
		cursor = strconv.Itoa(index + 1)
	}
	response.Header().Set("Mumble-Repo-Rev", "=")
	fmt.Fprintf(response, `{"cursor": %q, "feed": [{"post": {"record": {"text": "%s"}}}]}`, cursor, strings.Repeat("x", f.itemBytes))
	return response.Result(), nil
}

func TestAuditHoldsOnePageOfAFeed(t *testing.T) {
	feed, export := &largeFeed{pageCount: 100, itemBytes: 200 << 10}, &independent.Export{Records: make(map[string]string)}
	for index := range feed.pageCount {
		export.Records[strconv.Itoa(index)] = ""
	}
	a := &auditor{view: xrpc.Client{HTTP: &http.Client{Transport: feed}, BaseURL: "http://view.test"}, export: export}
	if err := a.compareAuthorFeed(t.Context()); err != nil || a.result.FeedItemCount != feed.pageCount {
		t.Fatalf("error = %v after %d items, expected %d items", err, a.result.FeedItemCount, feed.pageCount)
	}
	if grownBytes := feed.heapBytes[1] - feed.heapBytes[0]; grownBytes > int64(feed.pageCount*feed.itemBytes/4) {
		t.Errorf("the heap has grown by %d bytes during %d pages of %d", grownBytes, feed.pageCount, feed.itemBytes)
	}
}
