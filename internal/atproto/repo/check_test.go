package repo_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

var startTime = time.Date(2025, 1, 2, 3, 4, 5, 0, time.UTC)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getLikePath(index int) string {
	return "app.bsky.feed.like/" + ids.NewTID(startTime.Add(time.Duration(index)*37*time.Minute), uint(index*7)).String()
}

func newLike(index, version int) repo.Write {
	subject := map[string]any{"uri": "at://did:plc:ewvi7nxzyoun6zhxrhs64oiz/" + getLikePath(index), "cid": cid.SumCBOR(fmt.Append(nil, version)).String()}
	return repotest.Put(getLikePath(index), map[string]any{"subject": subject, "createdAt": "2025-01-02T03:04:05.678Z"})
}

func newPopulatedRepo(recordCount int) *repotest.Repo {
	account := repotest.NewNamed("alice")
	account.Now = func() time.Time { return startTime }
	account.Apply()
	for start := 0; start < recordCount; start += firehose.MaxOps {
		var writes []repo.Write
		for index := start; index < min(start+firehose.MaxOps, recordCount); index++ {
			writes = append(writes, newLike(index, 0))
		}
		account.Apply(writes...)
	}
	return account
}

func parseBlocks(t testing.TB, archive []byte) (cid.CID, []car.Block) {
	t.Helper()
	root, blocks, err := car.Parse(nil, archive)
	requireNoError(t, err)
	return root, blocks
}

// newMixedEvent returns a commit whose operations are an update, a delete and a create, in that order.
func newMixedEvent() (*repotest.Repo, *firehose.Commit) {
	account := newPopulatedRepo(300)
	return account, account.Apply(newLike(10, 1), repotest.Delete(getLikePath(150)), newLike(300, 0))
}

func TestCheckCommitRejections(t *testing.T) {
	other := cid.SumCBOR([]byte("other"))
	unchanged := firehose.Op{Action: repo.ActionDelete, Path: getLikePath(301), Prev: other}
	for name, test := range map[string]struct {
		modify   func(*firehose.Commit)
		expected repo.Reason
	}{
		"unmodified":        {func(*firehose.Commit) {}, ""},
		"reordered ops":     {func(e *firehose.Commit) { slices.Reverse(e.Ops) }, ""},
		"corrupt block":     {func(e *firehose.Commit) { e.Blocks[len(e.Blocks)-1] ^= 1 }, repo.ReasonHashMismatch},
		"truncated archive": {func(e *firehose.Commit) { e.Blocks = e.Blocks[:100] }, repo.ReasonMalformedCAR},
		"no commit block":   {func(e *firehose.Commit) { e.Blocks = car.Encode(e.Commit) }, repo.ReasonMalformedCommit},
		"other DID":         {func(e *firehose.Commit) { e.DID = "did:web:bob.test" }, repo.ReasonEnvelopeMismatch},
		"other revision":    {func(e *firehose.Commit) { e.Rev++ }, repo.ReasonEnvelopeMismatch},
		"other commit":      {func(e *firehose.Commit) { e.Commit = other }, repo.ReasonEnvelopeMismatch},
		"since equals rev":  {func(e *firehose.Commit) { e.Since = e.Rev }, repo.ReasonEnvelopeMismatch},
		"other prevData":    {func(e *firehose.Commit) { e.PrevData = other }, repo.ReasonInversionMismatch},
		"omitted update":    {func(e *firehose.Commit) { e.Ops = e.Ops[1:] }, repo.ReasonInversionMismatch},
		"omitted delete":    {func(e *firehose.Commit) { e.Ops = slices.Delete(e.Ops, 1, 2) }, repo.ReasonInversionMismatch},
		"omitted create":    {func(e *firehose.Commit) { e.Ops = e.Ops[:2] }, repo.ReasonInversionMismatch},
		"invented delete":   {func(e *firehose.Commit) { e.Ops = append(e.Ops, unchanged) }, repo.ReasonInversionMismatch},
		"other previous":    {func(e *firehose.Commit) { e.Ops[0].Prev = other }, repo.ReasonInversionMismatch},
		"other record":      {func(e *firehose.Commit) { e.Ops[0].CID = e.Ops[2].CID }, repo.ReasonOpMismatch},
		"update as delete":  {func(e *firehose.Commit) { e.Ops[0].Action, e.Ops[0].CID = repo.ActionDelete, cid.CID{} }, repo.ReasonOpMismatch},
		"repeated path":     {func(e *firehose.Commit) { e.Ops = append(e.Ops, e.Ops[0]) }, ""},
		"update then delete": {func(e *firehose.Commit) {
			e.Ops = append(e.Ops, firehose.Op{Action: repo.ActionDelete, Path: e.Ops[0].Path})
		}, repo.ReasonOpMismatch},
		"create then delete": {func(e *firehose.Commit) {
			e.Ops = append(e.Ops, firehose.Op{Action: repo.ActionDelete, Path: e.Ops[2].Path})
		}, repo.ReasonInversionMismatch},
		"invalid path":        {func(e *firehose.Commit) { e.Ops[0].Path = "no-collection" }, repo.ReasonMalformedOp},
		"create with prev":    {func(e *firehose.Commit) { e.Ops[2].Prev = other }, repo.ReasonMalformedOp},
		"delete with cid":     {func(e *firehose.Commit) { e.Ops[1].CID = other }, repo.ReasonMalformedOp},
		"too many ops":        {func(e *firehose.Commit) { e.Ops = make([]firehose.Op, firehose.MaxOps+1) }, repo.ReasonTooLarge},
		"no prevData":         {func(e *firehose.Commit) { e.PrevData = cid.CID{} }, repo.ReasonMissingPrevData},
		"update without prev": {func(e *firehose.Commit) { e.Ops[0].Prev = cid.CID{} }, repo.ReasonMissingOpPrev},
		"delete without prev": {func(e *firehose.Commit) { e.Ops[1].Prev = cid.CID{} }, repo.ReasonMissingOpPrev},
	} {
		account, event := newMixedEvent()
		test.modify(event)
		checked, err := repo.CheckCommit(event)
		isIncomplete := strings.HasPrefix(string(test.expected), "missing_")
		if repo.GetReason(err) != test.expected || errors.Is(err, repo.ErrIncomplete) != isIncomplete || err != nil && checked.Ops != nil {
			t.Errorf("%s: error = %v with %d ops, expected reason %q", name, err, len(checked.Ops), test.expected)
		}
		if (err == nil || isIncomplete) && account.Key.Public().Verify(checked.Digest, checked.Commit.Signature) != nil {
			t.Errorf("%s: the result's signature does not verify", name)
		}
	}
}

