package commit

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

// maxUncheckedWait lets a request that was sent again start behind changes that need no upload, such as refreshes. They reserve
// nothing, and so could otherwise delay each of its attempts.
const maxUncheckedWait = 50 * time.Millisecond

// errDelayed has each part of a merged request sent again, whereas ErrOvertaken itself has them run alone.
var errDelayed = fmt.Errorf("the write has waited for the archive: %w", ErrOvertaken)

// acquireChangeGate takes the read lock of p.changeGate, at a moment at which the archive can take the commit. If that needs a
// wait, it releases ticket. A client can give up during the wait, and only the member that has its connection can tell. So its
// request is then sent again instead of started.
func (c *Committer) acquireChangeGate(p *pipeline, request *Request, ticket *scheduler.Ticket) error {
	group := c.store.Group
	if (!c.WaitsForArchive || group.IsArchiveAvailable()) && p.changeGate.TryRLock() {
		return nil
	}
	ticket.Release() // Other accounts need the processor meanwhile.
	startedAt := time.Now()
	// The archive comes first, because a takedown must not wait for it behind this lock.
	if c.WaitsForArchive {
		if err := group.WaitUntilArchiveIsAvailable(context.Background()); err != nil {
			return err
		}
	}
	p.changeGate.RLock()
	needsCheck := false
	for _, part := range request.listParts() {
		if part.Origin.ConfirmedSeq != nil && (part.Origin.Ticket.refusalCount == 0 || time.Since(startedAt) > maxUncheckedWait) {
			needsCheck = true
			c.reserveAccount(p, part.Origin.Ticket)
		}
	}
	if needsCheck {
		p.changeGate.RUnlock()
		return errDelayed
	}
	return nil
}
