package replication_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func TestUnreadBodiesDelayNoOtherForwardedRequest(t *testing.T) {
	t.Parallel()
	const heldCount = 40
	gate := &requestGate{permits: semaphore.NewWeighted(0)}
	_, followers := replicationtest.Start(t, "test", 3, gate.openService).WaitForLeader()
	ctx, cancel := activetime.WithTimeout(t.Context(), daemontest.Timeout)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	for index := range heldCount {
		requests.Go(func() { _ = followers[0].Client().Procedure(ctx, "test.heldAppend", strings.Repeat("a", 256<<10), nil) })
		waitForCount(t, "the request reaches the leader", &gate.arrivedCount, index+1)
	}
	requireNoError(t, followers[0].Client().Procedure(ctx, "test.append", "a="+strings.Repeat("a", 100_000), nil))
}

func TestWithheldBodyOccupiesNothingOnTheLeader(t *testing.T) {
	t.Parallel()
	gate := &requestGate{permits: semaphore.NewWeighted(0)}
	gate.isOpen.Store(true)
	_, followers := replicationtest.Start(t, "test", 3, gate.openService).WaitForLeader()
	for _, framing := range []string{"Content-Length: 100", "Transfer-Encoding: chunked"} {
		conn, err := net.Dial("tcp", netclient.Hostname(followers[0].URL))
		requireNoError(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST /xrpc/test.heldAppend HTTP/1.1\r\nHost: member.test\r\nExpect: 100-continue\r\n%s\r\n\r\n", framing)
		_, err = conn.Read(make([]byte, 100)) // The member now waits for the body.
		requireNoError(t, err)
	}
	if appendValue(t, followers[0], "a=1"); gate.arrivedCount.Load() != 0 {
		t.Errorf("%d requests without a body reached the leader", gate.arrivedCount.Load())
	}
}

func TestFollowerIgnoresAnOfferToUpgrade(t *testing.T) {
	t.Parallel()
	_, followers := replicationtest.Start(t, "test", 3, openWithDefaultLeaderTimeout).WaitForLeader()
	client := followers[0].Client()
	client.Header = http.Header{"Connection": {"Upgrade, HTTP2-Settings"}, "Upgrade": {"h2c"}, "Http2-Settings": {"AAMAAABk"}}
	requireNoError(t, client.Procedure(t.Context(), "test.append", "a=1", nil))
}

func TestLargeUploadIsSentAgainToTheNextLeader(t *testing.T) {
	t.Parallel()
	content := make([]byte, 12<<20)
	rand.Read(content)
	var hasRefused atomic.Bool
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		service, err := openWithDefaultLeaderTimeout(node, config)
		if err == nil {
			node.Router.Procedure("test.upload", service.ForwardToLeader(func(w http.ResponseWriter, r *http.Request) error {
				if !hasRefused.Swap(true) {
					_, _ = io.CopyN(io.Discard, r.Body, 10<<20)
					return replication.ErrNotLeader
				}
				digest := sha256.New()
				_, _ = io.Copy(digest, r.Body)
				return xrpc.WriteJSON(w, digest.Sum(nil))
			}))
		}
		return service, err
	})
	for _, member := range cluster.Members {
		hasRefused.Store(false)
		response, err := member.Client().Send(t.Context(), xrpc.Request{Method: http.MethodPost, NSID: "test.upload", Body: bytes.NewReader(content)})
		requireNoError(t, err)
		var digest []byte
		if requireNoError(t, xrpc.DecodeResponse(response, &digest)); [sha256.Size]byte(digest) != sha256.Sum256(content) {
			t.Errorf("the second attempt through %s had another body", member.URL)
		}
	}
}
