package indexer

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// startOnDisk stops member, and starts it on disk.
func startOnDisk(t *testing.T, member *testMember, disk vfs.FS) {
	t.Helper()
	if err := member.Stop(); err != nil {
		t.Fatal(err)
	}
	member.Config.FS = disk
	member.Start()
}

// checkFirstAnswer fails unless the first state that partition serves matches the model.
func (v *testView) checkFirstAnswer(partition viewstate.Partition) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the partition answers", func() error {
		err := v.CheckPartition(partition)
		if err != nil && !errors.Is(err, viewstate.ErrUnavailable) {
			v.t.Fatalf("the partition answered before it had caught up: %v", err)
		}
		return err
	})
}

func TestPowerLossRepeatsAndLosesNoChange(t *testing.T) {
	view := newTestView(t)
	member, disk := view.newStandalone(), vfs.NewCrashableMem()
	startOnDisk(t, member, disk)
	feed := newFeedChecker(t, member.Service)
	view.CreateAccounts(4)
	for round := range 6 {
		view.WriteCommits(10)
		// Whatever a reader has seen must survive, and later commits may be in any stage.
		feed.followUntilMatching(member.Service, view.Model)
		view.WriteCommits(1 + view.Random.IntN(10))
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (round % 2), RNG: rand.New(rand.NewPCG(uint64(round), 0))})
		view.WriteCommits(3)
		startOnDisk(t, member, disk)
		view.checkFirstAnswer(member.Service)
	}
	feed.followUntilMatching(member.Service, view.Model)
}

func TestOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	view := newTestView(t)
	member, disk := view.newStandalone(), vfs.NewCrashableMem()
	startOnDisk(t, member, disk)
	feed := newFeedChecker(t, member.Service)
	view.CreateAccounts(4)
	feed.followUntilMatching(member.Service, view.Model)
	oldDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	view.WriteCommits(20)
	feed.followUntilMatching(member.Service, view.Model)
	view.WriteCommits(40)

	startOnDisk(t, member, oldDisk)
	view.checkFirstAnswer(member.Service)
	// The offsets that the reader has seen now name other changes.
	if err := member.Service.Follow(t.Context(), feed.position, func(viewstate.ChangeBatch) error { return errConditionHolds }); !errors.Is(err, viewstate.ErrFeedReset) {
		t.Errorf("Follow from a lost position: error = %v, expected ErrFeedReset", err)
	}
}

func TestBackfillStagesLargeRepositories(t *testing.T) {
	view := newTestView(t)
	view.CreateAccounts(3)
	view.WriteCommits(10)
	view.WriteRecords(view.Accounts[0], maxInlineCost*3/2, 100_000)
	member := view.newStandalone()
	member.Start()
	view.checkFirstAnswer(member.Service)
	if stagedCount := sumCounter(t, member.Node, "indexer_staged_records_total"); stagedCount < maxInlineCost {
		t.Errorf("%v records were staged, expected at least %d", stagedCount, maxInlineCost)
	}
	for _, isActive := range []bool{false, true} {
		view.SetActive(view.Accounts[0], isActive)
		view.waitUntilMatching(member.Service)
	}
}

func TestSnapshotOfABundledAccountIsDiffed(t *testing.T) {
	view := newTestView(t)
	sink := newSink(view.startGroup(ids.AllSlots, 1, true).Members[0].Service.session.Load())
	did, op := formatDID(0), newFollowOperation(formatDID(1))
	wait, err := submitBatch(t.Context(), sink, &repostate.Batch{Changes: []repostate.Change{{DID: did, Head: newHead(0, 1), Ops: []repo.Op{op}}}})
	if err != nil || wait(t.Context()) != nil {
		t.Fatalf("storing the account failed; Submit error = %v", err)
	}
	snapshot, err := sink.PrepareSnapshot(t.Context(), did, func(func(repostate.Record, error) bool) {})
	if err != nil || len(snapshot.(*preparedSnapshot).writes) != 1 {
		t.Errorf("snapshot = %+v, error = %v; expected the deletion of the one record", snapshot, err)
	}
}

func TestBatchAboveTheCommandLimitIsStored(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, true).Members[0].Service
	sink := newSink(member.session.Load())
	value, _ := dagcbor.Marshal(map[string]any{"text": strings.Repeat("x", 990_000)})
	op := repo.Op{Action: repo.ActionCreate, Path: "test.mumble.other/large", CID: cid.SumCBOR(value), Record: value}
	batch := &repostate.Batch{ResumeState: repostate.ResumeState{{Key: "cursor", Value: []byte("1")}}}
	for account := range replication.MaxCommandBytes/len(value) + 1 {
		batch.Changes = append(batch.Changes, repostate.Change{DID: formatDID(account), Head: newHead(account, 1), Ops: []repo.Op{op}})
	}
	wait, err := submitBatch(t.Context(), sink, batch)
	if err != nil || wait(t.Context()) != nil {
		t.Fatalf("storing %d large records failed; Submit error = %v", len(batch.Changes), err)
	}
	for _, change := range batch.Changes {
		if head, err := sink.LoadHead(change.DID); head != change.Head {
			t.Errorf("head of %s = %+v, %v; expected %+v", change.DID, head, err, change.Head)
		}
	}
	if resumeState, err := sink.ScanResumeState("", "z", 2); len(resumeState) != 1 {
		t.Errorf("checkpoint = %v, %v; expected the cursor", resumeState, err)
	}
}

