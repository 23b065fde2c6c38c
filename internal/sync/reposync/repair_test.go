package reposync

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repair"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// runWithBothHostKinds runs test against hosts with the extensions, and against standard hosts.
func runWithBothHostKinds(t *testing.T, test func(t *testing.T, hostKind networkOption)) {
	t.Parallel()
	t.Run("extended", func(t *testing.T) { test(t, func(*testNetwork) {}) })
	t.Run("standard", func(t *testing.T) { test(t, withStandardHosts) })
}

func TestBackfillIsCompleteWhenReady(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n := newNetwork(t, hostKind)
		var accounts []*testAccount
		for i := range 40 {
			accounts = append(accounts, n.createAccount(n.hosts[i%2]))
		}
		for batch := range slices.Chunk(newPosts(repair.MaxBatchedRecords), firehose.MaxOps) {
			accounts[0].commit(batch...) // One record more than a batched request takes.
		}
		inactive := n.createAccount(n.hosts[0])
		inactive.setStatus(hostapi.StatusTakendown)
		n.start()
		for _, account := range accounts {
			if stored := n.sink.getRepo(account.DID); stored.Head.Commit != account.Head.CID {
				t.Errorf("when ready, head = %+v, expected rev=%s", stored.Head, account.Head.Commit.Rev)
			}
			n.expectFetches(account, 0, 1)
		}
		if stored := n.sink.getRepo(inactive.DID); stored.Head.Status != repostate.StatusTakendown || len(stored.Records) != 0 {
			t.Errorf("inactive account = %+v, expected takendown without records", stored)
		}
		inactive.setStatus("")
		n.waitUntilSynchronized(inactive)
		n.waitUntilIdle()
	})
}

func TestBackfillIsCompleteWhenReadyDespiteFailedRequests(t *testing.T) {
	for _, method := range []string{hostapi.MethodListChangedRepos, hostapi.MethodGetHeads, hostapi.MethodGetRepos} {
		t.Run(method, func(t *testing.T) {
			n := newNetwork(t)
			account := n.createAccount(n.hosts[0])
			var requestCount atomic.Int64
			account.host.update(func() {
				account.host.beforeRequest = func(r *http.Request) {
					if strings.HasSuffix(r.URL.Path, method) && requestCount.Add(1) <= 3 {
						panic(http.ErrAbortHandler)
					}
				}
			})
			n.start()
			if head, _ := n.sink.LoadHead(account.DID); head.Commit != account.Head.CID {
				t.Errorf("when ready, head = %+v, expected rev=%s", head, account.Head.Commit.Rev)
			}
		})
	}
}

func TestOnlyDamagedRepositoriesAreFetched(t *testing.T) {
	n := newNetwork(t, withoutAudit)
	interior, trimmed, undamaged := n.createAccount(n.hosts[0]), n.createAccount(n.hosts[0]), n.createAccount(n.hosts[0])
	doomed := newPost()
	trimmed.commit(doomed)
	n.start()

	transient := newPost()
	events := []*firehose.Commit{interior.commit(transient), interior.commit(repotest.Delete(transient.Path)), interior.commit(newPost())}
	trimmed.commit(repotest.Delete(doomed.Path))
	trimmed.update(func() { trimmed.log = nil })
	n.publish(events[2], trimmed.commit(newPost()), undamaged.commit(newPost()))
	n.waitUntilSynchronized(interior, trimmed, undamaged)
	n.expectAppliedInOrder(events...)
	if _, found := n.sink.getRepo(trimmed.DID).Records[doomed.Path]; found {
		t.Errorf("%s survived the repair", doomed.Path)
	}
	// Each was exported once for the backfill.
	n.expectFetches(interior, 1, 1)
	n.expectFetches(trimmed, 1, 2)
	n.expectFetches(undamaged, 0, 1)
	n.waitUntilIdle()
}

func TestWithheldFinalCommitIsFound(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind)
		account.commit(newPost())
		n.waitUntilSynchronized(account)
	})
}

func TestViewConvergesAndRestartsWithEveryRelayDown(t *testing.T) {
	n := newNetwork(t)
	account := n.createAccount(n.hosts[0])
	n.createAccount(n.hosts[1])
	n.start()
	n.waitUntil("the second host's audit cursor is stored", func() error {
		if cursor, err := n.engine().env.LoadValue(resumestate.AuditPrefix + n.hosts[1].url); cursor == "" {
			return errors.Join(errors.New("no cursor"), err)
		}
		return nil
	})
	n.stop()
	for _, relay := range n.relays {
		relay.setDown(true)
	}
	missed := account.commit(newPost())
	n.createAccount(n.hosts[1])
	n.hosts[1].setDown(true)
	n.node.Start()
	n.waitUntil("the engine is ready", n.engine().Ready)
	if head, _ := n.sink.LoadHead(account.DID); head.Commit != missed.Commit {
		t.Errorf("when ready, head = %+v, expected rev=%s", head, missed.Rev)
	}
	account.commit(newPost())
	n.waitUntilSynchronized(account, n.createAccount(n.hosts[0]))
}