func TestEveryBlockOfCreateOrDeleteIsRequired(t *testing.T) {
	account := newPopulatedRepo(300)
	for index := 280; index < 320; index++ {
		write := repotest.Delete(getLikePath(index))
		if index >= 300 {
			write = newLike(index, 0)
		}
		event := account.Apply(write)
		root, blocks := parseBlocks(t, event.Blocks)
		for omitted := 1; omitted < len(blocks); omitted++ {
			event.Blocks = car.Encode(root, slices.Delete(slices.Clone(blocks), omitted, omitted+1)...)
			if _, err := repo.CheckCommit(event); repo.GetReason(err) != repo.ReasonMissingBlock {
				t.Fatalf("record %d without block %d: error = %v", index, omitted, err)
			}
		}
	}
}

// newSignedEvent returns a validly signed first commit that creates one record, without checking the record or path.
func newSignedEvent(t *testing.T, path string, record []byte, modifyNode func([]byte) []byte) *firehose.Commit {
	t.Helper()
	account, tree := repotest.NewNamed("alice"), mst.NewTree(nil, cid.CID{})
	_, err := tree.Put(path, cid.SumCBOR(record))
	requireNoError(t, err)
	proof, err := tree.AppendProof(nil, path)
	requireNoError(t, err)
	node := modifyNode(proof[0].Data)
	head, err := repo.SignHead(repo.Commit{DID: account.DID, Rev: 1, Data: cid.SumCBOR(node)}, account.Key)
	requireNoError(t, err)
	return &firehose.Commit{
		DID: account.DID, Rev: 1, Commit: head.CID, Ops: []firehose.Op{{Action: repo.ActionCreate, Path: path, CID: cid.SumCBOR(record)}},
		Blocks: car.Encode(head.CID, car.Block{CID: head.CID, Data: head.Block}, car.Block{CID: head.Commit.Data, Data: node}, car.Block{CID: cid.SumCBOR(record), Data: record}),
	}
}

func encodeRecordOfSize(size int) []byte {
	overhead := len(repotest.EncodeRecord("a.b.c/k", map[string]any{"data": make([]byte, size)})) - size
	return repotest.EncodeRecord("a.b.c/k", map[string]any{"data": make([]byte, size-overhead)})
}

