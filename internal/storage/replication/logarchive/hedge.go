package logarchive

import (
	"context"
	"sync"
	"time"
)

const (
	// hedgeDelayPolls leaves the second request more than half of the time that a commit waits for the archive.
	hedgeDelayPolls = 2
	// maxHedgedBytes excludes the segments whose size can explain a slow upload, which a second one would only delay.
	maxHedgedBytes = 1 << 20
)

// createSegmentHedged is createSegment, with a second request beside a first one that is overdue. Every commit waits for the
// segment, so one lost request would otherwise stop them all for Options.RequestTimeout. Both have the same name and content,
// so either can win, and the other changes nothing.
func (l *Log) createSegmentHedged(ctx context.Context, number uint64, content *segment) error {
	if countDataBytes(content.entries) > maxHedgedBytes {
		return l.createSegment(ctx, number, content)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var second sync.WaitGroup
	var hasSecondSucceeded bool
	second.Add(1)
	timer := time.AfterFunc(hedgeDelayPolls*l.options.PollInterval, func() {
		defer second.Done()
		if hasSecondSucceeded = l.createSegment(ctx, number, content) == nil; hasSecondSucceeded {
			cancel()
		}
	})
	err := l.createSegment(ctx, number, content)
	if timer.Stop() {
		return err
	}
	cancel()
	if second.Wait(); hasSecondSucceeded {
		return nil
	}
	return err
}
