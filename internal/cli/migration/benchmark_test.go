package migration_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/migration"
)

// BenchmarkMigration moves 100,000 posts back and forth. One write arrives
// after the first copy, so the time without writes includes a second copy.
func BenchmarkMigration(b *testing.B) {
	const batchCount, batchSize = 500, 200
	n := startNetwork(b)
	u := n.createUser(b, returningUser, true)
	for batch := range batchCount {
		var writes []any
		for index := range batchSize {
			post := map[string]any{"$type": "app.bsky.feed.post", "text": fmt.Sprint("post ", batch, index), "createdAt": "2026-01-01T00:00:00Z"}
			writes = append(writes, map[string]any{"$type": "com.atproto.repo.applyWrites#create", "collection": "app.bsky.feed.post", "value": post})
		}
		requireNoError(b, u.session.Procedure(b.Context(), "com.atproto.repo.applyWrites", map[string]any{"repo": u.config.DID, "writes": writes}, nil))
	}
	var stoppedAt time.Time
	var downtime time.Duration
	u.config.ReportProgress = func(status string) {
		if strings.HasPrefix(status, "Stopping writes") {
			requireNoError(b, u.writeRecordWithBlob(b.Context()))
			stoppedAt = time.Now()
		}
	}
	hostURLs := []string{n.newHost.URL, n.oldHost.URL}
	for index := 0; b.Loop(); index++ {
		u.config.BackupDirectory = b.TempDir()
		state, err := migration.Run(b.Context(), u.config, migration.NewState(hostURLs[index%2]))
		requireNoError(b, err)
		downtime += time.Since(stoppedAt)
		u.resumeOnNewHost(state)
	}
	b.ReportMetric(downtime.Seconds()/float64(b.N), "s-without-writes/op")
}
