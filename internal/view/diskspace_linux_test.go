package view

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestViewOnAFullDiskServesReadsAndCatchesUpLater(t *testing.T) {
	v := startTestView(t, newItemApp(1_000_000))
	alice := v.Host.CreateAccount("alice")
	v.putRecord(alice, itemCollection, "first", map[string]any{"text": "a"})
	v.waitForItemCount(1)
	disk := diskspacetest.NewDisk(v.Config.DataDir, 256<<20)
	v.Config.FS = disk
	v.Restart()
	v.waitForItemCount(1)
	disk.Fill(0)
	const itemCount = 50 // They exceed the reserve.
	for index := range itemCount {
		v.putRecord(alice, itemCollection, fmt.Sprint(index), map[string]any{"text": strings.Repeat("x", 900_000)})
	}
	v.waitForItemCountWithin(1, itemCount/2) // A commit can precede the next measurement of the disk.
	disk.Clear()
	v.waitForItemCount(1 + itemCount)
}

func (v *testView) waitForItemCountWithin(least, most int) {
	daemontest.WaitUntil(v.t, "the view serves its earlier items", func() error {
		var count int
		if err := v.Client().Query(v.t.Context(), countItems, url.Values{"key": {"*"}}, &count); err != nil || count < least || count > most {
			return fmt.Errorf("count=%d, error = %v; expected %d to %d", count, err, least, most)
		}
		return nil
	})
}

// mountFullDisk stops the view, and moves it to a disk that is full, but has room for the directory's operations.
func (v *testView) mountFullDisk() *diskspacetest.Disk {
	if err := v.Stop(); err != nil {
		v.t.Fatal(err)
	}
	disk := diskspacetest.NewDisk(v.Config.DataDir, 1<<30)
	disk.Fill(100 << 20)
	v.Config.FS = disk
	return disk
}

func TestViewRestartsOnAFullDiskWithABacklog(t *testing.T) {
	v := startTestView(t, newItemApp(10))
	v.Config.Archive = archivetest.NewLocation() // It proves that the disk is current, because a simulated one has no witness.
	v.Restart()
	alice := v.Host.CreateAccount("alice")
	v.putRecord(alice, itemCollection, "first", map[string]any{"text": "a"})
	v.waitForItemCount(1)
	disk := v.mountFullDisk()
	v.putRecord(alice, itemCollection, "second", map[string]any{"text": "b"})
	v.Start()
	v.waitForItemCount(1)
	disk.Clear()
	v.waitForItemCount(2)
}

func TestSplitWaitsAtTheFloorOfItsSuccessor(t *testing.T) {
	const secret = "secret of the moved view"
	v := startTestView(t, newItemApp(10))
	v.putRecord(v.Host.CreateAccount("alice"), itemCollection, "first", map[string]any{"text": "a"})
	v.waitForItemCount(1)
	v.config.Secret = secret
	v.Restart()
	target := daemontest.New(t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
		return indexer.Open(node, indexer.Config{
			DirectoryURL: v.Directory.URL, Indexes: v.apps.Indexes(), Slots: ids.AllSlots, Standby: true, CacheBytes: 32 << 20, Replication: replication.Config{Secret: secret},
		})
	})
	disk := diskspacetest.NewDisk(target.Config.DataDir, 1<<30)
	disk.Fill(150 << 20)
	target.Config.FS = disk
	target.Start()
	connector, result := remote.NewConnector(v.Node.Network, secret, nil), make(chan error, 1)
	daemontest.WaitUntil(t, "the target is a standby", func() error {
		description, err := connector.Connect(target.URL).Describe(t.Context())
		if description.Phase != repostore.PhaseStandby {
			return fmt.Errorf("phase=%q, error = %v", description.Phase, err)
		}
		return nil
	})
	v.waitForItemCount(1)
	go func() { result <- connector.HandOver(t.Context(), v.URL, []string{target.URL}, func(string) {}) }()
	daemontest.WaitUntil(t, "the target names its full disk", func() error {
		description, err := connector.Connect(target.URL).Describe(t.Context())
		if description.Phase == repostore.PhaseActive {
			t.Fatal("the partition was copied to a full disk")
		}
		if description.Import == nil || !strings.Contains(description.Import.LastError, "is full") {
			return fmt.Errorf("import = %+v, error = %v", description.Import, err)
		}
		return nil
	})
	v.waitForItemCount(1)
	disk.Clear()
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	v.waitForItemCount(1)
}
