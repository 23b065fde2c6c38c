package replication_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/storage/store"
)

// checkTextIsAbsent searches one directory of a member's replica.
func checkTextIsAbsent(member *listInstance, directory, text string) error {
	return filepath.WalkDir(filepath.Join(member.Config.DataDir, "replica", directory), func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			return fmt.Errorf("%s holds the text", path)
		}
		return err
	})
}

func TestReclaimedValueLeavesTheStoreAndTheRaftLog(t *testing.T) {
	t.Parallel()
	erasureInterval := time.Hour
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ErasureInterval, config.TuneStore = erasureInterval, store.DisableCompression
		return openListService(node, config)
	})
	first, text := cluster.Members[0], rand.Text()
	for index := range 30 { // Keeps the share of tombstones below that at which Pebble rewrites a table by itself.
		appendValue(t, first, fmt.Sprintf("%c%d=kept", "az"[index%2], index))
	}
	appendValue(t, first, "m="+text)
	requireList(t, first, "m", text)
	// With the snapshot open, a compaction puts the value and its tombstone in one table of the last level.
	snapshot, err := first.Service.NewSnapshot()
	requireNoError(t, err)
	appendValue(t, first, "erase=m")
	requireSameEvents(t, cluster.Members)
	requireNoError(t, first.Service.Reader().(*pebble.DB).Compact(t.Context(), []byte("a"), []byte("z"), false))
	requireNoError(t, snapshot.Close())
	stopMembers(t, cluster.Members...)
	if checkTextIsAbsent(first, "store", text) == nil || checkTextIsAbsent(first, "raft", text) == nil {
		t.Fatal("the text left the files before any erasure")
	}

	erasureInterval = 10 * time.Millisecond
	cluster.Start()
	for _, member := range cluster.Members {
		for _, directory := range []string{"store", "raft"} {
			daemontest.WaitUntil(t, "the text is erased", func() error { return checkTextIsAbsent(member, directory, text) })
		}
	}
	stopMembers(t, cluster.Members...)
	cluster.Start()
	requireContinuity(t, cluster, replication.StateCurrent)
	appendValue(t, first, "a0=!")
	for _, member := range cluster.Members {
		requireList(t, member, "a0", "kept!")
	}
}

func TestReclaimedValueLeavesTheRedoRecords(t *testing.T) {
	t.Parallel()
	member := replicationtest.Start(t, "test", 1, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ErasureInterval, config.TuneStore = 10*time.Millisecond, store.DisableCompression
		return openListService(node, config)
	}).Members[0]
	appendValue(t, member, "m=value")
	db, text, redoKey := member.Service.Reader().(*pebble.DB), rand.Text(), []byte{replication.ReservedPrefix, 'r', 0}
	compactRedoRecords := func() error { return db.Compact(t.Context(), []byte("a"), store.PrefixEnd(redoKey), false) }
	requireNoError(t, compactRedoRecords())
	// A flush between the branches of a transaction leaves their record in a table.
	for index := range byte(30) {
		requireNoError(t, db.Set(append(redoKey[:2:2], 1+index), nil, pebble.NoSync))
	}
	requireNoError(t, db.Set(redoKey, []byte(text), pebble.NoSync))
	snapshot := db.NewSnapshot()
	requireNoError(t, errors.Join(db.Delete(redoKey, pebble.NoSync), compactRedoRecords(), snapshot.Close()))
	if checkTextIsAbsent(member, "store", text) == nil {
		t.Fatal("the text left the files before any erasure")
	}
	appendValue(t, member, "erase=m")
	daemontest.WaitUntil(t, "the text is erased", func() error { return checkTextIsAbsent(member, "store", text) })
}