// The tables of a list build are durable before the commands that precede it.
func TestPowerLossAfterIngestingListsCountsEachEntryOnce(t *testing.T) {
	const followerCount = 10_000 // Their bucket is large enough to be ingested.
	view, disk := newTestView(t), vfs.NewCrashableMem()
	member := daemontest.New(t, "indexer", func(node *daemon.Node) (*Indexer, error) {
		return Open(node, Config{DirectoryURL: view.Directory.URL, Indexes: bsky.Indexes(), Slots: ids.AllSlots, Standby: true})
	})
	startOnDisk(t, member, disk)
	sink, batch, subject := newSink(waitForSession(t, member)), new(repostate.Batch), formatDID(-1)
	for account := range followerCount {
		batch.Changes = append(batch.Changes, repostate.Change{DID: formatDID(account), Head: newHead(account, 1), Ops: []repo.Op{newFollowOperation(subject)}})
	}
	wait, err := submitBatch(t.Context(), sink, batch)
	if err != nil || wait(t.Context()) != nil || sink.buildLists(t.Context()) != nil {
		t.Fatalf("building the lists failed; Submit error = %v", err)
	}
	if member.Service.getStore().Metrics().Ingest.Count == 0 {
		t.Fatal("no table was ingested")
	}
	startOnDisk(t, member, disk.CrashClone(vfs.CrashCloneCfg{}))
	waitForSession(t, member)
	query := viewstate.Query{Kind: viewstate.QueryCount, Index: bsky.IndexFollows, Key: string(subject)}
	admitWorker := func(context.Context) (scheduler.Ticket, error) { return scheduler.Ticket{}, nil }
	metadata, _ := member.Service.loadMetadata(member.Service.group.Store())
	results, err := member.Service.reader.Fill(t.Context(), member.Service.group.Store(), metadata.Layout, []viewstate.Query{query}, admitWorker)
	if err != nil || results[0].Count != followerCount {
		t.Errorf("results = %+v, error = %v; expected a count of %d", results, err, followerCount)
	}
}

func TestChangedSchemaReindexesWithoutHosts(t *testing.T) {
	view := newTestView(t)
	member := view.newStandalone()
	member.Start()
	view.CreateAccounts(4)
	view.WriteCommits(40)
	view.waitUntilMatching(member.Service)
	if err := errors.Join(member.Stop(), view.Host.Stop()); err != nil {
		t.Fatal(err)
	}
	view.Indexes = view.Indexes[1:]
	view.Indexes[0].Distinct = true
	member.Start()
	view.checkFirstAnswer(member.Service)
}

func TestOtherSlotsAreRefusedAtStart(t *testing.T) {
	view := newTestView(t)
	member := view.newStandalone()
	member.Start()
	member.WaitUntilReady()
	if err := member.Stop(); err != nil {
		t.Fatal(err)
	}
	member.Open = func(node *daemon.Node) (*Indexer, error) { return Open(node, view.newConfig(lowSlots)) }
	if err := member.TryStart(); err == nil || !strings.Contains(err.Error(), ids.AllSlots.String()) {
		t.Errorf("error = %v, expected one that names the stored slots", err)
	}
}

// The catch-up ends right after the member has taken the snapshot, which may therefore be stale.
func TestSnapshotFromBeforeTheCatchUpIsNotServed(t *testing.T) {
	view := newTestView(t)
	var endsCatchUp atomic.Bool
	x := daemontest.Start(t, "indexer", func(node *daemon.Node) (*Indexer, error) {
		x, err := Open(node, view.newConfig(ids.AllSlots))
		if err == nil {
			x.newSnapshot = func() (replication.BranchedSnapshot, error) {
				defer x.isCurrent.CompareAndSwap(false, endsCatchUp.Load())
				return x.group.NewBranchedSnapshot()
			}
		}
		return x, err
	}).Service
	endsCatchUp.Store(true)
	x.isCurrent.Store(false)
	_, fillErr := x.Fill(t.Context(), viewstate.FeedPosition{}, nil)
	x.isCurrent.Store(false)
	followErr := x.Follow(t.Context(), viewstate.FeedPosition{}, func(viewstate.ChangeBatch) error { return errConditionHolds })
	if !errors.Is(fillErr, viewstate.ErrUnavailable) || !errors.Is(followErr, viewstate.ErrUnavailable) || x.Ready() != nil {
		t.Errorf("Fill error = %v, Follow error = %v, Ready = %v; expected ErrUnavailable twice, and then nil", fillErr, followErr, x.Ready())
	}
}

// submitBatch holds submitMutex as the engine's sink does, because the session's tasks also propose batches.
func submitBatch(ctx context.Context, target *sink, batch *repostate.Batch) (func(context.Context) error, error) {
	target.submitMutex.Lock()
	defer target.submitMutex.Unlock()
	return target.Submit(ctx, batch)
}