func TestSignedContentsAreChecked(t *testing.T) {
	unusual := repotest.EncodeRecord("app.bsky.feed.post/k", map[string]any{"text": "NUL \x00, backslash \\u0000 \\", "createdAt": 5})
	corruptNode := func(node []byte) []byte { return bytes.Replace(node, []byte("\x61p\x00"), []byte("\x61p\x01"), 1) }
	for name, test := range map[string]struct {
		path       string
		record     []byte
		modifyNode func([]byte) []byte
		expected   repo.Reason
	}{
		"unusual record":   {"app.bsky.feed.post/" + strings.Repeat("k", 512), unusual, bytes.Clone, ""},
		"largest record":   {"a.b.c/k", encodeRecordOfSize(repo.MaxRecordSize), bytes.Clone, ""},
		"oversized record": {"a.b.c/k", encodeRecordOfSize(repo.MaxRecordSize + 1), bytes.Clone, ""},
		"not CBOR":         {"a.b.c/k", []byte("{}"), bytes.Clone, ""},
		"not a map":        {"a.b.c/k", []byte{0x80}, bytes.Clone, ""},
		"not an NSID":      {"a.b.c-d/..", unusual, bytes.Clone, ""},
		"malformed node":   {"a.b.c/k", unusual, corruptNode, repo.ReasonMalformedTree},
	} {
		event := newSignedEvent(t, test.path, test.record, test.modifyNode)
		checked, err := repo.CheckCommit(event)
		if repo.GetReason(err) != test.expected || err == nil && !bytes.Equal(checked.Ops[0].Record, test.record) {
			t.Errorf("%s: CheckCommit error = %v, expected reason %q", name, err, test.expected)
		}
		if _, err := readRecords(event.Blocks, 0); repo.GetReason(err) != test.expected {
			t.Errorf("%s: snapshot error = %v, expected reason %q", name, err, test.expected)
		}
	}
	if _, err := readRecords(newSignedEvent(t, "no-collection", unusual, bytes.Clone).Blocks, 0); !errors.Is(err, repo.ErrInvalid) {
		t.Errorf("snapshot with an invalid path: error = %v", err)
	}
}

func TestUpdateThatChangesNothingIsNotReported(t *testing.T) {
	account := newPopulatedRepo(2)
	event, unchanged := account.Apply(newLike(0, 1)), newLike(1, 0)
	id := cid.SumCBOR(unchanged.Record)
	event.Ops = append(event.Ops, firehose.Op{Action: repo.ActionUpdate, Path: unchanged.Path, CID: id, Prev: id})
	event.Blocks = account.Export()
	if checked, err := repo.CheckCommit(event); err != nil || len(checked.Ops) != 1 || checked.Ops[0].Path != getLikePath(0) {
		t.Errorf("ops = %v, error = %v; expected only the real update", checked.Ops, err)
	}
}

func TestOperationsOfOnePathAreReducedToTheirNetChange(t *testing.T) {
	_, event := newMixedEvent()
	expected, err := repo.CheckCommit(event)
	requireNoError(t, err)
	update, create, transient := event.Ops[0], event.Ops[2], cid.SumCBOR([]byte("not in the archive"))
	event.Ops = []firehose.Op{
		{Action: repo.ActionCreate, Path: "a.b.c/k", CID: transient},
		{Action: repo.ActionDelete, Path: update.Path, Prev: update.Prev},
		{Action: repo.ActionCreate, Path: create.Path, CID: transient},
		event.Ops[1],
		{Action: repo.ActionUpdate, Path: create.Path, CID: create.CID},
		{Action: repo.ActionCreate, Path: update.Path, CID: update.CID, Prev: update.Prev},
		{Action: repo.ActionDelete, Path: "a.b.c/k"},
	}
	if actual, err := repo.CheckCommit(event); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ops = %v, error = %v; expected %v", actual.Ops, err, expected.Ops)
	}
}

func TestCheckSync(t *testing.T) {
	account := newPopulatedRepo(3)
	event := account.Sync()
	if checked, err := repo.CheckSync(event); err != nil || checked.CID != account.Head.CID || checked.Commit.Verify(account.Key.Public()) != nil {
		t.Errorf("CheckSync = %s, %v; expected %s", checked.CID, err, account.Head.CID)
	}
	event.Rev++
	if _, err := repo.CheckSync(event); repo.GetReason(err) != repo.ReasonEnvelopeMismatch {
		t.Errorf("with another revision: error = %v", err)
	}
}

