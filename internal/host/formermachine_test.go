package host_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSingleHostOnItsFormerMachineCatchesUp(t *testing.T) {
	f := newRestoreFixture(t, 1)
	member := f.cluster.Members[0]
	f.check(member.Stop())
	formerMachine := member.Config
	member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
	f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
	f.cluster.Start()
	last := f.post(f.alice)
	f.waitForRelayCursor()
	f.check(member.Stop())
	member.Config = formerMachine
	f.cluster.Start()
	f.expectHead(f.alice, last)
}
