package remote

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"mumble.social/mumble/internal/sync/reposync"
)

func TestStalenessIncludesTheLagOfTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discovery, partition := NewDiscovery(Connector{}, nil, slog.New(slog.DiscardHandler)), new(Partition)
		discovery.published = map[uint64]*Partition{1: partition}
		current := reposync.Staleness{Cause: reposync.CauseNone}
		leader := &probedMember{description: Description{ID: 1}, isReachable: true}
		discovery.members["leader"] = leader
		reportOffset := func(offset int64) {
			discovery.recordProbe(t.Context(), leader, Description{ID: 1, Offset: offset, Staleness: &current}, true)
			time.Sleep(time.Second)
		}
		expectStaleness := func(appliedOffset int64, expected reposync.Staleness) {
			t.Helper()
			partition.feedLag.appliedOffset.Store(appliedOffset)
			if staleness := discovery.getStaleness(); staleness != expected {
				t.Errorf("staleness = %+v at offset=%d, expected %+v", staleness, appliedOffset, expected)
			}
		}
		for offset := range int64(2000) {
			reportOffset(offset + 1)
		}
		expectStaleness(0, reposync.Staleness{Age: 2000 * time.Second, Cause: "feed"})
		expectStaleness(1990, reposync.Staleness{Age: 10 * time.Second, Cause: "feed"})
		expectStaleness(2000, current)
		partition.feedLag.appliedOffset.Store(5)
		reportOffset(5) // The partition was restored.
		expectStaleness(5, current)
	})
}

func TestQueryNodeExportsTheHostStalenessOfItsPartitions(t *testing.T) {
	discovery, registry := NewDiscovery(Connector{}, nil, slog.New(slog.DiscardHandler)), prometheus.NewRegistry()
	registry.MustRegister(discovery)
	discovery.published = map[uint64]*Partition{1: new(Partition), 2: new(Partition)}
	for id, age := range map[uint64]time.Duration{1: 35 * time.Second, 2: time.Second} {
		description := Description{ID: id, HostStaleness: map[string]time.Duration{"https://host.test": age}}
		discovery.members[age.String()] = &probedMember{description: description, isReachable: true}
	}
	families, err := registry.Gather()
	index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == "sync_host_staleness_seconds" })
	if err != nil || index < 0 || families[index].Metric[0].Gauge.GetValue() != 35 {
		t.Errorf("metrics = %v, error = %v, expected a host staleness of 35 s", families, err)
	}
}
