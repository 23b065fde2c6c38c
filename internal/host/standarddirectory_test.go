package host_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// startStandardDirectory hides the extensions of the directory, and puts earlierCount unrelated entries before its log.
func (f *fixture) startStandardDirectory(earlierCount int64, requestCount *atomic.Int64) string {
	return f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/did") || r.URL.Path == "/healthz" {
			return false
		}
		if requestCount.Add(1); r.URL.Path != "/export" {
			http.NotFound(w, r)
			return true
		}
		seq, _ := strconv.ParseInt(r.URL.Query().Get("after"), 10, 64)
		count, _ := strconv.Atoi(r.URL.Query().Get("count"))
		for ; seq < earlierCount && count > 0; seq, count = seq+1, count-1 {
			fmt.Fprintf(w, "{\"seq\":%d}\n", seq+1)
		}
		if count > 0 {
			page, _ := f.directory.PLC.Export(r.Context(), plc.ExportRequest{After: seq - earlierCount, Count: count})
			for _, line := range page.Lines {
				var entry object
				_ = json.Unmarshal(line, &entry) // The host rejects an empty entry.
				entry["seq"] = int64(entry["seq"].(float64)) + earlierCount
				_ = json.NewEncoder(w).Encode(entry)
			}
		}
		return true
	})
}

func TestHostDoesNotAcknowledgeAMovedAccountBehindAStandardDirectorysBacklog(t *testing.T) {
	for _, earlierCount := range []int64{3500, 100_000_000} {
		t.Run(fmt.Sprint("earlierCount=", earlierCount), func(t *testing.T) {
			f := newFixture(t)
			earlyMover, earlyKey := f.signUpWithKey("early")
			lateMover, lateKey := f.signUpWithKey("late")
			var requestCount atomic.Int64
			f.restartWith(func() {
				f.publishUpdate(earlyMover, earlyKey, moveToOtherHost)
				f.host.HostConfig.DirectoryURL = f.startStandardDirectory(earlierCount, &requestCount)
			})
			f.expectError(f.tryPost(earlyMover), "AccountMigrated")
			f.post(lateMover)
			f.publishUpdate(lateMover, lateKey, moveToOtherHost)
			daemontest.WaitUntil(t, "both accounts are fenced", func() error {
				if store := f.host.Service.GetBackend().Store; !store.GetRepo(earlyMover.DID).IsFenced() || !store.GetRepo(lateMover.DID).IsFenced() {
					return fmt.Errorf("the host has sent %d requests", requestCount.Load())
				}
				return nil
			})
			f.post(f.alice)
			if actual := requestCount.Load(); actual > 60 {
				t.Errorf("the host has sent %d requests for the log, expected at most 60", actual)
			}
		})
	}
}

func TestIdleHostLeavesAStandardDirectorysAllowanceToSignUps(t *testing.T) {
	f := newFixture(t)
	var requestCount atomic.Int64
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = f.startStandardDirectory(0, &requestCount) })
	f.post(f.alice) // It follows the first poll.
	time.Sleep(time.Second)
	requestCount.Store(0)
	start := time.Now()
	time.Sleep(4 * time.Second)
	if actual, limit := requestCount.Load(), 1+int64(time.Since(start)/(4*time.Second)); actual > limit {
		t.Errorf("the idle host sent %d requests in %v, expected at most %d", actual, time.Since(start), limit)
	}
}