func TestBadExportsChangeNothingAndAreRetried(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind)
		stale := account.clone().Export()
		next := account.clone()
		next.Apply(newPosts(2)...)
		wrongKey := next.Clone()
		wrongKey.Key = n.directory.NewKey()
		wrongKey.Apply()
		other := n.createAccount(n.hosts[1]).clone().Export()

		badExports := [][]byte{wrongKey.Export(), stale, other}
		root, blocks, _ := car.Parse(nil, next.Export())
		for count := range blocks {
			badExports = append(badExports, car.Encode(root, blocks[:count]...))
		}
		changeCount := len(n.sink.getRepo(account.DID).Changes)
		account.update(func() {
			account.Repo, account.log = next, nil
			account.host.alterExport = func(export []byte) []byte {
				if len(badExports) > 0 {
					export, badExports = badExports[0], badExports[1:]
				}
				return export
			}
		})
		n.waitUntil("the repair succeeds", func() error {
			if head, _ := n.sink.LoadHead(account.DID); head.Commit == next.Head.CID {
				return nil
			}
			return errors.Join(errors.New("not repaired"), n.engine().RequestRepair(t.Context(), account.DID)) // Skips the backoff.
		})
		n.waitUntilIdle()
		for _, change := range n.sink.getRepo(account.DID).Changes[changeCount:] {
			if change.Snapshot != nil && change.Head.Commit != next.Head.CID {
				t.Errorf("the snapshot at rev=%s was applied, expected only rev=%s", change.Head.Rev, next.Head.Commit.Rev)
			}
		}
		account.update(func() {
			if len(badExports) > 0 {
				t.Errorf("%d bad exports were not served", len(badExports))
			}
		})
		for _, reason := range []string{verify.ReasonBadSignature, repostate.ReasonStaleExport, string(repo.ReasonEnvelopeMismatch), string(repo.ReasonMissingBlock)} {
			n.waitForRejections(reason, 1)
		}
	})
}

func TestRepairResumesAfterARestart(t *testing.T) {
	n, account := startWithAccount(t)
	account.host.update(func() {
		account.host.beforeRequest = func(r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, hostapi.MethodListChangedRepos) {
				panic(http.ErrAbortHandler)
			}
		}
	})
	account.commit(newPost())
	var expectedCursor string
	account.host.update(func() { expectedCursor = fmt.Sprintf("0-%d", account.changedAt) })
	n.waitUntil("the audit cursor has passed the commit", func() error {
		if cursor, _ := n.engine().env.LoadValue(resumestate.AuditPrefix + account.host.url); cursor != expectedCursor {
			return fmt.Errorf("cursor = %q, expected %q", cursor, expectedCursor)
		}
		return nil
	})
	n.stop()
	account.host.update(func() { account.host.beforeRequest = nil })
	n.start()
	n.waitUntilSynchronized(account)
	n.waitUntilIdle()
}

func TestStalledHostDelaysNoOther(t *testing.T) {
	n := newNetwork(t)
	stalled, healthy := n.createAccount(n.hosts[0]), n.createAccount(n.hosts[1])
	n.start()
	resumed := make(chan struct{})
	defer close(resumed)
	stalled.host.update(func() { stalled.host.beforeRequest = func(*http.Request) { <-resumed } })
	stalled.commit(newPost())
	n.publish(stalled.commit(newPost()))
	n.waitForHead(stalled.DID, "the gap is reported", func(head repostate.Head) bool { return head.State == repostate.Repairing })
	healthy.commit(newPost())
	n.waitUntilSynchronized(healthy)
}

func TestReaderMakesTheEngineAskTheHost(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	account.commit(newPost())
	n.engine().Prioritize(account.DID)
	n.waitUntilSynchronized(account)
	if err := n.engine().RequestRepair(t.Context(), repotest.NewNamed("unregistered").DID); !errors.Is(err, ErrUnknownDID) {
		t.Errorf("RequestRepair(unregistered DID) error = %v, expected %v", err, ErrUnknownDID)
	}
}

func TestStatusComesFromTheHost(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, hostKind, withoutAudit)
		event := account.setStatus(hostapi.StatusTakendown)
		event.Status = hostapi.StatusDeactivated
		n.publish(event)
		n.waitForHead(account.DID, "the account is taken down", func(head repostate.Head) bool { return head.Status == repostate.StatusTakendown })
		n.publish(account.setStatus(""))
		n.waitUntilSynchronized(account)
		n.expectFetches(account, 0, 0)

		n.publish(account.setStatus(hostapi.StatusDeleted))
		n.waitForHead(account.DID, "the account is purged", func(head repostate.Head) bool {
			return head.Status == repostate.StatusDeleted && !head.Commit.Defined()
		})
		n.waitUntilIdle()
		n.publish(account.setStatus(""))
		n.waitUntilSynchronized(account)
	})
}

