package indexer

import (
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// These benchmarks take the place of the sync engine: they give verified changes to the sink of a
// real group on disk. b.N is the number of accounts, so run them with -benchtime 100000x.

const (
	recordsPerAccount = 100
	// spammerCount is the number of leading accounts that BenchmarkPurge gives posts.
	spammerCount = 20
	// The engine's batches have about these sizes under load.
	snapshotsPerBatch = 160
	commitsPerBatch   = 64
	batchesInFlight   = 4
	// commitsPerFlush is about what 8,000 commits/s leave in a memtable.
	commitsPerFlush = 64_000
)

var (
	historyStart = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	benchmarkKey = signing.DerivePrivateKey(signing.K256, nil).Public()
)

// population generates records from account and record numbers.
type population struct {
	accountCount int
	collection   string
}

func hashNumbers(a, b int) [32]byte {
	return sha256.Sum256(binary.AppendVarint(binary.AppendVarint(nil, int64(a)), int64(b)))
}

func formatDID(account int) ids.DID {
	digest := hashNumbers(account, -1)
	return ids.DID("did:plc:" + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:15])))
}

// newRecordTime spreads an account's records over a year, in the order of their numbers.
func newRecordTime(account, number int) ids.TID {
	random := rand.New(rand.NewPCG(uint64(account), uint64(number)))
	const interval = 3 * 24 * time.Hour
	return ids.NewTID(historyStart.Add(time.Duration(number)*interval+time.Duration(random.Int64N(int64(interval)))), random.UintN(32))
}

func formatPostURI(account, number int) string {
	return "at://" + string(formatDID(account)) + "/" + bsky.PostCollection + "/" + newRecordTime(account, number).String()
}

// newRecord likes or follows an account of a power law in which the first 1% get a fifth of all.
func (p population) newRecord(account, number int) repostate.Record {
	random := rand.New(rand.NewPCG(uint64(number), uint64(account)+1<<32))
	tid, target := newRecordTime(account, number), int(float64(p.accountCount)*math.Pow(random.Float64(), 3))
	return newRecord(p.collection, tid, func(value []byte) []byte {
		value = dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendText(value, "$type"), p.collection), "subject")
		if p.collection == bsky.FollowCollection {
			return dagcbor.AppendText(value, formatDID(target))
		}
		post := random.IntN(recordsPerAccount / 6) // Real traffic has about six likes per post.
		value = dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(value, 2), "cid"), cid.FromCBORDigest(hashNumbers(target, post)).String())
		return dagcbor.AppendText(dagcbor.AppendText(value, "uri"), formatPostURI(target, post))
	})
}

// newRecord returns a record with the two fields of appendFields, and a creation time shortly before tid.
func newRecord(collection string, tid ids.TID, appendFields func(value []byte) []byte) repostate.Record {
	createdAt := tid.Time().Add(-time.Duration(tid>>10%500) * time.Millisecond)
	value := dagcbor.AppendText(appendFields(dagcbor.AppendMapHeader(make([]byte, 0, 256), 3)), "createdAt")
	value = dagcbor.AppendText(value, createdAt.Format("2006-01-02T15:04:05.000Z"))
	return repostate.Record{Path: collection + "/" + tid.String(), CID: cid.SumCBOR(value), Value: value}
}

func newHead(account, revision int) repostate.Head {
	return repostate.Head{
		Rev: ids.TID(revision), Commit: cid.FromCBORDigest(hashNumbers(account, -2*revision)), Data: cid.FromCBORDigest(hashNumbers(account, -2*revision-1)),
		Epoch: cid.FromCBORDigest(hashNumbers(account, math.MinInt)), Host: 1, IdentityVersion: uint64(account) * 0x9e3779b97f4a7c15,
	}
}

type benchmarkPartition struct {
	population
	b         *testing.B
	member    *testMember
	sink      *sink
	revisions []int
}

// startBenchmarkPartition returns an active partition without an engine.
func startBenchmarkPartition(b *testing.B, collection string) *benchmarkPartition {
	config := Config{DirectoryURL: identitytest.Start(b).URL, Indexes: bsky.Indexes(), Slots: ids.AllSlots, Standby: true, CacheBytes: 2 << 30}
	member := daemontest.New(b, "indexer", func(node *daemon.Node) (*Indexer, error) { return Open(node, config) })
	return activateBenchmarkPartition(b, member, collection)
}

