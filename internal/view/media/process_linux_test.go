package media

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestFFmpegEndsWithAKilledNode(t *testing.T) {
	const pipeVariable = "MUMBLE_TEST_FFMPEG_PIPE"
	if path := os.Getenv(pipeVariable); path != "" { // This process is the node. SIGKILL leaves it no cleanup.
		_, _ = runStub(t, fmt.Sprintf("exec >'%s'; echo $$; kill -s KILL $PPID; exec sleep 120", path))
		return
	}
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	node := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env = append(os.Environ(), pipeVariable+"="+path)
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer node.Wait()
	pipe, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	var pid int
	if _, err := fmt.Fscan(pipe, &pid); err != nil {
		t.Fatal(err)
	}
	_ = pipe.SetReadDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.ReadAll(pipe); err != nil {
		_ = syscall.Kill(pid, syscall.SIGKILL)
		t.Errorf("the process %d still has its output open: %v", pid, err)
	}
}
