package daemon

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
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
