package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// minRelayOutage is the shortest outage of all relays that tests convergence from the hosts.
const minRelayOutage = 10 * time.Second

func (i *Injector) getPID(target *node) int {
	return i.Supervisor.Manifest().Nodes[slices.Index(i.nodes, target)].PID
}

// restart ends the targets with stop, calls whileDown for each, keeps them down for the fault's duration, and waits
// until their new processes are ready.
func (e *execution) restart(ctx context.Context, stop func(name string) error, whileDown func(*node) error) (string, error) {
	err := e.forEachTarget(func(target *node) error {
		if err := stop(target.Name); err != nil {
			return err
		}
		if _, err := cluster.ProbeReadiness(ctx, e.network.DirectHTTP(), target.backendURL); err == nil {
			return fmt.Errorf("%s still answers after it was stopped", target.Name)
		}
		return whileDown(target)
	})
	e.waitOut(ctx)
	e.awaitViewsWithoutRelays(ctx)
	restarted := time.Now()
	err = errors.Join(err, e.forEachTarget(func(target *node) error {
		return errors.Join(e.Supervisor.Start(target.Name), e.Supervisor.WaitUntilReady(ctx, target.Name))
	}))
	readyAfter := time.Since(restarted)
	e.Recorder.Raise("restart_ms", report.Milliseconds(readyAfter))
	if err == nil && len(e.targets) == 1 && e.targets[0].Role == cluster.RoleView {
		err = e.measureCatchUp(ctx, restarted)
	}
	return fmt.Sprintf("exited, and was ready %v after its restart", readyAfter.Round(time.Millisecond)), err
}

// sampleAccounts returns a random sample of the accounts that the ordinary traffic writes to.
func (e *execution) sampleAccounts() []population.ID {
	const sampleSize = 1000
	accounts := make([]population.ID, sampleSize)
	for index := range accounts {
		accounts[index] = e.Population.PickWriter(e.random)
	}
	return accounts
}

// awaitViewsWithoutRelays, if the targets are exactly all relays, keeps them down until the views have a sample of the
// current heads, which they can only have learned from the hosts.
func (e *execution) awaitViewsWithoutRelays(ctx context.Context) {
	isRelay := func(candidate *node) bool { return candidate.Role == cluster.RoleRelay }
	if slices.ContainsFunc(e.nodes, func(candidate *node) bool { return isRelay(candidate) != slices.Contains(e.targets, candidate) }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, e.Workload.Checks.ConvergenceTimeout/2)
	defer cancel()
	if e.Duration >= minRelayOutage && e.WaitForHeads(ctx, "", e.sampleAccounts()) == nil {
		e.Recorder.Add("converged_without_relays", 1)
	}
}

// measureCatchUp measures how long a restarted view takes to be ready and to have a sample of the current heads.
func (e *execution) measureCatchUp(ctx context.Context, restarted time.Time) error {
	view := e.Network.Views[slices.IndexFunc(e.Network.Views, func(view *transport.Service) bool { return view.Name == e.targets[0].Service })]
	accounts := e.sampleAccounts()
	err := e.ForEach(ctx, "", len(accounts), func(ctx context.Context, index int) error {
		return e.WaitForHead(ctx, []*transport.Service{view}, accounts[index])
	})
	if err != nil {
		return err
	}
	elapsed := time.Since(restarted)
	e.Recorder.Raise("catch_up_ms", report.Milliseconds(elapsed))
	if e.Kind == workload.FaultEmptyDisk {
		e.Recorder.Raise("backfill_records_per_second", float64(e.Population.CountOwnedRecords())/elapsed.Seconds())
	} else {
		e.Recorder.Raise("catch_up_speed", time.Since(e.started).Seconds()/elapsed.Seconds())
	}
	return nil
}

func keepDisk(*node) error { return nil }

func (e *execution) kill(ctx context.Context) (string, error) {
	return e.withTargets(ctx, func() (string, error) { return e.restart(ctx, e.Supervisor.Kill, keepDisk) })
}

func (e *execution) emptyDisk(ctx context.Context) (string, error) {
	return e.withTargets(ctx, func() (string, error) {
		return e.restart(ctx, e.Supervisor.Kill, func(target *node) error { return os.RemoveAll(target.DataDir) })
	})
}

// restartInTurn shuts down each node of a service in order, and spreads the restarts over the fault's duration.
func (e *execution) restartInTurn(ctx context.Context) (string, error) {
	e.targets = e.listCandidates()
	defer e.lockServices(e.targets)()
	for index, target := range e.targets {
		_ = syncutil.Sleep(ctx, time.Until(e.started.Add(e.Duration*time.Duration(index)/time.Duration(len(e.targets)))), nil)
		single := execution{Injector: e.Injector, random: e.random, started: time.Now(), targets: []*node{target}}
		if _, err := single.restart(ctx, e.Supervisor.Stop, e.prepareRestart); err != nil {
			return "", err
		}
	}
	return confirmCount(len(e.targets), "nodes exited and became ready in turn")
}

// whilePaused freezes a node, confirms that every thread has stopped, and calls action.
func (e *execution) whilePaused(ctx context.Context, target *node, action func() error) error {
	if err := e.Supervisor.Pause(target.Name); err != nil {
		return err
	}
	err := session.Poll(ctx, func() error {
		threads, err := procfs.AllThreads(e.getPID(target))
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" {
				return fmt.Errorf("a thread of %s is in state %s after SIGSTOP", target.Name, stat.State)
			}
		}
		return err
	})
	if err == nil {
		err = action()
	}
	return errors.Join(err, e.Supervisor.Resume(target.Name))
}

func (e *execution) pause(ctx context.Context) (string, error) {
	return e.withTargets(ctx, func() (string, error) {
		return "every thread was stopped", e.forEachTarget(func(target *node) error {
			return e.whilePaused(ctx, target, func() error { e.waitOut(ctx); return nil })
		})
	})
}

func (e *execution) blockDisk(ctx context.Context) (string, error) {
	return e.withTargets(ctx, func() (string, error) {
		return "a sync was blocked", e.forEachTarget(func(target *node) error {
			earlierCount := target.syncs.CountBlocked()
			defer target.syncs.Block()()
			_, err := e.waitForEffect(ctx, func() int64 { return target.syncs.CountBlocked() - earlierCount }, "blocked syncs")
			return err
		})
	})
}

// restoreOldDisk begins Age before the fault's time, with a copy of the paused node's data directory.
func (e *execution) restoreOldDisk(ctx context.Context) (string, error) {
	copyName := fmt.Sprintf("disk-%x", e.random.Uint64())
	locateCopy := func(target *node) string { return filepath.Join(e.workDir, copyName, target.Name) }
	_, err := e.withTargets(ctx, func() (string, error) {
		return "", e.forEachTarget(func(target *node) error {
			return e.whilePaused(ctx, target, func() error { return os.CopyFS(locateCopy(target), os.DirFS(target.DataDir)) })
		})
	})
	if err != nil {
		return "", err
	}
	copied := time.Now()
	_ = syncutil.Sleep(ctx, e.Age, nil)
	defer e.lockServices(e.targets)()
	evidence, err := e.restart(ctx, e.Supervisor.Kill, func(target *node) error {
		return errors.Join(os.RemoveAll(target.DataDir), os.Rename(locateCopy(target), target.DataDir))
	})
	return fmt.Sprintf("%s from a disk %v old", evidence, e.started.Sub(copied).Round(time.Millisecond)), err
}
