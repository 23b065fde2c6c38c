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
	probedAt     time.Time // Zero between probes.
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

func (l *mirrorLag) measureWait(wait func()) {
	l.mutex.Lock()
	l.probedAt = time.Now()
	l.mutex.Unlock()
	wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastDuration, l.probedAt = time.Since(l.probedAt), time.Time{}
}

// probeLag runs until ctx ends. It leaves an unreachable relay to Ready.
func (m *Mirror) probeLag(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(lagProbeInterval):
		}
		if lastSeq, err := m.fetchRelaySeq(ctx); err == nil {
			m.lag.measureWait(func() { _ = m.log.WaitForEvent(ctx, lastSeq-1) }) // expireEvents reports a failure of the log.
		}
	}
}
