// Package pausetest pauses a test's whole process, as a stalled virtual machine does.
package pausetest

import (
	"fmt"
	"os/exec"
	"testing"
	"time"
)

// PauseProcess stops every thread of this process for duration. The calling test must not be parallel.
func PauseProcess(t testing.TB, duration time.Duration) {
	t.Helper()
	script := fmt.Sprintf("kill -STOP $PPID; sleep %f; kill -CONT $PPID", duration.Seconds())
	if output, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		t.Errorf("pausing the process: %v: %s", err, output)
	}
}
