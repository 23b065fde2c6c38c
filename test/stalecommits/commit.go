package stalecommits

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/bluesky-social/indigo/atproto/syntax"
	lexutil "github.com/bluesky-social/indigo/lex/util"
	"github.com/ipfs/go-cid"
)

// recordPath is the only record of each repository. Every commit replaces it.
const recordPath = "app.bsky.feed.post/3kaaaaaaaaaa2"

type commit struct {
	did, rev          string
	cid, root, record cid.Cid
	export            []byte // A CAR file of the whole repository.
	head              []byte // A CAR file of the commit block alone.
}

// requireValue and requireSuccess are for encoding and signing this package's own values, which only a bug makes fail.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func hashBlock(block []byte) cid.Cid {
	const sha256Code = 0x12
	return requireValue(cid.NewPrefixV1(cid.DagCBOR, sha256Code).Sum(block))
}

// encodeCAR makes the first block the root.
func encodeCAR(blocks ...[]byte) []byte {
	header := requireValue(atdata.MarshalCBOR(map[string]any{"version": int64(1), "roots": []any{atdata.CIDLink(hashBlock(blocks[0]))}}))
	file := append(binary.AppendUvarint(nil, uint64(len(header))), header...)
	for _, block := range blocks {
		section := slices.Concat(hashBlock(block).Bytes(), block)
		file = append(binary.AppendUvarint(file, uint64(len(section))), section...)
	}
	return file
}

func signCommit(did, rev string, key atcrypto.PrivateKey) *commit {
	record := requireValue(atdata.MarshalCBOR(map[string]any{
		"$type": "app.bsky.feed.post", "text": did + " at " + rev, "createdAt": syntax.DatetimeNow().String(),
	}))
	tree := requireValue(mst.LoadTreeFromMap(map[string]cid.Cid{recordPath: hashBlock(record)}))
	nodeData := tree.Root.NodeData()
	node, root, err := nodeData.Bytes()
	requireSuccess(err)
	signed := repo.Commit{DID: did, Version: repo.ATPROTO_REPO_VERSION, Data: *root, Rev: rev}
	var block bytes.Buffer
	requireSuccess(signed.Sign(key))
	requireSuccess(signed.MarshalCBOR(&block))
	return &commit{
		did: did, rev: rev, cid: hashBlock(block.Bytes()), root: *root, record: hashBlock(record),
		export: encodeCAR(block.Bytes(), node, record), head: encodeCAR(block.Bytes()),
	}
}

func (c *commit) buildCommitEvent(seq int64, parent *commit) *atproto.SyncSubscribeRepos_Commit {
	return &atproto.SyncSubscribeRepos_Commit{
		Seq: seq, Repo: c.did, Rev: c.rev, Commit: lexutil.LexLink(c.cid), Blocks: c.export, Time: syntax.DatetimeNow().String(),
		Since: &parent.rev, PrevData: (*lexutil.LexLink)(&parent.root),
		Ops: []*atproto.SyncSubscribeRepos_RepoOp{
			{Action: "update", Path: recordPath, Cid: (*lexutil.LexLink)(&c.record), Prev: (*lexutil.LexLink)(&parent.record)},
		},
	}
}

func (c *commit) buildSyncEvent(seq int64) *atproto.SyncSubscribeRepos_Sync {
	return &atproto.SyncSubscribeRepos_Sync{Seq: seq, Did: c.did, Rev: c.rev, Blocks: c.head, Time: syntax.DatetimeNow().String()}
}
