package replication_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/storage/store"
)

// testMigrations lead to version 4. The first appends "m" to the list "migrated" in each of three transactions.
var testMigrations = []replication.Migration{
	func(tx *replication.Transaction) (bool, error) {
		list, _, err := store.Get(tx, []byte("migrated"))
		if err != nil {
			return false, err
		}
		return len(list) == 2, tx.Set([]byte("migrated"), append(list, 'm'))
	},
	nil,
}

func waitForMigrations(t *testing.T, member *listInstance) {
	t.Helper()
	daemontest.WaitUntil(t, "the member has migrated", func() error {
		if version := member.Service.FormatVersion(); version != 4 {
			return fmt.Errorf("FormatVersion() = %d", version)
		}
		return nil
	})
	requireList(t, member, "migrated", "mmm")
}

func TestGroupMigratesOnceEveryMemberIsUpgraded(t *testing.T) {
	t.Parallel()
	migrations := make(map[string][]replication.Migration)
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.Migrations = migrations[config.MemberURL]
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		appendValue(t, member, "a=1")
		requireList(t, member, "migrated", "")
		migrations[member.URL] = testMigrations
		member.Restart()
	}
	for _, member := range cluster.Members {
		waitForMigrations(t, member)
	}
	emptied := cluster.Members[0]
	stopMembers(t, emptied)
	requireNoError(t, os.RemoveAll(emptied.Config.DataDir))
	emptied.Start()
	waitForMigrations(t, emptied)
}

// restoreBackup returns a stopped standalone member with the state of source.
func restoreBackup(t *testing.T, source *listInstance, config replication.Config) *listInstance {
	t.Helper()
	restored := newStandalone(t, config)
	restoreBackupInto(t, source, restored)
	return restored
}

func restoreBackupInto(t *testing.T, source, target *listInstance) {
	t.Helper()
	var backup bytes.Buffer
	requireNoError(t, source.Service.Backup(t.Context(), &backup, replication.BackupOptions{}))
	_, err := replication.Restore(t.Context(), vfs.Default, target.Config.DataDir, &backup)
	requireNoError(t, err)
}

func TestBackupIsMigratedBeforeLeadAndLaterVersionIsRefused(t *testing.T) {
	t.Parallel()
	source := newStandalone(t, replication.Config{})
	source.Start()
	appendValue(t, source, "a=1")
	upgraded := restoreBackup(t, source, replication.Config{Migrations: testMigrations})
	upgraded.Start()
	err := upgraded.Service.Lead(t.Context(), func(context.Context) error { return fmt.Errorf("version %d", upgraded.Service.FormatVersion()) })
	if fmt.Sprint(err) != "version 4" {
		t.Fatalf("the Lead function saw %v, expected version 4", err)
	}
	waitForMigrations(t, upgraded)
	requireList(t, upgraded, "a", "1")

	downgraded := restoreBackup(t, upgraded, replication.Config{Migrations: testMigrations[:1]})
	stopMembers(t, upgraded)
	upgraded.Open = downgraded.Open
	for _, member := range []*listInstance{downgraded, upgraded} {
		if err := member.TryStart(); err == nil || !strings.Contains(err.Error(), "format version 4 is unknown") {
			t.Fatalf("TryStart() = %v, expected a refusal of version 4", err)
		}
	}
}

func TestNewGroupStartsAtTheLatestVersion(t *testing.T) {
	t.Parallel()
	member := newStandalone(t, replication.Config{Migrations: testMigrations})
	member.Start()
	if version := member.Service.FormatVersion(); version != 4 {
		t.Fatalf("FormatVersion() = %d, expected 4", version)
	}
	requireList(t, member, "migrated", "")
}

func TestLocalChangeReachesOnlyOneMember(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	requireNoError(t, cluster.Members[1].Service.ApplyLocally(t.Context(), func(tx *replication.Transaction) error {
		return tx.Set([]byte("a"), []byte("local"))
	}))
	appendValue(t, cluster.Members[0], "a=1")
	requireList(t, cluster.Members[0], "a", "1")
	requireList(t, cluster.Members[1], "a", "local1")
}
