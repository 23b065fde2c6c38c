package media

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// runStub runs the shell command script in place of ffmpeg.
func runStub(t *testing.T, script string) (output string, err error) {
	file, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	workspace, err := os.Getwd()
	if err != nil {
		t.Fatal(err)
	}
	var stdout bytes.Buffer
	_, err = ffmpegInput{programPath: "testdata/run-last-argument", file: file, workspace: workspace}.runFFmpeg(t.Context(), &stdout, script)
	return stdout.String(), err
}

func TestFFmpegStartsWithItsLimits(t *testing.T) {
	if output, err := runStub(t, "ulimit -d; ulimit -f"); err != nil || output != fmt.Sprintf("%d\n%d\n", maxFFmpegMemoryBytes/1024, maxFFmpegOutputBytes/512) {
		t.Errorf("the limits are %q, error = %v", output, err)
	}
}

func TestOnlyFailuresOfTheBlobAreContentErrors(t *testing.T) {
	for script, expectedStatus := range map[string]int{
		"exit 1":                           http.StatusUnprocessableEntity,
		"kill -s XFSZ $$":                  http.StatusUnprocessableEntity,
		"kill -s KILL $$":                  http.StatusServiceUnavailable,
		"exit 127":                         http.StatusServiceUnavailable,
		"echo No space left on device >&2": http.StatusServiceUnavailable,
	} {
		_, err := runStub(t, script)
		if response, isResponse := errors.AsType[*xrpc.Error](err); !isResponse || response.Status != expectedStatus {
			t.Errorf("%q gives error = %v, expected status %d", script, err, expectedStatus)
		}
	}
}
