package repair

import (
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestOrphanQueueEvictsTheOldestFrames(t *testing.T) {
	const keptCount, addedCount = 4, 7
	var queue orphanQueue
	frame := make([]byte, maxOrphanBytes/keptCount)
	for rev := range ids.TID(addedCount) {
		queue.addOrphan(Orphan{Rev: rev, Frame: frame})
	}
	if len(queue.orphans) != keptCount || queue.orphans[0].Rev != addedCount-keptCount || queue.byteCount != maxOrphanBytes {
		t.Errorf("the queue has %d orphans and byteCount=%d, expected the last %d and %d", len(queue.orphans), queue.byteCount, keptCount, maxOrphanBytes)
	}
}
