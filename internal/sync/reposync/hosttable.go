package reposync

import (
	"context"
	"fmt"
	"strconv"
)

const (
	// A view follows up to Config.MaxHosts hosts that have fewer than minEstablishedAccounts accounts.
	defaultMaxHosts        = 10_000
	minEstablishedAccounts = 100
	// maxListingRequests bounds the audit requests in progress to all hosts.
	maxListingRequests = 1024
)

// findHost returns the host at hostURL, or nil. A view follows the hosts that identities name while its
// table has room, and a relay only those given to SetHost. The empty URL stands for accounts without a
// host, whose repairs need no request.
func (e *Engine) findHost(hostURL string) *host {
	if h := e.hosts[hostURL]; h != nil {
		return h
	}
	if hostURL != "" && (e.policy.subscribesToHosts || len(e.hosts) >= e.config.MaxHosts && !e.isEstablished(hostURL, 0)) {
		return nil
	}
	return e.addHost(hostURL)
}

// isEstablished reports whether a host is followed even when the table is full.
func (e *Engine) isEstablished(hostURL string, accountCount int64) bool {
	_, hasPolicy := e.hostPolicies[hostURL]
	return hasPolicy || e.listedHosts[hostURL] || accountCount >= minEstablishedAccounts
}

func (e *Engine) addHost(hostURL string) *host {
	h := &host{url: hostURL, id: NewHostID(hostURL), policy: e.hostPolicies[hostURL], repairWake: newSignal(), hasSuspended: true}
	h.audit = auditState{cursor: cursorWindow{key: auditPrefix + hostURL}, wake: newSignal(), isComplete: hostURL == ""}
	h.failedRepairs, h.confirmation = make(map[*repoEntry]struct{}), e.readiness.newConfirmation(h)
	e.hosts[hostURL], e.hostsByID[h.id] = h, h
	var membership context.Context
	membership, h.remove = context.WithCancel(context.Background())
	e.spawnUntil(membership, func(ctx context.Context) error { return e.runRepairs(ctx, h) })
	if hostURL != "" {
		e.spawnUntil(membership, func(ctx context.Context) error { return e.runAudit(ctx, h) })
	}
	return h
}

// updateHosts takes the number of accounts that the directory gives each host.
func (e *Engine) updateHosts(accountCounts map[string]int64) {
	var replaceable []*host
	for _, h := range e.hosts {
		if h.accountCount = accountCounts[h.url]; h.isUnused && h.accountCount > 0 {
			h.audit.wake.notify()
		}
		h.isUnused = h.accountCount == 0 && h.source == nil
		isDead := h.audit.lastError != nil && !h.audit.hasAnswered && !h.confirmation.isStale && !e.isEstablished(h.url, h.accountCount)
		if (h.isUnused || isDead) && h.repairCount == 0 && !h.isResuming && h.url != "" {
			replaceable = append(replaceable, h)
		}
	}
	e.directory.hasHosts, e.directory.hasUnfollowedHosts = true, false
	if e.policy.subscribesToHosts {
		return
	}
	for hostURL, accountCount := range accountCounts { // The random order gives each host its turn.
		if e.hosts[hostURL] != nil {
			continue
		}
		if len(e.hosts) >= e.config.MaxHosts && !e.isEstablished(hostURL, accountCount) {
			if e.directory.hasUnfollowedHosts = true; len(replaceable) == 0 {
				continue
			}
			e.removeHost(replaceable[0])
			replaceable = replaceable[1:]
		}
		e.addHost(hostURL).accountCount = accountCount
	}
}

func (e *Engine) removeHost(h *host) {
	h.remove()
	delete(e.hosts, h.url)
	delete(e.hostsByID, h.id)
	for _, src := range e.sources {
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
