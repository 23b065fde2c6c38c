package reposync

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestHeadCacheNeverConfusesAccounts(t *testing.T) {
	cache := newHeadCache(64 << 10)
	var dids []ids.DID
	for i := range 2000 {
		dids = append(dids, ids.DID(fmt.Sprintf("did:plc:%024d", i)), ids.DID(fmt.Sprintf("did:web:%024d", i)))
	}
	for i, did := range dids {
		cache.put(did, repostate.Head{Rev: 1})
		cache.put(did, repostate.Head{Rev: ids.TID(i)})
	}
	hitCount := 0
	for i, did := range dids {
		if head := cache.get(did); head != nil {
			if hitCount++; head.Rev != ids.TID(i) {
				t.Fatalf("get(%s).Rev = %d, expected %d", did, head.Rev, i)
			}
		}
	}
	if expected := cache.rows.Capacity(); hitCount != expected {
		t.Errorf("%d hits, expected the capacity of %d", hitCount, expected)
	}
}

// pacedResponse is a response of 100 chunks, one for each second.
type pacedResponse struct {
	request    *http.Request
	chunkBytes int
	chunkCount int
}

func (p *pacedResponse) RoundTrip(request *http.Request) (*http.Response, error) {
	p.request = request
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(p)}, nil
}

func (p *pacedResponse) Read([]byte) (int, error) {
	if p.chunkCount++; p.chunkCount > 100 {
		return 0, io.EOF
	}
	if syncutil.Sleep(p.request.Context(), time.Second, nil) != nil {
		return 0, errStalled
	}
	return p.chunkBytes, nil
}

func TestResponseBelowTheMinimumRateIsCutOff(t *testing.T) {
	for chunkBytes, expected := range map[int]error{minResponseBytesPerSecond: nil, minResponseBytesPerSecond * 3 / 4: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			transport := &meteredTransport{base: &pacedResponse{chunkBytes: chunkBytes}, byteCount: prometheus.NewCounter(prometheus.CounterOpts{})}
			response, err := (&http.Client{Transport: transport}).Get("https://host.test")
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if _, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, chunkBytes)); !errors.Is(err, expected) {
				t.Errorf("at %d bytes/s, error = %v, expected %v", chunkBytes, err, expected)
			}
		})
	}
}
