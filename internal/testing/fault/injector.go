// Package fault executes a workload's fault schedule, and confirms that each fault happened.
//
// Misbehavior is never a switch in a daemon. Lying relays, and the lying directory of a stale host, are nodes of the
// topology, so their faults also work on a network that spans machines. For the others the benchmark runs the network
// itself: Install puts proxies at the public addresses of the nodes that the schedule needs, and moves those nodes to
// other ports. Run gives each fault a goroutine. Faults that stop or cut off a node take turns within its service, so
// that a schedule cannot destroy a majority of a group by accident.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/traffic"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// Injector runs one share's part of the faults of a benchmark run.
type Injector struct {
	*session.Session
	*Installation
	Supervisor *cluster.Supervisor // Nil if the network was already running.
	Generator  *traffic.Generator

	serviceLocks map[string]*sync.Mutex
	start        time.Time
}

// execution is one fault in progress.
type execution struct {
	*Injector
	workload.Fault
	random  *rand.Rand
	started time.Time // When the fault began to act.
	targets []*node
	subject string // What the fault affects, if not targets.
}

// executors maps each kind of fault to the function that injects it, waits for its end and returns the observation
// that confirms it.
var executors = map[string]func(*execution, context.Context) (evidence string, err error){
	workload.FaultKill:           (*execution).kill,
	workload.FaultPause:          (*execution).pause,
	workload.FaultBlockedDisk:    (*execution).blockDisk,
	workload.FaultPartition:      (*execution).degradeLinks,
	workload.FaultDelay:          (*execution).degradeLinks,
	workload.FaultOldDisk:        (*execution).restoreOldDisk,
	workload.FaultEmptyDisk:      (*execution).emptyDisk,
	workload.FaultRollingRestart: (*execution).restartInTurn,
	workload.FaultReplay:         (*execution).replay,
	workload.FaultWithhold:       (*execution).withhold,
	workload.FaultLyingRelay:     (*execution).lieAsRelay,
	workload.FaultLyingHost:      (*execution).lieAsHost,
	workload.FaultLyingDirectory: (*execution).lieAsDirectory,
	workload.FaultMigrate:        (*execution).migrate,
	workload.FaultRestore:        (*execution).restoreBackup,
	workload.FaultChangeStatus:   (*execution).changeStatuses,
	workload.FaultRotateKey:      (*execution).rotateKeys,
	workload.FaultDestroyHost:    (*execution).destroyHost,
	workload.FaultMigrateClass:   (*execution).migrateClass,
	workload.FaultRollingReboot:  (*execution).restartInTurn,
}

// Run executes the schedule, whose times count from start, and returns when every fault has ended.
func (i *Injector) Run(ctx context.Context, start time.Time) {
	i.start, i.serviceLocks = start, map[string]*sync.Mutex{}
	for _, node := range i.nodes {
		i.serviceLocks[node.Service] = new(sync.Mutex)
	}
	_ = syncutil.Sleep(ctx, time.Until(start.Add(-i.Workload.Warmup)), nil)
	var faults sync.WaitGroup
	faults.Go(func() {
		_ = syncutil.Sleep(ctx, time.Until(start), nil)
		i.damage.observe(i.Session)
	})
	for index, fault := range i.Workload.ListFaults() {
		e := &execution{Injector: i, Fault: fault, random: population.NewRandom(i.Workload.Seed, uint64(index), uint64(fault.At))}
		if e.belongsToShare() {
			faults.Go(func() { e.run(ctx) })
		}
	}
	faults.Wait()
}

// belongsToShare reports whether this load generator executes the fault. Each one writes only to its own accounts.
func (e *execution) belongsToShare() bool {
	switch e.Kind {
	case workload.FaultWithhold:
		return true
	case workload.FaultMigrate, workload.FaultMigrateClass, workload.FaultDestroyHost, workload.FaultChangeStatus, workload.FaultRotateKey:
		return len(e.Population.OwnedOfClass(e.Class)) > 0
	}
	return e.Population.Share.Index == 0
}

