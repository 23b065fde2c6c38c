package peer

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
)

func TestBacklogNeedsLocalEvidenceOrProgress(t *testing.T) {
	const sampleCount, maxLag, longLag = 100, 4 * time.Second, time.Hour
	for name, test := range map[string]struct {
		isBusy                        bool
		lag, progress                 time.Duration // At the start, and in each sample.
		rejectedCount, newCommitCount int
		expected                      bool
	}{
		"overloaded":                  {isBusy: true, newCommitCount: 1, expected: true},
		"flooded with duplicates":     {isBusy: true},
		"flooded with invalid events": {isBusy: true, newCommitCount: 1, rejectedCount: 2},
		"falling behind":              {lag: time.Minute, progress: env.TickInterval / 4, expected: true},
		"trickling":                   {lag: time.Minute, progress: env.TickInterval / 100},
		"replaying one commit":        {lag: longLag},
	} {
		src, now := &Source{}, time.Unix(1_800_000_000, 0)
		firstTime := now.Add(-test.lag)
		for i := range sampleCount {
			if test.isBusy {
				src.Load.BeginBatch(now)
				src.Load.EndBatch(test.newCommitCount, 1, now.Add(env.TickInterval))
			}
			now = now.Add(env.TickInterval)
			src.Progress.Advance(new(delivery.NewTiming(time.Second, maxLag)), ids.NewTID(firstTime.Add(time.Duration(i)*test.progress), 0), now, now)
			if src.Load.appliedCount, src.Load.rejectedCount = 1, test.rejectedCount; src.Load.sample(now) {
				src.DelayedAt = now
			}
		}
		if actual := now.Sub(syncutil.SelectLatest(src.DelayedAt, src.Progress.AdvancedAt)) < maxLag; actual != test.expected {
			t.Errorf("%s: excused = %t, expected %t", name, actual, test.expected)
		}
	}
}
