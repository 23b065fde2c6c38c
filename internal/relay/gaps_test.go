package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync"
)

func TestPostponedGapIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type didsByHost = map[reposync.HostID]map[ids.DID]struct{}
		queue := &gapQueue{gaps: make(map[ids.DID]gap), pending: make(didsByHost), due: make(didsByHost)}
		head := reposync.Head{Host: 1, Status: reposync.StatusDeactivated}
		queue.addGap(testDID, gap{head: head, needsExport: true})
		queue.postponeGap(testDID, queue.selectBatch(head.Host)[testDID])
		if batch := queue.selectBatch(head.Host); len(batch) != 0 {
			t.Fatalf("batch = %v right after the postponement, expected none", batch)
		}
		time.Sleep(2 * time.Minute)
		if batch := queue.selectBatch(head.Host); !batch[testDID].needsExport {
			t.Errorf("batch = %v after two minutes, expected the gap", batch)
		}
	})
}