func activateBenchmarkPartition(b *testing.B, member *testMember, collection string) *benchmarkPartition {
	member.Start()
	p := &benchmarkPartition{population: population{max(b.N, spammerCount+1), collection}, b: b, member: member, revisions: make([]int, b.N+spammerCount+1)}
	p.sink = newSink(waitForSession(b, member))
	p.check(p.sink.executeControl(b.Context(), repostore.Control{ImportFrom: []string{""}}))
	p.check(p.sink.executeControl(b.Context(), repostore.Control{Activate: true}))
	member.Service.isCurrent.Store(true)
	return p
}

func (p *benchmarkPartition) check(err error) {
	if err != nil {
		p.b.Fatal(err)
	}
}

func measureCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure reports the rate and the CPU time of run, which does operationCount operations.
func (p *benchmarkPartition) measure(unit string, operationCount int, run func()) {
	start, startCPU := time.Now(), measureCPU()
	run()
	p.b.ReportMetric(float64(operationCount)/time.Since(start).Seconds(), unit+"/s")
	p.b.ReportMetric(float64((measureCPU()-startCPU).Microseconds())/float64(operationCount), "cpu-µs/"+unit)
}

// submitAll submits the changes that produce sends, in batches of up to batchSize.
func (p *benchmarkPartition) submitAll(batchSize int, produce func(ctx context.Context, changes chan<- repostate.Change) error) {
	tasks, ctx := errgroup.WithContext(p.b.Context())
	changes, waits := make(chan repostate.Change, 4*batchSize), make(chan func(context.Context) error, batchesInFlight-1)
	tasks.Go(func() error {
		defer close(changes)
		return produce(ctx, changes)
	})
	tasks.Go(func() error {
		for wait := range waits {
			if err := wait(ctx); err != nil {
				p.b.Error(err)
			}
		}
		return nil
	})
	for isOpen := true; isOpen; {
		batch := new(repostate.Batch)
		for isOpen && len(batch.Changes) < batchSize {
			var change repostate.Change
			if change, isOpen = <-changes; isOpen {
				batch.Changes = append(batch.Changes, change)
			}
		}
		wait, err := p.sink.Submit(ctx, batch)
		p.check(err)
		waits <- wait
	}
	close(waits)
	p.check(tasks.Wait())
}

// backfill includes the CPU time of generating the records, about 2 µs each.
func (p *benchmarkPartition) backfill() {
	p.submitAll(snapshotsPerBatch, func(ctx context.Context, changes chan<- repostate.Change) error {
		var workers errgroup.Group
		var nextAccount atomic.Int64
		for range 12 {
			workers.Go(func() error {
				for account := int(nextAccount.Add(1)) - 1; account < p.accountCount; account = int(nextAccount.Add(1)) - 1 {
					did := formatDID(account)
					snapshot, err := p.sink.PrepareSnapshot(ctx, did, func(yield func(repostate.Record, error) bool) {
						for number := 0; number < recordsPerAccount && yield(p.newRecord(account, number), nil); number++ {
						}
					})
					if err != nil {
						return err
					}
					p.revisions[account] = 1
					id := &identity.Identity{Host: "https://host.example.com", SigningKey: benchmarkKey}
					changes <- repostate.Change{DID: did, Head: newHead(account, 1), Identity: id, Snapshot: snapshot}
				}
				return nil
			})
		}
		return workers.Wait()
	})
	p.check(p.sink.publish(p.b.Context()))
}

func (p *benchmarkPartition) newCommit(account int, ops ...repo.Op) repostate.Change {
	p.revisions[account]++
	revision := p.revisions[account]
	change := repostate.Change{DID: formatDID(account), Previous: newHead(account, revision-1), Head: newHead(account, revision), Ops: ops}
	signature := sha512.Sum512([]byte(change.Head.Commit.String()))
	commit := repo.Commit{DID: change.DID, Rev: change.Head.Rev, Data: change.Head.Data, Prev: change.Previous.Commit, Signature: signature[:]}
	change.Block = commit.Encode()
	return change
}

