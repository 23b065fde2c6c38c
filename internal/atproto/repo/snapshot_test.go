package repo_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func readRecords(archive []byte, maxBufferBytes int) (map[string][]byte, error) {
	snapshot, err := repo.ReadSnapshot(bytes.NewReader(archive), repo.SnapshotOptions{MaxBufferBytes: maxBufferBytes})
	if err != nil {
		return nil, err
	}
	records, lastPath := map[string][]byte{}, ""
	return records, snapshot.Walk(repo.SnapshotVisitor{Record: func(path string, id cid.CID, record []byte) error {
		if path <= lastPath || !id.Matches(record) {
			panic(fmt.Sprintf("record %s after %s is out of order or unverified", path, lastPath))
		}
		records[path], lastPath = record, path
		return nil
	}})
}

func removeDuplicates(blocks []car.Block) []car.Block {
	seen := map[cid.CID]bool{}
	return slices.DeleteFunc(slices.Clone(blocks), func(block car.Block) bool {
		isDuplicate := seen[block.CID]
		seen[block.CID] = true
		return isDuplicate
	})
}

func TestSnapshotInAnyBlockOrder(t *testing.T) {
	account := newPopulatedRepo(1000)
	repeated := newLike(0, 0).Record
	account.Apply(repo.Write{Path: "a.b.c/first", Record: repeated}, repo.Write{Path: "z.b.c/last", Record: repeated})
	root, ordered := parseBlocks(t, account.Export())
	shuffled := append(removeDuplicates(ordered), car.Block{CID: cid.SumRaw(nil)})
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for name, test := range map[string]struct {
		blocks         []car.Block
		maxBufferBytes int
		expected       repo.Reason
	}{
		"streamable":                {ordered, 0, ""},
		"streamable, no buffer":     {ordered, 1, ""},
		"streamable, deduplicated":  {removeDuplicates(ordered), 0, ""},
		"shuffled":                  {shuffled, 0, ""},
		"shuffled, twice":           {slices.Repeat(shuffled, 2), 0, ""},
		"shuffled, adequate buffer": {shuffled, 500_000, ""},
		"shuffled, small buffer":    {shuffled, 300_000, repo.ReasonTooLarge},
	} {
		records, err := readRecords(car.Encode(root, test.blocks...), test.maxBufferBytes)
		if repo.GetReason(err) != test.expected || test.expected == "" && !maps.EqualFunc(records, account.Records, bytes.Equal) {
			t.Errorf("%s: %d records, error = %v, expected reason %q", name, len(records), err, test.expected)
		}
	}
}

