package directoryclient

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

// partitionedDirectory never responds to a request that began before isHealed was set.
type partitionedDirectory struct{ isHealed atomic.Bool }

func (d *partitionedDirectory) RoundTrip(r *http.Request) (*http.Response, error) {
	if !d.isHealed.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(strings.NewReader(`{"dids":[],"seq":1}`))}, nil
}

func TestUpdateRightAfterAPartitionFromTheDirectoryIsChecked(t *testing.T) {
	const did ids.DID = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	for _, writeCount := range []int{1, 15, 25, 150} {
		synctest.Test(t, func(t *testing.T) {
			directory, c := new(partitionedDirectory), new(Client)
			c.Directory = plc.Client{HTTP: &http.Client{Transport: directory}, BaseURL: "http://directory.test"}
			c.lease.hasCursor, c.lease.updatedAt = true, map[ids.DID]time.Time{did: time.Now()}
			expectCheck := func(expected bool, maxWait time.Duration) {
				t.Helper()
				start := time.Now()
				if actual, err := c.hasUncheckedUpdate(t.Context(), did); actual != expected || err != nil || time.Since(start) > maxWait {
					t.Errorf("writeCount=%d: hasUncheckedUpdate = %t, %v after %v, expected %t within %v", writeCount, actual, err, time.Since(start), expected, maxWait)
				}
			}
			expectCheck(false, time.Second)
			expectCheck(false, 200*time.Millisecond)
			for range writeCount {
				time.Sleep(11 * time.Millisecond)
				expectCheck(false, 0)
			}
			directory.isHealed.Store(true)
			time.Sleep(plc.MoveDelay)
			expectCheck(true, 0)
			time.Sleep(leaseRenewalTimeout) // Ends the last renewal.
		})
	}
}
