package relay

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"sort"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync"
)

// Administration methods.
const (
	MethodUpdateHost      = "social.mumble.relay.updateHost"
	MethodListSubscribers = "social.mumble.relay.listSubscribers"
)

const (
	maxInputBytes    = 4 << 10
	hostCheckTimeout = 5 * time.Second
	// drainTimeout is how long getHostStatus waits with the parameter drain, which a recovering host sends.
	drainTimeout = 1500 * time.Millisecond
)

// HostStatus is an element of listHosts and the output of getHostStatus.
// All but Hostname, Seq, AccountCount and Status are extensions.
type HostStatus struct {
	Hostname     string `json:"hostname"`
	URL          string `json:"url,omitempty"`
	Seq          int64  `json:"seq"`
	AccountCount int64  `json:"accountCount"`
	Status       string `json:"status"` // active, offline, throttled or banned.
	AccountLimit int64  `json:"accountLimit,omitempty"`
	Reason       string `json:"reason,omitempty"`
	// HostQuota limits the rate of the host's commits.
	HostQuota hostpolicy.ByteQuota `json:"hostQuota,omitzero"`
	// PendingBytes is the size of the events up to Seq that the stored heads do not reflect yet. A restored host waits for 0.
	PendingBytes int `json:"pendingBytes,omitempty"`
	// PendingSeq is reposync.SourceStatus.PendingSeq.
	PendingSeq int64 `json:"pendingSeq,omitempty"`
	// ExchangeCount is a value for the parameter drain: the subscriptions and repair requests that this process has begun.
	ExchangeCount int64 `json:"exchangeCount,omitempty"`
	// PendingRev, in getHostStatus, is the highest revision that the relay has fetched from the host and not verified yet.
	PendingRev ids.TID `json:"pendingRev,omitzero"`
	// SubscribedSeq, in getHostStatus, is the highest cursor that this process has subscribed with.
	SubscribedSeq int64 `json:"subscribedSeq,omitempty"`
	// InitialSeq, in getHostStatus, is reposync.SourceStatus.InitialSeq.
	InitialSeq *int64 `json:"initialSeq,omitempty"`
	// Incarnation, in getHostStatus, is the highest one that the host has announced.
	Incarnation *hostapi.Incarnation `json:"incarnation,omitempty"`
}

// HostList is one page of listHosts.
type HostList struct {
	Cursor string       `json:"cursor,omitempty"`
	Hosts  []HostStatus `json:"hosts"`
	// StateAgeSeconds is the time since the relay started with an empty disk. It knows no host that has been down for longer.
	StateAgeSeconds *int64 `json:"stateAgeSeconds,omitempty"`
}

// HostUpdate is the input of updateHost. An absent field is left unchanged.
type HostUpdate struct {
	Hostname     string                `json:"hostname"`
	Banned       *bool                 `json:"banned,omitempty"`
	AccountLimit *int64                `json:"accountLimit,omitempty"` // Zero is unlimited.
	HostQuota    *hostpolicy.ByteQuota `json:"hostQuota,omitempty"`    // Zero is unlimited.
}

// resolveHostname returns the URL of the host that a request names. A bare name means the crawled host of either
// scheme, and of two the one with more accounts, since anyone can add the other.
func (s *session) resolveHostname(hostname string) (string, error) {
	hostURL, err := netclient.NormalizeURL(hostname)
	if err != nil {
		return "", xrpc.InvalidRequest("hostname: %v", err)
	}
	if strings.Contains(hostname, "://") {
		return hostURL, nil
	}
	selected, isKnown := s.engine.GetSource(hostURL)
	for _, scheme := range []string{"https://", "http://"} {
		if other, exists := s.engine.GetSource(scheme + netclient.Hostname(hostURL)); exists && (!isKnown || other.AccountCount > selected.AccountCount) {
			return other.URL, nil
		}
	}
	return hostURL, nil
}

func (s *session) handleRequestCrawl(w http.ResponseWriter, request *http.Request) error {
	var input struct {
		Hostname    string  `json:"hostname"`
		Incarnation ids.TID `json:"incarnation"`
	}
	if err := xrpc.ReadJSON(request, maxInputBytes, &input); err != nil {
		return err
	}
	hostURL, err := s.resolveHostname(input.Hostname)
	if err != nil {
		return err
	}
	policy, isKnown := s.hosts.getPolicy(hostURL)
	if policy.Banned || s.hosts.findBannedDomain(hostURL) != "" {
		return xrpc.NewError(http.StatusBadRequest, "HostBanned", "%s is banned from this relay", hostURL)
	}
	if !isKnown {
		if err := s.checkNewHost(request.Context(), hostURL); err != nil {
			return err
		}
	} else if source, _ := s.engine.GetSource(hostURL); !source.Connected {
		s.discovery.RequestSearch(hostURL)
	}
	if err := s.hosts.updateHost(hostURL, func(*storedPolicy) {}); err != nil {
		return err
	}
	if err := s.updateIncarnation(request.Context(), hostURL, input.Incarnation); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, struct{}{})
}

func (s *session) checkNewHost(ctx context.Context, hostURL string) error {
	if !s.hosts.crawlLimiter.Allow() {
		refusal := xrpc.NewError(http.StatusTooManyRequests, "RateLimitExceeded", "this relay accepts %d new hosts per second", crawlRequestsPerSecond)
		refusal.RetryAfter = time.Second
		return refusal
	}
	ctx, cancel := context.WithTimeout(ctx, hostCheckTimeout)
	defer cancel()
	if _, err := hostapi.NewClient(s.node.Network.HTTP(), hostURL).DescribeServer(ctx); err != nil {
		s.discovery.RequestSearch(hostURL) // Another member may have sent the request.
		return xrpc.InvalidRequest("%s does not answer describeServer as a host: %v", hostURL, err)
	}
	return nil
}

