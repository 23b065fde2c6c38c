package reposync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// corrupt returns a copy of event with one bit of its last block flipped.
func corrupt(event *firehose.Commit) *firehose.Commit {
	altered := *event
	altered.Blocks = bytes.Clone(event.Blocks)
	altered.Blocks[len(altered.Blocks)-1] ^= 1
	return &altered
}

// mergeCommits returns one event that carries the operations of both, as a lying relay can build it.
func mergeCommits(first, second *firehose.Commit) *firehose.Commit {
	merged := *second
	merged.Since, merged.PrevData, merged.Ops = first.Since, first.PrevData, slices.Concat(first.Ops, second.Ops)
	_, blocks, _ := car.Parse(nil, second.Blocks)
	_, blocks, _ = car.Parse(blocks, first.Blocks)
	merged.Blocks = car.Encode(second.Commit, blocks...)
	return &merged
}

func TestNewAccountAndItsCommitsComeFromTheStreamOnce(t *testing.T) {
	n := newNetwork(t, withoutAudit)
	first := n.createAccount(n.hosts[0])
	n.start()
	account := n.createAccount(n.hosts[0])
	events := []*firehose.Commit{account.log[0]}
	for range 100 {
		events = append(events, account.commit(newPost()))
	}
	for _, event := range events {
		n.publish(event)
	}
	n.waitUntilSynchronized(first, account)
	n.waitUntilConsumed()
	n.expectAppliedInOrder(events...)
	n.expectFetches(account, 0, 0)
	if handle := n.sink.getRepo(account.DID).Handle; handle == "" {
		t.Error("the first change has no identity")
	}
	n.waitUntilIdle()
}

func TestReplayWithReorderingIsAppliedInOrder(t *testing.T) {
	for name, options := range map[string][]networkOption{"signed chain": {withoutAudit}, "null prev": {withoutAudit, withStandardHosts}} {
		t.Run(name, func(t *testing.T) {
			n, account := startWithAccount(t, options...)
			var events []*firehose.Commit
			for range 30 {
				post := newPost()
				events = append(events, account.commit(post), account.commit(repotest.Delete(post.Path)))
			}
			account.host.setDown(true) // Only the streams can supply the commits.
			random := rand.New(rand.NewPCG(1, 2))
			for _, relay := range n.relays {
				for _, index := range append(random.Perm(len(events)), random.Perm(len(events))...) {
					relay.publish(events[index])
				}
			}
			n.waitUntilSynchronized(account)
			n.expectAppliedInOrder(events...)
		})
	}
}

func TestCorruptFirstCopyDoesNotSuppressTheValidOne(t *testing.T) {
	// The second relay omits 19 of the 20 commits, for which it is rightly demoted after MaxStreamLag.
	n, account := startWithAccount(t, withoutAudit, withDeliveryTimeout(time.Hour))
	account.host.setDown(true)
	var events []*firehose.Commit
	for range 20 {
		events = append(events, account.commit(newPost()))
		n.relays[0].publish(corrupt(events[len(events)-1]))
	}
	n.relays[1].publish(events[0])
	for _, event := range events[1:] {
		n.relays[0].publish(corrupt(event), event)
	}
	n.waitUntilSynchronized(account)
	n.expectAppliedInOrder(events...)
	liar, _ := n.engine().GetSource(n.relays[0].url)
	honest, _ := n.engine().GetSource(n.relays[1].url)
	if !liar.Demoted || liar.Reason != string(repo.ReasonHashMismatch) || honest.Demoted {
		t.Errorf("sources = %+v and %+v, expected only the first to be demoted for hash_mismatch", liar, honest)
	}
}