func (p *benchmarkPartition) newLike(random *rand.Rand) repostate.Change {
	account := spammerCount + random.IntN(p.accountCount-spammerCount)
	record := p.newRecord(account, recordsPerAccount+p.revisions[account])
	return p.newCommit(account, repo.Op{Action: repo.ActionCreate, Path: record.Path, CID: record.CID, Record: record.Value})
}

func (p *benchmarkPartition) submitChanges(batchSize int, generated []repostate.Change) {
	p.submitAll(batchSize, func(_ context.Context, changes chan<- repostate.Change) error {
		for _, change := range generated {
			commit := &repostate.ProvenCommit{Ops: change.Ops}
			if err := p.sink.PrepareOps([]repostate.AccountCommit{{DID: change.DID, ProvenCommit: commit}}); err != nil {
				return err
			}
			change.PreparedOps = commit.PreparedOps
			changes <- change
		}
		return nil
	})
}

// submitGenerated measures changes that are generated beforehand. It waits for compactions after each
// changesPerFlush, as a load below saturation would let them finish, so only "applied/s", which leaves out those
// waits, is a capacity.
func (p *benchmarkPartition) submitGenerated(unit string, operationCount, batchSize, changesPerFlush int, generated []repostate.Change) {
	countWrittenBytes := func() uint64 {
		return p.member.Service.getStore().Metrics().Total().TableBytesCompacted
	}
	startBytes, submitTime := countWrittenBytes(), time.Duration(0)
	p.measure(unit, operationCount, func() {
		for chunk := range slices.Chunk(generated, changesPerFlush) {
			start := time.Now()
			p.submitChanges(batchSize, chunk)
			submitTime += time.Since(start)
			p.waitForCompactions()
		}
	})
	p.b.ReportMetric(float64(operationCount)/submitTime.Seconds(), "applied/s")
	p.b.ReportMetric(float64(countWrittenBytes()-startBytes)/float64(operationCount), "compacted-B/"+unit)
	p.b.ReportMetric(float64(p.member.Service.getStore().Metrics().Total().TablesSize)/(1<<20), "store-MiB")
}

func (p *benchmarkPartition) waitForCompactions() {
	p.check(p.member.Service.getStore().Flush())
	for idleCount := 0; idleCount < 3; idleCount++ { // One compaction can follow another after a moment.
		if time.Sleep(100 * time.Millisecond); p.member.Service.getStore().Metrics().Compact.NumInProgress > 0 {
			idleCount = -1
		}
	}
}

func BenchmarkBackfill(b *testing.B) {
	for _, collection := range []string{bsky.LikeCollection, bsky.FollowCollection} {
		b.Run(collection, func(b *testing.B) {
			p, recordCount := startBenchmarkPartition(b, collection), b.N*recordsPerAccount
			p.measure("record", recordCount, p.backfill)
			p.measure("settled", recordCount, p.waitForCompactions)
			db := p.member.Service.getStore()
			b.ReportMetric(float64(db.Metrics().Total().TablesSize)/float64(recordCount), "disk-B/record")
			p.check(db.Compact(b.Context(), []byte{0}, []byte{0xff}, true))
			b.ReportMetric(float64(db.Metrics().Total().TablesSize)/float64(recordCount), "compacted-B/record")
		})
	}
}

// BenchmarkLive applies likes to random accounts, then reads.
func BenchmarkLive(b *testing.B) {
	p, random := startBenchmarkPartition(b, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2))
	p.backfill()
	p.waitForCompactions()
	var commits []repostate.Change
	for range 10 * b.N {
		commits = append(commits, p.newLike(random))
	}
	p.submitGenerated("commit", len(commits), commitsPerBatch, commitsPerFlush, commits)
	p.measureFills("fill", random)
}

// BenchmarkSaturated is BenchmarkLive with the batches of an engine that has a backlog, and no pauses.
func BenchmarkSaturated(b *testing.B) {
	const commitsPerFullBatch = 1024
	p, random := startBenchmarkPartition(b, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2))
	p.backfill()
	p.waitForCompactions()
	var commits []repostate.Change
	for range 30 * b.N {
		commits = append(commits, p.newLike(random))
	}
	p.submitGenerated("commit", len(commits), commitsPerFullBatch, len(commits), commits)
}

