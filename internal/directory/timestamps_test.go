package directory_test

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestExportByTimeSkipsNoEntryOfASharedMillisecond(t *testing.T) {
	t.Parallel()
	frozenTime := time.Now()
	server := identitytest.Start(t, func(config *daemon.Config) { config.Now = func() time.Time { return frozenTime } })
	cursor, exportedCount, createdCount := "2020-01-01T00:00:00.000Z", 0, 0
	for round := range 4 {
		for range 1 + round {
			createdCount++
			server.CreateAccount(fmt.Sprintf("user%d.test", createdCount), hostURL)
		}
		for entries := []plc.Entry{{}}; len(entries) > 0; {
			entries = fetchValues[plc.Entry](t, server, "/export?count=2&after="+cursor)
			for _, entry := range entries {
				cursor, exportedCount = entry.CreatedAt, exportedCount+1
			}
		}
		if exportedCount != createdCount {
			t.Fatalf("%d of %d entries were exported", exportedCount, createdCount)
		}
		if round == 1 {
			server.Restart()
		}
	}
}
