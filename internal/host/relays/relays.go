// Package relays is the host's side of its relationship with relays: the event stream, crawl
// requests, the operator's report of subscribers, and recovery after a start from an old disk.
// A Service is safe for concurrent use.
package relays

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

// MethodListSubscribers is the administration query that returns a Report.
const MethodListSubscribers = "social.mumble.admin.listSubscribers"

const (
	sealPageSize   = 200
	requestTimeout = 2 * time.Second
	// crawlRenewalInterval is how often a relay that has accepted a crawl request gets another, in case it lost its state.
	crawlRenewalInterval = 5 * time.Minute
	// crawlCheckInterval replaces it for a relay that reports that it does not know the host.
	crawlCheckInterval = 3 * time.Second
)

// Service serves the stream and talks to the configured relays.
type Service struct {
	*backend.Backend
	relayURLs []string
	server    *stream.Server
	forkCount prometheus.Counter
	// reportCursor runs recordLostCursor on the leader.
	reportCursor xrpc.HandlerFunc
	sealLogging  rate.Sometimes
	// recoveryError is why the latest attempt of Recover did not finish.
	recoveryError atomic.Pointer[error]
}

// Register adds the package's routes.
func Register(b *backend.Backend, relayURLs []string) *Service {
	s := &Service{Backend: b, relayURLs: relayURLs, sealLogging: rate.Sometimes{Interval: time.Minute}}
	s.forkCount = promauto.With(b.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "host_forks_total", Help: "Repositories found to have been written on an old disk that lacked a relay's commits.",
	})
	// Store.Ready fails until recovery has read the relays' cursors, which a subscription could reset.
	s.server = stream.NewServer(b.Node, stream.Config{Log: b.Store.Group.Events(), Ready: b.Store.Ready, Barrier: b.Store.WaitUntilCurrent})
	s.reportCursor = b.Store.ServeWrite(s.recordLostCursor)
	b.Router.HandleFunc("GET "+lostCursorPath, s.reportCursor)
	b.Router.Query(stream.NSID, s.serveStream)
	b.Router.Query(hostapi.MethodListSeals, b.ScheduleRead(s.listSeals))
	b.Router.Query(MethodListSubscribers, b.RequireAdmin(s.listSubscribers))
	return s
}

// listSeals lets a relay copy the seals whose events it has missed.
func (s *Service) listSeals(w http.ResponseWriter, r *http.Request) error {
	seals, err := s.selectSeals(r.URL.Query())
	if err != nil {
		return err
	}
	page := hostapi.SealList{Seals: make([]hostapi.ListedSeal, len(seals))}
	for index, seal := range seals {
		page.Seals[index].DID = seal.Account.DID
		if page.Seals[index].Seal, err = s.Store.GetSecrets().EncryptSeal(seal); err != nil {
			return err
		}
	}
	if len(seals) == sealPageSize {
		page.Cursor = string(page.Seals[sealPageSize-1].DID)
	}
	return xrpc.WriteJSON(w, page)
}

func (s *Service) selectSeals(query url.Values) (seals []*state.Seal, err error) {
	if !query.Has("dids") {
		return s.Store.ListSeals(query.Get("cursor"), sealPageSize)
	}
	if len(query["dids"]) > hostapi.MaxSealBatchSize {
		return nil, xrpc.InvalidRequest("dids has %d items; the limit is %d", len(query["dids"]), hostapi.MaxSealBatchSize)
	}
	for _, text := range query["dids"] {
		did, err := ids.ParseDID(text)
		if err != nil {
			return nil, xrpc.InvalidRequest("dids: %v", err)
		}
		predecessor := append([]byte(text), 0xff) // No other DID sorts between it and did.
		predecessor[len(text)-1]--
		found, err := s.Store.ListSeals(string(predecessor), 1)
		if err != nil {
			return nil, err
		}
		if len(found) == 1 && found[0].Account.DID == did {
			seals = append(seals, found[0])
		}
	}
	return seals, nil
}

