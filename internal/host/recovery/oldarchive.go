package recovery

import (
	"context"
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/commit"
)

// An old copy of a whole archive is consistent, so only a peer can reveal it. A host that waits for its archive stops
// committing within seconds of an outage, so the commits that the archive lacks are all from those seconds. If they span more,
// the archive can lack any change, as an old disk can.

// maxUnarchivedSpan allows for the steps of a clock.
const maxUnarchivedSpan = 2 * commit.MaxClockLead

var errOldArchive = errors.New("the archive lacks commits that the host had archived, so it is an old copy, and can lack any change")

// checkArchiveAge takes an own commit that the state lacks. It returns errOldArchive once, so that the comparison starts again.
func (c *comparison) checkArchiveAge(ctx context.Context, checked repo.Checked) (err error) {
	rev := checked.Commit.Rev
	// A recovery signs heads without waiting for the archive, and each start has its own last seconds.
	if c.record.Cause != CauseArchive || !c.Committer.WaitsForArchive || len(checked.Ops) == 0 ||
		!rev.Time().After(c.record.LostBefore) || rev > c.record.getLastLostRev() {
		return nil
	}
	start := c.record.findStartAfter(rev)
	if c.firstLackedRevs == nil {
		c.firstLackedRevs = make(map[ids.TID]ids.TID)
	}
	if c.firstLackedRevs[start] == 0 {
		c.firstLackedRevs[start] = rev
	}
	if rev.Time().Sub(c.firstLackedRevs[start].Time()) <= maxUnarchivedSpan {
		return nil
	}
	c.Logger.Error(errOldArchive.Error(), "firstRev", c.firstLackedRevs[start], "laterRev", rev)
	c.record, err = c.updateRecord(ctx, nil, func(r record) record {
		r.Cause = CauseOldDisk
		return r
	})
	return errors.Join(errOldArchive, err)
}
