package reposync

import (
	"context"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/stream"
)

// A busy relay lets other accounts overtake the backlog of one. Its stream has then passed that account's newest
// commit without skipping it. See journal/overtaken-account-is-fetched.md.

// maxLaggingAccounts are remembered for each relay.
const maxLaggingAccounts = 64 << 10

// noteLaggingAccount records a new commit from a relay if it is of a kind that relays defer, or has been overtaken
// in position.
func (u *headAudit) noteLaggingAccount(src *source, position *delivery.Watermark, event *peekedEvent, now time.Time) {
	did := event.summary.DID
	if !position.IsReordered(u.timing, event.summary.Rev) && !stream.IsBulk(event.summary.OpCount, max(len(event.frame), event.announcedBytes)) {
		return
	}
	if _, found := src.laggingAccounts[did]; found || len(src.laggingAccounts) < maxLaggingAccounts {
		src.laggingAccounts[did] = now
	}
}

func (u *headAudit) expireLaggingAccounts(src *source, now time.Time) {
	maps.DeleteFunc(src.laggingAccounts, func(_ ids.DID, deliveredAt time.Time) bool {
		return !src.isReliable(now) || now.Sub(syncutil.SelectLatest(deliveredAt, src.delayedAt)) >= u.timing.AccountBacklogTimeout
	})
}

// laggingPage is the heads of one page that wait behind their accounts, with their claim on the audit's cursor.
type laggingPage struct {
	heads []auditedHead
	claim receipt
}

// postponeLagging returns the heads in transit that the audit waits for. It goes on without those that wait behind
// their accounts, unless readiness depends on the listing.
func (a *auditor) postponeLagging(inTransit []auditedHead, span *cursorSpan) []auditedHead {
	a.engine.mu.Lock()
	defer a.engine.mu.Unlock()
	if !a.host.audit.isComplete || a.isCompleteListing {
		return inTransit
	}
	var page laggingPage
	inTransit = slices.DeleteFunc(inTransit, func(head auditedHead) bool {
		if head.state == delivery.BehindAccount {
			page.heads = append(page.heads, head)
		}
		return head.state == delivery.BehindAccount
	})
	if len(page.heads) > 0 {
		page.claim = span.newReceipt()
		a.laggingPages = append(a.laggingPages, page)
	}
	return inTransit
}

// checkLagging repairs the postponed heads that are no longer in transit.
func (a *auditor) checkLagging(ctx context.Context) error {
	var remaining []laggingPage
	for _, page := range a.laggingPages {
		var due []auditedHead
		page.heads, due = a.selectDue(page.heads)
		if err := a.repairDiffering(ctx, due, page.claim.span); err != nil {
			return err // The engine is stopping.
		}
		if len(page.heads) > 0 {
			remaining = append(remaining, page)
		} else {
			a.engine.withLock(func() { a.engine.finish(page.claim) })
		}
	}
	a.laggingPages = remaining
	return nil
}
