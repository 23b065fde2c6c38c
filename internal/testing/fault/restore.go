package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// restoreBackup begins Age before the fault's time, with `mumble backup` of a host or the directory. Later every member
// loses its disk, and the first gets the backup through `mumble restore`. With FromArchive, it gets the archive's state instead.
func (e *execution) restoreBackup(ctx context.Context) (string, error) {
	first := e.listCandidates()[0]
	e.targets = slices.DeleteFunc(e.selectRole(first.Role), func(member *node) bool { return member.Service != first.Service })
	backupPath := filepath.Join(e.workDir, fmt.Sprintf("backup-%x", e.random.Uint64()))
	source := []string{backupPath}
	if e.FromArchive {
		archive := e.Supervisor.GetArchive()
		source = []string{"--archive", archive.URL, "--archive-key-file", archive.KeyFile, "--role", first.Role, "--public-url", first.URL}
	}
	err := session.Poll(ctx, func() error {
		if e.FromArchive {
			return nil
		}
		return e.Supervisor.RunCommand(ctx, "backup", backupPath, "--node", first.backendURL, "--admin-token-file", e.Supervisor.Manifest().AdminTokenFile)
	})
	if err != nil {
		return "", err
	}
	copied := time.Now()
	_ = syncutil.Sleep(ctx, e.Age, nil)
	defer e.lockServices(e.targets)()

	resumeWrites, err := e.drainWrites(ctx)
	defer resumeWrites()
	if err != nil {
		return "", err
	}
	if err := e.forEachTarget(func(member *node) error { return e.Supervisor.Kill(member.Name) }); err != nil {
		return "", err
	}
	resumeWrites()
	evidence, err := e.restart(ctx, e.Supervisor.Kill, func(member *node) error {
		if err := os.RemoveAll(member.DataDir); err != nil || member != first {
			return err
		}
		return e.Supervisor.RunCommand(ctx, append([]string{"restore", "--data-dir", member.DataDir}, source...)...)
	})
	if e.FromArchive {
		return evidence + " from the archive", err
	}
	return fmt.Sprintf("%s from a backup %v old", evidence, e.started.Sub(copied).Round(time.Millisecond)), err
}

// drainWrites holds back the writes that depend on the targets, and waits until a relay has each acknowledged one.
// A write that only the lost disks hold cannot return, and without any the restore must lose nothing at all.
func (e *execution) drainWrites(ctx context.Context) (resume func(), err error) {
	hosts := slices.DeleteFunc(slices.Clone(e.Network.Hosts), func(host *transport.Service) bool {
		return e.targets[0].Role == cluster.RoleHost && host.Name != e.targets[0].Service
	})
	for _, host := range hosts {
		host.WriteLock.Lock()
	}
	resume = sync.OnceFunc(func() {
		for _, host := range hosts {
			host.WriteLock.Unlock()
		}
	})
	return resume, e.ForEach(ctx, "", e.Population.OwnedCount(), func(ctx context.Context, index int) error {
		id := e.Population.OwnedID(index)
		if !slices.Contains(hosts, e.Host(id)) {
			return nil
		}
		return session.Poll(ctx, func() error { return e.findHeadAtRelay(ctx, id) })
	})
}

// findHeadAtRelay returns an error unless some relay has the account's acknowledged head and status.
func (e *execution) findHeadAtRelay(ctx context.Context, id population.ID) (err error) {
	account := e.Population.Account(id)
	for _, relay := range e.Network.Relays {
		status, requestErr := e.GetHostingStatus(ctx, relay, id)
		if requestErr == nil && status.Active != account.Inactive() && (!status.Active || status.Rev >= account.Head()) {
			return nil
		}
		err = errors.Join(err, requestErr, fmt.Errorf("%s has %s at %+v, expected revision %v and active=%t",
			relay.Name, e.Population.DID(id), status, account.Head(), !account.Inactive()))
	}
	return err
}
