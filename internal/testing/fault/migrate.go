package fault

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	// oldHostWriteInterval is short, so that some writes fall right around the directory's acknowledgement.
	oldHostWriteInterval = 10 * time.Millisecond
	laterPostInterval    = 500 * time.Millisecond
)

// move is one account's migration.
type move struct {
	*execution
	id      population.ID
	did     ids.DID
	oldHost *transport.Service
	config  migration.Config
	// epochEnded is set once the directory is known to have acknowledged the move.
	epochEnded atomic.Bool
}

func (e *execution) newMove(id population.ID) (*move, error) {
	m := &move{execution: e, id: id, did: ids.DID(e.Population.DID(id)), oldHost: e.Host(id)}
	e.Population.Account(id).SetDamaged()
	httpClient := e.network.HTTP()
	refreshToken, _ := e.MigratingRefreshTokens.Load(id)
	source, err := client.Resume(client.Session{
		DID: string(m.did), Host: e.findNode(m.oldHost.Name, cluster.RoleHost).URL, AccessToken: e.Population.Account(id).Token(), RefreshToken: refreshToken.(string),
	}, client.Options{HTTPClient: httpClient})
	if err != nil {
		return nil, err
	}
	m.config = migration.Config{
		DID: m.did, Directory: plc.Client{HTTP: httpClient, BaseURL: e.Network.Directory.Members[0].URL}, HTTP: httpClient,
		Source: source, BackupDirectory: filepath.Join(e.workDir, fmt.Sprint("backup-", id)), RotationKey: e.RecoveryKey,
		OnPublished: m.recordOperation,
	}
	return m, nil
}

func (e *execution) migrate(ctx context.Context) (string, error) {
	e.subject = e.Class
	m, err := e.newMove(e.Population.FirstOfClass(e.Class))
	switch {
	case err != nil:
		return "", err
	case e.Stale:
		return m.moveFromStaleHost(ctx)
	case e.Interruption == workload.InterruptionAbort:
		return m.abortMove(ctx)
	case e.Interruption == workload.InterruptionReactivate:
		return m.moveDespiteReactivation(ctx)
	}
	return m.moveCooperatively(ctx)
}

// recordOperation is called after each acknowledgement by the directory. The first ends the old host's epoch.
func (m *move) recordOperation(operation *plc.Operation, sent time.Time) {
	interval := history.Interval{Sent: history.TimeOf(sent), Received: history.Now()}
	m.epochEnded.Store(true)
	encoded, _ := operation.MarshalJSON() // It has just been sent in this form.
	m.History.Record(history.Event{DirectoryOperation: &history.DirectoryOperation{
		Interval: interval, DID: string(m.did), Purpose: "migrate", Outcome: history.Acknowledged, Operation: encoded,
		SigningKey: operation.Data.SigningKey(), Host: operation.Data.Host(),
	}})
}

// repeatUntil calls action at intervals on a new goroutine, until the returned function is first called.
func repeatUntil(ctx context.Context, interval time.Duration, action func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for syncutil.Sleep(ctx, interval, nil) == nil {
			action()
		}
	})
	return func() { cancel(); loop.Wait() }
}

// moveCooperatively keeps writing during the move. The old host refuses at some point, but must lose nothing that
// it acknowledged, which the final comparison with the model checks.
func (m *move) moveCooperatively(ctx context.Context) (string, error) {
	stopWriting := repeatUntil(ctx, oldHostWriteInterval, m.writePost)
	defer stopWriting()
	if err := m.switchHost(ctx, stopWriting); err != nil {
		return "", err
	}
	m.probeUntilEnd(ctx)
	return "the directory acknowledged the move", nil
}

func (m *move) writePost() {
	m.Commit("write_moving", time.Now(), m.id, m.Population.Account(m.id).BeginCreate(population.Post, population.Subject{}))
}

func (m *move) getDestinationURL() string {
	return m.findNode(m.Network.Hosts[m.ToHost].Name, cluster.RoleHost).URL
}

// runMigration resumes the migration after each failure until ctx ends, as a user does after another fault.
func (m *move) runMigration(ctx context.Context) (migration.State, error) {
	state := migration.NewState(m.getDestinationURL())
	err := session.Poll(ctx, func() (err error) {
		if state, err = migration.Run(ctx, m.config, state); err != nil {
			m.Recorder.Add("migrations_interrupted", 1)
		}
		return err
	})
	return state, err
}

// switchHost runs the migration, calls beforeFirstPost, and measures the first post on the new host.
func (m *move) switchHost(ctx context.Context, beforeFirstPost func()) error {
	monitor := m.startViewMonitor(ctx)
	started := time.Now()
	state, err := m.runMigration(ctx)
	if err != nil {
		return fmt.Errorf("migrate %s: %w", m.did, err)
	}
	if !m.epochEnded.Load() {
		return errors.New("the migration ended without an acknowledged directory operation")
	}
	moved := time.Now()
	m.Recorder.Record("migration.move", started, moved.Sub(started), 0)
	beforeFirstPost()
	m.Population.Account(m.id).SetSession(m.ToHost, state.Destination.AccessToken)
	m.Generator.ProbePost(ctx, "migration.first_post", moved, m.id)
	cpuSeconds := 0.0
	for _, node := range monitor.Scrape(ctx) {
		cpuSeconds += node.GetCPUSeconds()
	}
	m.Recorder.Raise("migration_view_cpu_ms."+m.Class, 1000*cpuSeconds)
	return nil
}

// probeUntilEnd measures further posts on the new host for the rest of the fault.
func (m *move) probeUntilEnd(ctx context.Context) {
	for time.Since(m.started)+laterPostInterval < m.Duration && syncutil.Sleep(ctx, laterPostInterval, nil) == nil {
		m.Generator.ProbePost(ctx, "migration.later_post", time.Now(), m.id)
	}
}
