package relay

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

func TestBacklogThatIsSkippedWithinOneFlushIntervalIsKept(t *testing.T) {
	const frameCount, burstCount = 96, 32 // A burst is what the engine has in memory of one host.
	s, frame := openTestStorage(t, vfs.NewMem(), time.Now()), make([]byte, 1<<20)
	for number := 1; number <= frameCount; number++ {
		if s.recovery.addFrame(testDID, ids.TID(number), frame); number%burstCount == 0 {
			if err := s.FlushSkippedFrames(); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, seqs, err := s.recovery.findData(hostapi.RecoveryRange{DID: testDID}); err != nil || len(seqs) != frameCount {
		t.Errorf("findData() = %d frames and error %v, expected %d", len(seqs), err, frameCount)
	}
}
