package view

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/remote"
)

// retirementPollInterval adds to the moment for which a split fails reads.
const retirementPollInterval = 50 * time.Millisecond

// splittableIndexer is the indexer of a view of one process that has a secret. Once a split or a move has retired it,
// the view reads its successors. It implements daemon.Service.
type splittableIndexer struct {
	*indexer.Indexer
	// discovery has no seeds, and publishes nothing, before the retirement. Its routing is the view's.
	discovery *remote.Discovery
	isRetired atomic.Bool
}

func (s *splittableIndexer) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.Indexer.Run(ctx) })
	tasks.Go(func() error {
		for ctx.Err() == nil {
			memberURLs, err := s.ListSuccessorURLs()
			if err != nil {
				return err
			}
			if len(memberURLs) > 0 {
				_ = s.discovery.Routing().Publish() // An empty table is valid.
				s.isRetired.Store(true)
				return s.discovery.RunFrom(ctx, memberURLs)
			}
			_ = syncutil.Sleep(ctx, retirementPollInterval, nil) // The loop's condition checks ctx.
		}
		return nil
	})
	return tasks.Wait()
}

func (s *splittableIndexer) Ready() error {
	if s.isRetired.Load() {
		return s.discovery.Ready()
	}
	return s.Indexer.Ready()
}

// Describe implements prometheus.Collector. It declares nothing, because the retired indexer has declared the same names.
func (s *splittableIndexer) Describe(chan<- *prometheus.Desc) {}

// Collect reports the staleness of the successors.
func (s *splittableIndexer) Collect(metrics chan<- prometheus.Metric) {
	if s.isRetired.Load() {
		s.discovery.Collect(metrics)
	}
}
