package directory

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// A single member cannot tell a clock that is ahead from a long outage, so it asks its configured relays. It refuses
// operations rather than adopt their time, with which a relay could shorten a recovery window.

const (
	// maxUnconfirmedClockLead is how far a timestamp may exceed both the last entry's and the relays' clocks.
	maxUnconfirmedClockLead = time.Hour
	relayClockTimeout       = 2 * time.Second
)

// checkClockWithRelays fails if some relays answer with a possible time, and all of those are far behind nowMs.
func (d *Directory) checkClockWithRelays(ctx context.Context, nowMs int64) error {
	if d.isClockConfirmed.Load() || len(d.config.RelayURLs) == 0 {
		return nil
	}
	head, err := state{d.Reader()}.getHead()
	minMs := nowMs - maxUnconfirmedClockLead.Milliseconds()
	if err != nil || head.Seq == 0 || head.CreatedAtMs >= minMs || d.CountMembers() > 1 {
		return err
	}
	clocksMs := make([]int64, len(d.config.RelayURLs))
	var requests sync.WaitGroup
	for index, url := range d.config.RelayURLs {
		requests.Go(func() { clocksMs[index] = d.fetchRelayClock(ctx, url) })
	}
	requests.Wait()
	switch latestMs := slices.Max(clocksMs); {
	case latestMs >= minMs:
		d.isClockConfirmed.Store(true) // This process ignores later steps.
	case latestMs >= head.CreatedAtMs-maxClockStep.Milliseconds():
		lead := (time.Duration(nowMs-latestMs) * time.Millisecond).Round(time.Minute)
		return xrpc.Unavailable("the directory's clock is %v ahead of its relays'; correct theirs, or correct its own and restart it", lead)
	}
	return ctx.Err()
}

// fetchRelayClock returns the relay's Unix time in milliseconds, or 0.
func (d *Directory) fetchRelayClock(ctx context.Context, url string) int64 {
	ctx, cancel := context.WithTimeout(ctx, relayClockTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+xrpc.PathPrefix+"_health", nil)
	if err != nil {
		return 0
	}
	response, err := d.node.Network.DirectHTTP().Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return 0
	}
	return date.UnixMilli()
}
