package indexer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/view/viewstate"
)

// listFilesContaining ignores a file that is removed meanwhile.
func listFilesContaining(directory string, text string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestTextOfADeletedAccountLeavesEveryFile(t *testing.T) {
	view := newTestView(t)
	retentionAge := time.Hour
	member := daemontest.Start(t, "indexer", func(node *daemon.Node) (*Indexer, error) {
		config := view.newConfig(ids.AllSlots)
		config.RetentionAge, config.Replication.ErasureInterval = retentionAge, 50*time.Millisecond
		return Open(node, config)
	})
	view.CreateAccounts(2)
	view.WriteCommits(20)
	view.WriteRecords(view.Accounts[0], 1500, 100_000) // Its removal takes several commands.
	deleted, text := view.Accounts[0], rand.Text()
	record := map[string]any{"$type": "test.mumble.vote", "tags": []any{"tag0"}, "label": text} // The label is also the value of entries.
	if _, err := deleted.Write(t.Context(), "createRecord", map[string]any{"collection": record["$type"], "record": record}); err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "the store, the feed and the Raft log have the text", func() error {
		err := errors.Join(member.Service.getStore().Flush(), member.Service.group.Events().Sync())
		if paths := listFilesContaining(member.Node.DataDir, text); len(paths) < 3 {
			return fmt.Errorf("paths = %q, error = %v", paths, err)
		}
		return nil
	})
	retentionAge = 100 * time.Millisecond
	restartMember(t, member)
	view.DeleteAccount(deleted)
	daemontest.WaitUntil(t, "no file has the text", func() error {
		err := member.Service.group.Events().Sync() // An idle member does this every 30 s.
		if paths := listFilesContaining(member.Node.DataDir, text); len(paths) > 0 {
			return fmt.Errorf("paths = %q, error = %v", paths, err)
		}
		return nil
	})
	view.waitUntilMatching(member.Service)
}

// startErasingStandby starts a standby that erases marked ranges without delay.
func (v *testView) startErasingStandby() *testGroup {
	group := replicationtest.New(v.t, "indexer", 1, func(node *daemon.Node, members replication.Config) (*Indexer, error) {
		config := v.newConfig(ids.AllSlots)
		config.Replication, config.Standby = members, true
		config.Replication.ErasureInterval = 50 * time.Millisecond
		return Open(node, config)
	})
	group.Members[0].Start()
	waitForSession(v.t, group.Members[0])
	return group
}

func TestMoveLeavesNoDeletedAccountInTheSuccessorsRaftLog(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startErasingStandby()
	waitForFormat4(t, source, target)
	view.CreateAccounts(1)
	account, former, text := view.Accounts[0], source.Members[0].Service, rand.Text()
	view.waitUntilMatching(former)
	before, _ := readAccount(t, former, viewstate.FeedPosition{}, account.DID)
	record := map[string]any{"$type": "test.mumble.vote", "label": text}
	if _, err := account.Write(t.Context(), "createRecord", map[string]any{"collection": record["$type"], "record": record}); err != nil {
		t.Fatal(err)
	}
	waitForAccount(t, former, account.DID, "the write is stored", func(stored viewstate.Account) bool { return stored.Rev > before.Rev })
	view.DeleteAccount(account)
	waitForAccount(t, former, account.DID, "the account is purged", func(stored viewstate.Account) bool { return !stored.Commit.Defined() })
	movePartition(t, source, target.URL)
	daemontest.WaitUntil(t, "only the feed has the text", func() error {
		err := target.Members[0].Service.group.Events().Sync()
		if paths := listFilesContaining(target.Members[0].Node.DataDir, text); len(paths) != 1 || filepath.Base(filepath.Dir(paths[0])) != "events" {
			return fmt.Errorf("paths = %q, error = %v", paths, err)
		}
		return nil
	})
}

// getStore returns the member's database, with every command that it has applied.
func (x *Indexer) getStore() *pebble.DB {
	if err := x.group.Store().Drain(context.Background()); err != nil {
		panic(err)
	}
	return x.group.Store().Database()
}
