package daemon

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/fatal"
)

func TestJSONLogHasOneObjectPerRecord(t *testing.T) {
	var output bytes.Buffer
	newLogger(&output, slog.LevelInfo, true).With("role", "host").Warn("refused", "handle", "first\nsecond")
	var record struct{ Level, Msg, Role, Handle string }
	if err := json.Unmarshal(output.Bytes(), &record); err != nil || bytes.Count(output.Bytes(), []byte("\n")) != 1 ||
		record.Level != "WARN" || record.Msg != "refused" || record.Role != "host" || record.Handle != "first\nsecond" {
		t.Errorf("the line %q decodes to %+v with error %v", output.Bytes(), record, err)
	}
}

type slowWriter struct{ strings.Builder }

func (w *slowWriter) Write(line []byte) (int, error) {
	time.Sleep(100 * time.Microsecond)
	return w.Builder.Write(line)
}

func TestFatalRecordIsWrittenBeforeLogReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output slowWriter
		queue := startLogWriter(&output)
		defer queue.Close()
		for range 2 * maxQueuedLogLines {
			_, _ = queue.Write([]byte("earlier\n"))
		}
		newLogger(queue, slog.LevelInfo, false).With("store", "identity").Log(t.Context(), fatal.Level, "storage failure")
		if expected := "level=ERROR msg=\"storage failure\" store=identity\n"; !strings.HasSuffix(output.String(), expected) {
			t.Errorf("the log of %d bytes does not end with %q", output.Len(), expected)
		}
	})
}
