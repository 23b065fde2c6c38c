package identity

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type replicaMetrics struct {
	mergedOperations  prometheus.Counter
	invalidOperations prometheus.Counter
	reads             *prometheus.CounterVec
	divergentReads    prometheus.Counter
	barrierDuration   prometheus.Histogram
}

func newReplicaMetrics(registry prometheus.Registerer, replica *Replica) *replicaMetrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "mumble_identity_directory_seq", Help: "Sequence number of the last merged directory entry.",
	}, func() float64 { return float64(replica.Seq()) })
	openedAt := time.Now()
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "mumble_identity_age_seconds", Help: "Time since the start of the last completed barrier, or since the mirror was opened.",
	}, func() float64 { return min(time.Since(openedAt), time.Since(replica.LastBarrierStart())).Seconds() })
	return &replicaMetrics{
		mergedOperations: factory.NewCounter(prometheus.CounterOpts{
			Name: "mumble_identity_merged_operations_total", Help: "Valid directory operations in this mirror's slots.",
		}),
		invalidOperations: factory.NewCounter(prometheus.CounterOpts{
			Name: "mumble_identity_invalid_operations_total", Help: "Directory operations that failed validation and were skipped.",
		}),
		reads: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mumble_identity_reads_total", Help: "Requests for the directory's log.",
		}, []string{"source", "result"}),
		divergentReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "mumble_identity_divergent_reads_total", Help: "Responses that contradicted an entry that was already merged.",
		}),
		barrierDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mumble_identity_barrier_duration_seconds", Help: "Duration of successful barrier reads.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
}
