package synthetic

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/report"
)

const (
	backfillPollInterval  = time.Second
	backfillPrintInterval = 10 * time.Second
)

// viewState is the sum over the view's nodes of one reading. The resources are those of the indexers.
type viewState struct {
	answeringCount, readyCount, readyIndexerCount int
	identities, repositories, records             float64
	pendingRepairs                                float64
	cpuSeconds, memoryBytes, diskBytes            float64
	largestMemoryBytes, largestDiskBytes          float64
	unreadyReason                                 error // Of one node that is not ready.
}

func (g *generator) scrapeView(ctx context.Context) (state viewState) {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: requestTimeout}
	var mutex sync.Mutex
	var scrapes sync.WaitGroup
	for _, node := range g.viewNodes {
		scrapes.Go(func() {
			_, readinessError := cluster.ProbeReadiness(ctx, client, node.URL)
			metrics, err := scrape.Fetch(ctx, client, node.URL)
			mutex.Lock()
			defer mutex.Unlock()
			if readinessError == nil {
				state.readyCount++
			} else if state.unreadyReason == nil || node.Role == cluster.RoleIndexer {
				state.unreadyReason = fmt.Errorf("%s: %w", node.Name, readinessError)
			}
			if err == nil && metrics["indexer_updates_total"] != nil {
				state.addIndexer(metrics, readinessError == nil)
			}
		})
	}
	scrapes.Wait()
	return state
}

func (s *viewState) addIndexer(metrics scrape.Metrics, isReady bool) {
	memoryBytes, diskBytes := metrics.Sum("process_resident_memory_bytes"), metrics.Sum("mumble_data_directory_bytes")
	if s.answeringCount++; isReady {
		s.readyIndexerCount++
	}
	s.identities += metrics.Sum("mumble_identity_merged_operations_total")
	s.repositories += metrics.SumByLabel("sync_repairs_total", "kind")["backfill"]
	s.records += metrics.Sum("sync_fetched_records_total")
	s.pendingRepairs += metrics.Sum("sync_pending_repairs")
	s.cpuSeconds += metrics.Sum("process_cpu_seconds_total")
	s.memoryBytes, s.largestMemoryBytes = s.memoryBytes+memoryBytes, max(s.largestMemoryBytes, memoryBytes)
	s.diskBytes, s.largestDiskBytes = s.diskBytes+diskBytes, max(s.largestDiskBytes, diskBytes)
}

// observeBackfill prints and records the view's progress until all of its nodes are ready. Times count from when the
// directory is open and an indexer first answers, and exclude any wait for query nodes, which may be started later.
func (g *generator) observeBackfill(ctx context.Context) error {
	var state, printed viewState
	started, printedAt := time.Now(), time.Now()
	reached := map[string]time.Duration{}
	recordPhase := func(figure string, isComplete bool) {
		if isComplete && reached[figure] == 0 {
			reached[figure] = time.Since(started)
			g.Recorder.Raise(figure, report.Milliseconds(reached[figure]))
			g.Printf("%s: %.0f", figure, report.Milliseconds(reached[figure]))
		}
	}
	indexerCount, isReady := g.definition.Topology.ViewPartitions*g.definition.Topology.ViewReplicas, false
	for !isReady && syncutil.Sleep(ctx, backfillPollInterval, nil) == nil {
		if next := g.scrapeView(ctx); ctx.Err() == nil {
			state = next
		}
		if state.answeringCount == 0 && state.identities+printed.identities == 0 {
			started = time.Now()
		}
		hasRepositories := state.repositories >= float64(g.data.Accounts)
		recordPhase("backfill_identities_ms", state.identities >= float64(g.data.Accounts))
		recordPhase("backfill_repositories_ms", hasRepositories)
		// A node that restarts loses its counters, so readiness does not depend on them alone.
		recordPhase("backfill_ms", state.readyIndexerCount == indexerCount && (hasRepositories || state.pendingRepairs == 0))
		isReady = reached["backfill_ms"] > 0 && state.readyCount == len(g.viewNodes)
		g.Recorder.Raise("backfill_largest_memory_bytes", state.largestMemoryBytes)
		g.Recorder.Raise("backfill_largest_disk_bytes", state.largestDiskBytes)
		if elapsed := time.Since(printedAt); elapsed >= backfillPrintInterval {
			g.Printf("backfill %.0f s: %.0f identities, %.0f repositories, %.0f records (%.0f/s); indexers: %.1f cores, %.1f GB of memory, %.1f GB on disk; %d of %d nodes ready (%.230v)",
				time.Since(started).Seconds(), state.identities, state.repositories, state.records, (state.records-printed.records)/elapsed.Seconds(),
				(state.cpuSeconds-printed.cpuSeconds)/elapsed.Seconds(), state.memoryBytes/1e9, state.diskBytes/1e9, state.readyCount, len(g.viewNodes), state.unreadyReason)
			printed, printedAt = state, time.Now()
		}
	}
	g.Recorder.Raise("backfill_repositories", state.repositories)
	g.Recorder.Raise("backfill_records", state.records)
	g.Recorder.Raise("backfill_records_per_second", state.records/cmp.Or(reached["backfill_ms"], time.Since(started)).Seconds())
	g.Recorder.Raise("backfill_cpu_us_per_record", state.cpuSeconds*1e6/max(1, state.records))
	g.recordFootprint("backfill", state)
	if !isReady {
		return fmt.Errorf("the view was not ready after %.0f s: %v", time.Since(started).Seconds(), state.unreadyReason)
	}
	if state.repositories != float64(g.data.Accounts) {
		g.Recorder.RecordProblem("the view is ready, but counted %.0f backfilled repositories of %d", state.repositories, g.data.Accounts)
	}
	return nil
}

// recordFootprint records the indexers' memory and disk per account and per backfilled record.
func (g *generator) recordFootprint(phase string, state viewState) {
	for resource, byteCount := range map[string]float64{"memory": state.memoryBytes, "disk": state.diskBytes} {
		perAccount, perRecord := byteCount/float64(g.data.Accounts), byteCount/max(1, state.records)
		g.Recorder.Raise(phase+"_"+resource+"_bytes_per_account", perAccount)
		g.Recorder.Raise(phase+"_"+resource+"_bytes_per_record", perRecord)
		g.Printf("%s %s of the indexers: %.1f GB, %.0f bytes per account, %.1f per record", phase, resource, byteCount/1e9, perAccount, perRecord)
	}
}
