package relay

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/eventlog"
)

// tailBytes holds about a third of a second of the peak stream, so that live
// subscribers do not read the disk.
const tailBytes = 16 << 20

// Retention bounds a log. Events leave it when either bound is passed; zero is unlimited.
type Retention struct {
	Bytes int64
	Age   time.Duration
}

func openLog(node *daemon.Node, retention Retention) (*eventlog.Log, error) {
	return eventlog.Open(eventlog.Options{
		FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "events"),
		RetentionBytes: retention.Bytes, RetentionAge: retention.Age, TailBytes: tailBytes,
	})
}

// expireEvents applies the age bound while no event arrives.
func expireEvents(ctx context.Context, log *eventlog.Log) error {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := log.Sync(); err != nil {
				return err
			}
		}
	}
}
