package reposync

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/internal/testing/knownissue"
)

// expireFrames makes the relays report their present frames as expiring, and trim them after delay.
func (s *overloadSimulation) expireFrames(delay time.Duration) {
	for _, relay := range s.relays {
		relay.update(func() { relay.expiringSeq = int64(len(relay.frames)) })
	}
	s.write(delay)
	for _, relay := range s.relays {
		relay.update(func() { relay.trimmedSeq = relay.expiringSeq })
	}
}

func TestBacklogOutlastsTheRetentionOfTheRelays(t *testing.T) {
	t.Parallel()
	for _, isReplicated := range []bool{false, true} {
		t.Run(fmt.Sprint("isReplicated=", isReplicated), func(t *testing.T) { checkExpiringBacklog(t, isReplicated) })
	}
}

func checkExpiringBacklog(t *testing.T, isReplicated bool) {
	t.Parallel()
	for name, alterFetched := range map[string]func(*testing.T, []byte) []byte{
		"honest relays": nil,
		"one relay is silent": func(t *testing.T, _ []byte) []byte {
			<-t.Context().Done()
			return nil
		},
		"one relay serves other bytes": func(_ *testing.T, frame []byte) []byte { return bytes.Repeat([]byte{0xa0}, len(frame)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newOverloadSimulation(t, 1, func(s *overloadSimulation) { s.isReplicated = isReplicated })
				spammers := s.subjects[:4]
				byteCount, drainTime := s.publishBeyondThePrefetchWindow(spammers)
				s.write(2 * delivery.FreshnessTarget)
				if usedBytes := s.engine.backlog.GetSpoolBytes(); usedBytes > 0 {
					t.Errorf("the spool has %d bytes, although no frame expires", usedBytes)
				}
				if alterFetched != nil {
					s.relays[1].update(func() { s.relays[1].alterFetched = func(frame []byte) []byte { return alterFetched(t, frame) } })
				}
				s.expireFrames(3 * delivery.FreshnessTarget)
				s.write(drainTime)
				s.expectStored(spammers...)
				s.expectOnlyFetched()
				s.expectFreshness(delivery.FreshnessTarget)
				if fetchedBytes := int(readCounter(s.engine.env.Metrics.PrefetchedBytes)); alterFetched == nil && fetchedBytes > byteCount*5/4 {
					t.Errorf("%d bytes were fetched for frames of %d bytes", fetchedBytes, byteCount)
				}
				if usedBytes := s.engine.backlog.GetSpoolBytes() + s.engine.env.Memory.Used(); usedBytes > 0 {
					t.Errorf("%d bytes of the spool and the memory budget are still used", usedBytes)
				}
			})
		})
	}
}

// publishBeyondThePrefetchWindow returns the size of its frames, and the time that the sink needs for them.
func (s *overloadSimulation) publishBeyondThePrefetchWindow(accounts []*hostedRepo) (byteCount int, drainTime time.Duration) {
	const recordBytes, commitCount = 512 << 10, 4 * backlog.MaxPrefetchedBytes / (512 << 10)
	for number := range commitCount {
		writes := newBulkWrites(number)
		writes[0] = repotest.Put("app.bsky.feed.post/large", map[string]any{"text": strings.Repeat("x", recordBytes), "number": number})
		s.publish(accounts[number%len(accounts)].commit(writes...))
	}
	return commitCount * recordBytes, commitCount * (1 + firehose.MaxOps) * virtualRecordCost
}

func TestTrimmedBulkFramesCostNoOtherAccountItsCommits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		spammers := s.subjects[:4]
		_, drainTime := s.publishBeyondThePrefetchWindow(spammers)
		s.expireFrames(0)
		var delayed []firehose.Event // They become late enough to be announced.
		s.relay = func(events ...firehose.Event) {
			if delayed = append(delayed, events...); len(delayed) > int(stream.MaxLiveAge/virtualWriteInterval)+2 {
				s.publish(delayed[0])
				delayed = delayed[1:]
			}
		}
		s.write(2 * drainTime)
		s.publish(delayed...)
		s.expectFreshness(delivery.FreshnessTarget)
		s.expectStored(spammers...)
		for _, user := range s.users {
			if commitCount, exportCount := user.getFetchCounts(); commitCount+exportCount > 0 {
				t.Fatalf("%d fetches of commits and %d of exports for a repository whose frames were retained", commitCount, exportCount)
			}
		}
	})
}

// Only the hosts still have those commits.
func TestBacklogBeyondTheSpoolAndTheRetentionIsFetchedFromItsHosts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.hasFullDisk.Store(true)
		_, drainTime := s.publishBeyondThePrefetchWindow(s.subjects[:4])
		s.expireFrames(3 * delivery.FreshnessTarget)
		s.write(2 * drainTime)
		s.expectStored(s.subjects...)
		for index, account := range slices.Concat(s.subjects, s.users) {
			if commitCount, exportCount := account.getFetchCounts(); (commitCount+exportCount > 0) != (index < 4) {
				t.Errorf("account %d: %d fetches of commits and %d of exports, expected some only for the first 4", index, commitCount, exportCount)
			}
		}
	})
}

// findBacklogFetch queues a backlog, calls trimBacklog, and returns an error if a repository is then fetched from its host.
func findBacklogFetch(t *testing.T, trimBacklog func(*overloadSimulation)) error {
	return findFetchAfterTrim(t, func(s *overloadSimulation, accounts []*hostedRepo) time.Duration {
		_, drainTime := s.publishBeyondThePrefetchWindow(accounts)
		return drainTime
	}, trimBacklog)
}

