package identitysync

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
)

const (
	// A document is looked up for at most maxLookupTime, of which a caller waits for lookupWaitTime. Nobody waits for
	// lookupPauseFactor times as long after that, because the caller's batch has other clients' reads too.
	maxLookupTime     = 5 * time.Second
	lookupWaitTime    = 500 * time.Millisecond
	lookupPauseFactor = 9
	maxPendingLookups = 256
	// A result or a failure is renewed after lookupRetryDelay. If that is slow, a result is used for up to lookupLifetime.
	// Between rememberedLookups and twice as many are kept.
	lookupLifetime    = 2 * time.Minute
	lookupRetryDelay  = 2 * maxLookupTime
	rememberedLookups = 8192
)

// UnknownAccounts decides whether an account that is neither stored nor in the directory replica may exist. A did:web may be on any host
// that is not fetched completely, so its document is looked up. The zero value is ready, and it is safe for concurrent use.
type UnknownAccounts struct {
	mu                sync.Mutex
	current, previous map[ids.DID]*webLookup
	lookups           sync.WaitGroup
	pendingCount      int
	nextWaitAt        time.Time
}

// webLookup is the host that a did:web's document names. UnknownAccounts.mu guards it.
type webLookup struct {
	hostURL    string // Empty if there is no document.
	resolvedAt time.Time
	startedAt  time.Time
	done       chan struct{}
}

func (l *webLookup) hasResult() bool { return time.Since(l.resolvedAt) < lookupLifetime }

// IsUnconfirmed reports whether such an account must not be reported as absent.
func (u *UnknownAccounts) IsUnconfirmed(unconfirmed repostate.Unconfirmed, resolver *identity.Resolver, did ids.DID) bool {
	switch {
	case unconfirmed.IsEmpty():
		return false
	case unconfirmed.HasElement(repostate.NewAccountElement(did)):
		return true
	case did.IsPLC() || !unconfirmed.HasUnfetched():
		return false
	}
	hostURL, hasResult := u.findHost(resolver, did)
	return !hasResult || hostURL != "" && (unconfirmed.Contains(did, repostate.NewHostID(hostURL), false) || unconfirmed.HasElement(repostate.ElementRelayHosts))
}

func (u *UnknownAccounts) findHost(resolver *identity.Resolver, did ids.DID) (hostURL string, hasResult bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	lookup := cmp.Or(u.current[did], u.previous[did], &webLookup{})
	if time.Since(lookup.startedAt) > lookupRetryDelay && u.pendingCount < maxPendingLookups {
		u.startLookup(resolver, did, lookup)
	}
	if lookup.done == nil {
		return "", false
	}
	if u.current[did] == nil && (u.current == nil || len(u.current) >= rememberedLookups) {
		u.current, u.previous = make(map[ids.DID]*webLookup), u.current
	}
	if u.current[did] = lookup; lookup.resolvedAt.Before(lookup.startedAt) && time.Now().After(u.nextWaitAt) {
		done, waitTime, waitStart := lookup.done, lookupWaitTime-time.Since(lookup.startedAt), time.Now()
		u.mu.Unlock()
		_ = syncutil.Sleep(context.Background(), waitTime, done) // That context does not end.
		u.mu.Lock()
		u.nextWaitAt = syncutil.SelectLatest(u.nextWaitAt, time.Now().Add(lookupPauseFactor*time.Since(waitStart)))
	}
	return lookup.hostURL, lookup.hasResult()
}

// startLookup starts a goroutine that ends within maxLookupTime. It requires mu.
func (u *UnknownAccounts) startLookup(resolver *identity.Resolver, did ids.DID, lookup *webLookup) {
	done := make(chan struct{})
	lookup.startedAt, lookup.done, u.pendingCount = time.Now(), done, u.pendingCount+1
	u.lookups.Go(func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), maxLookupTime)
		defer cancel()
		resolved, err := resolver.Resolve(ctx, did)
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.pendingCount--; err == nil || isIdentityAbsent(err) {
			lookup.hostURL, lookup.resolvedAt = resolved.Host, time.Now()
		}
	})
}

// Wait returns once the lookups that earlier calls have started have ended.
func (u *UnknownAccounts) Wait() { u.lookups.Wait() }

// isIdentityAbsent reports whether err says that a did:web has no document, and not just that it is unavailable.
func isIdentityAbsent(err error) bool {
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)
	return errors.Is(err, identity.ErrNotFound) || isDNSError && dnsError.IsNotFound
}
