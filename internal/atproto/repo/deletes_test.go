package repo_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func copyTree(t testing.TB, account *repotest.Repo) *mst.ShrinkingTree {
	tree := new(mst.ShrinkingTree)
	for _, path := range slices.Sorted(maps.Keys(account.Records)) {
		requireNoError(t, tree.Add(path, cid.SumCBOR(account.Records[path])))
	}
	return tree
}

func deleteLikes(account *repotest.Repo, indexes ...int) *firehose.Commit {
	var writes []repo.Write
	for _, index := range indexes {
		writes = append(writes, repotest.Delete(getLikePath(index)))
	}
	return account.Apply(writes...)
}

func omitProof(t testing.TB, event *firehose.Commit) *firehose.Commit {
	t.Helper()
	frame, ok := repo.AppendFrameWithoutProof(nil, event.Append(nil))
	if !ok {
		t.Fatalf("the commit at rev=%s has kept its proof", event.Rev)
	}
	decoded, err := firehose.Decode(frame)
	requireNoError(t, err)
	return decoded.(*firehose.Commit)
}

func TestCheckDeletesAgreesWithCheckCommit(t *testing.T) {
	const recordCount = 1000
	account := newPopulatedRepo(recordCount)
	tree := copyTree(t, account)
	for indexes := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(recordCount), 37) {
		event := deleteLikes(account, indexes...)
		expected, err := repo.CheckCommit(event)
		requireNoError(t, err)
		if actual, err := repo.CheckDeletes(omitProof(t, event), tree); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("CheckDeletes() = %+v, %v, expected %+v", actual, err, expected)
		}
	}
}

func TestCheckDeletesRejections(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*firehose.Commit)
		expected repo.Reason
	}{
		"omitted delete":  {func(e *firehose.Commit) { e.Ops = e.Ops[1:] }, repo.ReasonInversionMismatch},
		"another path":    {func(e *firehose.Commit) { e.Ops[0].Path = getLikePath(4) }, repo.ReasonInversionMismatch},
		"added delete":    {func(e *firehose.Commit) { e.Ops = append(e.Ops, firehose.Op{Path: getLikePath(4)}) }, repo.ReasonInversionMismatch},
		"repeated delete": {func(e *firehose.Commit) { e.Ops = append(e.Ops, e.Ops[0]) }, repo.ReasonOpMismatch},
		"another parent":  {func(e *firehose.Commit) { e.PrevData = mst.EmptyRoot }, repo.ReasonMissingBlock},
		"another rev":     {func(e *firehose.Commit) { e.Rev++ }, repo.ReasonEnvelopeMismatch},
		"changed commit":  {func(e *firehose.Commit) { e.Blocks[len(e.Blocks)-1]++ }, repo.ReasonHashMismatch},
	} {
		account := newPopulatedRepo(20)
		tree := copyTree(t, account)
		event := omitProof(t, deleteLikes(account, 1, 2, 3))
		test.modify(event)
		if _, err := repo.CheckDeletes(event, tree); repo.GetReason(err) != test.expected {
			t.Errorf("%s: error = %v, expected %s", name, err, test.expected)
		}
	}
}

func TestCommitThatWritesARecordKeepsItsProof(t *testing.T) {
	_, event := newMixedEvent()
	if _, ok := repo.AppendFrameWithoutProof(nil, event.Append(nil)); ok {
		t.Error("a commit with a create has lost its proof")
	}
}

// BenchmarkPurge checks every commit of a purge. Without proofs, that includes building the tree from known CIDs.
func BenchmarkPurge(b *testing.B) {
	const recordCount = 50_000
	account := newPopulatedRepo(recordCount)
	initial := account.Clone()
	var frames, shortFrames [][]byte
	for indexes := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(recordCount), firehose.MaxOps) {
		frame := deleteLikes(account, indexes...).Append(nil)
		short, _ := repo.AppendFrameWithoutProof(nil, frame)
		frames, shortFrames = append(frames, frame), append(shortFrames, short)
	}
	report := func(b *testing.B, frames [][]byte) {
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*recordCount), "ns/delete")
		b.ReportMetric(float64(len(slices.Concat(frames...)))/recordCount, "B/delete")
	}
	b.Run("proofs", func(b *testing.B) {
		for b.Loop() {
			for _, frame := range frames {
				requireNoError(b, checkFrame(frame))
			}
		}
		report(b, frames)
	})
	b.Run("tree", func(b *testing.B) {
		var entries []repo.Op
		for _, path := range slices.Sorted(maps.Keys(initial.Records)) {
			entries = append(entries, repo.Op{Path: path, CID: cid.SumCBOR(initial.Records[path])})
		}
		for b.Loop() {
			var tree mst.ShrinkingTree
			for _, entry := range entries {
				requireNoError(b, tree.Add(entry.Path, entry.CID))
			}
			for _, frame := range shortFrames {
				event, _ := firehose.Decode(frame)
				_, err := repo.CheckDeletes(event.(*firehose.Commit), &tree)
				requireNoError(b, err)
			}
		}
		report(b, shortFrames)
	})
}
