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
	for index, write := range a.acknowledged {
		commit, err := a.verifyReceipt(write.Receipt)
		if err != nil {
			c.addViolation(ruleInvalidReceipt, a.did, []any{describeWrite(write)}, "%v", err)
			return
		}
		if earlier := a.floor.findBefore(write.Sent); earlier.Rev >= commit.Rev {
			c.addViolation(ruleBrokenChain, a.did, []any{earlier, describeWrite(write)}, "revision %s was issued after %s had been acknowledged", commit.Rev, earlier.Rev)
		}
		if commit.Prev != nil {
			if sibling := successors[commit.Prev.String()]; sibling != nil {
				c.addViolation(ruleBrokenChain, a.did, []any{describeWrite(sibling), describeWrite(write)}, "two acknowledged commits follow %s", commit.Prev)
			}
			successors[commit.Prev.String()] = write
		}
		if index > 0 && commit.Prev != nil && !a.hasUnrecordedCommits {
			if previous := a.acknowledged[index-1]; commit.Prev.String() != previous.Receipt.CID {
				c.addViolation(ruleBrokenChain, a.did, []any{describeWrite(previous), describeWrite(write)}, "the commit at %s has prev=%s", commit.Rev, commit.Prev)
			}
		}
		isTreeExact = isTreeExact && c.checkSignedRoot(a, &tree, write, commit)
	}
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

func (c *checker) checkSignedRoot(a *account, tree *mst.Tree, write *history.Write, commit *repo.Commit) bool {
	c.report.Checked.SignedRoots++
	var err error
	for _, operation := range write.Operations {
		err = errors.Join(err, independent.SetRecord(tree, operation.Path, a.listValues(operation.Path, commit.Rev)[0].cid))
	}
	root, rootError := independent.GetRoot(tree)
	if err = errors.Join(err, rootError); err != nil || root != commit.Data.String() {
		c.addViolation(ruleWrongRoot, a.did, []any{describeWrite(write)}, "the commit signs root %s, but the writes give %s (error: %v)", commit.Data, root, err)
		return false
	}
	return true
}

// checkHostRead checks that getRecord returned the record's value at some
// revision no older than the last one acknowledged before the request.
func (c *checker) checkHostRead(read *history.Read) {
	method, query := parseRequest(read)
	a := c.accounts[query.Get("repo")]
	var body struct{ CID, Error string }
	_ = json.Unmarshal(read.Body, &body) // A body that is not JSON has neither field.
	isAnswered := read.Status == http.StatusOK || body.Error == "RecordNotFound"
	if a == nil || method != "com.atproto.repo.getRecord" || !isAnswered || c.populationReused && a.export == nil {
		return
	}
	c.report.Checked.HostReads++
	recordPath := query.Get("collection") + "/" + query.Get("rkey")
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
