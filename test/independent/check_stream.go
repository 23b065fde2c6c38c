package independent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/ipfs/go-cid"
)

const (
	ruleChain  = "one unbroken signed chain"
	ruleStream = "streams are ordered and complete"
)

// commit is one link of a repository's chain.
type commit struct {
	*repo.Commit
	cid        string
	index      int64
	keyIndex   int // In the identity's log: the first operation with the signing key.
	operations []Operation
	records    map[string]string // CIDs by path, after the commit.
	frame      *Entry
}

type repository struct {
	chain []*commit
	byRev map[string]*commit
}

func isFromHost(entry *Entry) bool { return strings.HasPrefix(entry.Service, "host") }

// findCommit returns nil for a revision that no host published.
func (c *checker) findCommit(did, rev string) *commit {
	if repository := c.repositories[did]; repository != nil {
		return repository.byRev[rev]
	}
	return nil
}

func decodeCommit(frameType string, payload []byte) (*commit, error) {
	var event atproto.SyncSubscribeRepos_Commit
	if frameType == "#sync" {
		var syncEvent atproto.SyncSubscribeRepos_Sync
		if err := syncEvent.UnmarshalCBOR(bytes.NewReader(payload)); err != nil {
			return nil, err
		}
		event.Blocks, event.Rev, event.Repo = syncEvent.Blocks, syncEvent.Rev, syncEvent.Did
	} else if err := event.UnmarshalCBOR(bytes.NewReader(payload)); err != nil {
		return nil, err
	} else if _, err := repo.VerifyCommitMessage(context.Background(), &event); err != nil {
		return nil, err
	}
	signed, root, err := repo.LoadCommitFromCAR(context.Background(), bytes.NewReader(event.Blocks))
	if err != nil {
		return nil, err
	}
	if signed.Rev != event.Rev || signed.DID != event.Repo {
		return nil, errors.New("the envelope differs from the signed commit")
	}
	decoded := &commit{Commit: signed, cid: root.String()}
	for _, change := range event.Ops {
		if event.PrevData == nil || (change.Action != "create" && change.Prev == nil) {
			return nil, errors.New("prevData or an operation's prev is missing")
		}
		operation := Operation{Path: change.Path}
		if change.Cid != nil {
			operation.CID = change.Cid.String()
		}
		decoded.operations = append(decoded.operations, operation)
	}
	return decoded, nil
}

// checkStreams builds each repository's chain from the hosts' frames, and checks all streams against it.
func (c *checker) checkStreams() {
	byFrame := map[string]*commit{}
	for _, entry := range c.entries[kindFrame] {
		if entry.Error != "" {
			c.reportViolation(ruleStream, entry.Error, entry)
		} else if entry.Body != nil && (entry.Method == "#commit" || entry.Method == "#sync") {
			decoded, err := decodeCommit(entry.Method, entry.Body)
			if err != nil {
				c.reportViolation(ruleChain, err.Error(), entry)
				continue
			}
			decoded.frame, byFrame[entry.CID] = entry, decoded
		}
	}
	for _, entry := range c.entries[kindFrame] {
		if decoded := byFrame[entry.CID]; decoded != nil && isFromHost(entry) && c.findCommit(entry.DID, decoded.Rev) == nil {
			if c.repositories[entry.DID] == nil {
				c.repositories[entry.DID] = &repository{byRev: map[string]*commit{}}
			}
			c.repositories[entry.DID].byRev[decoded.Rev] = decoded
		}
	}
	for did, repository := range c.repositories {
		c.checkChain(did, repository)
	}
	c.checkSequenceNumbers()
	c.checkSubscribers(byFrame)
}

func (c *checker) checkChain(did string, repository *repository) {
	repository.chain = orderCommits(repository.byRev)
	previous := &commit{Commit: &repo.Commit{}, records: map[string]string{}}
	for index, current := range repository.chain {
		current.index, current.records = int64(index), maps.Clone(previous.records)
		for _, operation := range current.operations {
			if current.records[operation.Path] = operation.CID; operation.CID == "" {
				delete(current.records, operation.Path)
			}
		}
		if index > 0 && (current.Prev == nil || current.Prev.String() != previous.cid) {
			c.reportViolation(ruleChain, fmt.Sprintf("%s has prev %v; expected %s", current.Rev, current.Prev, previous.cid), previous.frame, current.frame)
		}
		if root := computeRoot(current.records); root != current.Data.String() {
			c.reportViolation(ruleChain, fmt.Sprintf("%s signs root %s; its operations give %s", current.Rev, current.Data, root), current.frame)
		}
		if current.keyIndex = findSigningKey(current, c.identities[did], previous.keyIndex); current.keyIndex < 0 {
			c.reportViolation(ruleChain, current.Rev+" is signed by neither the previous commit's key nor a later one", current.frame)
			current.keyIndex = previous.keyIndex
		}
		if current.Rev <= previous.Rev && (current.keyIndex == previous.keyIndex || !isFarAhead(previous.Rev, current.Rev)) {
			c.reportViolation(ruleChain, fmt.Sprintf("%s follows %s", current.Rev, previous.Rev), previous.frame, current.frame)
		} else if current.Rev <= previous.Rev {
			c.Counts["epochs that start at a lower revision"]++
		}
		previous = current
	}
	if log := c.identities[did]; len(log) == 0 || log[previous.keyIndex].signingKey != log[len(log)-1].signingKey {
		c.reportViolation(ruleChain, "the head is not signed by the current key", previous.frame)
	}
	c.Counts["commits verified"] += len(repository.chain)
}

