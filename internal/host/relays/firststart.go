package relays

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// waitUntilKnownNew returns once no relay has read events of a host at this URL. A host that has lost its disk would
// otherwise deny its accounts, and give their handles to others. timeout, if positive, ends the wait for silent relays.
func (s *Service) waitUntilKnownNew(ctx context.Context, timeout time.Duration) error {
	defer s.recoveryError.Store(nil)
	hasEvents := make([]bool, len(s.relayURLs))
	checkRelay := func(ctx context.Context, index int, relay xrpc.Client) error {
		status, err := s.fetchStatus(ctx, relay, nil)
		if err == nil {
			hasEvents[index] = status.Seq > 0
		}
		if hasEvents[index] {
			return errors.New("it has events of this host, whose data directory is empty; restore a backup, or, giving up every account, start once without --relay")
		}
		if err != nil && !isStatusUnsupported(err) {
			return fmt.Errorf("it has not confirmed that this host is new: %w", err)
		}
		return nil
	}
	attempts, logging := rate.NewLimiter(rate.Every(retryInterval), 1), rate.Sometimes{Interval: 10 * time.Second}
	for startedAt := time.Now(); attempts.Wait(ctx) == nil; {
		err := errors.Join(s.callRelays(ctx, checkRelay)...)
		if err == nil || timeout > 0 && time.Since(startedAt) > timeout && !slices.Contains(hasEvents, true) {
			break
		}
		if s.recoveryError.Store(&err); time.Since(startedAt) > requestTimeout { // A new network starts its relays at the same time.
			logging.Do(func() {
				s.Logger.Warn("this host's data directory is empty, and it waits for its relays", "error", err)
			})
		}
	}
	return ctx.Err()
}

// isStatusUnsupported reports whether err is from a relay that lacks getHostStatus, or cannot crawl this host name.
func isStatusUnsupported(err error) bool {
	refusal, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && slices.Contains([]int{http.StatusBadRequest, http.StatusNotFound, http.StatusNotImplemented}, refusal.Status)
}
