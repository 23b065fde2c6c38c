package relay

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	directoryTimeTimeout    = 5 * time.Second
	directoryTimeRetryDelay = 100 * time.Millisecond
	// maxDirectoryTimeLead keeps a wrong date from using up the sequence numbers.
	maxDirectoryTimeLead = 50 * 365 * 24 * time.Hour
)

// computeClockSeq returns a sequence number above all that the relay used before now, even on a lost disk, because it
// publishes fewer than a million events per second. The offset gives each relay a range of its own, so that it does
// not take another relay's cursor for one of its own. The result is below firehose.MaxSeq until the year 2112.
func computeClockSeq(publicURL string, now time.Time) int64 {
	const offsetBits = 52
	digest := sha256.Sum256([]byte(publicURL))
	return now.UnixMicro() + int64(binary.BigEndian.Uint64(digest[:])>>(64-offsetBits))
}

// readStartTime returns the time at which the sequence numbers of an empty relay start. Such a relay cannot compare its
// clock with its previous start, so it takes the directory's if that is later. isFinal is false without a response.
func readStartTime(ctx context.Context, node *daemon.Node, directoryURL string) (startTime time.Time, isFinal bool) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, directoryURL+xrpc.PathPrefix+"_health", nil)
	if err != nil || directoryURL == "" {
		return node.Now(), true
	}
	response, err := node.Network.HTTP().Do(request)
	if err != nil {
		return node.Now(), false
	}
	defer response.Body.Close()
	now := node.Now()
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && date.After(now) && date.Sub(now) < maxDirectoryTimeLead {
		return date, true
	}
	return now, true
}

// selectClockSeq returns the result of computeClockSeq for a session's start. An empty relay waits for the directory's time.
func (s *session) selectClockSeq(ctx context.Context) (int64, error) {
	startTime := s.node.Now()
	for isFinal := !s.storage.isEmpty(); !isFinal; {
		if startTime, isFinal = readStartTime(ctx, s.node, s.config.DirectoryURL); !isFinal && syncutil.Sleep(ctx, directoryTimeRetryDelay, nil) != nil {
			return 0, ctx.Err()
		}
	}
	return computeClockSeq(s.node.PublicURL, startTime), nil
}