func findFetchAfterTrim(t *testing.T, publishBacklog func(*overloadSimulation, []*hostedRepo) time.Duration, trimBacklog func(*overloadSimulation)) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.network.bytesPerSecond.Store(1 << 30)
		spammers := s.subjects[:4]
		drainTime := publishBacklog(s, spammers)
		s.write(2 * delivery.FreshnessTarget)
		trimBacklog(s)
		s.write(2 * drainTime)
		s.expectStored(spammers...)
		time.Sleep(delivery.FreshnessTarget)
		if usedBytes := s.engine.backlog.GetSpoolBytes() + s.engine.env.Memory.Used(); usedBytes > 0 {
			t.Errorf("%d bytes of the spool and the memory budget are still used", usedBytes)
		}
		s.expectNoSpoolFiles()
		for _, account := range spammers {
			if commitCount, exportCount := account.getFetchCounts(); commitCount+exportCount > 0 {
				violation = fmt.Errorf("%d fetches of commits and %d of exports for an undamaged repository", commitCount, exportCount)
			}
		}
	})
	return violation
}

func expectNoBacklogFetch(t *testing.T, trimBacklog func(*overloadSimulation)) {
	t.Helper()
	if err := findBacklogFetch(t, trimBacklog); err != nil {
		t.Error(err)
	}
}

func TestBacklogOfADistantRelayIsCopiedBeforeItIsTrimmed(t *testing.T) {
	t.Parallel()
	expectNoBacklogFetch(t, func(s *overloadSimulation) {
		for _, relay := range s.relays {
			relay.fetchDelay.Store(int64(400 * time.Millisecond))
		}
		s.expireFrames(3 * delivery.FreshnessTarget)
	})
}

func TestTruncatedResponseDoesNotPauseTheCopyingOfABacklog(t *testing.T) {
	t.Parallel()
	expectNoBacklogFetch(t, func(s *overloadSimulation) {
		var abortOnce sync.Once
		relay, lastCommit := s.relays[0], s.subjects[0].Head.CID
		relay.update(func() {
			relay.expiringSeq, relay.alterFetched = int64(len(relay.frames)), func(frame []byte) []byte {
				if summary, _ := firehose.Peek(frame); summary.Commit == lastCommit {
					abortOnce.Do(func() {
						time.Sleep(virtualRoundTrip / 2) // The other requests end first.
						panic(http.ErrAbortHandler)
					})
				}
				return frame
			}
		})
		s.write(backlog.CopyRetryDelay)
		s.expireFrames(0)
	})
}

func TestFramesBehindTrimmedOnesAreCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 1)
		s.network.bytesPerSecond.Store(1 << 30)
		s.relays[1].setDown(true)
		s.directory.stopFor(time.Minute) // No frame leaves its queue.
		firstSeq := s.relays[0].getLastSeq()
		s.publishBeyondThePrefetchWindow(s.subjects[:4])
		time.Sleep(delivery.FreshnessTarget)
		relay, lastSeq := s.relays[0], s.relays[0].getLastSeq()
		trimmedSeq := (firstSeq + lastSeq) / 2
		relay.update(func() { relay.trimmedSeq, relay.expiringSeq = trimmedSeq, lastSeq })
		time.Sleep(delivery.FreshnessTarget)
		s.engine.env.WithLock(func() {
			for _, account := range s.subjects[:4] {
				entry := s.engine.repos.Entries[account.DID]
				if lastSeq := s.engine.backlog.FindLastReference(entry); lastSeq > trimmedSeq || !s.engine.backlog.HasFrames(entry) {
					t.Fatalf("the retained frame with seq=%d was not copied, or no frame is deferred", lastSeq)
				}
			}
		})
	})
}

// Another member has the same sink, and its own disk.
// The successors of a split also start with the stored cursors and no spool.
func TestKnownIssueNewLeaderLacksASpooledBacklog(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, findBacklogFetch(t, func(s *overloadSimulation) {
		s.expireFrames(3 * delivery.FreshnessTarget)
		s.stop()
		s.filesystem = vfs.NewMem()
		s.startEngine(false)
	}))
}

func alterRecord(frame []byte) []byte {
	return bytes.Replace(frame, []byte("xxxxxxxx"), []byte("yyyyyyyy"), 1)
}

func TestCorruptSpooledFrameDoesNotDisplaceTheOtherRelaysCopy(t *testing.T) {
	t.Parallel()
	for name, alterFetched := range map[string]func([]byte) []byte{
		"every frame": alterRecord,
		"one frame in 31": func(frame []byte) []byte {
			if summary, _ := firehose.Peek(frame); summary.Seq%31 == 0 {
				return alterRecord(frame)
			}
			return frame
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectNoBacklogFetch(t, func(s *overloadSimulation) {
				corrupt := s.relays[0]
				corrupt.update(func() { corrupt.expiringSeq, corrupt.alterFetched = int64(len(corrupt.frames)), alterFetched })
				s.write(3 * delivery.FreshnessTarget)
				s.expireFrames(3 * delivery.FreshnessTarget)
				for range 10 { // The corrupt frames get their turns.
					s.write(time.Second)
					s.engine.env.WithLock(func() {
						for _, entry := range s.engine.repos.Entries {
							if entry.IsRepairActive() {
								s.t.Fatal("an account has a repair, although a reliable relay's commits are queued")
							}
						}
					})
				}
			})
		})
	}
}
