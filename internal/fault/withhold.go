package fault

import (
	"context"
	"fmt"
	"sync"
	"time"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/report"
	"mumble.social/mumble/internal/loadgen/transport"
)

// timedRepairCount is the number of repairs that are timed one by one. Polling for more would be load of its own.
const timedRepairCount = 400

// step is one commit of a damage pattern. A deletion removes the post of the preceding step.
type step struct {
	isDelete, isWithheld bool
}

// damagePatterns lists the ways in which a repository loses commits, by the metric of the time until every view
// has repaired it. No later commit reveals the last two, so only the head audit can find them.
var damagePatterns = []struct {
	metric string
	steps  []step
}{
	{"repair.interior_gap", []step{{isWithheld: true}, {}}},
	{"repair.missed_delete", []step{{}, {isDelete: true, isWithheld: true}, {}}},
	{"repair.create_and_delete", []step{{isWithheld: true}, {isDelete: true, isWithheld: true}}},
	{"repair.final_commit", []step{{isWithheld: true}}},
}

// withhold damages a fraction of the accounts, evenly over the fault's duration, and waits until all are repaired.
// Probed accounts are spared, so that freshness describes undamaged repositories.
func (e *execution) withhold(ctx context.Context) (string, error) {
	var accounts []population.ID
	var dids []ids.DID
	for _, index := range e.random.Perm(e.Population.OwnedCount()) {
		id := e.Population.OwnedID(index)
		if float64(len(accounts)) < e.Fraction*float64(e.Population.OwnedCount()) && !e.Generator.IsProbed(id) && !e.Population.IsVolatile(id) {
			accounts, dids = append(accounts, id), append(dids, ids.DID(e.Population.DID(id)))
		}
	}
	e.subject = fmt.Sprintf("%d repositories", len(accounts))

	var writes, repairs sync.WaitGroup
	defer repairs.Wait()
	timingInterval := len(accounts)/timedRepairCount + 1
	for index, id := range accounts {
		scheduled := e.started.Add(e.Duration * time.Duration(index) / time.Duration(len(accounts)))
		if !transport.Sleep(ctx, time.Until(scheduled)) {
			break
		}
		pattern := damagePatterns[index/timingInterval%len(damagePatterns)]
		writes.Go(func() {
			if e.writeSteps(id, pattern.steps) && index%timingInterval == 0 {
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
	return confirmCount(e.damage.countDropped(dids), "repositories lost commits on every relay")
}

// writeSteps returns whether every commit was acknowledged.
func (e *execution) writeSteps(id population.ID, steps []step) bool {
	account := e.Population.Account(id)
	var operation population.Operation
	for _, step := range steps {
		if step.isDelete {
			operation = account.BeginDelete(operation.Key)
		} else {
			operation = account.BeginCreate(population.Post, population.Subject{})
			operation.Retained = true
		}
		if step.isWithheld {
			e.damage.withholdOperation(ids.DID(e.Population.DID(id)), operation)
		}
		if e.Commit("write_damage", time.Now(), id, operation) == 0 {
			return false
		}
	}
	return true
}

func (e *execution) timeRepair(ctx context.Context, metric string, scheduled time.Time, id population.ID) {
	if err := e.WaitForHeads(ctx, "", []population.ID{id}); err != nil {
		e.Recorder.RecordFailure(metric, scheduled, "not repaired")
		return
	}
	e.Recorder.Record(metric, scheduled, time.Since(scheduled), 0)
}
