package identities

import (
	"context"
	"math"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/directoryclient"
)

// A standard directory lists every operation of the network, and allows few requests. So a Watcher sends it one for each
// poll, and crosses a backlog by its pages or by the host's accounts, whichever are fewer. See journal/decisions/following-a-standard-directory.md.

// standardPollInterval applies without a backlog. Writes do not depend on it, since they renew their own lease.
const standardPollInterval = 5 * time.Second

// backlog is the progress of a Watcher through the log of a standard directory.
type backlog struct {
	readAt    time.Time
	isPresent bool
	// isMeasured means that the lease has skipped to the end of the log.
	isMeasured bool
	// uncheckedDIDs are the accounts that the cursor has passed without a read of their updates.
	uncheckedDIDs []ids.DID
}

// trackBacklog follows the read of page, and may advance the cursor.
func (w *Watcher) trackBacklog(ctx context.Context, page plc.UpdatePage) error {
	s := w.service
	if !page.IsFull {
		w.backlog = backlog{readAt: time.Now()}
		s.EndBacklog()
		return nil
	}
	if w.backlog.isPresent = true; w.backlog.isMeasured {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*directoryclient.Timeout)
	defer cancel()
	recentSeq, err := s.Directory.FindRecentSeq(ctx, w.cursor)
	if err != nil {
		return err
	}
	s.SkipBacklog(recentSeq)
	w.backlog.isMeasured = true
	pageCount := int((recentSeq - w.cursor) / plc.MaxExportCount)
	if s.Store.CountRepos() >= pageCount {
		return nil
	}
	accounts, err := s.Store.ListRepos("", math.MaxInt)
	if err != nil {
		return err
	}
	for _, account := range accounts {
		w.backlog.uncheckedDIDs = append(w.backlog.uncheckedDIDs, account.DID)
	}
	w.cursor = recentSeq
	return nil
}
