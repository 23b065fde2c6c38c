package reposync

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// expectRepublished waits until the types of the account's republished events are expected, and
// verifies the signed ones.
func (n *testNetwork) expectRepublished(account *testAccount, expected string) {
	n.t.Helper()
	n.waitUntil("the events are republished", func() error {
		var types []string
		for _, change := range n.sink.getRepo(account.DID).Changes {
			for _, frame := range change.Frames {
				event, err := firehose.Decode(frame)
				switch event := event.(type) {
				case *firehose.Commit:
					_, err = repo.CheckCommit(event)
				case *firehose.Sync:
					_, err = repo.CheckSync(event)
				}
				if err != nil {
					n.t.Fatalf("a republished frame is invalid: %v", err)
				}
				summary, _ := firehose.Peek(frame)
				types = append(types, summary.Type.String())
			}
		}
		if actual := strings.Join(types, " "); actual != expected {
			return fmt.Errorf("events = %q, expected %q", actual, expected)
		}
		return nil
	})
}

func TestRelayRepublishesItsRepairs(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	expected := "#identity #account #commit"
	n.expectRepublished(account, expected)

	missed, last := account.commit(newPost()), account.commit(newPost())
	n.publish(last)
	expected += " #commit #commit"
	n.expectRepublished(account, expected)
	n.expectAppliedInOrder(missed, last)

	account.commit(newPost())
	account.update(func() { account.log = nil })
	n.publish(account.commit(newPost()))
	expected += " #sync"
	n.expectRepublished(account, expected)

	n.publish(account.setStatus(hostapi.StatusDeactivated))
	expected += " #account"
	n.expectRepublished(account, expected)
	n.publish(account.setStatus(""), account.commit(newPost()))
	n.expectRepublished(account, expected+" #account #commit")
	if _, exportCount := account.getFetchCounts(); exportCount != 0 {
		t.Errorf("the relay fetched %d exports, expected none", exportCount)
	}
}

func TestRelayAcceptsOnlyTheCurrentHost(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	stale := account.hostedRepo
	foreign := account.clone().Apply(newPost())
	n.hosts[1].stream.publish(foreign)
	n.waitForRejections(verify.ReasonWrongHost, 1)

	n.directory.Migrate(account.identity, n.hosts[1].url)
	exported := account.clone()
	superseded := stale.commit(newPost())
	n.hosts[0].stream.publish(superseded, stale.setStatus(hostapi.StatusDeactivated))
	n.hosts[1].stream.publish(account.activate(n.hosts[1], exported), account.commit(newPost()))
	n.waitUntilSynchronized(account)
	n.waitUntilConsumed()
	n.expectNeverApplied(foreign, superseded)
	n.expectRepublished(account, "#identity #account #commit #identity #account #commit #commit")
	statuses := n.engine().ListSources()
	for _, status := range statuses {
		if isNewHost := status.URL == n.hosts[1].url; (status.AccountCount == 1) != isNewHost {
			t.Errorf("sources = %+v, expected the account to count for %s only", statuses, n.hosts[1].url)
		}
	}
}

func TestRelayRefusesLateCommitsThatAHostSignedBeforeTheAccountReturned(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, account := startWithAccount(t, asRelay, hostKind, withoutAudit)
		stale, exported := account.hostedRepo, account.clone()
		account.hostedRepo = n.hosts[1].addRepo(account.clone())
		n.directory.Update(account.identity, account.identity.Data.WithHost(n.hosts[1].url))
		n.waitUntilSynchronized(account)
		first, second := stale.commit(newPost()), stale.commit(newPost())

		account.hostedRepo = n.hosts[0].addRepo(exported)
		time.Sleep(2 * time.Millisecond) // The directory dates operations in milliseconds.
		n.directory.Update(account.identity, account.identity.Data.WithHost(n.hosts[0].url))
		n.waitUntilSynchronized(account)
		n.hosts[0].stream.publish(first, second)
		n.waitUntilConsumed()
		n.waitUntilIdle()
		n.expectNeverApplied(first, second)
		n.publish(account.commit(newPost()))
		n.waitUntilSynchronized(account)
	})
}

