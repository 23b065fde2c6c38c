package query

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/query/cache"
)

const (
	maxMinRevs             = 25
	defaultMinRevTimeoutMs = 1000
	maxMinRevTimeoutMs     = 5000
	// minBarrierTimeout is allowed for an identity barrier even if the request's timeout is shorter.
	// The timeout is about commits that have not arrived; a barrier confirms ones that have.
	minBarrierTimeout = 500 * time.Millisecond
	// repairRequestDelay is how long a revision may be late before its repository gets priority in
	// repair. Most revisions arrive sooner, and then cost no barrier.
	repairRequestDelay = 150 * time.Millisecond
	// repairRequestTimeout bounds the wait for such a request that cannot be shared, during which the
	// revision may arrive.
	repairRequestTimeout = 250 * time.Millisecond
)

// errMustWait ends an assembly whose state does not meet the request's requirements.
var errMustWait = errors.New("a requirement is not met yet")

// minRev is one element of the Mumble-Min-Rev header.
type minRev struct {
	did ids.DID
	rev ids.TID
	// currentRev is the repository's revision in the last assembly, or zero if it has none.
	currentRev ids.TID
	isMet      bool
	hasHandle  bool
	// uncheckedHost is set if the revision is met by an inactive account whose host has not been asked yet.
	uncheckedHost string
	// hasAskedHost means that isActiveOnHost holds. A change of status has no revision of its own.
	hasAskedHost, isActiveOnHost bool
}

// parseMinRevs appends the elements of a Mumble-Min-Rev header to requirements. Of several
// revisions for one DID, the highest is kept.
func parseMinRevs(requirements []minRev, header string) ([]minRev, error) {
	elementCount := 0
	for element := range strings.SplitSeq(header, ",") {
		if element = strings.TrimSpace(element); element == "" {
			continue
		}
		if elementCount++; elementCount > maxMinRevs {
			return nil, xrpc.InvalidRequest("%s has more than %d elements", headerMinRev, maxMinRevs)
		}
		didText, revText, _ := strings.Cut(element, "=")
		did, didErr := ids.ParseDID(strings.TrimSpace(didText))
		rev, revErr := ids.ParseTID(strings.TrimSpace(revText))
		if didErr != nil || revErr != nil {
			return nil, xrpc.InvalidRequest("%s has the element %.256q, expected DID=REVISION", headerMinRev, element)
		}
		if index := slices.IndexFunc(requirements, func(other minRev) bool { return other.did == did }); index >= 0 {
			requirements[index].rev = max(requirements[index].rev, rev)
		} else {
			requirements = append(requirements, minRev{did: did, rev: rev})
		}
	}
	return requirements, nil
}

func parseMinRevTimeout(header string) (time.Duration, error) {
	milliseconds, err := xrpc.ParseInteger(headerMinRevTimeout, strings.TrimSpace(header), defaultMinRevTimeoutMs, 0, maxMinRevTimeoutMs)
	return time.Duration(milliseconds) * time.Millisecond, err
}

// checkMinRevs reports whether the reader's state meets every minimum revision.
//
// A revision that is known to be in the current epoch's chain is met at once. Comparing revisions
// by number is right only after a new identity barrier: before it, the stored revision could be a
// higher one from a former host.
func (x *exchange) checkMinRevs(reader *cache.Reader) bool {
	isAllMet := true
	for index := range x.minRevs {
		requirement := &x.minRevs[index]
		requirement.currentRev, requirement.isMet, requirement.uncheckedHost = 0, false, ""
		if actor := reader.Actor(requirement.did); actor != nil && actor.HasRev {
			x.call.ReportActor(actor)
			requirement.currentRev, requirement.hasHandle = actor.Account.Rev, actor.Account.Handle != ""
			requirement.isMet = actor.IsInChain(requirement.rev) || (x.hasPassedBarrier && actor.Account.Rev >= requirement.rev && !actor.Account.LostRevs.Contains(requirement.rev))
			if account := &actor.Account; requirement.isMet && !account.Active && !account.IsActiveOnHost && x.server.hostStatuses != nil {
				if requirement.isMet = requirement.hasAskedHost && !requirement.isActiveOnHost; !requirement.hasAskedHost {
					requirement.uncheckedHost = account.Host
				}
			}
		}
		isAllMet = isAllMet && requirement.isMet
	}
	return isAllMet
}

// awaitsHandle reports whether a handle that the request names may be about to be verified. That
// happens shortly after an account's first commits, so a client could otherwise fail to read its own
// first write by handle.
func (x *exchange) awaitsHandle() bool {
	return x.call.HasUnknownHandle && !x.hasTimedOut && slices.ContainsFunc(x.minRevs, func(r minRev) bool { return !r.hasHandle })
}