func TestInvalidEventsChangeNoState(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	before := n.sink.getRepo(account.DID)
	var existingPath string
	for existingPath = range before.Records {
	}

	forger := account.clone()
	forger.Key = n.directory.NewKey()
	future := account.clone()
	future.Now = func() time.Time { return time.Now().AddDate(1, 0, 0) }
	omittedDelete := account.clone().Apply(newPost(), repotest.Delete(existingPath))
	omittedDelete.Ops = slices.DeleteFunc(omittedDelete.Ops, func(op firehose.Op) bool { return op.Action == firehose.ActionDelete })
	raisedRev := account.clone().Apply(newPost())
	raisedRev.Rev += 1 << 30
	raisedSync := account.clone().Sync()
	raisedSync.Rev = ids.NewTID(time.Now().Add(time.Minute), 0)
	forgedSync := forger.Clone()
	forgedSync.Apply()
	valid := account.clone().Apply(newPost())
	malformedRev := bytes.Replace(valid.Append(nil), []byte(valid.Rev.String()), []byte("!!!!!!!!!!!!!"), 1)

	n.relays[0].publish(forger.Apply(newPost()), future.Apply(newPost()), omittedDelete, raisedRev, raisedSync, forgedSync.Sync())
	n.relays[0].publish(repotest.NewNamed("unregistered").Apply(newPost()))
	n.relays[0].publish(&firehose.Account{Seq: 1, DID: account.DID, Time: time.Now(), Status: "takendown"})
	n.relays[0].publishFrame(malformedRev)
	n.relays[0].publishFrame([]byte("not a frame"))
	for _, reason := range []string{verify.ReasonFutureRev, verify.ReasonUnknownDID, string(repo.ReasonInversionMismatch)} {
		n.waitForRejections(reason, 1)
	}
	for _, reason := range []string{verify.ReasonBadSignature, verify.ReasonMalformedFrame, string(repo.ReasonEnvelopeMismatch)} {
		n.waitForRejections(reason, 2)
	}
	n.waitUntilIdle()
	if after := n.sink.getRepo(account.DID); len(after.Changes) != len(before.Changes) {
		t.Fatalf("invalid events caused the changes %+v", after.Changes[len(before.Changes):])
	}
	n.relays[0].publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 0, 0)
}

func TestMergedCommitsDoNotSkipARevision(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	first, second := account.commit(newPost()), account.commit(newPost())
	n.publish(mergeCommits(first, second))
	n.waitUntilSynchronized(account)
	n.expectAppliedInOrder(first, second)
}

func TestCommitWithoutProofIsRepaired(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit, withStandardHosts)
	unproven := account.commit(newPost())
	unproven.PrevData = cid.CID{}
	n.publish(unproven, account.commit(newPost()))
	n.waitUntilSynchronized(account)
	n.expectNeverApplied(unproven)
	status, err := n.engine().GetRepoStatus(account.DID)
	if err != nil || status.LastRejection == nil || status.LastRejection.Reason != string(repo.ReasonMissingPrevData) {
		t.Errorf("GetRepoStatus() = %+v, %v, expected the rejection missing_prev_data", status, err)
	}
}