func TestRelayFollowsAReinstalledHost(t *testing.T) {
	// With more writes than the old cursor, the stream gives no FutureCursor.
	for _, writeCount := range []int{2, 30} {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
				n, account := startWithAccount(t, asRelay, hostKind, withoutAudit)
				idle, backup := n.createAccount(n.hosts[0]), account.clone()
				n.publish(idle.log[0])
				for range 10 {
					n.publish(account.commit(newPost()))
				}
				n.waitUntilConsumed()
				h := account.host
				h.setDown(true)
				h.stream.update(func() { h.stream.frames = nil })
				account.update(func() { account.Repo, account.log, h.logID, h.changeCount = backup, nil, h.logID+1, 0 })
				n.publish(idle.commit(newPost()))
				for range writeCount {
					n.publish(account.commit(newPost()))
				}
				h.setDown(false)
				n.waitUntilSynchronized(account, idle)
			})
		})
	}
}

func TestAccountLimitLosesNothing(t *testing.T) {
	lift := map[string]func(n *testNetwork, admitted *testAccount){
		"raised": func(n *testNetwork, _ *testAccount) {
			n.engine().SetHost(n.hosts[0].url, hostpolicy.Policy{AccountLimit: 3})
		},
		"account deleted": func(n *testNetwork, admitted *testAccount) { n.publish(admitted.setStatus(hostapi.StatusDeleted)) },
	}
	for name, liftLimit := range lift {
		t.Run(name, func(t *testing.T) {
			n, first := startWithAccount(t, asRelay, func(n *testNetwork) { n.policy.AccountLimit = 2 })
			second := n.createAccount(n.hosts[0])
			n.publish(second.log[0])
			n.waitUntilSynchronized(second)
			third := n.createAccount(n.hosts[0])
			n.publish(third.log[0], third.commit(newPost()), first.commit(newPost()))
			n.waitUntilConsumed()
			n.stop()
			n.start()
			status, _ := n.engine().GetSource(n.hosts[0].url)
			if head, _ := n.sink.LoadHead(third.DID); head.Exists() || !status.Throttled || status.AccountCount != 2 {
				t.Fatalf("source = %+v and third head = %+v, expected a throttled host with 2 accounts", status, head)
			}
			liftLimit(n, second)
			n.waitUntilSynchronized(first, third)
			n.expectAppliedInOrder(third.log...)
			if status, _ := n.engine().GetSource(n.hosts[0].url); status.Throttled {
				t.Errorf("source = %+v, expected it not to be throttled", status)
			}
		})
	}
}

func TestBanLosesNothing(t *testing.T) {
	n, account := startWithAccount(t, asRelay)
	other := n.createAccount(n.hosts[1])
	n.engine().SetHost(account.host.url, hostpolicy.Policy{Banned: true})
	n.waitUntil("the host is disconnected", func() error {
		if status, _ := n.engine().GetSource(account.host.url); status.Connected || !status.Banned {
			return fmt.Errorf("source = %+v", status)
		}
		return nil
	})
	banned := account.commit(newPost())
	n.publish(banned)
	for range 3 {
		other.commit(newPost())
		n.waitUntilSynchronized(other)
	}
	n.expectNeverApplied(banned)
	n.engine().SetHost(account.host.url, hostpolicy.Policy{})
	n.waitUntilSynchronized(account)
}

func TestFloodingHostStaysWithinItsBudget(t *testing.T) {
	t.Parallel()
	for _, hasFullDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("hasFullDisk=", hasFullDisk), func(t *testing.T) { testFloodingHost(t, hasFullDisk) })
	}
}

func testFloodingHost(t *testing.T, hasFullDisk bool) {
	n, flooder := startWithAccount(t, asRelay, withoutAudit, func(n *testNetwork) { n.bufferBytes, n.hasFullDisk = 3*backlog.MaxResidentBytes, hasFullDisk })
	other := n.createAccount(n.hosts[1])
	resume := n.pauseSink()
	n.fillPausedSink(flooder)
	const commitCount = 2 * backlog.MaxResidentBytes / repo.MaxRecordSize
	n.publish(flooder.commitLargeRecords(2 * backlog.MaxResidentBytes)...)
	n.hosts[1].stream.publish(other.log[0])
	e := n.engine()
	n.waitUntil("the flooding host is blocked and the other is verified", func() (err error) {
		e.env.WithLock(func() {
			hasBacklog := e.peers.Sources[flooder.host.url].Memory.ByteCount >= backlog.MaxResidentBytes-2*repo.MaxRecordSize
			if !hasFullDisk {
				hasBacklog = e.backlog.GetSpoolBytes() >= backlog.MaxResidentBytes
			}
			if head := e.repos.PeekHead(other.DID); !hasBacklog || head == nil || !head.Exists() {
				err = fmt.Errorf("inputBytes = %d, other head = %+v", int(e.env.Memory.Used()), head)
			}
			if limit := backlog.MaxResidentBytes + firehose.MaxFrameSize; int(e.env.Memory.Used()) > limit {
				t.Errorf("inputBytes = %d, expected at most %d", int(e.env.Memory.Used()), limit)
			}
		})
		return err
	})
	resume()
	n.waitUntilSynchronized(flooder, other)
	n.sink.update(func() {
		if index := slices.Index(n.sink.order, other.DID); index > commitCount/2 {
			t.Errorf("the other host's commit was stored after %d of %d large ones", index, commitCount)
		}
	})
}

