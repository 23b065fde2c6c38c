package remote

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minReportedFeedLag is well above the usual delay of a feed.
	minReportedFeedLag = time.Second
	maxOffsetSamples   = 1024
)

// feedLag measures how long ago a partition had a change that the cache has not applied.
type feedLag struct {
	appliedOffset atomic.Int64

	mutex   sync.Mutex
	samples []offsetSample // In ascending order of both fields.
}

type offsetSample struct {
	offset     int64
	reportTime time.Time
}

// recordLeaderOffset takes the result of a probe. Its offset can decrease, if the partition was restored.
func (l *feedLag) recordLeaderOffset(offset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	appliedOffset := l.appliedOffset.Load()
	l.samples = slices.DeleteFunc(l.samples, func(sample offsetSample) bool { return sample.offset <= appliedOffset || sample.offset > offset })
	if len(l.samples) == maxOffsetSamples { // Each pair keeps its earlier time, so the lag is not underestimated.
		for index := range maxOffsetSamples / 2 {
			l.samples[index] = offsetSample{l.samples[2*index+1].offset, l.samples[2*index].reportTime}
		}
		l.samples = l.samples[:maxOffsetSamples/2]
	}
	if len(l.samples) == 0 || l.samples[len(l.samples)-1].offset < offset {
		l.samples = append(l.samples, offsetSample{offset, time.Now()})
	}
}

func (l *feedLag) measureAge() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sample := range l.samples {
		if sample.offset > l.appliedOffset.Load() {
			return time.Since(sample.reportTime)
		}
	}
	return 0
}