// BenchmarkSmallBatches submits one batch of four likes at a time, as an engine does that has spare processors.
func BenchmarkSmallBatches(b *testing.B) {
	const batchSize = 4
	p, random := startBenchmarkPartition(b, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2))
	p.backfill()
	p.waitForCompactions()
	var commits []repostate.Change
	for range batchSize * b.N {
		commits = append(commits, p.newLike(random))
	}
	p.measure("batch", b.N, func() {
		for changes := range slices.Chunk(commits, batchSize) {
			wait, err := p.sink.Submit(b.Context(), &repostate.Batch{Changes: changes})
			p.check(err)
			p.check(wait(b.Context()))
		}
	})
}

// newSpamOperations returns the creations of an account's posts, one per second, and their deletions in random order.
func newSpamOperations(account, postCount int, random *rand.Rand) (creations, deletions []repo.Op) {
	for number := range postCount {
		tid := ids.NewTID(historyStart.Add(time.Duration(number)*time.Second), uint(account%1024))
		record := newRecord(bsky.PostCollection, tid, func(value []byte) []byte {
			value = dagcbor.AppendText(dagcbor.AppendText(value, "text"), fmt.Sprintf("%x", hashNumbers(account, number)))
			return dagcbor.AppendText(dagcbor.AppendText(value, "$type"), bsky.PostCollection)
		})
		creations = append(creations, repo.Op{Action: repo.ActionCreate, Path: record.Path, CID: record.CID, Record: record.Value})
		deletions = append(deletions, repo.Op{Action: repo.ActionDelete, Path: record.Path, Prev: record.CID})
	}
	random.Shuffle(postCount, func(a, b int) { deletions[a], deletions[b] = deletions[b], deletions[a] })
	return creations, deletions
}

// BenchmarkPurge deletes 50 scattered posts per account from 20 of them, with 8 likes for each 50 deletes.
func BenchmarkPurge(b *testing.B) {
	const deletesPerCommit, likesPerPurgeCommit = 200, 32
	p, random := startBenchmarkPartition(b, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2))
	p.backfill()
	postCount := 50 * b.N / spammerCount
	var commits []repostate.Change
	var deletions [spammerCount][]repo.Op
	for account := range spammerCount {
		var creations []repo.Op
		creations, deletions[account] = newSpamOperations(account, postCount, random)
		for ops := range slices.Chunk(creations, deletesPerCommit) {
			commits = append(commits, p.newCommit(account, ops...))
		}
	}
	p.submitChanges(10, commits)
	p.check(p.member.Service.getStore().Compact(b.Context(), []byte{0}, []byte{0xff}, true))
	commits = nil
	for start := 0; start < postCount; start += deletesPerCommit {
		for account := range spammerCount {
			ops := deletions[account][start:min(start+deletesPerCommit, postCount)]
			slices.SortFunc(ops, func(a, b repo.Op) int { return strings.Compare(a.Path, b.Path) }) // As in a verified commit.
			commits = append(commits, p.newCommit(account, ops...))
			for range likesPerPurgeCommit {
				commits = append(commits, p.newLike(random))
			}
		}
	}
	p.submitGenerated("delete", spammerCount*postCount, 4*likesPerPurgeCommit, commitsPerFlush/3, commits)
}

// measureFills reads, for 30 random posts, what a page of a cold query node needs.
func (p *benchmarkPartition) measureFills(unit string, random *rand.Rand) {
	fills := make([][]viewstate.Query, 1000)
	for index := range fills {
		viewer := formatDID(random.IntN(p.accountCount))
		for range 30 {
			account := random.IntN(p.accountCount)
			did, uri := formatDID(account), formatPostURI(account, 0)
			fills[index] = append(fills[index],
				viewstate.Query{Kind: viewstate.QueryAccount, DID: did},
				viewstate.Query{Kind: viewstate.QueryRecord, DID: did, Path: fmt.Sprint(p.collection, "/", newRecordTime(account, 7))},
				viewstate.Query{Kind: viewstate.QueryLookup, Index: bsky.IndexLikes, DID: viewer, Key: uri},
				viewstate.Query{Kind: viewstate.QueryLookup, Index: bsky.IndexReposts, DID: viewer, Key: uri},
				viewstate.Query{Kind: viewstate.QueryList, Index: bsky.IndexLikes, Key: uri, Limit: 10})
			for id := range viewstate.IndexID(bsky.EngagementIndexCount) {
				fills[index] = append(fills[index], viewstate.Query{Kind: viewstate.QueryCount, Index: id, Key: uri})
			}
		}
	}
	p.measure(unit, len(fills), func() {
		for _, queries := range fills {
			_, err := p.member.Service.Fill(p.b.Context(), viewstate.FeedPosition{}, queries)
			p.check(err)
		}
	})
}

