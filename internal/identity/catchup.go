package identity

import (
	"context"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/plc"
)

// readToHead merges every entry that the directory's export had when the call began.
func (m *Mirror) readToHead(ctx context.Context) (isLinearizable bool, err error) {
	page, err := m.upstream.readBarrierPage(ctx, m.database.getAnchor())
	if err != nil {
		return false, err
	}
	if err := m.mergePage(page); err != nil || page.reachesHead {
		return page.isLinearizable, err
	}
	return page.isLinearizable, m.catchUp(ctx, page)
}

// waitForCatchUp keeps new barrier reads from fetching a backlog that catchUp is already fetching.
func (m *Mirror) waitForCatchUp() {
	m.catchUpMutex.Lock()
	defer m.catchUpMutex.Unlock()
}

// catchUp merges the backlog behind firstPage. It fetches each page while the one before is verified.
func (m *Mirror) catchUp(ctx context.Context, firstPage logPage) error {
	m.catchUpMutex.Lock()
	defer m.catchUpMutex.Unlock()
	request := plc.ExportRequest{Count: plc.MaxExportCount}
	if firstPage.isLinearizable {
		request = plc.ExportRequest{Count: plc.MaxSlotExportCount, Slots: &m.slots}
	}
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan logPage)
	group.Go(func() error {
		defer close(pages)
		// Stopping at the first page's head bounds the wait while the directory keeps growing.
		for from := m.database.getAnchor(); !firstPage.isLinearizable || from.Seq < firstPage.headSeq; {
			page, err := m.upstream.backlog.readPage(ctx, from, request)
			if err != nil {
				return err
			}
			page.isFiltered = page.isFiltered && m.slots != ids.AllSlots
			select {
			case pages <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
			if from = page.last; page.reachesHead {
				break
			}
		}
		return nil
	})
	group.Go(func() error {
		for page := range pages {
			if err := m.mergePage(page); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
