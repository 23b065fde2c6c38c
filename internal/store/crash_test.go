package store

import (
	"math/rand/v2"
	"sync"
	"testing"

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
