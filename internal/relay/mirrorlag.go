package relay

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const lagProbeInterval = time.Second

// mirrorLag is how long a mirror takes to copy what its relay had published at the start of a probe.
type mirrorLag struct {
	mutex        sync.Mutex
	probedAt     time.Time // The start of the oldest probe that is waiting or has failed since the last success, or zero.
	lastDuration time.Duration
}

func (l *mirrorLag) registerMetric(registerer prometheus.Registerer) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sync_staleness_seconds", Help: "How far the mirror is behind its relay.", ConstLabels: prometheus.Labels{"cause": "backlog"},
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.probedAt.IsZero() {
			return l.lastDuration.Seconds()
		}
		return max(l.lastDuration, time.Since(l.probedAt)).Seconds()
	})
}

// markPending makes the metric count from startedAt, or an earlier pending probe, until measureWait returns.
func (l *mirrorLag) markPending(startedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.probedAt.IsZero() {
		l.probedAt = startedAt
	}
}

func (l *mirrorLag) measureWait(wait func()) {
	startedAt := time.Now()
	l.markPending(startedAt)
	wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastDuration, l.probedAt = time.Since(startedAt), time.Time{}
}

// probeLag runs until ctx ends.
func (m *Mirror) probeLag(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(lagProbeInterval):
		}
		startedAt := time.Now()
		if lastSeq, err := m.fetchRelaySeq(ctx, nil); err == nil {
			m.lag.measureWait(func() { _ = m.log.WaitForEvent(ctx, lastSeq-1) }) // expireEvents reports a failure of the log.
		} else {
			m.lag.markPending(startedAt) // The relay may have published anything since, or lack what hosts have.
		}
	}
}