// isFarAhead reports whether importedRev was too far in the future for the new host that signed rev to continue from it.
func isFarAhead(importedRev, rev string) bool {
	const maxClockSkew = 5 * time.Minute
	return syntax.TID(importedRev).Time().Sub(syntax.TID(rev).Time()) >= maxClockSkew
}

// orderCommits follows the signed prev links. Where they break or fork, it continues with the lowest remaining revision.
func orderCommits(byRev map[string]*commit) (chain []*commit) {
	successors, isOrdered := map[string]*commit{}, map[*commit]bool{}
	sorted := slices.SortedFunc(maps.Values(byRev), func(a, b *commit) int { return cmp.Compare(a.Rev, b.Rev) })
	for _, link := range sorted {
		if link.Prev != nil {
			successors[link.Prev.String()] = link
		}
	}
	for _, link := range sorted {
		for ; link != nil && !isOrdered[link]; link = successors[link.cid] {
			chain, isOrdered[link] = append(chain, link), true
		}
	}
	return chain
}

func findSigningKey(signed *commit, log []directoryOperation, firstIndex int) int {
	for index := firstIndex; index < len(log); index++ {
		if key, err := atcrypto.ParsePublicDIDKey(log[index].signingKey); err == nil && signed.VerifySignature(key) == nil {
			return index
		}
	}
	return -1
}

// computeRoot returns the MST root of records, or the reason why they have none.
func computeRoot(records map[string]string) string {
	tree := mst.NewEmptyTree()
	for path, text := range records {
		value, err := cid.Decode(text)
		if err == nil {
			_, err = tree.Insert([]byte(path), value)
		}
		if err != nil {
			return err.Error()
		}
	}
	root, err := tree.RootCID()
	if err != nil {
		return err.Error()
	}
	return root.String()
}

// checkSequenceNumbers compares the members of a host, and a relay with its mirrors.
func (c *checker) checkSequenceNumbers() {
	type position struct {
		service string
		seq     int64
	}
	firstFrames, lastFrames := map[position]*Entry{}, map[string]*Entry{}
	for _, entry := range c.entries[kindFrame] {
		if entry.Seq == 0 {
			if isFromHost(entry) {
				c.reportViolation(ruleStream, "a host refused a cursor that it issued", entry)
			}
			continue
		}
		if first := firstFrames[position{entry.Service, entry.Seq}]; first == nil {
			firstFrames[position{entry.Service, entry.Seq}] = entry
		} else if first.CID != entry.CID {
			c.reportViolation(ruleSequence, "the frames differ", first, entry)
		}
		// The protocol lets a new connection repeat the event at its cursor.
		if last := lastFrames[entry.Node]; last != nil && (entry.Seq < last.Seq || (entry.Seq == last.Seq && entry.Start == last.Start)) {
			c.reportViolation(ruleStream, "the sequence number did not increase", last, entry)
		}
		lastFrames[entry.Node] = entry
	}
}

// checkSubscribers requires that every frame is a commit of the chain, and that no host skips one.
// A relay must announce a gap with a #sync, unless it has lost its disk.
func (c *checker) checkSubscribers(byFrame map[string]*commit) {
	positions, lastFrames := map[[2]string]*commit{}, map[[2]string]*Entry{}
	lastSeqs, jumpSeqs := map[string]int64{}, map[string]int64{} // By node. A jump is a frame whose predecessor is missing.
	for _, entry := range c.entries[kindFrame] {
		if entry.Seq > lastSeqs[entry.Node]+1 {
			jumpSeqs[entry.Node] = entry.Seq
		}
		lastSeqs[entry.Node] = max(lastSeqs[entry.Node], entry.Seq)
		decoded := byFrame[entry.CID]
		if decoded == nil {
			continue
		}
		link, key := c.findCommit(entry.DID, decoded.Rev), [2]string{entry.Node, entry.DID}
		if link == nil || link.cid != decoded.cid {
			c.reportViolation(ruleChain, "revision "+decoded.Rev+" is not the commit that the host published", entry)
			continue
		}
		if isFromHost(entry) {
			c.observe(register{ruleHostLinearizable, entry.Service, entry.DID}, observation{entry: entry, first: link.index, isPassive: true})
		}
		last := positions[key]
		if last != nil && link.index <= last.index {
			if entry.Method == "#commit" {
				c.Counts["repeated commits from "+entry.Node]++
			}
			continue
		}
		if positions[key] = link; last != nil && entry.Method == "#commit" && link.index != last.index+1 {
			hasMovedHere := isFromHost(entry) && c.repositories[entry.DID].chain[link.index-1].frame.Service != entry.Service
			if !isFromHost(entry) && jumpSeqs[entry.Node] > lastFrames[key].Seq && c.mayHaveLostDisk(entry) {
				c.Counts["chain gaps after a lost disk of "+entry.Service]++
			} else if !hasMovedHere {
				c.reportViolation(ruleStream, fmt.Sprintf("commit %d follows commit %d", link.index, last.index), lastFrames[key], entry)
			}
		}
		lastFrames[key] = entry
	}
}

// mayHaveLostDisk reports whether the service that sent frame got an old or empty disk before. Faults that are
// injected from outside appear only as outages, of unknown kind.
func (c *checker) mayHaveLostDisk(frame *Entry) bool {
	if len(c.entries[kindFault]) == 0 {
		return slices.ContainsFunc(c.entries[kindHealth], func(change *Entry) bool { return change.Node == frame.Service && change.Start < frame.End })
	}
	return slices.ContainsFunc(c.entries[kindFault], func(fault *Entry) bool {
		kind, _, _ := strings.Cut(fault.Method, " ")
		return (kind == FaultOldDisk || kind == FaultEmptyDisk) && fault.Service == frame.Service && fault.Start < frame.End
	})
}
