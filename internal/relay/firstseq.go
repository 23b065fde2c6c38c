package relay

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/store"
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

// confirmFirstSeq waits for the directory's time if the log was created without it. It must precede the first Submit.
func (s *storage) confirmFirstSeq(ctx context.Context, node *daemon.Node, directoryURL string) error {
	if _, isProvisional, err := store.Get(s.db, []byte(provisionalSeqKey)); !isProvisional {
		return err
	}
	for {
		startTime, isFinal := readStartTime(ctx, node, directoryURL)
		if isFinal {
			if clockSeq := computeClockSeq(node.PublicURL, startTime); startTime.After(node.Now()) && clockSeq > s.nextSeq {
				if err := s.setNextSeq(clockSeq); err != nil {
					return err
				}
			}
			return s.db.Delete([]byte(provisionalSeqKey), pebble.Sync)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(directoryTimeRetryDelay):
		}
	}
}