// NewCrawlRequester returns a function that asks each relay to subscribe, unless it has recently agreed to and still
// knows the host.
func (s *Service) NewCrawlRequester() func(context.Context) error {
	acceptedAt, checkedAt := make([]time.Time, len(s.relayURLs)), make([]time.Time, len(s.relayURLs))
	return func(ctx context.Context) error {
		return errors.Join(s.callRelays(ctx, func(ctx context.Context, index int, relay xrpc.Client) error {
			if time.Since(acceptedAt[index]) < crawlRenewalInterval {
				if time.Since(checkedAt[index]) < crawlCheckInterval {
					return nil
				}
				checkedAt[index] = time.Now()
				if status, _ := s.fetchStatus(ctx, relay, false); status.Status != statusUnknown { // The renewal reports a failure.
					return nil
				}
			}
			input := map[string]string{"hostname": formatCrawlName(s.PublicURL)}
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

// callRelays calls every relay at once, and returns each one's error.
func (s *Service) callRelays(ctx context.Context, call func(ctx context.Context, index int, relay xrpc.Client) error) []error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make([]error, len(s.relayURLs))
	var calls sync.WaitGroup
	for index, relayURL := range s.relayURLs {
		calls.Go(func() {
			if err := call(ctx, index, xrpc.Client{HTTP: s.Network.HTTP(), BaseURL: relayURL}); err != nil {
				results[index] = fmt.Errorf("relay %s: %w", relayURL, err)
			}
		})
	}
	calls.Wait()
	return results
}

// Report says who reads this member's stream, and how far the configured relays have processed it.
type Report struct {
	LastSeq     int64               `json:"lastSeq"`
	Subscribers []stream.Subscriber `json:"subscribers"`
	Relays      []RelayStatus       `json:"relays"`
}

// RelayStatus is a relay's answer to getHostStatus about this host, or the Error in its place.
type RelayStatus struct {
	URL    string `json:"url"`
	Status string `json:"status,omitempty"`
	Seq    int64  `json:"seq"`
	// PendingBytes is the size of the events that a Mumble relay has received and not stored yet.
	PendingBytes int64  `json:"pendingBytes,omitempty"`
	Error        string `json:"error,omitempty"`
}

// statusUnknown is the Status of a relay that does not crawl the host.
const statusUnknown = "unknown"

// fetchStatus with drains has a Mumble relay first finish its connections to this host, which must be refusing new ones.
func (s *Service) fetchStatus(ctx context.Context, relay xrpc.Client, drains bool) (RelayStatus, error) {
	var output struct {
		Hostname string `json:"hostname"`
		RelayStatus
	}
	params := url.Values{"hostname": {netclient.Hostname(s.PublicURL)}}
	if drains {
		params.Set("drain", "true")
	}
	err := relay.Query(ctx, "com.atproto.sync.getHostStatus", params, &output)
	if err == nil && output.Hostname == "" && output.RelayStatus == (RelayStatus{}) {
		return RelayStatus{}, errors.New("the response of getHostStatus describes no host")
	}
	if xrpc.HasErrorName(err, "HostNotFound") {
		return RelayStatus{Status: statusUnknown}, nil
	}
	return output.RelayStatus, err
}

func (s *Service) fetchStatuses(ctx context.Context, drains bool) []RelayStatus {
	statuses := make([]RelayStatus, len(s.relayURLs))
	results := s.callRelays(ctx, func(ctx context.Context, index int, relay xrpc.Client) (err error) {
		statuses[index], err = s.fetchStatus(ctx, relay, drains)
		return err
	})
	for index, err := range results {
		statuses[index].URL, statuses[index].Error = s.relayURLs[index], ""
		if err != nil {
			statuses[index].Error = err.Error()
		}
	}
	return statuses
}

func (s *Service) listSubscribers(w http.ResponseWriter, r *http.Request) error {
	report := Report{Relays: s.fetchStatuses(r.Context(), false), Subscribers: s.server.ListSubscribers()}
	report.LastSeq = s.Store.Group.Events().LastSeq()
	return xrpc.WriteJSON(w, report)
}
