package reposync

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
)

const (
	// A view follows up to Config.MaxHosts hosts that have fewer than minEstablishedAccounts accounts.
	defaultMaxHosts        = 10_000
	minEstablishedAccounts = 100
	// maxListingRequests bounds the audit requests in progress to all hosts.
	maxListingRequests = 1024
)

// host is a host that is audited and asked for repairs. core.mu guards the mutable fields.
type host struct {
	url    string
	id     repostate.HostID
	policy hostpolicy.Policy
	usage  hostpolicy.Usage
	source *source            // Nil in a view.
	remove context.CancelFunc // Ends its goroutines.

	unbannedAt    time.Time
	isUnused      bool // No identity names it any longer, so it is not audited.
	isStandard    bool // It does not serve the extensions.
	queues        [priorityCount][laneCount]repairQueue
	rateLimit     rateLimit
	repairCount   int // Entries whose schedule names this host.
	untriedCount  int // Those of them that are required and that readiness waits for.
	requestCount  int
	requests      map[*repairRequest]struct{} // Those in progress.
	exchanges     exchangeTable
	unstoredBytes int // Of its accounts' frames that a relay has queued and not stored.
	failureCount  int
	retryAt       time.Time // Only urgent requests start before it.
	repairWake    syncutil.Signal
	// hasSuspended says that the checkpoint may have markers that are not in memory.
	hasSuspended bool
	isResuming   bool

	// failedRepairs holds the entries whose required repair has failed and is being retried.
	failedRepairs map[*repoEntry]struct{}
	oldestFailure *repoEntry // Caches findOldestFailure.
	accountCount  int64      // In the directory.

	routes       []*memberRoute
	audit        auditState
	confirmation confirmationState
}

// hasTriedRepairs reports whether every known damage is repaired or in failedRepairs.
func (h *host) hasTriedRepairs() bool { return h.untriedCount == 0 && !h.hasSuspended && !h.isResuming }

func (h *host) noteSuspendedRepair() {
	h.hasSuspended = true
	h.repairWake.Notify()
}

// hostTable is the hosts that are followed, and what each is allowed. core.mu guards it.
type hostTable struct {
	*core
	byURL            map[string]*host
	byID             map[repostate.HostID]*host
	meanAccountCount int64
	listedHosts      map[string]bool              // By URL; see confirmationState.isListed.
	unindexedHosts   map[string]bool              // Those of listedHosts whose did:web accounts the checkpoint may lack; see webIndexKey.
	hostPolicies     map[string]hostpolicy.Policy // A view's, by URL.
	accountUsage     map[ids.DID]hostpolicy.Usage // Of the accounts without an entry, while it is above zero.
	quotas           map[repostate.HostID]*accountQuota
	refusedArrivals  map[ids.DID]*accountQuota
}

// findHost returns the host at hostURL, or nil. A view follows the hosts that identities name while its
// table has room, and a relay only those given to SetHost. The empty URL stands for accounts without a
// host, whose repairs need no request.
func (t *hostTable) findHost(hostURL string) *host {
	if h := t.byURL[hostURL]; h != nil {
		return h
	}
	if hostURL != "" && (t.role.SubscribesToHosts() || len(t.byURL) >= t.config.MaxHosts && !t.isEstablished(hostURL, 0)) {
		return nil
	}
	return t.addHost(hostURL)
}

// isEstablished reports whether a host is followed even when the table is full.
func (t *hostTable) isEstablished(hostURL string, accountCount int64) bool {
	_, hasPolicy := t.hostPolicies[hostURL]
	return hasPolicy || t.listedHosts[hostURL] || accountCount >= minEstablishedAccounts
}

func (t *hostTable) addHost(hostURL string) *host {
	h := &host{url: hostURL, id: repostate.NewHostID(hostURL), policy: t.getPolicy(hostURL), repairWake: syncutil.NewSignal(), hasSuspended: true}
	h.audit = auditState{cursor: cursorWindow{key: auditPrefix + hostURL}, wake: syncutil.NewSignal(), isComplete: hostURL == ""}
	h.failedRepairs, h.confirmation = make(map[*repoEntry]struct{}), t.readiness.newConfirmation(h)
	h.requests = make(map[*repairRequest]struct{})
	t.byURL[hostURL], t.byID[h.id] = h, h
	var membership context.Context
	membership, h.remove = context.WithCancel(context.Background())
	t.spawnUntil(membership, func(ctx context.Context) error { return t.repairs.runRepairs(ctx, h) })
	if hostURL != "" {
		t.spawnUntil(membership, func(ctx context.Context) error { return t.audit.runAudit(ctx, h) })
	}
	return h
}

// updateHosts takes the number of accounts that the directory gives each host.
func (t *hostTable) updateHosts(accountCounts map[string]int64) {
	var replaceable []*host
	var accountTotal int64
	for _, accountCount := range accountCounts {
		accountTotal += accountCount
	}
	t.meanAccountCount = accountTotal / int64(max(1, len(accountCounts)))
	for _, h := range t.byURL {
		wasUnused := h.isUnused
		h.accountCount = accountCounts[h.url]
		if h.isUnused = h.accountCount == 0 && h.source == nil && !t.mayHaveWebAccounts(h.url); wasUnused && !h.isUnused {
			h.audit.wake.Notify()
		}
		isDead := h.audit.lastError != nil && !h.audit.hasAnswered && !h.confirmation.isStale && !t.isEstablished(h.url, h.accountCount)
		if (h.isUnused || isDead) && h.repairCount == 0 && !h.isResuming && h.url != "" {
			replaceable = append(replaceable, h)
		}
	}
	t.directory.hasHosts, t.directory.hasUnfollowedHosts = true, false
	if t.role.SubscribesToHosts() {
		return
	}
	for hostURL, accountCount := range accountCounts { // The random order gives each host its turn.
		if t.byURL[hostURL] != nil {
			continue
		}
		if len(t.byURL) >= t.config.MaxHosts && !t.isEstablished(hostURL, accountCount) {
			if t.directory.hasUnfollowedHosts = true; len(replaceable) == 0 {
				continue
			}
			t.removeHost(replaceable[0])
			replaceable = replaceable[1:]
		}
		t.addHost(hostURL).accountCount = accountCount
	}
	for hostURL := range t.unindexedHosts {
		t.findHost(hostURL)
	}
}

func (t *hostTable) removeHost(h *host) {
	h.remove()
	delete(t.byURL, h.url)
	delete(t.byID, h.id)
	for _, src := range t.ingestion.sources {
		delete(src.watermarks, h.id)
	}
}

// getListingClass returns the tenant that h's audit requests are charged to. Hosts that hang thus use up
// only the share of hosts with the same record and about as many accounts.
func (h *host) getListingClass() string {
	isFailing := h.audit.lastError != nil
	if !isFailing && (h.audit.hasAnswered || h.confirmation.isListed) {
		return "answering"
	}
	return fmt.Sprint(isFailing, len(strconv.FormatInt(h.accountCount, 10)))
}
