package lyingrelay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/testing/history"
)

// Lie describes one untruthful act.
type Lie struct {
	Name string
	Time time.Time // Before anything was published.
	DID  ids.DID
	// Forged is the commit of a "forge" or a "sync", which no key of the account signed.
	Forged *history.Receipt
	// Path and Record are the invented record of a "forge" or an "alter".
	Path   string
	Record []byte
}

// Liar rewrites a fraction of a stream's commits. One Relay uses it, and serializes its calls.
//
//	forge    follows the commit with a successor that replaces its record, valid except for the signature
//	alter    replaces the commit's record, and keeps its signature
//	merge    holds the commit back, and presents it and the account's next one as a single commit
//	corrupt  precedes the commit with a copy that has one bit changed
//	drop     omits the commit
//	reorder  publishes the commit after the account's next one
//	account  follows the commit with an invented takedown
//	sync     follows the commit with a #sync to an empty repository, which another key signed
type Liar struct {
	Names    []string
	Fraction float64
	OnLie    func(Lie)

	held map[ids.DID]heldCommit
	told int
}

type heldCommit struct {
	*firehose.Commit
	isMerged bool
}

var forgingKey = signing.DerivePrivateKey(signing.K256, []byte("lying relay"))

// appendFrames appends what is published in place of frame. A nil Liar is truthful.
func (l *Liar) appendFrames(output [][]byte, frame []byte, random *rand.Rand) [][]byte {
	if l == nil {
		return append(output, frame)
	}
	event, _ := firehose.Decode(frame) // The real relay has verified it.
	commit, isCommit := event.(*firehose.Commit)
	if !isCommit {
		return append(output, frame)
	}
	if earlier, found := l.held[commit.DID]; found {
		delete(l.held, commit.DID)
		if earlier.isMerged {
			return append(output, mergeCommits(earlier.Commit, commit).Append(nil))
		}
		return append(output, frame, earlier.Append(nil))
	}
	if random.Float64() >= l.Fraction || len(commit.Ops) == 0 || commit.Ops[0].Action != firehose.ActionCreate {
		return append(output, frame)
	}
	lie := Lie{Name: l.Names[l.told%len(l.Names)], Time: time.Now(), DID: commit.DID}
	events, err := l.rewrite(commit, &lie, random)
	if err != nil {
		return append(output, frame) // The commit's proof lacks a node that the lie needs.
	}
	l.told++
	l.OnLie(lie)
	for _, event := range events {
		output = append(output, event.Append(nil))
	}
	return output
}

func (l *Liar) rewrite(commit *firehose.Commit, lie *Lie, random *rand.Rand) ([]firehose.Event, error) {
	switch lie.Name {
	case "forge":
		forged, err := forgeSuccessor(commit, lie)
		return []firehose.Event{commit, forged}, err
	case "alter":
		return []firehose.Event{alterRecord(commit, lie)}, nil
	case "merge", "reorder":
		if l.held == nil {
			l.held = map[ids.DID]heldCommit{}
		}
		l.held[commit.DID] = heldCommit{commit, lie.Name == "merge"}
	case "corrupt":
		corrupt := *commit
		corrupt.Blocks = bytes.Clone(commit.Blocks)
		corrupt.Blocks[random.IntN(len(corrupt.Blocks))] ^= 1
		return []firehose.Event{&corrupt, commit}, nil
	case "account":
		return []firehose.Event{commit, &firehose.Account{Seq: 1, DID: commit.DID, Time: lie.Time, Status: "takendown"}}, nil
	case "sync":
		head, err := repo.SignHead(repo.Commit{DID: commit.DID, Rev: commit.Rev + 1, Data: mst.EmptyRoot}, forgingKey)
		lie.Forged = newReceipt(head)
		return []firehose.Event{commit, head.NewSyncEvent(1, lie.Time)}, err
	}
	return nil, nil
}

func newReceipt(head repo.Head) *history.Receipt {
	return &history.Receipt{CID: head.CID.String(), Rev: head.Commit.Rev.String(), Block: head.Block}
}

// parseBlocks returns the blocks of a commit that the real relay has verified.
func parseBlocks(commit *firehose.Commit) mst.BlockMap {
	_, blocks, _ := car.Parse(nil, commit.Blocks)
	byCID := mst.BlockMap{}
	byCID.Apply(mst.Changes{Added: blocks})
	return byCID
}

// inventRecord sets the lie's record to the commit's first one with another text.
func inventRecord(commit *firehose.Commit, blocks mst.BlockMap, lie *Lie) {
	fields := map[string]any{}
	for name, value := range dagcbor.Value(blocks[commit.Ops[0].CID]).Entries() {
		fields[string(name)] = value
	}
	fields["text"] = "invented by a lying relay"
	lie.Path = commit.Ops[0].Path
	lie.Record, _ = dagcbor.Marshal(fields) // Every value is a string or part of a valid record.
}

func forgeSuccessor(commit *firehose.Commit, lie *Lie) (*firehose.Commit, error) {
	blocks := parseBlocks(commit)
	head, err := repo.DecodeHead(blocks[commit.Commit])
	if err != nil {
		return nil, err
	}
	inventRecord(commit, blocks, lie)
	built, err := repo.BuildCommit(repo.CommitRequest{
		DID: commit.DID, Rev: commit.Rev + 1, Key: forgingKey, Writes: []repo.Write{{Path: lie.Path, Record: lie.Record}},
		Prev: head.CID, Since: commit.Rev, PrevData: head.Commit.Data, Nodes: blocks,
	})
	if err != nil {
		return nil, err
	}
	lie.Forged = newReceipt(built.Head)
	return built.NewEvent(1, lie.Time), nil
}

func alterRecord(commit *firehose.Commit, lie *Lie) *firehose.Commit {
	inventRecord(commit, parseBlocks(commit), lie)
	altered := *commit
	altered.Ops = slices.Clone(commit.Ops)
	altered.Ops[0].CID = cid.SumCBOR(lie.Record)
	altered.Blocks = car.AppendBlock(bytes.Clone(commit.Blocks), altered.Ops[0].CID, lie.Record)
	return &altered
}

// mergeCommits returns second with the operations and proofs of first added, as if it followed first's predecessor.
// Only the signed prev field reveals it.
func mergeCommits(first, second *firehose.Commit) *firehose.Commit {
	merged := *second
	merged.Since, merged.PrevData = first.Since, first.PrevData
	merged.Ops = slices.Concat(first.Ops, second.Ops)
	merged.Blocks = bytes.Clone(second.Blocks)
	for id, block := range parseBlocks(first) {
		merged.Blocks = car.AppendBlock(merged.Blocks, id, block)
	}
	return &merged
}
