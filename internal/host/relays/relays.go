// Package relays is the host's side of its relationship with relays: the event stream, crawl requests, and the
// operator's report of subscribers. Its types are safe for concurrent use.
package relays

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

// MethodListSubscribers is the administration query that returns a Report.
const MethodListSubscribers = "social.mumble.admin.listSubscribers"

const (
	requestTimeout = 2 * time.Second
	// crawlRenewalInterval is how often a relay that has accepted a crawl request gets another, in case it lost its state.
	crawlRenewalInterval = 5 * time.Minute
	// crawlCheckInterval replaces it for a relay that reports that it does not know the host.
	crawlCheckInterval = 3 * time.Second
)

// Service serves the stream and asks the configured relays to read it.
type Service struct {
	*backend.Backend
	relayURLs []string
	server    *stream.Server
}

// Register adds the package's routes. checkCursor receives the cursor of each subscription.
func Register(b *backend.Backend, relayURLs []string, checkCursor func(context.Context, int64)) *Service {
	// Store.Ready fails until a recovery has read the relays' cursors, which a subscription could reset.
	server := stream.NewServer(b.Node, stream.Config{Log: b.Store.Group.Events(), Ready: b.Store.Ready, Barrier: b.Store.WaitUntilCurrent})
	s := &Service{Backend: b, relayURLs: relayURLs, server: server}
	b.Router.Query(stream.NSID, func(w http.ResponseWriter, r *http.Request) error {
		if cursor, err := strconv.ParseInt(r.URL.Query().Get("cursor"), 10, 64); err == nil && b.Store.Ready() == nil {
			checkCursor(r.Context(), cursor)
		}
		return server.Serve(w, r)
	})
	b.Router.Query(MethodListSubscribers, b.RequireAdmin(s.listSubscribers))
	return s
}

// NewCrawlRequester returns a function that asks each relay to subscribe, unless it has recently agreed to, and still
// knows the host and its incarnation.
func (s *Service) NewCrawlRequester() func(context.Context) error {
	acceptedAt, checkedAt := make([]time.Time, len(s.relayURLs)), make([]time.Time, len(s.relayURLs))
	return func(ctx context.Context) error {
		incarnation, err := s.Store.ReadIncarnation()
		if err != nil {
			return err
		}
		return errors.Join(callRelays(ctx, s.Node, s.relayURLs, func(ctx context.Context, index int, relay xrpc.Client) error {
			if time.Since(acceptedAt[index]) < crawlRenewalInterval {
				if time.Since(checkedAt[index]) < crawlCheckInterval {
					return nil
				}
				checkedAt[index] = time.Now()
				status, err := fetchStatus(ctx, relay, s.PublicURL, 0)
				isMumble := status.ExchangeCount != 0
				if err != nil || status.Status != StatusUnknown && (!isMumble || status.Incarnation.Number >= incarnation) {
					return nil // The renewal reports a failure.
				}
			}
			input := struct {
				Hostname    string  `json:"hostname"`
				Incarnation ids.TID `json:"incarnation,omitzero"`
			}{formatCrawlName(s.PublicURL), incarnation}
			err := relay.Procedure(ctx, "com.atproto.sync.requestCrawl", input, nil)
			if err == nil || xrpc.HasErrorName(err, "HostBanned") {
				acceptedAt[index], checkedAt[index] = time.Now(), time.Now()
			}
			return err
		})...)
	}
}

// formatCrawlName returns the bare host name, as the protocol asks, unless a relay would derive another scheme from it.
func formatCrawlName(publicURL string) string {
	hostname := netclient.Hostname(publicURL)
	if derived, _ := netclient.NormalizeURL(hostname); derived != publicURL {
		return publicURL
	}
	return hostname
}

// Report says who reads this member's stream, and how far the configured relays have processed it.
type Report struct {
	LastSeq     int64               `json:"lastSeq"`
	Subscribers []stream.Subscriber `json:"subscribers"`
	Relays      []Status            `json:"relays"`
}

func (s *Service) listSubscribers(w http.ResponseWriter, r *http.Request) error {
	report := Report{Relays: FetchStatuses(r.Context(), s.Node, s.relayURLs, nil), Subscribers: s.server.ListSubscribers()}
	report.LastSeq = s.Store.Group.Events().LastSeq()
	return xrpc.WriteJSON(w, report)
}
