// Package relays is the host's side of its relationship with relays: the event stream, crawl
// requests, the operator's report of subscribers, and recovery after a start from an old disk.
// A Service is safe for concurrent use.
package relays

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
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
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/stream"
)

// MethodListSubscribers is the administration query that returns a Report.
const MethodListSubscribers = "social.mumble.admin.listSubscribers"

const (
	sealPageSize = 200
	// maxSealPageBytes holds hostapi.MaxSealBatchSize seals of format 3, whose relays request no second page of dids.
	maxSealPageBytes = 4 << 20
	requestTimeout   = 2 * time.Second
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
	// unreturnedMutex serializes updateUnreturnedSeqs.
	unreturnedMutex sync.Mutex
	// lateSubscriptions belongs to the task that calls CheckUnconfirmedRelays.
	lateSubscriptions subscriptionTracker
	// recoveryError is why the latest attempt of Recover did not finish.
	recoveryError atomic.Pointer[error]
	// incompleteDiskCheck is nil unless a relay has yet to respond to hasLaterRelay or repeatDiskCheck.
	incompleteDiskCheck atomic.Pointer[diskCheck]
}

// Register adds the package's routes.
func Register(b *backend.Backend, relayURLs []string) *Service {
	s := &Service{Backend: b, relayURLs: relayURLs, sealLogging: rate.Sometimes{Interval: time.Minute}}
	s.lateSubscriptions.observed = make(map[string]observedSeq)
	s.forkCount = promauto.With(b.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "host_forks_total", Help: "Repositories found to have been written on an old disk that lacked a relay's commits.",
	})
	// Store.Ready fails until recovery has read the relays' cursors, which a subscription could reset.
	s.server = stream.NewServer(b.Node, stream.Config{Log: b.Store.Group.Events(), Ready: b.Store.Ready, Barrier: b.Store.WaitUntilCurrent})
	b.Store.Group.SetDiskCheck(s.hasLaterRelay)
	s.reportCursor = b.Store.ServeWrite(s.recordLostCursor)
	b.Router.HandleFunc("GET "+lostCursorPath, s.reportCursor)
	b.Router.Query(stream.NSID, s.serveStream)
	b.Router.Query(hostapi.MethodListSeals, b.ScheduleRead(s.listSeals))
	b.Router.Query(MethodListSubscribers, b.RequireAdmin(s.listSubscribers))
	return s
}

// listSeals lets a relay copy the seals whose events it has missed.
func (s *Service) listSeals(w http.ResponseWriter, r *http.Request) error {
	page, byteCount := hostapi.SealList{Seals: []hostapi.ListedSeal{}}, 0
	acceptsLarge := r.URL.Query().Get("large") == "true"
	err := s.visitSelectedSeals(r.URL.Query(), func(seal *state.Seal) error {
		if len(page.Seals) == sealPageSize || byteCount >= maxSealPageBytes {
			page.Cursor = string(page.Seals[len(page.Seals)-1].DID)
			return store.ErrStopScan
		}
		if !acceptsLarge {
			seal = cmp.Or(seal.DeriveSmallSeal(), seal)
		}
		encrypted, err := s.Store.GetSecrets().EncryptSeal(seal)
		page.Seals, byteCount = append(page.Seals, hostapi.ListedSeal{DID: seal.Account.DID, Seal: encrypted}), byteCount+len(encrypted)
		return err
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, page)
}

// visitSelectedSeals is Store.VisitSeals for the parameters cursor and dids.
func (s *Service) visitSelectedSeals(query url.Values, visit func(*state.Seal) error) error {
	if !query.Has("dids") {
		return s.Store.VisitSeals(query.Get("cursor"), visit)
	}
	if len(query["dids"]) > hostapi.MaxSealBatchSize {
		return xrpc.InvalidRequest("dids has %d items; the limit is %d", len(query["dids"]), hostapi.MaxSealBatchSize)
	}
	for _, text := range slices.Sorted(slices.Values(query["dids"])) {
		did, err := ids.ParseDID(text)
		if err != nil {
			return xrpc.InvalidRequest("dids: %v", err)
		}
		predecessor := append([]byte(text), 0xff) // No other DID sorts between it and did.
		predecessor[len(text)-1]--
		var visitErr error
		err = s.Store.VisitSeals(max(string(predecessor), query.Get("cursor")), func(seal *state.Seal) error {
			if seal.Account.DID == did {
				visitErr = visit(seal)
			}
			return store.ErrStopScan
		})
		if visitErr == store.ErrStopScan {
			return err
		}
		if err != nil || visitErr != nil {
			return errors.Join(err, visitErr)
		}
	}
	return nil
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
				if status, _ := s.fetchStatus(ctx, relay, nil); status.Status != statusUnknown { // The renewal reports a failure.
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
	PendingBytes int64 `json:"pendingBytes,omitempty"`
	// PendingSeq is the last seq of the oldest batch of those that it has not verified.
	PendingSeq int64 `json:"pendingSeq,omitempty"`
	// ExchangeCount is the number of subscriptions and requests to this host that a Mumble relay's process has begun.
	ExchangeCount int64 `json:"exchangeCount,omitempty"`
	// SubscribedSeq is the highest cursor that it has subscribed with.
	SubscribedSeq int64 `json:"subscribedSeq,omitempty"`
	// InitialSeq is the highest seq that it had received before its process started, or nil if that is unknown.
	InitialSeq *int64 `json:"initialSeq,omitempty"`
	// PendingRev is the highest revision that it has fetched and not verified yet.
	PendingRev ids.TID `json:"pendingRev,omitzero"`
	Error      string  `json:"error,omitempty"`
}

// statusUnknown is the Status of a relay that does not crawl the host.
const statusUnknown = "unknown"

// fetchDrainedStatus has a Mumble relay first finish the exchanges that may be with a former process of this host: those
// that it had begun at the first call, which sets drainCount. Waiting for later ones, which this process holds, need never end.
func (s *Service) fetchDrainedStatus(ctx context.Context, relay xrpc.Client, drainCount *int64) (RelayStatus, error) {
	status, err := s.fetchStatus(ctx, relay, nil)
	if err != nil || status.ExchangeCount == 0 {
		return status, err
	}
	if *drainCount == 0 || status.ExchangeCount < *drainCount { // A relay that has restarted counts from 1 again.
		*drainCount = status.ExchangeCount
	}
	return s.fetchStatus(ctx, relay, drainCount)
}

func (s *Service) fetchStatus(ctx context.Context, relay xrpc.Client, drainCount *int64) (RelayStatus, error) {
	var output struct {
		Hostname string `json:"hostname"`
		RelayStatus
	}
	params := url.Values{"hostname": {netclient.Hostname(s.PublicURL)}}
	if drainCount != nil {
		params.Set("drain", strconv.FormatInt(*drainCount, 10))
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

// fetchStatuses drains the relays if drainCounts, which has an element for each, is not nil.
func (s *Service) fetchStatuses(ctx context.Context, drainCounts []int64) []RelayStatus {
	statuses := make([]RelayStatus, len(s.relayURLs))
	results := s.callRelays(ctx, func(ctx context.Context, index int, relay xrpc.Client) (err error) {
		if drainCounts == nil {
			statuses[index], err = s.fetchStatus(ctx, relay, nil)
		} else {
			statuses[index], err = s.fetchDrainedStatus(ctx, relay, &drainCounts[index])
		}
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
	report := Report{Relays: s.fetchStatuses(r.Context(), nil), Subscribers: s.server.ListSubscribers()}
	report.LastSeq = s.Store.Group.Events().LastSeq()
	return xrpc.WriteJSON(w, report)
}
