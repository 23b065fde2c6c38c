package verify

import (
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestRevisionMayBeAheadByTheClockSkew(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	if err := checkRev(ids.NewTID(now.Add(maxClockSkew), 0), now); err != nil {
		t.Errorf("checkRev(at the limit) error = %v", err)
	}
	if err := checkRev(ids.NewTID(now.Add(maxClockSkew+time.Microsecond), 0), now); err == nil {
		t.Error("checkRev(above the limit) succeeded")
	}
}

func TestCommitRecordBytesLimit(t *testing.T) {
	const limit, sharedBytes, sharedCount = 2_000_000, 100_000, 19
	sharedOps := slices.Repeat([]repo.Op{{Record: make([]byte, sharedBytes)}}, sharedCount)
	for totalBytes, isAccepted := range map[int]bool{limit: true, limit + 1: false} {
		lastOp := repo.Op{Record: make([]byte, totalBytes-sharedCount*sharedBytes)}
		if rejected := checkRecordBytes(append(sharedOps, lastOp)); (rejected == nil) != isAccepted {
			t.Errorf("%d bytes of records: rejection = %v, expected accepted = %t", totalBytes, rejected, isAccepted)
		}
	}
}

// A relay would republish the frame to standard subscribers.
func TestOnlyAViewAcceptsAPackedFrame(t *testing.T) {
	event := repotest.NewNamed("author").Apply(repotest.Put("app.bsky.feed.post/a", nil))
	event.Seq = 1
	frame, _ := repo.AppendPackedFrame(nil, event.Append(nil))
	if result := CheckFrame(frame, repostate.RoleView, event.Rev.Time()); result.Rejection != nil || result.ProofError != nil || len(result.Commit.Ops) != 1 {
		t.Errorf("a view's result is %+v, expected a commit with one operation", result)
	}
	if result := CheckFrame(frame, repostate.RoleRelay, event.Rev.Time()); result.Rejection == nil {
		t.Errorf("a relay's result is %+v, expected a rejection", result)
	}
}
