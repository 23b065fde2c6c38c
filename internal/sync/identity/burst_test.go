package identity_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// countLines makes the proxy count the entries of its responses, each of which it delays.
func countLines(proxy *directoryProxy, delay time.Duration) *atomic.Int64 {
	lineCount := new(atomic.Int64)
	proxy.setInterceptor(func(_ *http.Request, response *httptest.ResponseRecorder) {
		// Not counted: the entry that every read repeats.
		lineCount.Add(int64(bytes.Count(response.Body.Bytes(), []byte("\n"))))
		time.Sleep(delay)
	})
	return lineCount
}

func TestBurstIsDownloadedAboutOnceAndOnlyForOwnSlots(t *testing.T) {
	const accountCount = 10_000
	directory := identitytest.Start(t)
	directoryProxy := startProxy(t, directory.URL)
	gateway := identitytest.StartReplica(t, identity.Config{DirectoryURL: directoryProxy.URL, Slots: ids.SlotRange{First: 0, Last: 511}})
	gateway.Service.ServeGateway(gateway.Node.Router)
	gatewayProxy, slots := startProxy(t, gateway.URL), ids.SlotRange{First: 512, Last: 639}
	partition := identitytest.StartReplica(t, identity.Config{DirectoryURL: directoryProxy.URL, GatewayURL: gatewayProxy.URL, Slots: slots})
	directoryLines, gatewayLines := countLines(directoryProxy, 100*time.Millisecond), countLines(gatewayProxy, 0)

	ctx, cancel := context.WithCancel(t.Context())
	var barriers sync.WaitGroup
	barriers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			partition.Service.StartBarrier()
			// Reads still overlap until the first large page has arrived, so the start is not counted.
			if partition.Service.Seq() < accountCount/2 {
				directoryLines.Store(0)
				gatewayLines.Store(0)
			}
		}
	})
	dids := identitytest.CreatePopulation(t, directory.URL, firstHost, accountCount)
	waitForBarrier(t, partition.Service)
	cancel()
	barriers.Wait()

	for _, did := range dids {
		if _, found := partition.Service.Lookup(did); found != slots.Contains(did.Slot()) {
			t.Fatalf("Lookup(%s) found = %t in slot %d of a mirror of %s", did, found, did.Slot(), slots)
		}
	}
	// Overlapping reads would download each entry ten times.
	if count := directoryLines.Load(); count > 2*accountCount {
		t.Errorf("the directory sent %d entries for %d operations", count, accountCount)
	}
	if count := gatewayLines.Load(); count > accountCount/2 {
		t.Errorf("the gateway sent %d entries for %d operations, of which an eighth are in the caller's slots", count, accountCount)
	}
}
