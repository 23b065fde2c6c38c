package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"

	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/repo/mst"

	"mumble.social/mumble/internal/testing/checker/independent"
	"mumble.social/mumble/internal/testing/history"
)

// checkWrites checks that the receipts form one signed chain in real-time
// order, and that each signs exactly the records written so far.
func (c *checker) checkWrites(a *account) {
	if len(a.signingKeys) == 0 {
		return // The history is incomplete, which loadExport has reported.
	}
	c.report.Checked.Writes += len(a.writes)
	tree, isTreeExact := mst.NewEmptyTree(), !c.populationReused && !slices.ContainsFunc(a.writes, isUncertain)
	successors := make(map[string]*history.Write) // By the signed prev.
	var previous *history.Write
	for _, writes := range a.groupWritesByCommit() {
		commit, write := c.checkReceipts(a, writes), writes[0]
		if commit == nil {
			return
		}
		if commit.Prev != nil {
			if sibling := successors[commit.Prev.String()]; sibling != nil {
				c.addViolation(ruleBrokenChain, a.did, []any{describeWrite(sibling), describeWrite(write)}, "two acknowledged commits follow %s", commit.Prev)
			}
			successors[commit.Prev.String()] = write
			if previous != nil && !a.hasUnrecordedCommits && commit.Prev.String() != previous.Receipt.CID {
				c.addViolation(ruleBrokenChain, a.did, []any{describeWrite(previous), describeWrite(write)}, "the commit at %s has prev=%s", commit.Rev, commit.Prev)
			}
		}
		previous = write
		isTreeExact = isTreeExact && c.checkSignedRoot(a, &tree, writes, commit)
	}
}

// groupWritesByCommit returns the acknowledged writes of each revision, in order. A host may merge concurrent writes.
func (a *account) groupWritesByCommit() (groups [][]*history.Write) {
	for index, write := range a.acknowledged {
		if index == 0 || write.Receipt.Rev != a.acknowledged[index-1].Receipt.Rev {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], write)
	}
	return groups
}

// checkReceipts checks that the writes of one revision name one commit, were all sent before it or a later one was
// acknowledged, and change distinct paths. It returns that commit, or nil if a receipt is invalid.
func (c *checker) checkReceipts(a *account, writes []*history.Write) (commit *repo.Commit) {
	c.report.Checked.MergedWrites += len(writes) - 1
	writesByPath := make(map[string]*history.Write)
	for _, write := range writes {
		var err error
		if commit, err = a.verifyReceipt(write.Receipt); err != nil {
			c.addViolation(ruleInvalidReceipt, a.did, []any{describeWrite(write)}, "%v", err)
			return nil
		}
		if earlier := a.floor.findBefore(write.Sent); earlier.Rev >= commit.Rev {
			c.addViolation(ruleBrokenChain, a.did, []any{earlier, describeWrite(write)}, "revision %s was issued after %s had been acknowledged", commit.Rev, earlier.Rev)
		}
		if write.Receipt.CID != writes[0].Receipt.CID {
			c.addViolation(ruleBrokenChain, a.did, []any{describeWrite(writes[0]), describeWrite(write)}, "two acknowledged commits have revision %s", commit.Rev)
		}
		for _, operation := range write.Operations {
			if other := writesByPath[operation.Path]; other != nil && other != write {
				c.addViolation(ruleBrokenChain, a.did, []any{describeWrite(other), describeWrite(write)}, "two writes of %s have one commit", operation.Path)
			}
			writesByPath[operation.Path] = write
		}
	}
	return commit
}

func (a *account) verifyReceipt(receipt *history.Receipt) (*repo.Commit, error) {
	commit, err := independent.DecodeCommit(receipt.Block)
	switch {
	case err != nil:
		return nil, err
	case independent.HashBlock(receipt.Block) != receipt.CID || commit.Rev != receipt.Rev || commit.DID != a.did:
		return nil, fmt.Errorf("the signed block has did=%s and rev=%s, and hashes to %s", commit.DID, commit.Rev, independent.HashBlock(receipt.Block))
	case !slices.ContainsFunc(a.signingKeys, func(key string) bool { return independent.VerifySignature(commit, key) == nil }):
		return nil, errors.New("no key of the account signed the block")
	}
	return commit, nil
}

func (c *checker) checkSignedRoot(a *account, tree *mst.Tree, writes []*history.Write, commit *repo.Commit) bool {
	c.report.Checked.SignedRoots++
	var err error
	for _, write := range writes {
		for _, operation := range write.Operations {
			err = errors.Join(err, independent.SetRecord(tree, operation.Path, a.listValues(operation.Path, commit.Rev)[0].cid))
		}
	}
	root, rootError := independent.GetRoot(tree)
	if err = errors.Join(err, rootError); err != nil || root != commit.Data.String() {
		c.addViolation(ruleWrongRoot, a.did, []any{describeWrite(writes[0])}, "the commit signs root %s, but the writes give %s (error: %v)", commit.Data, root, err)
		return false
	}
	return true
}

// checkHostRead checks that getRecord returned the record's value at some
// revision no older than the last one acknowledged before the request.
func (c *checker) checkHostRead(read *history.Read) {
	method, query := parseRequest(read)
	a := c.accounts[query.Get("repo")]
	var body struct {
		CID, Error string
		Value      json.RawMessage
	}
	_ = json.Unmarshal(read.Body, &body) // A body that is not JSON has no field.
	isAnswered := read.Status == http.StatusOK || body.Error == "RecordNotFound"
	if a == nil || method != "com.atproto.repo.getRecord" || !isAnswered || c.populationReused && a.export == nil {
		return
	}
	c.report.Checked.HostReads++
	recordPath := query.Get("collection") + "/" + query.Get("rkey")
	if computed, _ := independent.HashRecord(body.Value); read.Status == http.StatusOK && computed != body.CID {
		c.addViolation(ruleUnsignedData, a.did, []any{history.Event{HostRead: read}}, "the value of %s hashes to %q, not to its cid=%s", recordPath, computed, body.CID)
	}
	if a.mayHold(recordPath, a.floor.findBefore(read.Sent-c.getTolerance()).Rev, body.CID) {
		return
	}
	isConcurrent := func(v version) bool {
		overlaps := v.write.Sent <= read.Received+c.getTolerance() && (v.isUncertain || v.write.Received+c.getTolerance() >= read.Sent)
		return v.cid == body.CID && overlaps
	}
	if entry := a.paths[recordPath]; entry == nil || !slices.ContainsFunc(entry.versions, isConcurrent) {
		evidence := append(a.describePath(recordPath), history.Event{HostRead: omitBody(read)})
		c.addViolation(ruleStaleHostRead, a.did, evidence, "%s returned cid=%q for %s", read.Node, body.CID, recordPath)
	}
}

func parseRequest(read *history.Read) (method string, query url.Values) {
	parsed, err := url.ParseRequestURI(read.URI)
	if err != nil {
		return "", nil
	}
	return path.Base(parsed.Path), parsed.Query()
}

func omitBody(read *history.Read) *history.Read {
	short := *read
	short.Body = nil
	return &short
}