func TestNothingIsAppliedWhileTheDirectoryIsDown(t *testing.T) {
	n, account := startWithAccount(t)
	if err := n.directory.Stop(); err != nil {
		t.Fatal(err)
	}
	forger := account.clone()
	forger.Key = n.directory.NewKey()
	forged, valid := forger.Apply(newPost()), account.commit(newPost())
	n.relays[0].publish(forged, valid)
	n.waitUntil("both commits wait for the barrier", func() error {
		if status, _ := n.engine().GetRepoStatus(account.DID); status.PendingInputs != 2 {
			return fmt.Errorf("status = %+v", status)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if err := n.engine().Barrier(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Barrier() error = %v, expected %v", err, context.DeadlineExceeded)
	}
	n.expectNeverApplied(valid)
	n.directory.Start()
	n.waitUntilSynchronized(account)
	n.expectNeverApplied(forged)
}

func TestEachCommitTakesEffectOnceAcrossFailedBatches(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	n.publish(account.commit(newPost()))
	n.waitUntilConsumed()
	account.host.setDown(true) // A skipped event could not be repaired.
	errDisk := errors.New("injected disk failure")
	var events []*firehose.Commit
	for batchCount := range 4 {
		n.sink.update(func() {
			n.sink.beforeStore = func(_ context.Context, batch *repostate.Batch) error {
				if batchCount -= min(1, len(batch.Changes)); batchCount < 0 {
					return errDisk
				}
				return nil
			}
		})
		n.waitUntilFailure(errDisk, func() {
			events = append(events, account.commit(newPost()))
			n.publish(events[len(events)-1])
		})
		n.stop()
		n.sink.update(func() { n.sink.beforeStore = nil })
		n.start()
	}
	n.waitUntilSynchronized(account)
	n.expectAppliedInOrder(events...)
}

// waitUntilFailure repeats write until the engine has stopped with the expected error.
func (n *testNetwork) waitUntilFailure(expected error, write func()) {
	n.t.Helper()
	for {
		write()
		select {
		case err := <-n.node.Service.sinkFailed:
			if !errors.Is(err, expected) {
				n.t.Fatalf("Engine.Run() error = %v, expected %v", err, expected)
			}
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}

func TestExpiredAndFutureCursorsAreRepaired(t *testing.T) {
	changeStream := map[string]func(*mockStream){
		"OutdatedCursor": func(s *mockStream) { s.trimmedSeq = int64(len(s.frames)) },
		"FutureCursor":   func(s *mockStream) { s.frames = nil },
	}
	for name, change := range changeStream {
		t.Run(name, func(t *testing.T) {
			n, account := startWithAccount(t, withoutAudit)
			n.publish(account.commit(newPost()))
			n.waitUntilConsumed()
			for _, relay := range n.relays {
				relay.setDown(true)
				n.waitUntil("the relay has no subscriber", func() error {
					if relay.checkSubscribed() == nil {
						return errors.New("a subscription is open")
					}
					return nil
				})
			}
			n.publish(account.commit(newPost()))
			for _, relay := range n.relays {
				relay.update(func() { change(&relay.mockStream) })
				relay.setDown(false)
			}
			n.waitUntilSynchronized(account)
			if count := readCounter(n.engine().env.Metrics.CursorLosses.WithLabelValues(name)); count == 0 {
				t.Errorf("no %s was counted", name)
			}
			n.waitUntil("the engine is subscribed again", n.relays[0].checkSubscribed)
			n.relays[0].publish(account.commit(newPost()))
			n.waitUntilSynchronized(account)
		})
	}
}

func TestOtherSlotsAreIgnored(t *testing.T) {
	n := newNetwork(t)
	inside := n.createAccount(n.hosts[0])
	outside := n.createAccount(n.hosts[0])
	for outside.DID.Slot() == inside.DID.Slot() {
		outside = n.createAccount(n.hosts[0])
	}
	n.config.Slots = ids.SlotRange{First: inside.DID.Slot(), Last: inside.DID.Slot()}
	n.start()
	n.publish(outside.log[0], outside.commit(newPost()), inside.commit(newPost()))
	n.waitUntilSynchronized(inside)
	n.waitUntilConsumed()
	if head, _ := n.sink.LoadHead(outside.DID); head.Exists() {
		t.Errorf("the account in slot %d has the head %+v, expected none", outside.DID.Slot(), head)
	}
}

func TestLiveCommitOvertakesAPurge(t *testing.T) {
	n, spammer := startWithAccount(t, withoutAudit)
	user := n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	const batchCount = 80
	var purge []firehose.Event
	posts := newPosts(batchCount * firehose.MaxOps)
	for batch := range slices.Chunk(posts, firehose.MaxOps) {
		spammer.commit(batch...)
	}
	if err := n.engine().RequestRepair(t.Context(), spammer.DID); err != nil {
		t.Fatal(err)
	}
	n.waitUntilSynchronized(spammer, user)
	n.waitUntilIdle()
	for batch := range slices.Chunk(posts, firehose.MaxOps) {
		for i := range batch {
			batch[i] = repotest.Delete(batch[i].Path)
		}
		purge = append(purge, spammer.commit(batch...))
	}

	resume := n.pauseSink()
	n.engine().Prioritize(spammer.DID) // A waiting reader must not promote the purge.
	n.publish(append(purge, user.commit(newPost()))...)
	n.waitUntilDelivered(user)
	resume()
	n.waitUntilSynchronized(spammer, user)
	n.sink.update(func() {
		order := n.sink.order[len(n.sink.order)-batchCount-1:]
		if index, limit := slices.Index(order, user.DID), output.MaxBulkWeightInSink/firehose.MaxOps+1; index > limit {
			t.Errorf("the live commit was stored after %d purge commits, expected at most %d", index, limit)
		}
	})
}

// pauseSink blocks every batch until the result is called.
func (n *testNetwork) pauseSink() (resume func()) {
	resumed := make(chan struct{})
	n.sink.update(func() {
		n.sink.beforeStore = func(ctx context.Context, _ *repostate.Batch) error {
			select {
			case <-resumed:
			case <-ctx.Done():
			}
			return ctx.Err()
		}
	})
	return func() { close(resumed) }
}

func TestSyncEventStartsARepair(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	account.commit(newPost())
	account.update(func() { account.log = nil }) // As after an import.
	n.publish(account.clone().Sync())
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 1, 1)
}

func TestCommitThatRepeatsALargeRecordIsAppliedAsASnapshot(t *testing.T) {
	const limit, opCount = 2_000_000, 20
	for recordBytes, expectedExports := range map[int]int{limit / opCount: 0, limit/opCount + 1: 1} {
		t.Run(fmt.Sprint(recordBytes), func(t *testing.T) {
			n, account := startWithAccount(t, withoutAudit)
			encodeRecord := func(textLength int) []byte {
				return repotest.EncodeRecord("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("x", textLength)})
			}
			record, writes := encodeRecord(2*recordBytes-len(encodeRecord(recordBytes))), newPosts(opCount)
			for i := range writes {
				writes[i].Record = record
			}
			n.publish(account.commit(writes...))
			n.waitUntilSynchronized(account)
			n.expectFetches(account, expectedExports, expectedExports)
			if status, _ := n.engine().GetSource(n.relays[0].url); status.Demoted {
				t.Errorf("source = %+v, expected it not to be blamed for a valid commit", status)
			}
		})
	}
}
