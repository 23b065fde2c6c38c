package identity

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

const (
	// After a read with more entries or a longer latency than these, reads do not overlap for busyPeriod.
	maxOverlappedLatency = 1500 * time.Millisecond
	maxOverlappedEntries = 16
	busyPeriod           = 2 * idleReadInterval
	// busyPageCount is small enough for the timeout of a barrier.
	busyPageCount = 4096
)

// isBusy reports whether the directory has recently had many new entries, or has been overloaded.
func (m *Replica) isBusy() bool {
	busyAt := m.busyAt.Load()
	return busyAt != nil && time.Since(*busyAt) < busyPeriod
}

// selectSlots returns the slots to read in a large page. A gateway needs those of its callers too, and so does
// a replica that has entries which no relay has.
func (m *Replica) selectSlots() *ids.SlotRange {
	if m.tail.hasReaders() || m.replacesRelays() {
		return new(ids.AllSlots)
	}
	return &m.slots
}

// readToHead merges every entry that the directory's export had when the call began.
func (m *Replica) readToHead(ctx context.Context) (isLinearizable bool, err error) {
	// Each attempt would download the same backlog.
	if err := m.barrier.getStatus().lastError; errors.Is(err, errDiskFull) && m.disk.CheckCopy() != nil {
		return false, err
	}
	from, request := m.database.getAnchor(), plc.ExportRequest{Count: plc.MaxExportCount}
	// Overlapping reads must not be filtered, because each is compared with what the others merged.
	if m.isBusy() && m.barrier.getStatus().isLinearizable {
		request = plc.ExportRequest{Count: busyPageCount, Slots: m.selectSlots()}
	}
	start := time.Now()
	page, err := m.upstream.readBarrierPage(ctx, from, request)
	if err == nil && page.last.Seq-from.Seq > maxOverlappedEntries || time.Since(start) > maxOverlappedLatency {
		m.busyAt.Store(new(time.Now()))
	}
	if err != nil {
		return false, err
	}
	if err = m.mergePage(ctx, page); err != nil && !errors.Is(err, errDiskFull) && page.source == m.upstream.relay {
		page.source.recordResult(0, 0, plc.Checkpoint{}, err)
		return false, fmt.Errorf("a relay sent an invalid page: %v", err) // Not %w: it is no contradiction by the directory.
	}
	if err != nil || page.reachesHead {
		return page.isLinearizable, err
	}
	return page.isLinearizable, m.catchUp(ctx, page)
}

// waitForCatchUp keeps new barrier reads from fetching a backlog that catchUp is already fetching.
func (m *Replica) waitForCatchUp() {
	m.catchUpMutex.Lock()
	defer m.catchUpMutex.Unlock()
}

// catchUp merges the backlog behind firstPage.
func (m *Replica) catchUp(ctx context.Context, firstPage logPage) error {
	m.catchUpMutex.Lock()
	defer m.catchUpMutex.Unlock()
	request := plc.ExportRequest{Count: plc.MaxExportCount}
	if firstPage.isLinearizable {
		request = plc.ExportRequest{Count: plc.MaxSlotExportCount, Slots: m.selectSlots()}
	}
	if firstPage.isLinearizable && m.Seq() >= firstPage.headSeq {
		return nil
	}
	return m.mergePages(ctx, func(ctx context.Context, from anchor) (logPage, error) {
		page, err := m.upstream.backlog.readPage(ctx, from, request)
		// Stopping at the first page's head bounds the wait while the directory keeps growing.
		page.reachesHead = page.reachesHead || firstPage.isLinearizable && page.last.Seq >= firstPage.headSeq
		return page, err
	})
}

// mergePages continues until a page reaches the head. Successive pages are fetched, prepared and merged at the same time.
func (m *Replica) mergePages(ctx context.Context, readPage func(ctx context.Context, from anchor) (logPage, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	pages, preparedPages := make(chan logPage), make(chan logPage)
	group.Go(func() error {
		defer close(pages)
		for from := m.database.getAnchor(); ; {
			page, err := readPage(ctx, from)
			if err != nil {
				return err
			}
			select {
			case pages <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
			if from = page.last; page.reachesHead {
				return nil
			}
		}
	})
	group.Go(func() error {
		defer close(preparedPages)
		for page := range pages {
			m.prepareEntries(page.entries)
			select {
			case preparedPages <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for page := range preparedPages {
			if err := m.mergePage(ctx, page); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
