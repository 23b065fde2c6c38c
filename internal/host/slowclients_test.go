package host_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// observedResponse calls onWrite when the handler writes to the client.
type observedResponse struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (w observedResponse) Write(data []byte) (int, error) {
	w.onWrite()
	return w.ResponseRecorder.Write(data)
}

func TestResponseIsSentAfterItsSnapshotIsReleased(t *testing.T) {
	f := newFixture(t)
	f.createItems(f.alice, 0, 1)
	database := f.host.Service.GetGroup().Reader().(*pebble.DB)
	did := string(f.alice.DID)
	for _, method := range []string{"repo.listRecords", "repo.getRecord", "sync.getRecord", "sync.listBlobs"} {
		target := xrpc.PathPrefix + "com.atproto." + method + "?repo=" + did + "&did=" + did + "&collection=" + testCollection + "&rkey=0000000"
		daemontest.WaitUntil(t, method+" holds no snapshot while it writes", func() (err error) { // Background tasks hold some briefly.
			response := observedResponse{httptest.NewRecorder(), func() {
				if count := database.Metrics().Snapshots.Count; count > 0 {
					err = fmt.Errorf("%d snapshots are open", count)
				}
			}}
			if f.host.Node.Router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil)); response.Code != http.StatusOK {
				t.Fatalf("%s: status %d", method, response.Code)
			}
			return err
		})
	}
}

func TestWithheldBodyHoldsNoLock(t *testing.T) {
	f := newFixture(t)
	rotateKey := sync.OnceFunc(func() {
		ctx, cancel := activetime.WithTimeout(t.Context(), daemontest.Timeout)
		defer cancel()
		f.check(f.alice.Client.Procedure(ctx, hostapi.MethodRotateSigningKey, nil, nil))
	})
	request := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+"com.atproto.identity.updateHandle", delayedBody{bytes.NewReader([]byte("{}")), rotateKey})
	request.Header.Set("Authorization", "Bearer "+f.alice.AccessToken)
	f.host.Node.Router.ServeHTTP(httptest.NewRecorder(), request)
}

func TestBlobListingEndsWithItsRequest(t *testing.T) {
	f := newFixture(t)
	f.referenceBlob(f.alice, "key", "text/plain", []byte("content"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	b := f.host.Service.GetBackend()
	if _, _, err := blobs.CountBlobs(ctx, b.Store.Group.Reader(), b.Store.GetRepo(f.alice.DID)); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected the end of the scan", err)
	}
}
