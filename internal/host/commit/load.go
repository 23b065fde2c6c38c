package commit

import (
	"math"
	"sync"
	"time"
)

const (
	// loadTimeConstant makes an account's load about the number of records that it wrote in this time.
	loadTimeConstant = 10 * time.Second
	// maxQuietLoad is the load up to which an account's commits defer no node.
	maxQuietLoad = 16
)

// writeLoad is an exponentially decaying count of records. It is safe for concurrent use.
type writeLoad struct {
	mutex     sync.Mutex
	value     float64
	updatedAt time.Time
}

// add returns the load, including recordCount.
func (l *writeLoad) add(recordCount int, now time.Time) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.updatedAt) {
		l.value *= math.Exp(-now.Sub(l.updatedAt).Seconds() / loadTimeConstant.Seconds())
		l.updatedAt = now
	}
	l.value += float64(max(recordCount, 1))
	return l.value
}

func (l *writeLoad) getValue(now time.Time) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.value * math.Exp(-now.Sub(l.updatedAt).Seconds()/loadTimeConstant.Seconds())
}
