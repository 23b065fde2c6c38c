package relay

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync"
)

// Limits on hosts that join by requestCrawl, which needs no authentication.
const (
	MaxHostCount           = 10_000
	crawlRequestsPerSecond = 10
	crawlRequestBurst      = 1000
)

// hostTable is the durable set of crawled hosts, which it keeps equal to the engine's.
type hostTable struct {
	sink          *sink
	engine        *reposync.Engine
	defaultPolicy hostpolicy.Policy
	crawlLimiter  *rate.Limiter
	now           func() time.Time
	archive       *archive.Archive // Nil without one.
	// archiveTurn orders the requests to the archive, and the changes that follow from them.
	archiveTurn *semaphore.Weighted

	mutex      sync.Mutex
	policies   map[string]storedPolicy // By normalized URL.
	unarchived map[string]bool         // The URLs of updates that failed to reach the archive.
}

func loadHostTable(node *daemon.Node, sink *sink, engine *reposync.Engine, config Config) (*hostTable, error) {
	table := &hostTable{
		sink: sink, engine: engine, defaultPolicy: hostpolicy.Policy{AccountLimit: config.DefaultAccountLimit},
		crawlLimiter: rate.NewLimiter(crawlRequestsPerSecond, crawlRequestBurst), now: node.Now,
		archiveTurn: semaphore.NewWeighted(1), unarchived: make(map[string]bool),
	}
	if node.Archive != nil {
		table.archive = node.Archive.OpenService(node.Role, node.PublicURL, "")
	}
	var err error
	table.policies, err = sink.loadPolicies(config.HostURLs)
	for hostURL := range table.policies {
		table.applyPolicy(hostURL)
	}
	return table, err
}

// loadPolicies returns the policy of each stored or configured host, by URL.
func (s storage) loadPolicies(configuredURLs []string) (map[string]storedPolicy, error) {
	policies := make(map[string]storedPolicy)
	for _, hostURL := range configuredURLs {
		policies[hostURL] = storedPolicy{}
	}
	return policies, s.scanRows(store.PrefixBounds([]byte(hostPrefix)), func(key, value []byte) error {
		var policy storedPolicy
		if err := json.Unmarshal(value, &policy); err != nil {
			return fmt.Errorf("the stored policy of host %s: %w", key[len(hostPrefix):], err)
		}
		policies[string(key[len(hostPrefix):])] = policy
		return nil
	})
}

// listCrawledHosts returns the hosts that this member would subscribe to as the leader.
func (r *Relay) listCrawledHosts() ([]string, error) {
	policies, err := r.storage.loadPolicies(r.config.HostURLs)
	table := hostTable{policies: policies}
	return slices.DeleteFunc(slices.Collect(maps.Keys(policies)), func(hostURL string) bool {
		return policies[hostURL].Banned || hostpolicy.IsPattern(hostURL) || table.findBannedDomain(hostURL) != ""
	}), err
}

func (t *hostTable) getPolicy(hostURL string) (policy storedPolicy, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	policy, isKnown = t.policies[hostURL]
	return policy, isKnown
}

// updateHost adds the host if it is new, applies edit to its policy durably,
// and makes the engine connect to it now.
func (t *hostTable) updateHost(hostURL string, edit func(*storedPolicy)) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, isKnown := t.policies[hostURL]
	if !isKnown && len(t.policies) >= MaxHostCount && !hostpolicy.IsPattern(hostURL) {
		return xrpc.NewError(http.StatusForbidden, "HostLimitReached", "this relay already crawls %d hosts", MaxHostCount)
	}
	policy := previous
	if !isKnown {
		policy.Policy = t.defaultPolicy
	}
	edit(&policy)
	if isKnown && policy == previous {
		t.applyPolicy(hostURL)
		return nil
	}
	return t.setPolicy(hostURL, policy)
}

// setPolicy requires mutex.
func (t *hostTable) setPolicy(hostURL string, policy storedPolicy) error {
	if err := t.sink.writeRow(hostPrefix+hostURL, []byte(encodePolicy(policy))); err != nil {
		return err
	}
	t.policies[hostURL] = policy
	t.applyPolicy(hostURL)
	return nil
}
