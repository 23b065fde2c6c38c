package reposync

import (
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/repo"
)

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
