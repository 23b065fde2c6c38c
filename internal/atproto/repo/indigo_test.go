package repo_test

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atcrypto"
	indigorepo "github.com/bluesky-social/indigo/atproto/repo"
	indigomst "github.com/bluesky-social/indigo/atproto/repo/mst"
	blocks "github.com/ipfs/go-block-format"
	ipfscid "github.com/ipfs/go-cid"
	blockstore "github.com/ipfs/go-ipfs-blockstore"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

// generateWrites returns up to 8 writes over pathCount paths, some of which repeat a path or change nothing.
func generateWrites(random *rand.Rand, pathCount int) []repo.Write {
	writes := make([]repo.Write, random.IntN(9))
	for index := range writes {
		if writes[index] = newLike(random.IntN(pathCount), random.IntN(3)); random.IntN(5) < 2 {
			writes[index].Action = repo.ActionDelete
		}
	}
	return writes
}

func TestIndigoVerifiesOurCommitsAndExports(t *testing.T) {
	for seed := range uint64(18) {
		random := rand.New(rand.NewPCG(seed, 0))
		account := repotest.NewNamed("alice")
		account.NullPrev = seed%2 == 0
		model := map[string][]byte{}
		for step := range 120 {
			writes := generateWrites(random, []int{5, 40, 600}[seed%3])
			for _, write := range writes {
				if model[write.Path] = write.Record; write.Action == repo.ActionDelete {
					delete(model, write.Path)
				}
			}
			event := account.Apply(writes...)
			_, err := repo.CheckCommit(event)
			requireNoError(t, err)
			frame := event.Append(nil)
			header := dagcbor.NewReader(frame)
			var message atproto.SyncSubscribeRepos_Commit
			requireNoError(t, message.UnmarshalCBOR(bytes.NewReader(frame[len(header.ReadValue()):])))
			if _, err := indigorepo.VerifyCommitMessage(t.Context(), &message); err != nil || message.PrevData == nil {
				t.Fatalf("seed %d, step %d: indigo's error = %v, prevData = %v", seed, step, err, message.PrevData)
			}
		}
		commit, loaded, err := indigorepo.LoadRepoFromCAR(t.Context(), bytes.NewReader(account.Export()))
		requireNoError(t, err)
		key, err := atcrypto.ParsePublicDIDKey(account.Key.Public().DIDKey())
		requireNoError(t, err)
		requireNoError(t, commit.VerifySignature(key))
		requireNoError(t, loaded.MST.Verify())
		entries := map[string]ipfscid.Cid{}
		requireNoError(t, loaded.MST.WriteToMap(entries))
		if !maps.EqualFunc(entries, model, func(id ipfscid.Cid, record []byte) bool { return id == toIndigoCID(cid.SumCBOR(record)) }) {
			t.Errorf("seed %d: indigo reads %d records, expected %d", seed, len(entries), len(model))
		}
	}
}

func toIndigoCID(id cid.CID) ipfscid.Cid { return ipfscid.MustParse(id.Bytes()) }

func fromIndigoCID(id *ipfscid.Cid) (converted cid.CID) {
	if id != nil {
		converted, _ = cid.FromBytes(id.Bytes())
	}
	return converted
}

// blockCollector is the part of a block store that indigo's WriteDiffBlocks uses.
type blockCollector struct {
	blockstore.Blockstore
	blocks []car.Block
}

func (c *blockCollector) Put(_ context.Context, block blocks.Block) error {
	c.blocks = append(c.blocks, car.Block{CID: fromIndigoCID(new(block.Cid())), Data: block.RawData()})
	return nil
}

// commitWithIndigo applies writes to tree, and returns an event whose proof and signature indigo produced.
func commitWithIndigo(t *testing.T, account *repotest.Repo, tree *indigomst.Tree, writes []repo.Write) *firehose.Commit {
	t.Helper()
	collector := &blockCollector{}
	previousRoot, err := tree.WriteDiffBlocks(t.Context(), &blockCollector{})
	requireNoError(t, err)
	event := &firehose.Commit{DID: account.DID, Rev: account.NextRev(), PrevData: fromIndigoCID(previousRoot)}
	for _, write := range writes {
		current, err := tree.Get([]byte(write.Path))
		requireNoError(t, err)
		op := firehose.Op{Action: repo.ActionDelete, Path: write.Path, Prev: fromIndigoCID(current)}
		var value *ipfscid.Cid
		if write.Action != repo.ActionDelete {
			op.Action, op.CID = map[bool]repo.Action{false: repo.ActionCreate, true: repo.ActionUpdate}[current != nil], cid.SumCBOR(write.Record)
			value = new(toIndigoCID(op.CID))
			collector.blocks = append(collector.blocks, car.Block{CID: op.CID, Data: write.Record})
		}
		if op.CID != op.Prev && !slices.ContainsFunc(event.Ops, func(other firehose.Op) bool { return other.Path == op.Path }) {
			_, err = indigorepo.ApplyOp(tree, op.Path, value)
			requireNoError(t, err)
			event.Ops = append(event.Ops, op)
		}
	}
	root, err := tree.WriteDiffBlocks(t.Context(), collector)
	requireNoError(t, err)
	key, err := atcrypto.ParsePrivateMultibase(account.Key.Multibase())
	requireNoError(t, err)
	commit := indigorepo.Commit{DID: account.DID.String(), Version: 3, Data: *root, Rev: event.Rev.String()}
	requireNoError(t, commit.Sign(key))
	var block bytes.Buffer
	requireNoError(t, commit.MarshalCBOR(&block))
	event.Commit = cid.SumCBOR(block.Bytes())
	event.Blocks = car.Encode(event.Commit, append(collector.blocks, car.Block{CID: event.Commit, Data: block.Bytes()})...)
	return event
}

func TestWeVerifyIndigoCommits(t *testing.T) {
	for seed := range uint64(18) {
		random := rand.New(rand.NewPCG(seed, 1))
		account, tree := repotest.NewNamed("alice"), indigomst.NewEmptyTree()
		for step := range 120 {
			event := commitWithIndigo(t, account, &tree, generateWrites(random, []int{5, 40, 600}[seed%3]))
			checked, err := repo.CheckCommit(event)
			if err == nil {
				err = checked.Commit.Verify(account.Key.Public())
			}
			if err != nil || len(checked.Ops) != len(event.Ops) {
				t.Errorf("seed %d, step %d: %d of %d ops, error = %v", seed, step, len(checked.Ops), len(event.Ops), err)
			}
		}
	}
}
