package relay

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/cockroachdb/pebble/v2"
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
	db            *pebble.DB
	engine        *reposync.Engine
	defaultPolicy hostpolicy.Policy
	crawlLimiter  *rate.Limiter
	archive       *archive.Archive // Nil without one.
	// archiveTurn orders the requests to the archive, and the changes that follow from them.
	archiveTurn *semaphore.Weighted

	mutex      sync.Mutex
	policies   map[string]hostpolicy.Policy // By normalized URL.
	unarchived map[string]bool              // The URLs of updates that failed to reach the archive.
}

func loadHostTable(node *daemon.Node, db *pebble.DB, engine *reposync.Engine, config Config) (*hostTable, error) {
	table := &hostTable{
		db: db, engine: engine, defaultPolicy: hostpolicy.Policy{AccountLimit: config.DefaultAccountLimit},
		crawlLimiter: rate.NewLimiter(crawlRequestsPerSecond, crawlRequestBurst),
		policies:     make(map[string]hostpolicy.Policy),
		archiveTurn:  semaphore.NewWeighted(1), unarchived: make(map[string]bool),
	}
	if node.Archive != nil {
		table.archive = node.Archive.OpenService(node.Role, node.PublicURL, "")
	}
	for _, hostURL := range config.HostURLs {
		table.policies[hostURL] = hostpolicy.Policy{}
	}
	err := store.Scan(db, store.PrefixBounds([]byte(hostPrefix)), func(key, value []byte) error {
		var policy hostpolicy.Policy
		if err := json.Unmarshal(value, &policy); err != nil {
			return fmt.Errorf("the stored policy of host %s: %w", key[len(hostPrefix):], err)
		}
		table.policies[string(key[len(hostPrefix):])] = policy
		return nil
	})
	for hostURL, policy := range table.policies {
		engine.SetHost(hostURL, policy)
	}
	return table, err
}

func (t *hostTable) getPolicy(hostURL string) (policy hostpolicy.Policy, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	policy, isKnown = t.policies[hostURL]
	return policy, isKnown
}

// updateHost adds the host if it is new, applies edit to its policy durably,
// and makes the engine connect to it now.
func (t *hostTable) updateHost(hostURL string, edit func(*hostpolicy.Policy)) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, isKnown := t.policies[hostURL]
	if !isKnown && len(t.policies) >= MaxHostCount {
		return xrpc.NewError(http.StatusForbidden, "HostLimitReached", "this relay already crawls %d hosts", MaxHostCount)
	}
	policy := previous
	if !isKnown {
		policy = t.defaultPolicy
	}
	edit(&policy)
	if isKnown && policy == previous {
		t.engine.SetHost(hostURL, policy)
		return nil
	}
	return t.setPolicy(hostURL, policy)
}

// setPolicy requires mutex.
func (t *hostTable) setPolicy(hostURL string, policy hostpolicy.Policy) error {
	if err := t.db.Set([]byte(hostPrefix+hostURL), []byte(encodePolicy(policy)), pebble.Sync); err != nil {
		return err
	}
	t.policies[hostURL] = policy
	t.engine.SetHost(hostURL, policy)
	return nil
}