func TestSnapshotReservesTheBlocksThatItHolds(t *testing.T) {
	root, blocks := parseBlocks(t, newPopulatedRepo(100).Export())
	slices.Reverse(blocks)
	archive, errNoMemory := car.Encode(root, blocks...), errors.New("no memory")
	for freeBytes, expected := range map[int]error{len(archive): errNoMemory, 2 * len(archive): nil} {
		_, err := repo.ReadSnapshot(bytes.NewReader(archive), repo.SnapshotOptions{Reserve: func(byteCount int) error {
			if freeBytes -= byteCount; freeBytes < 0 {
				return errNoMemory
			}
			return nil
		}})
		if err != expected {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
}

func TestIncompleteSnapshotIsDetected(t *testing.T) {
	archive := newPopulatedRepo(20).Export()
	for length := range len(archive) {
		if _, err := readRecords(archive[:length], 0); !errors.Is(err, repo.ErrIncomplete) {
			t.Fatalf("first %d of %d bytes: error = %v", length, len(archive), err)
		}
	}
	root, blocks := parseBlocks(t, archive)
	for index := range blocks {
		if _, err := readRecords(car.Encode(root, slices.Delete(slices.Clone(blocks), index, index+1)...), 0); !errors.Is(err, repo.ErrIncomplete) {
			t.Errorf("without block %d: error = %v", index, err)
		}
	}
}

func TestSnapshotReturnsInputErrorUnclassified(t *testing.T) {
	archive, inputErr := newPopulatedRepo(20).Export(), errors.New("connection reset")
	snapshot, err := repo.ReadSnapshot(io.MultiReader(bytes.NewReader(archive[:1000]), iotest.ErrReader(inputErr)), repo.SnapshotOptions{})
	requireNoError(t, err)
	if err := snapshot.Walk(repo.SnapshotVisitor{}); !errors.Is(err, inputErr) || repo.GetReason(err) != "" {
		t.Errorf("error = %v, expected %v", err, inputErr)
	}
}

func TestSnapshotBoundsRepeatedRecords(t *testing.T) {
	account, record := repotest.NewNamed("alice"), encodeRecordOfSize(100_000)
	writes := make([]repo.Write, firehose.MaxOps)
	for index := range writes {
		writes[index] = repo.Write{Path: getLikePath(index), Record: record}
	}
	account.Apply(writes...)
	const maxBufferBytes = 5_000_000
	_, err := readRecords(account.Export(), maxBufferBytes)
	requireNoError(t, err)
	root, blocks := parseBlocks(t, account.Export())
	if _, err := readRecords(car.Encode(root, removeDuplicates(blocks)...), maxBufferBytes); repo.GetReason(err) != repo.ReasonTooLarge {
		t.Errorf("error = %v, expected reason %q", err, repo.ReasonTooLarge)
	}
}

func TestRepeatedRecordLimit(t *testing.T) {
	const limit, recordBytes, repeatCount = 256 << 20, 1_000_000, 270
	account, repeated := repotest.NewNamed("alice"), encodeRecordOfSize(recordBytes)
	for index := range 1 + repeatCount {
		account.Apply(repo.Write{Path: getLikePath(index), Record: repeated})
	}
	// encodeArchive stores each block once. Each byte of padding lowers excessBytes by one.
	encodeArchive := func(paddingBytes int) (archive []byte, excessBytes int) {
		padding := encodeRecordOfSize(paddingBytes)
		account.Apply(repo.Write{Path: "a.b.c/padding", Record: padding})
		blocks := []car.Block{{CID: account.Head.CID, Data: account.Head.Block}, {CID: cid.SumCBOR(padding), Data: padding}, {CID: cid.SumCBOR(repeated), Data: repeated}}
		for id, node := range account.Nodes {
			blocks = append(blocks, car.Block{CID: id, Data: node})
		}
		excessBytes = repeatCount * recordBytes
		for _, block := range blocks {
			excessBytes -= len(block.Data)
		}
		return car.Encode(account.Head.CID, blocks...), excessBytes
	}
	const initialPaddingBytes = 100_000
	_, initialExcessBytes := encodeArchive(initialPaddingBytes)
	for targetBytes, expected := range map[int]repo.Reason{limit: "", limit + 1: repo.ReasonTooLarge} {
		archive, excessBytes := encodeArchive(initialPaddingBytes + initialExcessBytes - targetBytes)
		_, err := readRecords(archive, 0)
		if excessBytes != targetBytes || repo.GetReason(err) != expected || (err == nil) != (expected == "") {
			t.Errorf("an excess of %d bytes: error = %v, expected %d bytes and reason %q", excessBytes, err, targetBytes, expected)
		}
	}
}

func TestRecordProofs(t *testing.T) {
	for _, account := range []*repotest.Repo{newPopulatedRepo(0), newPopulatedRepo(100)} {
		for index := range 110 {
			path := getLikePath(index)
			proof, err := repo.BuildRecordProof(account.Head, account.Nodes, path, account.GetRecord)
			requireNoError(t, err)
			if head, record, err := repo.CheckRecordProof(proof, path); err != nil || head.CID != account.Head.CID || !bytes.Equal(record, account.Records[path]) {
				t.Fatalf("proof of %s gives %x, %v", path, record, err)
			}
		}
	}
	head := newPopulatedRepo(1).Head
	if _, _, err := repo.CheckRecordProof(head.NewSyncEvent(1, startTime).Blocks, getLikePath(0)); !errors.Is(err, repo.ErrIncomplete) {
		t.Errorf("proof without nodes: error = %v", err)
	}
}

func FuzzReadSnapshot(f *testing.F) {
	f.Add(newPopulatedRepo(8).Export())
	f.Fuzz(func(t *testing.T, archive []byte) {
		if _, err := readRecords(archive, 1<<20); err != nil && repo.GetReason(err) == "" {
			t.Errorf("error without a reason: %v", err)
		}
	})
}

func TestStreamableSnapshotNeedsNoReservation(t *testing.T) {
	options := repo.SnapshotOptions{Reserve: func(int) error { return errors.New("no memory") }}
	snapshot, err := repo.ReadSnapshot(bytes.NewReader(newPopulatedRepo(100).Export()), options)
	if err == nil {
		err = snapshot.Walk(repo.SnapshotVisitor{})
	}
	if err != nil {
		t.Errorf("error = %v, expected none", err)
	}
}
