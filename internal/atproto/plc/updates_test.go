package plc_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
)

func TestFindRecentSeqEndsWithinAPageOfTheHead(t *testing.T) {
	var headSeq, requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
		if after, _ := strconv.ParseInt(r.URL.Query().Get("after"), 10, 64); after < headSeq.Load() {
			fmt.Fprintf(w, `{"seq":%d}`, after+1)
		}
	}))
	defer server.Close()
	client, random := plc.Client{HTTP: server.Client(), BaseURL: server.URL}, rand.New(rand.NewPCG(1, 2))
	for range 100 {
		minSeq := random.Int64N(1 << random.IntN(28))
		head := minSeq + random.Int64N(1<<random.IntN(28))
		headSeq.Store(head)
		requestCount.Store(0)
		actual, err := client.FindRecentSeq(t.Context(), minSeq)
		if err != nil || actual < minSeq || actual > head || head-actual >= plc.MaxExportCount || requestCount.Load() > 24 {
			t.Fatalf("FindRecentSeq(minSeq=%d) = %d, %v after %d requests, with the head at %d", minSeq, actual, err, requestCount.Load(), head)
		}
	}
}
