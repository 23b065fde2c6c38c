package syncgate

import (
	"os/exec"
	"runtime"
	"testing"
	"time"
)

func TestChildWaitsInFsyncWhileTheGateIsBlocked(t *testing.T) {
	var gate Gate
	unblock, directory := gate.Block(), t.TempDir()
	attached, exited := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		attached <- gate.Attach()
		exited <- exec.Command("sync", directory).Run()
	}()
	if err := <-attached; err != nil {
		t.Skipf("this machine does not allow the filter: %v", err)
	}
	for gate.CountBlocked() == 0 && len(exited) == 0 {
		time.Sleep(time.Millisecond)
	}
	if time.Sleep(50 * time.Millisecond); len(exited) > 0 {
		t.Fatalf("the child exited with the error %v while the gate was blocked", <-exited)
	}
	unblock()
	if err := <-exited; err != nil {
		t.Fatal(err)
	}
}