func TestBuildCommitRejectionsChangeNothing(t *testing.T) {
	account := newPopulatedRepo(3)
	before := account.Clone()
	existing, absent, undefined := newLike(0, 1), newLike(9, 0), cid.CID{}
	var narrowKeys []repo.Write
	for index := 0; len(narrowKeys) <= mst.MaxNodeEntries; index++ {
		if path := fmt.Sprint("z.z.z/", index); mst.KeyHeight([]byte(path)) == 0 {
			narrowKeys = append(narrowKeys, repotest.Put(path, nil))
		}
	}
	for name, test := range map[string]struct {
		writes   []repo.Write
		expected error
	}{
		"create of existing": {[]repo.Write{absent, {Action: repo.ActionCreate, Path: existing.Path, Record: existing.Record}}, repo.ErrRecordExists},
		"update of absent":   {[]repo.Write{{Action: repo.ActionUpdate, Path: absent.Path, Record: absent.Record}}, repo.ErrRecordNotFound},
		"swap":               {[]repo.Write{{Action: repo.ActionDelete, Path: existing.Path, Swap: &undefined}}, repo.ErrSwapMismatch},
		"invalid path":       {[]repo.Write{{Path: "a.b.c/..", Record: absent.Record}}, repo.ErrInvalid},
		"no record":          {[]repo.Write{{Path: absent.Path}}, repo.ErrInvalid},
		"too many writes":    {narrowKeys[:firehose.MaxOps+1], repo.ErrInvalid},
		"too many bytes":     {[]repo.Write{{Path: "a.b.c/1", Record: encodeRecordOfSize(1_000_000)}, {Path: "a.b.c/2", Record: encodeRecordOfSize(999_999)}}, repo.ErrInvalid},
	} {
		if _, err := account.Build(account.NextRev(), test.writes...); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
	if _, err := account.Build(account.Head.Commit.Rev); err == nil || !maps.EqualFunc(account.Nodes, before.Nodes, bytes.Equal) {
		t.Errorf("with a repeated revision: error = %v, %d nodes, expected %d", err, len(account.Nodes), len(before.Nodes))
	}
	fittingCount := len(narrowKeys) - firehose.MaxOps
	for writes := range slices.Chunk(narrowKeys[:fittingCount], firehose.MaxOps) {
		account.Apply(writes...)
	}
	if _, err := account.Build(account.NextRev(), narrowKeys[fittingCount:]...); !errors.Is(err, repo.ErrInvalid) || !errors.Is(err, mst.ErrTooWide) {
		t.Errorf("with mined keys: error = %v, expected ErrTooWide", err)
	}
}

func FuzzCheckCommit(f *testing.F) {
	_, event := newMixedEvent()
	expected, err := repo.CheckCommit(event)
	requireNoError(f, err)
	f.Add(event.Append(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		decoded, _ := firehose.Decode(frame)
		event, isCommit := decoded.(*firehose.Commit)
		if !isCommit {
			return
		}
		checked, err := repo.CheckCommit(event)
		if err != nil && repo.GetReason(err) == "" {
			t.Errorf("error without a reason: %v", err)
		}
		isEqual := func(a, b repo.Op) bool { return a.Path == b.Path && a.CID == b.CID && a.Prev == b.Prev }
		if err == nil && checked.CID == expected.CID && checked.PrevData == expected.PrevData && !slices.EqualFunc(checked.Ops, expected.Ops, isEqual) {
			t.Errorf("accepted other operations for the same transition: %v", checked.Ops)
		}
	})
}

func FuzzDecodeCommit(f *testing.F) {
	f.Add(newPopulatedRepo(0).Head.Block)
	f.Add(newPopulatedRepo(1).Head.Block)
	f.Fuzz(func(t *testing.T, block []byte) {
		if commit, err := repo.DecodeCommit(block); err == nil && !bytes.Equal(commit.Encode(), block) {
			t.Errorf("%x encodes back to %x", block, commit.Encode())
		}
	})
}

func TestCheckCommitAttachesSharedRecordToEveryOp(t *testing.T) {
	first, second := newLike(0, 0), newLike(0, 0)
	second.Path = getLikePath(1)
	checked, err := repo.CheckCommit(newPopulatedRepo(0).Apply(first, second))
	requireNoError(t, err)
	if len(checked.Ops) != 2 || !bytes.Equal(checked.Ops[0].Record, first.Record) || !bytes.Equal(checked.Ops[1].Record, first.Record) {
		t.Errorf("ops = %+v, expected two with the same record", checked.Ops)
	}
}
