package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestPowerLossDuringOpenLeavesAStoreThatOpens(t *testing.T) {
	openAndClose := func(fs vfs.FS) {
		db, err := Open(Options{FS: fs, Dir: "/store", DisableWAL: true})
		if err == nil {
			err = db.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	openAndClose(disk)
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	openAndClose(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for count := 0; count < 12 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; count++ {
			crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	for _, crashed := range crashedDisks {
		openAndClose(crashed)
	}
}

// blockingFS blocks the creation of a compaction's output until released is closed.
type blockingFS struct {
	vfs.FS
	released, created chan struct{}
}

func (fs blockingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-fs.released
		select {
		case fs.created <- struct{}{}:
		default:
		}
	}
	return fs.FS.Create(path, category)
}

func TestOpenDoesNotWaitForACompaction(t *testing.T) {
	disk := blockingFS{vfs.NewMem(), make(chan struct{}), make(chan struct{}, 1)}
	db, err := Open(Options{FS: disk, Dir: "/store", DisableWAL: true, Tune: func(options *pebble.Options) { options.DisableAutomaticCompactions = true }})
	for count := 0; count < 8 && err == nil; count++ {
		err = errors.Join(db.Set([]byte("key"), nil, pebble.NoSync), db.Flush())
	}
	if err != nil || db.Close() != nil {
		t.Fatalf("writing overlapping tables failed, error = %v", err)
	}
	release := time.AfterFunc(time.Minute, func() { close(disk.released) })
	if db, err = Open(Options{FS: disk, Dir: "/store", DisableWAL: true, OnFailure: func(err error) { t.Error(err) }}); err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if !release.Stop() {
		t.Fatal("Open returned only after the compaction was released")
	}
	close(disk.released)
	<-disk.created // The canceled compaction starts again.
}
