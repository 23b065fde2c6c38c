package audit

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// The audit goes on without the heads that are delivery.BehindAccount, and checks them again in each round.

// laggingPage is the heads of one page that wait behind their accounts, with their reservation of the audit's cursor.
type laggingPage struct {
	heads []auditedHead
	token resumestate.Token
}

// postponeLagging returns the heads in transit that the audit waits for. It goes on without those that wait behind
// their accounts, unless readiness depends on the listing.
func (a *auditor) postponeLagging(inTransit []auditedHead, span *resumestate.Span) []auditedHead {
	a.owner.env.Lock()
	defer a.owner.env.Unlock()
	if !a.host.Audit.IsComplete || a.isCompleteListing {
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
		page.token = span.NewToken()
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
		if err := a.repairDiffering(ctx, due, page.token.Span); err != nil {
			return err // The engine is stopping.
		}
		if len(page.heads) > 0 {
			remaining = append(remaining, page)
		} else {
			a.owner.env.WithLock(func() { a.owner.Output.Finish(page.token) })
		}
	}
	a.laggingPages = remaining
	return nil
}
