package relay

import (
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
)

const (
	directoryTimeTimeout = 5 * time.Second
	// maxDirectoryTimeLead keeps a wrong date from using up the sequence numbers.
	maxDirectoryTimeLead = 100 * 365 * 24 * time.Hour
)

// readStartTime returns the time at which the sequence numbers of an empty relay start. Such a relay cannot compare its
// clock with its previous start, so it takes the directory's if that is later.
func readStartTime(node *daemon.Node, directoryURL string) time.Time {
	ctx, cancel := context.WithTimeout(context.Background(), directoryTimeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, directoryURL+xrpc.PathPrefix+"_health", nil)
	if err != nil || directoryURL == "" {
		return node.Now()
	}
	response, err := node.Network.HTTP().Do(request)
	if err != nil {
		return node.Now()
	}
	defer response.Body.Close()
	now := node.Now()
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && date.After(now) && date.Sub(now) < maxDirectoryTimeLead {
		return date
	}
	return now
}