func TestEquivocationIsRecordedAndTheHostsHeadWins(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	instant := time.Now().Add(time.Second)
	account.update(func() { account.Now = func() time.Time { return instant } })
	fork := account.clone()
	forked, listed := fork.Apply(newPost()), account.commit(newPost())
	n.relays[0].publish(forked)
	n.waitForHead(account.DID, "the fork is applied", func(head repostate.Head) bool { return head.Commit == forked.Commit })
	n.relays[1].publish(listed)
	n.waitUntilSynchronized(account)
	n.stop()
	n.start()
	status, err := n.engine().GetRepoStatus(account.DID)
	if err != nil || status.Equivocation == nil || status.Equivocation.StoredCommit != forked.Commit || !bytes.Equal(status.Equivocation.Block, account.Head.Block) {
		t.Errorf("GetRepoStatus() = %+v, %v, expected evidence of both commits", status, err)
	}
}

func TestRolledBackHostIsFollowedOnceItWritesAgain(t *testing.T) {
	n, account := startWithAccount(t)
	backup := account.clone()
	lost := account.commit(newPost())
	n.publish(lost)
	n.waitUntilSynchronized(account)
	account.update(func() { account.Repo, account.log, account.host.logID = backup, nil, 1 })
	n.waitForRejections(repostate.ReasonRollback, 1)
	if head, _ := n.sink.LoadHead(account.DID); head.Rev != lost.Rev {
		t.Errorf("after the rollback rev=%s, expected %s to be kept", head.Rev, lost.Rev)
	}
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
}

// The first listing has no cursor, so the host cannot reset it.
func TestFirstListingReportsALostRevisionToItsHost(t *testing.T) {
	n := newNetwork(t)
	account := n.createAccount(n.hosts[0])
	host, backup := account.host, account.clone()
	host.update(func() {
		host.beforeRequest = func(r *http.Request) {
			if strings.Contains(r.URL.Path, ".list") {
				panic(http.ErrAbortHandler)
			}
		}
	})
	lost := account.commit(newPost())
	n.node.Start()
	n.waitUntil("the engine is subscribed", n.getStream(0).checkSubscribed)
	n.publish(lost)
	n.waitUntilSynchronized(account)
	account.update(func() { account.Repo, account.log, host.knownRevs, host.beforeRequest = backup, nil, nil, nil })
	n.waitUntil("the host has received the lost revision", func() (err error) {
		host.update(func() {
			if expected := (hostapi.KnownRev{DID: account.DID, Rev: lost.Rev}); !slices.Contains(host.knownRevs, expected) {
				err = fmt.Errorf("knownRevs = %v, expected %v", host.knownRevs, expected)
			}
		})
		return err
	})
}

func TestRepairsBeyondTheMemoryLimitAreResumed(t *testing.T) {
	const maxRepairs = 8
	n := newNetwork(t, withoutAudit, func(n *testNetwork) { n.config.MaxHostRepairs = maxRepairs })
	var accounts []*testAccount
	for range 5 * maxRepairs {
		accounts = append(accounts, n.createAccount(n.hosts[0]))
	}
	n.start()
	n.waitUntilSynchronized(accounts...)
	n.hosts[0].setDown(true)
	for _, account := range accounts {
		account.commit(newPost())
		n.publish(account.commit(newPost()))
	}
	n.waitUntilConsumed()
	n.engine().env.WithLock(func() {
		if count := n.engine().peers.ByURL[n.hosts[0].url].Repairs.Count; count > maxRepairs {
			t.Errorf("%d repairs are in memory, expected at most %d", count, maxRepairs)
		}
	})
	n.hosts[0].setDown(false)
	n.waitUntilSynchronized(accounts...)
	n.waitUntilIdle()
}

func TestRestartDoesNotWaitForTheGracePeriod(t *testing.T) {
	n, account := startWithAccount(t)
	n.publish(account.commit(newPost()))
	n.waitUntilConsumed()
	n.stop()
	n.reorderBound, n.deliveryTimeout = time.Hour, time.Hour
	n.publish(account.commit(newPost()))
	n.start()
	if head, _ := n.sink.LoadHead(account.DID); head.Commit != account.Head.CID {
		t.Errorf("when ready, head = %+v, expected rev=%s", head, account.Head.Commit.Rev)
	}
	n.expectFetches(account, 0, 0)
}

func TestSweepResumesAtTheFailedPage(t *testing.T) {
	n := newNetwork(t, withStandardHosts)
	h := n.hosts[0]
	accounts := []*testAccount{n.createAccount(h), n.createAccount(h), n.createAccount(h)}
	pageCount := 0
	h.update(func() {
		h.listsOneRepoPerPage = true
		h.refuseRequest = func(r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, "listRepos") {
				return false
			}
			pageCount++
			return pageCount%3 == 0
		}
	})
	n.start()
	n.waitUntilSynchronized(accounts...)
}