func (s *session) handleUpdateHost(w http.ResponseWriter, request *http.Request) error {
	var input HostUpdate
	if err := xrpc.ReadJSON(request, maxInputBytes, &input); err != nil {
		return err
	}
	hostURL, err := s.resolveHostname(input.Hostname)
	if err != nil {
		return err
	}
	if input.AccountLimit != nil && *input.AccountLimit < 0 {
		return xrpc.InvalidRequest("accountLimit=%d is negative", *input.AccountLimit)
	}
	if err := cmp.Or(cmp.Or(input.HostQuota, new(hostpolicy.ByteQuota)).Validate(), s.checkHostUpdate(&input, hostURL)); err != nil {
		return err
	}
	if err := s.hosts.changePolicy(request.Context(), hostURL, input); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, struct{}{})
}

// checkHostUpdate refuses an update that would have no effect on the hosts that the operator means. An unban must not add a host to the crawl.
func (s *session) checkHostUpdate(input *HostUpdate, hostURL string) error {
	if _, isKnown := s.engine.GetSource(hostURL); isKnown {
		return nil
	}
	if err := s.engine.CheckPolicyTarget(input.Hostname, hostURL); err != nil {
		return err
	}
	if input.AccountLimit == nil && input.HostQuota == nil && input.Banned != nil && !*input.Banned {
		return xrpc.NewError(http.StatusNotFound, "HostNotFound", "this relay neither crawls nor bans %s, so nothing has changed", hostURL)
	}
	return nil
}

func (s *session) handleListHosts(w http.ResponseWriter, request *http.Request) error {
	limit, err := xrpc.ParseLimit(request.URL.Query(), 200, 1000)
	if err != nil {
		return err
	}
	cursor := request.URL.Query().Get("cursor")
	sources := s.sourceLister.listSources(s.engine.ListSources)
	if err := clientlimit.TakeTurn(request.Context(), scheduler.Read); err != nil {
		return err
	}
	sources = sources[sort.Search(len(sources), func(index int) bool { return sources[index].URL > cursor }):]
	page := HostList{Hosts: []HostStatus{}}
	if !s.createdAt.IsZero() {
		page.StateAgeSeconds = new(int64(s.node.Now().Sub(s.createdAt).Seconds()))
	}
	if len(sources) > limit {
		sources, page.Cursor = sources[:limit], sources[limit-1].URL
	}
	for _, source := range sources {
		page.Hosts = append(page.Hosts, s.describeHost(source))
	}
	return xrpc.WriteJSON(w, page)
}

func (s *session) handleGetHostStatus(w http.ResponseWriter, request *http.Request) error {
	hostURL, err := s.resolveHostname(request.URL.Query().Get("hostname"))
	if err != nil {
		return err
	}
	exchangeCount, err := xrpc.ParseInteger("drain", request.URL.Query().Get("drain"), int64(0), 0, math.MaxInt64)
	if err != nil {
		return err
	}
	if exchangeCount > 0 {
		ctx, cancel := context.WithTimeout(request.Context(), drainTimeout)
		defer cancel()
		if s.engine.DrainHost(ctx, hostURL, exchangeCount) != nil {
			return xrpc.Unavailable("this relay is still reading an earlier connection to %s", hostURL)
		}
	}
	pendingRev := s.engine.GetPendingRev(hostURL) // Before PendingBytes, which those answers enter next.
	source, isKnown := s.engine.GetSource(hostURL)
	if !isKnown {
		return xrpc.NewError(http.StatusNotFound, "HostNotFound", "this relay does not crawl %s", hostURL)
	}
	status := s.describeHost(source)
	status.PendingRev, status.SubscribedSeq, status.InitialSeq = pendingRev, source.SubscribedSeq, source.InitialSeq
	if status.Incarnation, err = s.loadIncarnation(hostURL); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, status)
}

func (s *session) describeHost(source reposync.SourceStatus) HostStatus {
	policy, _ := s.hosts.getPolicy(source.URL)
	status := HostStatus{
		Hostname: netclient.Hostname(source.URL), URL: source.URL, Seq: source.Seq, AccountCount: source.AccountCount,
		Status: "active", AccountLimit: policy.AccountLimit, PendingBytes: source.PendingBytes,
		ExchangeCount: source.ExchangeCount, PendingSeq: source.PendingSeq, HostQuota: policy.HostQuota,
	}
	switch domain := s.hosts.findBannedDomain(source.URL); {
	case domain != "":
		status.Status, status.Reason = "banned", "the domain "+domain+" is banned"
	case policy.Banned:
		status.Status = "banned"
	case source.Throttled:
		status.Status, status.Reason = "throttled", "the host has more accounts than accountLimit; the others wait until the limit is raised"
	case source.Demoted:
		status.Status, status.Reason = "throttled", source.Reason
	case !source.Connected:
		status.Status, status.Reason = "offline", source.LastError
	case source.ExceedsHostQuota:
		status.Status, status.Reason = "throttled", "the host exceeds the rate of its hostQuota; its commits are published as that refills"
	}
	return status
}

func (r *Relay) handleListSubscribers(w http.ResponseWriter, _ *http.Request) error {
	return xrpc.WriteJSON(w, map[string]any{"subscribers": r.stream.ListSubscribers()})
}
