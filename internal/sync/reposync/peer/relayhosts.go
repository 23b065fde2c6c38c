package peer

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

// The directory does not name a host that has only did:web accounts. A view learns of it from its relays.

// hostListIntervals audit intervals separate two reads of a relay's hosts.
const hostListIntervals = 30

// runHostDiscovery keeps src.hostURLs current.
func (t *Table) runHostDiscovery(ctx context.Context, src *Source) error {
	for failureCount := 0; ; {
		hostURLs, ageSeconds, err := t.fetchRelayHosts(ctx, src.URL)
		hasAnswered := err == nil || hostapi.IsUnsupported(err)
		if err == nil {
			t.env.WithLock(func() { src.hostURLs, src.listingAgeSeconds = hostURLs, ageSeconds })
			accountCounts := t.env.Identities.CountAccountsByHost()
			t.env.WithLock(func() { t.addRelayedHosts(accountCounts) })
		}
		t.env.WithLock(func() {
			src.hasRequestedHosts, t.HasRelayHosts = true, t.HasRelayHosts || hasAnswered
		})
		delay := hostListIntervals * t.env.AuditInterval
		if failureCount++; hasAnswered {
			failureCount = 0
		} else {
			t.env.Logger.Debug("the relay does not list its hosts", "source", src.URL, "error", err)
			delay = syncutil.ComputeRetryDelay(failureCount, t.env.AuditInterval)
		}
		if err := syncutil.Sleep(ctx, delay, nil); err != nil {
			return err
		}
	}
}

// fetchRelayHosts returns the URLs of the hosts that have accounts at a relay, up to its share of half of the host table,
// and the age of its state. That is unlimited unless the relay states it.
func (t *Table) fetchRelayHosts(ctx context.Context, relayURL string) (_ map[string]bool, ageSeconds int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, hostclient.StallTimeout)
	defer cancel()
	relay, hostURLs := xrpc.Client{HTTP: t.env.Network.HTTP(), BaseURL: relayURL}, make(map[string]bool)
	for params := (url.Values{"limit": {"1000"}}); ; {
		var page struct {
			Cursor          string `json:"cursor"`
			StateAgeSeconds int64  `json:"stateAgeSeconds"`
			Hosts           []struct {
				Hostname     string `json:"hostname"`
				URL          string `json:"url"`
				Status       string `json:"status"`
				AccountCount *int64 `json:"accountCount"`
			} `json:"hosts"`
		}
		page.StateAgeSeconds = math.MaxInt64
		if err := relay.Query(ctx, "com.atproto.sync.listHosts", params, &page); err != nil {
			return nil, 0, err
		}
		for _, listed := range page.Hosts {
			hostURL := identity.NormalizeHostURL(cmp.Or(listed.URL, listed.Hostname))
			if hostURL == "" || listed.Status == "banned" || listed.AccountCount != nil && *listed.AccountCount == 0 {
				continue
			}
			if hostURLs[hostURL] = true; len(hostURLs) >= t.maxHosts/2/len(t.env.Relays) {
				return hostURLs, page.StateAgeSeconds, nil
			}
		}
		if page.Cursor == "" || page.Cursor == params.Get("cursor") {
			return hostURLs, page.StateAgeSeconds, nil
		}
		params.Set("cursor", page.Cursor)
	}
}

// mayHaveWebAccounts reports whether a host must be audited even if no known identity names it.
func (t *Table) mayHaveWebAccounts(hostURL string) bool {
	return t.unindexedHosts[hostURL] || t.isRelayed(hostURL)
}

// IsListedByRelay reports whether a relay has accounts of the host. A standard relay does not say which hosts lack TLS.
func (t *Table) IsListedByRelay(hostURL string) bool {
	return t.isRelayed(hostURL) || t.isRelayed("https://"+netclient.Hostname(hostURL))
}

// HasRelayListing reports whether some relay implements listHosts, and has answered from a state of at least minAge.
func (t *Table) HasRelayListing(minAge time.Duration) bool {
	for src := range t.ListStreams(nil) {
		if src.hostURLs != nil && max(0, src.listingAgeSeconds) >= int64(minAge.Seconds()) {
			return true
		}
	}
	return false
}

func (t *Table) isRelayed(hostURL string) bool {
	for src := range t.ListStreams(nil) {
		if src.hostURLs[hostURL] {
			return true
		}
	}
	return false
}

func (t *Table) addRelayedHosts(accountCounts map[string]int64) {
	for src := range t.ListStreams(nil) {
		for hostURL := range src.hostURLs {
			// A standard relay does not say which hosts lack TLS.
			plainURL := "http://" + netclient.Hostname(hostURL)
			if accountCounts[hostURL] == 0 && accountCounts[plainURL] == 0 || t.IsDormant(hostURL) {
				t.FindHost(hostURL)
			} else if t.IsDormant(plainURL) {
				t.FindHost(plainURL)
			}
		}
	}
}

// IsDiscoveringHosts reports whether a relay has neither listed its hosts nor failed to.
func (t *Table) IsDiscoveringHosts() bool {
	for src := range t.ListStreams(nil) {
		if !src.hasRequestedHosts {
			return true
		}
	}
	return false
}
