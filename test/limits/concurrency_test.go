//go:build linux

package limits

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// checkConcurrency holds limit requests open, and expects one more to be refused. Once they have
// been closed, it expects a request to be admitted again.
func checkConcurrency(t *testing.T, name string, limit, admittedStatus int, open func(*testing.T) *http.Response) {
	t.Run(name, func(t *testing.T) {
		t.Run("held", func(t *testing.T) {
			for index := range limit {
				if response := open(t); response.StatusCode != admittedStatus {
					t.Fatalf("request %d: status = %d, expected %d", index+1, response.StatusCode, admittedStatus)
				}
			}
			if response := open(t); response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
				t.Errorf("request %d: status = %d and headers = %v, expected 503 with Retry-After", limit+1, response.StatusCode, response.Header)
			}
		})
		daemontest.WaitUntil(t, "a request is admitted again", func() error {
			if response := open(t); response.StatusCode != admittedStatus {
				return fmt.Errorf("status = %d", response.StatusCode)
			}
			return nil
		})
	})
}

func TestConcurrentRequestLimits(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, nsid string
		limit      int
		bodyBytes  int64
	}{
		{"writes", "com.atproto.repo.createRecord", 4096, 100},
		{"large writes", "com.atproto.repo.applyWrites", 32, 4 << 20},
		{"imports", "com.atproto.repo.importRepo", 8, 100},
		{"blob uploads", "com.atproto.repo.uploadBlob", 128, 100},
		{"exports", "social.mumble.sync.getRepos", 512, 100},
		{"proxied requests", "app.bsky.example.unknown", 8192, 100},
	} {
		// A host releases a closed request at an unknown time, so each limit gets its own.
		t.Run(test.name, func(t *testing.T) {
			n := startNetwork(t, 1)
			alice := n.createAccount("alice")
			if test.name == "imports" {
				n.check(n.call(alice.client, "com.atproto.server.deactivateAccount", object{}))
			}
			checkConcurrency(t, "host", test.limit, http.StatusContinue, func(t *testing.T) *http.Response {
				return announceBody(t, alice.client, test.nsid, test.bodyBytes)
			})
		})
	}
}

// Each response exceeds the socket buffers and is not read, so its handler keeps running after status 200.
func TestConcurrentDownloadLimits(t *testing.T) {
	t.Parallel()
	const blobBytes = 8 << 20
	n := startNetwork(t, 0)
	alice := n.createAccount("alice")
	n.check(n.createRecord(alice, testCollection, "", object{"file": n.uploadImage(alice, blobBytes)}))
	blobCID := cid.FromRawDigest(sha256.Sum256(make([]byte, blobBytes)))
	checkDownloads := func(nsid string, limit int, params url.Values) {
		params.Set("did", alice.DID)
		checkConcurrency(t, nsid, limit, http.StatusOK, func(t *testing.T) *http.Response {
			return sendHead(t, n.host, http.MethodGet, xrpc.PathPrefix+nsid+"?"+params.Encode(), "")
		})
	}
	checkDownloads("com.atproto.sync.getBlob", 1024, url.Values{"cid": {blobCID.String()}})
	checkDownloads("com.atproto.sync.getBlocks", 16, url.Values{"cids": n.createLargeRecords(alice, 5)})
}

func TestSubscriberLimits(t *testing.T) {
	t.Parallel()
	const handshake = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	n := startNetwork(t, 0)
	for path, client := range map[string]xrpc.Client{"/xrpc/com.atproto.sync.subscribeRepos": n.relay, "/export/stream": n.directory} {
		checkConcurrency(t, path, 1024, http.StatusSwitchingProtocols, func(t *testing.T) *http.Response {
			return sendHead(t, client, http.MethodGet, path, handshake)
		})
	}
}
