package hostclient

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/syncutil"
)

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
			transport := &Transport{base: &pacedResponse{chunkBytes: chunkBytes}, ByteCount: prometheus.NewCounter(prometheus.CounterOpts{})}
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
