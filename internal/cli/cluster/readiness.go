package cluster

import (
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
)

const (
	probeTimeout  = 2 * time.Second
	probeInterval = 50 * time.Millisecond
)

// ProbeReadiness asks one node's /readyz. It fails if the node is not ready.
func ProbeReadiness(ctx context.Context, client *http.Client, nodeURL string) (daemon.Readiness, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var readiness daemon.Readiness
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+"/readyz", nil)
	if err != nil {
		return readiness, err
	}
	response, err := client.Do(request)
	if err != nil {
		return readiness, err
	}
	if response.StatusCode != http.StatusOK {
		return readiness, xrpc.ReadError(response)
	}
	return readiness, xrpc.DecodeResponse(response, &readiness)
}
