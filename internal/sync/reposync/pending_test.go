package reposync

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestAuditCoversNoLaterRevisionOfAHostWhoseClockIsBehind(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	n.waitUntilIdle()
	e := n.engine()
	e.env.WithLock(func() {
		h, now := e.peers.ByURL[account.host.url], time.Now()
		lostRev := ids.NewTID(now.Add(-time.Hour), 0) // By the host's clock, just after the audit.
		h.Audit.CompletedAt, h.Source.Health.EventsLostAt = now.Add(-time.Second), now
		e.peers.RecordPosition(h.Source, h.ID, ids.NewTID(lostRev.Time().Add(time.Millisecond), 0), now, now)
		if coveredRev := e.findCoveredRev(h, 0); coveredRev == 0 || coveredRev >= lostRev {
			t.Errorf("coveredRev = %s, expected a revision below %s", coveredRev, lostRev)
		}
	})
}