func TestRelayRepublishesTheCommitsAfterAnUnannouncedRotation(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	n.publish(account.setStatus(hostapi.StatusDeactivated))
	n.expectRepublished(account, "#identity #account #commit #account")
	n.directory.RotateKey(account.identity)
	account.host.update(func() { account.host.isDown = true }) // Its stream stays open.
	account.update(func() { account.Key = account.identity.SigningKey })
	account.commit()
	n.publish(account.setStatus(""), account.clone().Sync(), account.commit(newPost()))
	account.update(func() { account.log = nil })
	n.waitUntilConsumed()
	account.host.update(func() { account.host.isDown = false })
	n.expectRepublished(account, "#identity #account #commit #account #identity #account #sync #commit")
}

func TestRelayRepublishesAnEpochWhoseHeadPrecedesTheStream(t *testing.T) {
	// Each function starts an epoch that getCommits cannot reach from the relay's head, and returns the host's events.
	rotations := map[string]func(*testNetwork, *testAccount) []firehose.Event{
		"unpublished rotation": func(n *testNetwork, account *testAccount) []firehose.Event {
			n.rotateKey(account)
			account.update(func() { account.log = nil })
			return []firehose.Event{account.clone().Sync()}
		},
		"two rotations": func(n *testNetwork, account *testAccount) []firehose.Event {
			return []firehose.Event{n.rotateKey(account), n.rotateKey(account)}
		},
	}
	for name, startEpoch := range rotations {
		t.Run(name, func(t *testing.T) {
			n, account := startWithAccount(t, asRelay, withoutAudit, withDeliveryTimeout(time.Hour))
			account.host.update(func() { account.host.isDown = true }) // Its stream stays open.
			events := startEpoch(n, account)
			first, second := account.commit(newPost()), account.commit(newPost())
			account.host.update(func() { account.host.isDown = false })
			e := n.engine()
			n.waitForHead(account.DID, "the repair is postponed or finished", func(head repostate.Head) (isPostponed bool) {
				e.env.WithLock(func() {
					entry := e.repos.Entries[account.DID]
					isPostponed = entry != nil && entry.GetTarget() != nil && e.repairs.GetTaskStatus(entry).DueAt.After(time.Now())
				})
				return isPostponed || head.Commit == second.Commit
			})
			n.publish(events...)
			n.waitUntilSynchronized(account)
			n.expectAppliedInOrder(first, second)
			for _, change := range n.sink.getRepo(account.DID).Changes {
				for _, frame := range change.Frames {
					if summary, _ := firehose.Peek(frame); summary.Type == firehose.TypeSync && change.Head.Data != change.Previous.Data {
						t.Errorf("the #sync at rev=%s changes the root, expected a #commit", summary.Rev)
					}
				}
			}
		})
	}
}

func TestRelayEntersAnEpochThatTheStreamOmits(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	account.host.update(func() { account.host.isDown = true })
	superseded := n.rotateKey(account)
	n.rotateKey(account)
	account.commit(newPost())
	account.host.update(func() { account.host.isDown = false })
	n.waitUntilSynchronized(account)
	n.expectNeverApplied(superseded)
}

// rotateKey replaces the account's signing key, and returns the empty commit that the new key signs.
func (n *testNetwork) rotateKey(account *testAccount) *firehose.Commit {
	n.directory.RotateKey(account.identity)
	account.update(func() { account.Key = account.identity.SigningKey })
	return account.commit()
}

func TestRelayStoresTheReceivedSeqWithEachCommit(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	expected := "#identity #account #commit"
	for range 3 {
		n.publish(account.commit(newPost()))
		expected += " #commit"
		n.expectRepublished(account, expected)
		key := resumestate.ReceivedPrefix + n.hosts[0].url
		entries, err := n.sink.ScanResumeState(key, key+"\x00", 1)
		if lastSeq := n.hosts[0].stream.getLastSeq(); err != nil || len(entries) != 1 || string(entries[0].Value) != fmt.Sprint(lastSeq) {
			t.Fatalf("entries = %q, error = %v; expected seq %d", entries, err, lastSeq)
		}
	}
}