func newFollowOperation(subject ids.DID) repo.Op {
	value, _ := dagcbor.Marshal(map[string]any{"$type": bsky.FollowCollection, "subject": string(subject)})
	return repo.Op{Action: repo.ActionCreate, Path: bsky.FollowCollection + "/" + newRecordTime(0, 0).String(), CID: cid.SumCBOR(value), Record: value}
}

// BenchmarkLongList has b.N accounts follow one, and then the newest nine tenths unfollow it.
func BenchmarkLongList(b *testing.B) {
	p := startBenchmarkPartition(b, bsky.FollowCollection)
	p.check(p.sink.publish(b.Context()))
	subject := formatDID(-1)
	op := newFollowOperation(subject)
	applyToAccounts := func(firstAccount int) {
		p.submitAll(1024, func(_ context.Context, changes chan<- repostate.Change) error {
			for account := firstAccount; account < b.N; account++ {
				change := p.newCommit(account, op)
				if op.Action == repo.ActionCreate {
					change.Previous = repostate.Head{}
				}
				changes <- change
			}
			return nil
		})
	}
	measureRead := func(unit string, kind viewstate.QueryKind) {
		start := time.Now()
		_, err := p.member.Service.Fill(b.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: kind, Index: bsky.IndexFollows, Key: string(subject), Limit: 50}})
		p.check(err)
		b.ReportMetric(float64(time.Since(start).Microseconds()), unit)
	}
	p.measure("follow", b.N, func() { applyToAccounts(0) })
	measureRead("µs/count", viewstate.QueryCount)
	measureRead("µs/page", viewstate.QueryList)
	op.Action, op.Record = repo.ActionDelete, nil
	p.measure("unfollow", b.N-b.N/10, func() { applyToAccounts(b.N / 10) })
	measureRead("µs/page-after-purge", viewstate.QueryList)
	for range 10 { // Reads are what makes the store look for tombstones.
		time.Sleep(time.Second)
		measureRead("µs/page-10s-later", viewstate.QueryList)
	}
	measureRead("µs/count-10s-later", viewstate.QueryCount)
}

// BenchmarkPrepareSmallCommits prepares commits of 10 scattered deletes, in runs of one account of several lengths. It applies none.
func BenchmarkPrepareSmallCommits(b *testing.B) {
	const deletesPerCommit, postCount = 10, 1000
	p, random := startBenchmarkPartition(b, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2))
	p.backfill()
	deletions := make([][]repo.Op, b.N)
	for account := range deletions {
		var creations []repo.Op
		creations, deletions[account] = newSpamOperations(account, postCount, random)
		p.submitChanges(1, []repostate.Change{p.newCommit(account, creations...)})
	}
	p.check(p.member.Service.getStore().Compact(b.Context(), []byte{0}, []byte{0xff}, true))
	p.waitForCompactions()
	for _, runLength := range []int{20, 1, 5} {
		var commits []repostate.AccountCommit
		for start := 0; start < postCount; start += runLength * deletesPerCommit {
			for account := range deletions {
				for ops := range slices.Chunk(deletions[account][start:start+runLength*deletesPerCommit], deletesPerCommit) {
					ops = slices.SortedFunc(slices.Values(ops), func(a, b repo.Op) int { return strings.Compare(a.Path, b.Path) })
					commits = append(commits, repostate.AccountCommit{DID: formatDID(account), ProvenCommit: &repostate.ProvenCommit{Ops: ops}})
				}
			}
		}
		p.measure(fmt.Sprint("delete-in-run-of-", runLength), b.N*postCount, func() {
			for batch := range slices.Chunk(commits, 20) {
				p.check(p.sink.PrepareOps(batch))
			}
		})
	}
}
