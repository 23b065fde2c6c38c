package repo_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

const sampleCount = 256

func runForRepoSizes(b *testing.B, run func(b *testing.B, account *repotest.Repo)) {
	for _, recordCount := range []int{300, 50_000} {
		account := newPopulatedRepo(recordCount)
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) { run(b, account.Clone()) })
	}
}

// generateFrames returns consecutive commits that each append one record.
func generateFrames(account *repotest.Repo) (frames [][]byte, meanSize float64) {
	for range sampleCount {
		frames = append(frames, account.Apply(newLike(len(account.Records), 0)).Append(nil))
		meanSize += float64(len(frames[len(frames)-1])) / sampleCount
	}
	return frames, meanSize
}

func checkFrame(frame []byte) error {
	event, err := firehose.Decode(frame)
	if err == nil {
		_, err = repo.CheckReceivedCommit(event.(*firehose.Commit))
	}
	return err
}

func runOnFrames(b *testing.B, process func(frame []byte) error) {
	runForRepoSizes(b, func(b *testing.B, account *repotest.Repo) {
		frames, meanSize := generateFrames(account)
		for index := 0; b.Loop(); index++ {
			if err := process(frames[index%sampleCount]); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(meanSize, "B/frame")
	})
}

func BenchmarkDecodeAndCheckCommit(b *testing.B) { runOnFrames(b, checkFrame) }

// Checking a commit hashes about twice its bytes: the blocks received, and the nodes of the inverted tree.
func BenchmarkHashFrame(b *testing.B) {
	runOnFrames(b, func(frame []byte) error { sha256.Sum256(frame); return nil })
}

func BenchmarkPeek(b *testing.B) {
	runOnFrames(b, func(frame []byte) error { _, err := firehose.Peek(frame); return err })
}

func BenchmarkCheck200ScatteredDeletes(b *testing.B) {
	var writes []repo.Write
	for index := range firehose.MaxOps {
		writes = append(writes, repotest.Delete(getLikePath(index*249)))
	}
	frame := newPopulatedRepo(50_000).Apply(writes...).Append(nil)
	for b.Loop() {
		requireNoError(b, checkFrame(frame))
	}
	b.ReportMetric(float64(len(frame)), "B/frame")
}

// The result includes one signature.
func BenchmarkBuildCommit(b *testing.B) {
	runForRepoSizes(b, func(b *testing.B, account *repotest.Repo) {
		history := maps.Clone(account.Nodes)
		var requests []repo.CommitRequest
		for range sampleCount {
			writes := []repo.Write{newLike(len(account.Records), 0)}
			requests = append(requests, repo.CommitRequest{
				DID: account.DID, Rev: account.NextRev(), Key: account.Key, Writes: writes,
				Prev: account.Head.CID, Since: account.Head.Commit.Rev, PrevData: account.Head.Commit.Data, Nodes: history,
			})
			account.Apply(writes...)
			maps.Copy(history, account.Nodes)
		}
		for index := 0; b.Loop(); index++ {
			if _, err := repo.BuildCommit(requests[index%sampleCount]); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkReadSnapshot(b *testing.B) {
	runForRepoSizes(b, func(b *testing.B, account *repotest.Repo) {
		archive := account.Export()
		for b.Loop() {
			snapshot, err := repo.ReadSnapshot(bytes.NewReader(archive), repo.SnapshotOptions{})
			requireNoError(b, err)
			requireNoError(b, snapshot.Walk(repo.SnapshotVisitor{}))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(account.Records)), "ns/record")
	})
}

func BenchmarkWriteExport(b *testing.B) {
	runForRepoSizes(b, func(b *testing.B, account *repotest.Repo) {
		for b.Loop() {
			requireNoError(b, repo.WriteExport(io.Discard, account.Head, account.Nodes, account.GetRecord))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(account.Records)), "ns/record")
	})
}
