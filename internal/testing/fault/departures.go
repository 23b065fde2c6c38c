package fault

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/verify"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// lastPostCount bounds the accounts that post just before their host is destroyed.
const lastPostCount = 100

// destroyHost ends the host of a class for good, once the views have its last posts. The final check expects those.
func (e *execution) destroyHost(ctx context.Context) (string, error) {
	accounts := e.Population.OwnedOfClass(e.Class)
	service := e.Host(accounts[0]).Name
	e.targets = slices.DeleteFunc(slices.Clone(e.nodes), func(candidate *node) bool { return candidate.Service != service })
	err := e.ForEach(ctx, "", len(accounts), func(ctx context.Context, index int) error {
		id := accounts[index]
		if index < lastPostCount {
			e.Commit("write_last", time.Now(), id, e.Population.Account(id).BeginCreate(population.Post, population.Subject{}))
			if err := e.WaitForHead(ctx, e.Network.Views, id); err != nil {
				return err
			}
		}
		return verify.RecordLastState(ctx, e.Session, id)
	})
	if err != nil {
		return "", err
	}
	return "exited, and lost its disks", e.forEachTarget(func(target *node) error {
		if err := e.Supervisor.Kill(target.Name); err != nil {
			return err
		}
		if _, err := cluster.ProbeReadiness(ctx, e.network.DirectHTTP(), target.backendURL); err == nil {
			return fmt.Errorf("%s still answers after it was killed", target.Name)
		}
		return os.RemoveAll(target.DataDir)
	})
}

// migrateClass moves every account of a class to a random other host, at even intervals over the fault's duration.
func (e *execution) migrateClass(ctx context.Context) (string, error) {
	e.subject = e.Class
	accounts := e.Population.OwnedOfClass(e.Class)
	errs := make([]error, len(accounts))
	var moves sync.WaitGroup
	for index, id := range accounts {
		single := *e
		for single.ToHost = e.Population.Account(id).Host(); single.ToHost == e.Population.Account(id).Host() || e.Workload.IsDestroyed(single.ToHost); {
			single.ToHost = e.random.IntN(len(e.Network.Hosts))
		}
		_ = syncutil.Sleep(ctx, time.Until(e.started.Add(e.Duration*time.Duration(index)/time.Duration(len(accounts)))), nil)
		moveCtx, endMove := context.WithCancel(ctx)
		moves.Go(func() { defer endMove(); errs[index] = single.migrateAccount(ctx, id) })
		if e.Workload.KeepsRecords(e.Class) {
			probes := listOmissionProbes(e.Population, id, e.Population.PickBulkPost(e.random))
			moves.Go(func() { e.probeOmissions(moveCtx, e.Population.DID(id), probes) })
		}
	}
	moves.Wait()
	return fmt.Sprintf("the directory acknowledged %d moves", len(accounts)), errors.Join(errs...)
}

func (e *execution) migrateAccount(ctx context.Context, id population.ID) error {
	m, err := e.newMove(id)
	if err != nil {
		return err
	}
	started := time.Now()
	state, err := m.runMigration(ctx)
	if err != nil {
		return fmt.Errorf("migrate %s: %w", m.did, err)
	}
	e.Recorder.Record("migration.move", started, time.Since(started), 0)
	e.Population.Account(id).SetSession(e.ToHost, state.Destination.AccessToken)
	e.Generator.ProbePost(ctx, "migration.first_post", time.Now(), id)
	return nil
}

// prepareRestart leaves the disk of a stopped node as it is, except that it no longer proves to be current after a rollingReboot.
func (e *execution) prepareRestart(target *node) error {
	if e.Kind != workload.FaultRollingReboot {
		return nil
	}
	return filepath.WalkDir(target.DataDir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".witness-token") {
			err = os.Remove(path)
		}
		return err
	})
}
