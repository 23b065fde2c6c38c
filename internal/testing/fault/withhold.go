package fault

import (
	"context"
	"fmt"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/resources"
)

// timedRepairCount is the number of repairs that are timed one by one. Polling for more would be load of its own.
const timedRepairCount = 400

// fetchCounters count the repositories whose content a view requested from hosts.
var fetchCounters = []string{`sync_fetched_repos_total{kind="commits"}`, `sync_fetched_repos_total{kind="snapshot"}`}

// damagePattern is a way in which a repository loses commits: a post is created, perhaps deleted, and perhaps followed
// by an ordinary one.
type damagePattern struct {
	metric       string // Of the time until every view has repaired it.
	withholding  population.Withholding
	hasSuccessor bool // Without one, only the head audit can find the loss.
}

var damagePatterns = []damagePattern{
	{"repair.interior_gap", population.WithholdCreation, true},
	{"repair.missed_delete", population.WithholdDeletion, true},
	{"repair.create_and_delete", population.WithholdCreation | population.WithholdDeletion, false},
	{"repair.final_commit", population.WithholdCreation, false},
}

// withhold damages a fraction of this share's accounts, evenly over the fault's duration, and waits until all are
// repaired. Probed accounts are spared, so that freshness describes undamaged repositories.
func (e *execution) withhold(ctx context.Context) (string, error) {
	var accounts []population.ID
	for _, index := range e.random.Perm(e.Population.OwnedCount()) {
		id := e.Population.OwnedID(index)
		if float64(len(accounts)) < e.Fraction*float64(e.Population.OwnedCount()) && !e.Generator.IsProbed(id) && !e.Population.IsVolatile(id) {
			accounts = append(accounts, id)
		}
	}
	e.subject = fmt.Sprintf("%d repositories", len(accounts))
	if e.Population.Share.Index == 0 {
		defer e.recordFetchesPerView(ctx, e.startViewMonitor(ctx))
	}

	var writes, repairs sync.WaitGroup
	defer repairs.Wait()
	timingInterval := len(accounts)/e.Population.Share.Divide(timedRepairCount) + 1
	for index, id := range accounts {
		scheduled := e.started.Add(e.Duration * time.Duration(index) / time.Duration(len(accounts)))
		if syncutil.Sleep(ctx, time.Until(scheduled), nil) != nil {
			break
		}
		pattern := damagePatterns[index/timingInterval%len(damagePatterns)]
		writes.Go(func() {
			if e.writePattern(id, pattern) && index%timingInterval == 0 {
				repairs.Go(func() { e.timeRepair(ctx, pattern.metric, scheduled, id) })
			}
		})
	}
	writes.Wait()
	ended := time.Now()
	if err := e.WaitForHeads(ctx, "", accounts); err != nil {
		e.Recorder.RecordProblem("withheld commits were not repaired: %v", err)
	}
	e.Recorder.Raise("repair_all_ms", report.Milliseconds(time.Since(ended)))
	return e.confirmDamage(ctx, accounts)
}

func (e *execution) recordFetchesPerView(ctx context.Context, monitor *resources.Monitor) {
	for _, count := range sumViewCounters(ctx, monitor, fetchCounters...) {
		e.Recorder.Raise("repair_fetches_per_view", count)
	}
}

// confirmDamage counts the accounts of which every lying relay has dropped a commit.
func (e *execution) confirmDamage(ctx context.Context, accounts []population.ID) (evidence string, err error) {
	err = e.pollLyingRelays(ctx, e.selectRole(cluster.RoleRelay), func(statuses []lyingrelay.Status) (err error) {
		relayCounts := map[ids.DID]int{}
		for _, status := range statuses {
			for _, did := range status.Damaged {
				relayCounts[did]++
			}
		}
		damagedCount := 0
		for _, id := range accounts {
			if relayCounts[ids.DID(e.Population.DID(id))] == len(statuses) {
				damagedCount++
			}
		}
		evidence, err = confirmCount(damagedCount, "repositories lost commits on every relay")
		return err
	})
	return evidence, err
}

// writePattern returns whether every commit was acknowledged.
func (e *execution) writePattern(id population.ID, pattern damagePattern) bool {
	account := e.Population.Account(id)
	account.SetDamaged()
	commit := func(operation population.Operation) bool {
		return e.Commit("write_damage", time.Now(), id, operation) != 0
	}
	post := account.BeginWithheldPost(pattern.withholding)
	if !commit(post) || post.Key.IsWithheld(true) && !commit(account.BeginDelete(post.Key)) {
		return false
	}
	return !pattern.hasSuccessor || commit(account.BeginWithheldPost(0))
}

func (e *execution) timeRepair(ctx context.Context, metric string, scheduled time.Time, id population.ID) {
	if err := e.WaitForHeads(ctx, "", []population.ID{id}); err != nil {
		e.Recorder.RecordFailure(metric, scheduled, "not repaired")
		return
	}
	e.Recorder.Record(metric, scheduled, time.Since(scheduled), 0)
}