func (e *execution) run(ctx context.Context) {
	beginning := e.At
	if e.Kind == workload.FaultOldDisk || e.Kind == workload.FaultRestore {
		beginning -= e.Age
	}
	if syncutil.Sleep(ctx, time.Until(e.start.Add(beginning)), nil) != nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, e.start.Add(e.At+e.Duration+e.Workload.Checks.ConvergenceTimeout))
	defer cancel()
	e.started = time.Now()
	evidence, err := executors[e.Kind](e, ctx)
	if err != nil {
		evidence = err.Error()
	}
	for _, target := range e.targets {
		e.subject = strings.TrimSpace(e.subject + " " + target.Name)
	}
	fault := history.Fault{
		Window: history.Window{Start: history.TimeOf(e.started), End: history.Now()},
		Kind:   e.Kind, Target: e.subject, Confirmed: err == nil, Evidence: evidence,
	}
	e.Printf("%s of %s ended: %s", fault.Kind, fault.Target, fault.Evidence)
	e.History.Record(history.Event{Fault: &fault})
	e.Recorder.Add("faults", 1)
	e.Recorder.Update(func(result *report.Report) { result.Faults = append(result.Faults, fault) })
}

// waitOut waits until the fault has lasted for its duration.
func (e *execution) waitOut(ctx context.Context) {
	_ = syncutil.Sleep(ctx, time.Until(e.started.Add(e.Duration)), nil)
}

// waitForEffect waits until the fault has lasted for its duration and countEffects is positive. On a slow machine,
// nothing may have met the fault within that duration.
func (e *execution) waitForEffect(ctx context.Context, countEffects func() int64, description string) (evidence string, err error) {
	e.waitOut(ctx)
	err = session.Poll(ctx, func() (err error) {
		evidence, err = confirmCount(countEffects(), description)
		return err
	})
	return evidence, err
}

func matchNodes(nodes []*node, pattern string) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool {
		matched, _ := path.Match(pattern, candidate.Name) // The workload's validation has checked the pattern.
		return !matched
	})
}

// listCandidates returns every match of the target, or those of one random service unless All is set.
func (e *execution) listCandidates() []*node {
	candidates := matchNodes(e.nodes, e.Target)
	if e.All {
		return candidates
	}
	service := candidates[e.random.IntN(len(candidates))].Service
	return slices.DeleteFunc(candidates, func(candidate *node) bool { return candidate.Service != service })
}

// lockServices waits for the turn of the nodes' services, in the order of the plan.
func (e *execution) lockServices(nodes []*node) (unlock func()) {
	var locks []*sync.Mutex
	for _, node := range e.nodes {
		if lock := e.serviceLocks[node.Service]; slices.Contains(nodes, node) && !slices.Contains(locks, lock) {
			lock.Lock()
			locks = append(locks, lock)
		}
	}
	e.started = time.Now()
	return func() {
		for _, lock := range locks {
			lock.Unlock()
		}
	}
}

// selectTargets sets the targets from candidates, by their current role in their group.
func (e *execution) selectTargets(ctx context.Context, candidates []*node) error {
	return session.Poll(ctx, func() error {
		e.targets = slices.DeleteFunc(slices.Clone(candidates), func(candidate *node) bool {
			if e.Member == "" {
				return false
			}
			readiness, err := cluster.ProbeReadiness(ctx, e.network.DirectHTTP(), candidate.backendURL)
			return err != nil || readiness.Leader == nil || *readiness.Leader != (e.Member == "leader")
		})
		if len(e.targets) == 0 {
			return fmt.Errorf("no node that matches %q is a ready %s", e.Target, e.Member)
		}
		if !e.All {
			e.targets = []*node{e.targets[e.random.IntN(len(e.targets))]}
		}
		return nil
	})
}

// withTargets selects the targets, and calls action during the turn of their services.
func (e *execution) withTargets(ctx context.Context, action func() (string, error)) (string, error) {
	candidates := e.listCandidates()
	defer e.lockServices(candidates)()
	if err := e.selectTargets(ctx, candidates); err != nil {
		return "", err
	}
	return action()
}

// forEachTarget calls action for all targets at once.
func (e *execution) forEachTarget(action func(*node) error) error {
	errs := make([]error, len(e.targets))
	var actions sync.WaitGroup
	for index, target := range e.targets {
		actions.Go(func() { errs[index] = action(target) })
	}
	actions.Wait()
	return errors.Join(errs...)
}

// confirmCount returns evidence that count things happened, or an error if none did.
func confirmCount[T int | int64](count T, description string) (string, error) {
	if count == 0 {
		return "", errors.New("no " + description)
	}
	return fmt.Sprintf("%d %s", count, description), nil
}