// recheckMinRevs returns errMustWait if a response that was completed outside the cache reports a
// lower revision than required, which a change of epoch in between can cause.
func (x *exchange) recheckMinRevs() error {
	for _, reported := range x.call.Revs {
		for index := range x.minRevs {
			if requirement := &x.minRevs[index]; requirement.did == reported.DID && reported.Rev < requirement.rev {
				requirement.currentRev, requirement.isMet = reported.Rev, false
				return errMustWait
			}
		}
	}
	return nil
}

// waitAndRespond repeats an attempt that returned errMustWait, whenever its result can have changed,
// until the request's timeout.
func (x *exchange) waitAndRespond(ctx context.Context) error {
	if err := x.beginWaiting(); err != nil {
		return err
	}
	dids := x.listRequiredDIDs()
	watch := x.server.cache.Watch(dids)
	defer watch.Stop()
	start := time.Now()
	timer := time.NewTimer(x.minRevTimeout)
	defer timer.Stop()
	// The first attempt is repeated, because a change may have preceded the watch.
	for hasTriedBarrier, hasRequestedRepair := false, false; ; {
		if err := x.attempt(ctx); !errors.Is(err, errMustWait) {
			return err
		}
		x.endTurn()
		if x.askHostsForStatuses(ctx) {
			continue
		}
		elapsed := time.Since(start)
		remaining := x.minRevTimeout - elapsed
		if !hasTriedBarrier && x.needsOnlyBarrier() {
			hasTriedBarrier = true
			x.passBarrier(ctx, dids, max(remaining, minBarrierTimeout))
			continue
		}
		if !hasRequestedRepair && remaining > 0 && elapsed >= repairRequestDelay {
			hasRequestedRepair = true
			if !x.server.cache.StartBarrier(dids...) {
				x.passBarrier(ctx, dids, min(remaining, repairRequestTimeout))
			}
			continue
		}
		if remaining <= 0 && x.awaitsHandle() {
			x.hasTimedOut = true
			continue
		}
		if remaining <= 0 {
			return x.newTimeoutError()
		}
		if !hasRequestedRepair {
			remaining = min(remaining, repairRequestDelay-elapsed)
		}
		x.releaseBody() // Thousands of reads can wait, and their buffers can be large.
		timer.Reset(remaining)
		select {
		case <-watch.Changed:
		case <-timer.C:
		case <-x.server.node.Stopping:
			return x.newTimeoutError()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (x *exchange) listRequiredDIDs() []ids.DID {
	dids := make([]ids.DID, 0, len(x.minRevs)+1)
	for _, requirement := range x.minRevs {
		dids = append(dids, requirement.did)
	}
	if x.token != nil {
		dids = append(dids, x.token.claims.Issuer)
	}
	if x.withheld != nil {
		dids = append(dids, x.withheld.DID)
	}
	return dids
}

// needsOnlyBarrier reports whether a barrier would meet the minimum revisions, some of which are
// not met now.
func (x *exchange) needsOnlyBarrier() bool {
	isBehind := func(r minRev) bool { return r.currentRev == 0 || r.currentRev < r.rev }
	return x.findUnmetMinRev() != nil && !slices.ContainsFunc(x.minRevs, isBehind)
}

// passBarrier leaves hasPassedBarrier false if the barrier fails; the request then ends as NotYet,
// unless its exact revisions arrive.
func (x *exchange) passBarrier(ctx context.Context, dids []ids.DID, timeout time.Duration) {
	ctx, cancel := activetime.WithTimeout(ctx, timeout)
	defer cancel()
	x.hasPassedBarrier = x.hasPassedBarrier || x.server.cache.Barrier(ctx, dids...) == nil
}

// findUnmetMinRev returns a requirement that is not met, preferring one that is behind, or nil.
func (x *exchange) findUnmetMinRev() *minRev {
	var unmet *minRev
	for index := range x.minRevs {
		switch requirement := &x.minRevs[index]; {
		case requirement.currentRev < requirement.rev:
			return requirement
		case !requirement.isMet:
			unmet = requirement
		}
	}
	return unmet
}

func (x *exchange) newTimeoutError() error {
	unmet := x.findUnmetMinRev()
	if unmet == nil {
		if x.withheld != nil {
			return x.withheld
		}
		return xrpc.Unavailable("the node is stopping")
	}
	return unmet.newNotYetError()
}

func (r *minRev) newNotYetError() error {
	notYet := newNotYetError("this view has not confirmed revision %s of %s yet", r.rev, r.did)
	notYet.Fields = map[string]any{"did": r.did, "rev": nil}
	if r.currentRev != 0 {
		notYet.Fields["rev"] = r.currentRev
	}
	return notYet
}
