package hostclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// constantRateResponse reports bytesPerSecond bytes each second, up to remainingBytes. It does not write to the buffer.
type constantRateResponse struct {
	ctx                            context.Context
	bytesPerSecond, remainingBytes int64
}

func (c *constantRateResponse) RoundTrip(request *http.Request) (*http.Response, error) {
	c.ctx = request.Context()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(c)}, nil
}

func (c *constantRateResponse) Read([]byte) (int, error) {
	if c.remainingBytes == 0 {
		return 0, io.EOF
	}
	time.Sleep(time.Second)
	if err := context.Cause(c.ctx); err != nil {
		return 0, err
	}
	count := min(c.bytesPerSecond, c.remainingBytes)
	c.remainingBytes -= count
	return int(count), nil
}

func TestMinimumRateOfLargestExport(t *testing.T) {
	const exportBytes, minimumRate = 16 << 30, 16 << 10
	for bytesPerSecond, expected := range map[int64]error{minimumRate: nil, minimumRate - 1: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			base := &constantRateResponse{bytesPerSecond: bytesPerSecond, remainingBytes: exportBytes}
			transport := &Transport{base: base, ByteCount: prometheus.NewCounter(prometheus.CounterOpts{})}
			response, err := (&http.Client{Transport: transport}).Get("https://host.test")
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			byteCount, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, minimumRate))
			if !errors.Is(err, expected) || (byteCount == exportBytes) != (expected == nil) {
				t.Errorf("at %d bytes/s: read %d bytes, error = %v, expected %v", bytesPerSecond, byteCount, err, expected)
			}
		})
	}
}
