package relay

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/eventlog"
)

func TestShortRetentionIsReportedAtTheStart(t *testing.T) {
	for retention, expected := range map[Retention]string{
		{}: "", {Bytes: DefaultRetentionBytes, Age: 72 * time.Hour}: "", {Bytes: 16 << 30}: "duration=10m31s", {Age: time.Minute}: "duration=1m0s",
	} {
		var output bytes.Buffer
		log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "events"})
		if err != nil {
			t.Fatal(err)
		}
		warnOfShortRetention(&daemon.Node{Logger: slog.New(slog.NewTextHandler(&output, nil))}, retention, log)
		if (output.Len() == 0) != (expected == "") || !bytes.Contains(output.Bytes(), []byte(expected)) || log.Close() != nil {
			t.Errorf("%+v: logged %q, expected %q", retention, &output, expected)
		}
	}
}
