package purgetree

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/env"
)

// pageLister has remainingPages without records for each account, and records the order of the calls.
type pageLister struct {
	remainingPages map[ids.DID]int
	listedDIDs     []ids.DID
}

func (l *pageLister) ListRecordCIDs(did ids.DID, _ string, _ int, _ func(string, cid.CID) error) (lastPath string, err error) {
	l.listedDIDs = append(l.listedDIDs, did)
	if l.remainingPages[did]--; l.remainingPages[did] > 0 {
		lastPath = "app.bsky.feed.post/next"
	}
	return lastPath, nil
}

func TestScannerCompletesASmallTreeBeforeItBeginsTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dids := []ids.DID{"large", "first", "second", "without credit"}
		lister := &pageLister{remainingPages: map[ids.DID]int{dids[0]: maxPagesPerScan + 1, dids[1]: 2, dids[2]: 2, dids[3]: 2}}
		table := New(&env.Env{Monitor: env.NewMonitor(), Scheduler: scheduler.New(1)}, nil, 1<<20)
		table.lister = lister
		for index, creditPages := range []int{2 * maxPagesPerScan, 3, 3, 1} {
			p := &purge{did: dids[index], phase: phaseScanning, tree: new(mst.ShrinkingTree), creditBytes: creditPages * pageBytes}
			table.purges[p.did] = p
			table.scheduleScan(p)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go table.runScanner(ctx)
		synctest.Wait()
		expected := append(slices.Repeat(dids[:1], maxPagesPerScan), dids[1], dids[1], dids[2], dids[2], dids[3], dids[0])
		if !slices.Equal(lister.listedDIDs, expected) {
			t.Errorf("the pages were read in the order %v, expected %v", lister.listedDIDs, expected)
		}
		for index, did := range dids {
			if p := table.purges[did]; p.isBusy || (p.phase == phaseReady) != (index < 3) {
				t.Errorf("%s: isBusy = %t, phase = %d", did, p.isBusy, p.phase)
			}
		}
	})
}
