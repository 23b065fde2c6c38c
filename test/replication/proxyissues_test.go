package replication_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueProxySendsARetryToTheMemberThatHangsOnWrites(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	const maxWriteCount = 400 // The members are random. The probability of no two successive hangs is below 1e-15.
	cancelFuncs := make(chan context.CancelFunc, 1)
	var nodes []cluster.Node
	for index := range 3 {
		node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPost {
				return
			}
			_, _ = io.Copy(io.Discard, request.Body) // The server detects a disconnection only after the body.
			if cancel := <-cancelFuncs; index == 0 {
				cancel() // This stands in for the client's timeout.
				<-request.Context().Done()
			}
		}))
		t.Cleanup(node.Close)
		nodes = append(nodes, cluster.Node{Role: cluster.RoleHost, URL: strings.Replace(node.URL, "127.0.0.1", "localhost", 1)})
	}
	proxy, isRetry := startProxy(t, nodes), false
	for range maxWriteCount {
		ctx, cancel := context.WithCancel(t.Context())
		cancelFuncs <- cancel
		err := proxy.Procedure(ctx, "com.atproto.repo.createRecord", "post", nil)
		hasHung := ctx.Err() != nil
		if cancel(); !hasHung {
			requireNoError(t, err)
		} else if isRetry {
			knownissue.ExpectFailure(t, errors.New("a write and its retry both reached the member that hangs on writes"))
		}
		isRetry = hasHung
	}
	knownissue.ExpectFailure(t, nil)
}
