package synthetic

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const (
	// timedRepairCount is about how many repairs all generators time by polling the view. A poll competes with reads
	// that miss the cache, so polling more repairs, or more often, would change what the run measures.
	timedRepairCount   = 3000
	repairPollInterval = 250 * time.Millisecond
)

// damagePattern is a withheld commit, and perhaps a later one that the stream delivers.
type damagePattern struct {
	metric                 string
	isDelete, hasSuccessor bool
}

var damagePatterns = []damagePattern{
	{metric: "repair.gap", hasSuccessor: true},
	{metric: "repair.missed_delete", isDelete: true, hasSuccessor: true},
	{metric: "repair.final_commit"},
	{metric: "repair.final_delete", isDelete: true},
}

// damageTarget is one repository that the run damages.
type damageTarget struct {
	account dataset.Account
	index   int // Among the targets of all generators, in order of time.
}

// damageState tracks which repositories are damaged, and which the view has fetched.
type damageState struct {
	targets    []damageTarget // Of this generator.
	isCounting atomic.Bool    // Set when the backfill has ended.

	mutex       sync.Mutex                        // Protects the fields below.
	damaged     map[dataset.Account]chan struct{} // Each is closed by the first fetch.
	fetched     map[dataset.Account]bool          // Whether it was damaged at its last fetch.
	lastFetchAt time.Time                         // The latest first fetch of a damaged repository.
	window      history.Window
}

func (g *generator) selectDamaged() {
	g.damage.damaged, g.damage.fetched = map[dataset.Account]chan struct{}{}, map[dataset.Account]bool{}
	for index := range g.definition.Damage.Repositories {
		if account := g.data.Permute(index); g.getHost(account) != nil {
			g.damage.targets = append(g.damage.targets, damageTarget{account, index})
		}
	}
}

// observeFetch is called by a host for each repository whose content the view requests.
func (g *generator) observeFetch(method string, account dataset.Account) {
	state := &g.damage
	if !state.isCounting.Load() {
		return
	}
	state.mutex.Lock()
	firstFetch, isDamaged := state.damaged[account]
	if isDamaged && !state.fetched[account] {
		state.lastFetchAt = time.Now()
		close(firstFetch)
	}
	state.fetched[account] = isDamaged
	state.mutex.Unlock()
	if g.isMigrating(account) {
		g.Recorder.Add("migration_fetches", 1)
	} else if !isDamaged {
		g.Recorder.Add("fetches_of_undamaged_repositories", 1)
	}
	if !isDamaged || g.recorded[account] {
		g.History.Record(history.Event{Fetch: &history.Fetch{Time: history.Now(), Method: method, DIDs: []string{string(g.data.GetDID(account))}}})
	}
}

// damageRepositories withholds one commit of each target, evenly over the damage period, and times a sample of the repairs.
func (g *generator) damageRepositories(ctx context.Context) {
	settings, state := g.definition.Damage, &g.damage
	if settings.Repositories == 0 {
		return
	}
	start := g.start.Add(settings.At)
	_ = syncutil.Sleep(ctx, time.Until(start), nil)
	// The interval is odd, so that the sample has every pattern.
	timedInterval := settings.Repositories/timedRepairCount | 1
	var observers sync.WaitGroup
	err := g.ForEach(ctx, "damaging repositories", len(state.targets), func(forEachCtx context.Context, position int) error {
		target := state.targets[position]
		_ = syncutil.Sleep(forEachCtx, time.Until(start.Add(settings.Duration/time.Duration(settings.Repositories)*time.Duration(target.index))), nil)
		pattern, damagedAt, firstFetch := damagePatterns[target.index%len(damagePatterns)], time.Now(), make(chan struct{})
		state.mutex.Lock()
		state.damaged[target.account] = firstFetch
		state.mutex.Unlock()
		rev, err := g.damageRepository(target, pattern)
		if err == nil && target.index%timedInterval == 0 {
			observers.Go(func() { g.timeRepair(ctx, pattern.metric, damagedAt, target.account, rev, firstFetch) })
		}
		return err
	})
	if err != nil {
		g.Recorder.RecordProblem("damage repositories: %v", err)
	}
	state.window = history.Window{Start: history.TimeOf(start), End: history.Now()}
	g.Recorder.Raise("damage_ms", report.Milliseconds(time.Since(start)))
	observers.Wait()
	g.Printf("the timed repairs ended %.1f s after the first damage", time.Since(start).Seconds())
}

// damageRepository returns the revision of the last commit that it made.
func (g *generator) damageRepository(target damageTarget, pattern damagePattern) (ids.TID, error) {
	random := population.NewRandom(g.definition.Seed, saltDamage, uint64(target.index))
	lostWrite := g.createPost
	if pattern.isDelete {
		lostWrite = g.deleteOldestPost
	}
	repository, err := g.commit(target.account, true, lostWrite)
	if err == nil && pattern.hasSuccessor {
		repository, err = g.commit(target.account, false, g.drawWrite(random, target.account))
	}
	if err != nil {
		return 0, err
	}
	return repository.Head.Commit.Rev, nil
}

// timeRepair polls the view once it has fetched the repository. It sends no minimum revision, because a view repairs
// an awaited repository first.
func (g *generator) timeRepair(ctx context.Context, metric string, damagedAt time.Time, account dataset.Account, rev ids.TID, firstFetch <-chan struct{}) {
	select {
	case <-firstFetch:
	case <-ctx.Done():
	}
	for isRepaired := false; !isRepaired; {
		if syncutil.Sleep(ctx, repairPollInterval, nil) != nil {
			g.Recorder.RecordFailure(metric, damagedAt, "not repaired")
			return
		}
		status, err := g.fetchRepoStatus(account)
		isRepaired = err == nil && status.Rev >= rev
	}
	g.Recorder.Record(metric, damagedAt, time.Since(damagedAt), 0)
	g.Recorder.Raise("repair_all_ms", report.Milliseconds(time.Since(g.start.Add(g.definition.Damage.At))))
}

// recordDamage records the fault and the counts of fetches, once the view has converged.
func (g *generator) recordDamage() {
	state := &g.damage
	state.mutex.Lock()
	defer state.mutex.Unlock()
	damage, fetchedCount := &history.Damage{Window: state.window}, 0
	for account := range state.damaged {
		damage.DIDs = append(damage.DIDs, string(g.data.GetDID(account)))
		if state.fetched[account] {
			fetchedCount++
		}
	}
	if g.definition.Damage.Repositories > 0 {
		g.History.Record(history.Event{Damage: damage})
	}
	g.Recorder.Add("repositories_damaged", float64(len(state.damaged)))
	g.Recorder.Add("repositories_fetched_damaged", float64(fetchedCount))
	g.Recorder.Add("fetches_of_undamaged_repositories", 0)
	if fetchedCount > 0 {
		g.Recorder.Raise("repair_last_fetch_ms", report.Milliseconds(state.lastFetchAt.Sub(g.start.Add(g.definition.Damage.At))))
	}
}
