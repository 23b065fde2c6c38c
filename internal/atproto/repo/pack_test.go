package repo_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func packEvent(t testing.TB, event *firehose.Commit) *firehose.Commit {
	t.Helper()
	frame, ok := repo.AppendPackedFrame(nil, event.Append(nil))
	if !ok {
		t.Fatalf("the commit at rev=%s was not packed", event.Rev)
	}
	packed, err := firehose.Decode(frame)
	requireNoError(t, err)
	return packed.(*firehose.Commit)
}

func expectSameResultWhenPacked(t *testing.T, event *firehose.Commit) {
	t.Helper()
	expected, expectedErr := repo.CheckCommit(event)
	actual, err := repo.CheckReceivedCommit(packEvent(t, event))
	if repo.GetReason(err) != repo.GetReason(expectedErr) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the packed commit gives %+v and error %v, expected %+v and %v", actual, err, expected, expectedErr)
	}
}

func TestPackedCommitsGiveTheSameResults(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{2, 20, 2000} {
		account := repotest.NewNamed("packed")
		for version := range 200 {
			var writes []repo.Write
			for range random.IntN(1 << random.IntN(7)) {
				if index := random.IntN(keyCount); random.IntN(3) == 0 {
					writes = append(writes, repotest.Delete(getLikePath(index)))
				} else {
					writes = append(writes, newLike(index, version))
				}
			}
			event := account.Apply(writes...)
			expectSameResultWhenPacked(t, event)

			// Another host may order its blocks differently, repeat some, omit some or add others.
			root, blocks := parseBlocks(t, event.Blocks)
			blocks = append(blocks, blocks[random.IntN(len(blocks))], car.Block{CID: cid.SumRaw(nil), Data: []byte{}})
			if index := random.IntN(len(blocks)); blocks[index].CID != root {
				blocks = slices.Delete(blocks, index, index+1)
			}
			random.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
			event.Blocks = car.Encode(root, blocks...)
			expectSameResultWhenPacked(t, event)
		}
	}
}

func TestPackedFrameHasAtMostThreeQuartersOfTheBytes(t *testing.T) {
	frames, meanBytes := generateFrames(newPopulatedRepo(300))
	packedBytes := 0
	for _, frame := range frames {
		packed, _ := repo.AppendPackedFrame(nil, frame)
		packedBytes += len(packed)
	}
	if ratio := float64(packedBytes) / float64(len(frames)) / meanBytes; ratio < 0.3 || ratio > 0.75 {
		t.Errorf("packed frames have %.2f of the bytes, expected 0.3 to 0.75", ratio)
	}
}

func TestCheckCommitRejectsAPackedArchive(t *testing.T) {
	_, event := newMixedEvent()
	if _, err := repo.CheckCommit(packEvent(t, event)); repo.GetReason(err) != repo.ReasonMalformedCAR {
		t.Errorf("error = %v, expected %s", err, repo.ReasonMalformedCAR)
	}
}

func TestEveryChangedByteOfAPackedArchiveIsRejected(t *testing.T) {
	_, event := newMixedEvent()
	packed := packEvent(t, event)
	archive := packed.Blocks
	for offset := range archive {
		changed := bytes.Clone(archive)
		changed[offset] ^= 1 << (offset % 8)
		for _, packed.Blocks = range [][]byte{changed, archive[:offset]} {
			if _, err := repo.CheckReceivedCommit(packed); repo.GetReason(err) == "" {
				t.Fatalf("with a change or the end at offset %d of %d, error = %v, expected a rejection", offset, len(archive), err)
			}
		}
	}
}

func TestRecordWithTheBytesOfAPackedNodeOutlivesTheCheck(t *testing.T) {
	account := newPopulatedRepo(50)
	for index := range 50 {
		// A node without subtrees changes only if its own entries do.
		first := account.Clone().Apply(newLike(index, 1))
		_, blocks := parseBlocks(t, first.Blocks)
		node := blocks[len(blocks)-2].Data
		event := account.Clone().Apply(newLike(index, 1), repo.Write{Path: "com.example.node/self", Record: node})
		checked, err := repo.CheckReceivedCommit(packEvent(t, event))
		requireNoError(t, err)
		_, other := newMixedEvent()
		_, err = repo.CheckReceivedCommit(packEvent(t, other))
		requireNoError(t, err)
		if record := checked.Ops[len(checked.Ops)-1].Record; !bytes.Equal(record, node) {
			t.Fatalf("the record is %x after another check, expected %x", record, node)
		}
	}
}

func TestUnpackingIsBounded(t *testing.T) {
	const nodeWithIncludedLeftLink, emptyNode = 2, 0
	_, event := newMixedEvent()
	event.Blocks = append(append([]byte{0, 2}, bytes.Repeat([]byte{nodeWithIncludedLeftLink}, 1_000_000)...), emptyNode)
	if _, err := repo.CheckReceivedCommit(event); repo.GetReason(err) != repo.ReasonMalformedTree {
		t.Errorf("error = %v for a million layers, expected %s", err, repo.ReasonMalformedTree)
	}
}

// FuzzPackedArchive takes its input both as a CAR archive to pack and as a packed one.
func FuzzPackedArchive(f *testing.F) {
	_, event := newMixedEvent()
	expected, err := repo.CheckCommit(event)
	requireNoError(f, err)
	f.Add(event.Blocks)
	f.Add(packEvent(f, event).Blocks)
	f.Fuzz(func(t *testing.T, archive []byte) {
		changed := *event
		changed.Blocks = archive
		if frame, ok := repo.AppendPackedFrame(nil, changed.Append(nil)); ok {
			_, changed.Blocks, _ = firehose.LocateBlocks(frame)
		}
		if checked, err := repo.CheckReceivedCommit(&changed); err == nil && !reflect.DeepEqual(checked, expected) {
			t.Errorf("the archive gives %+v, expected %+v or an error", checked, expected)
		}
	})
}

func BenchmarkPackFrame(b *testing.B) {
	var packed []byte
	runOnFrames(b, func(frame []byte) error { packed, _ = repo.AppendPackedFrame(packed[:0], frame); return nil })
}

func BenchmarkDecodeAndCheckPackedCommit(b *testing.B) {
	runForRepoSizes(b, func(b *testing.B, account *repotest.Repo) {
		frames, _ := generateFrames(account)
		byteCount := 0
		for index, frame := range frames {
			frames[index], _ = repo.AppendPackedFrame(nil, frame)
			byteCount += len(frames[index])
		}
		for index := 0; b.Loop(); index++ {
			requireNoError(b, checkFrame(frames[index%sampleCount]))
		}
		b.ReportMetric(float64(byteCount)/sampleCount, "B/frame")
	})
}
