package independent

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/ipfs/go-cid"
)

const (
	ruleDurable          = "P1 no acknowledged write is lost"
	ruleReceipt          = "P1 the response contains the signed commit"
	ruleHostLinearizable = "P1 host is linearizable"
	ruleRefusal          = "a refused request has no effect, and none has two"
	ruleCurrentKey       = "P2 no commit by a superseded key"
	ruleConvergence      = "P5 every node converges"
)

// formatEffect identifies a set of changes. Every written record is unique.
func formatEffect(did string, operations []Operation) string {
	var changes []string
	for _, operation := range operations {
		changes = append(changes, operation.Path+"="+operation.CID)
	}
	slices.Sort(changes)
	return did + " " + strings.Join(changes, " ")
}

// mayShareCommit reports whether a host may put the request's delete in one commit with others of its kind.
func mayShareCommit(entry *Entry) bool {
	return entry.Method == "com.atproto.repo.deleteRecord" && entry.SwapCommit == ""
}

// commitPart is a whole commit, or its operation on path.
type commitPart struct {
	link *commit
	path string
}

// checkWrites matches requests with commits one to one, and those that may share a commit with its operations.
func (c *checker) checkWrites() {
	acknowledged, isShared := map[commitPart]*Entry{}, map[*commit]bool{}
	unknownCounts, unknownSharedCounts := map[string]int{}, map[string]int{}
	for _, entry := range c.entries[kindWrite] {
		receipt := decodeObject(entry.Body).getObject("commit")
		if entry.Status != http.StatusOK {
			if !hasNoEffect(entry) {
				unknownCounts[formatEffect(entry.DID, entry.Operations)]++
				if mayShareCommit(entry) {
					unknownSharedCounts[formatEffect(entry.DID, entry.Operations)]++
				}
			}
			continue
		}
		if receipt == nil && entry.Operations[0].CID == "" {
			continue // There was nothing to delete.
		}
		link := c.findCommit(entry.DID, receipt.getText("rev"))
		if link == nil || link.cid != receipt.getText("cid") {
			c.reportViolation(ruleDurable, "the acknowledged commit is not in the chain", entry)
			continue
		}
		block, err := base64.RawStdEncoding.DecodeString(receipt.getObject("block").getText("$bytes"))
		if err != nil || computeCID(block) != link.cid {
			c.reportViolation(ruleReceipt, "commit.block does not have the CID "+link.cid, entry)
		}
		c.checkAcknowledgedWrite(entry, link)
		part := commitPart{link: link}
		if mayShareCommit(entry) {
			part.path, isShared[link] = entry.Operations[0].Path, true
		}
		if other := acknowledged[part]; other != nil {
			c.reportViolation(ruleDurable, "two writes have one commit", other, entry)
		}
		acknowledged[part] = entry
	}
	for did, repository := range c.repositories {
		for _, link := range repository.chain {
			whole, effect := acknowledged[commitPart{link: link}], formatEffect(did, link.operations)
			switch {
			case whole != nil && isShared[link]:
				c.reportViolation(ruleDurable, "a delete shares the commit of another kind of write", whole)
			case whole != nil || len(link.operations) == 0:
			case !isShared[link] && unknownCounts[effect] > 0:
				c.Counts["commits of writes with an unknown outcome"]++
				unknownCounts[effect]--
			default:
				for _, operation := range link.operations {
					if effect := formatEffect(did, []Operation{operation}); acknowledged[commitPart{link, operation.Path}] == nil {
						unknownCounts[effect]--
						if unknownSharedCounts[effect]--; min(unknownCounts[effect], unknownSharedCounts[effect]) < 0 {
							c.reportViolation(ruleRefusal, "no request explains commit "+link.Rev+": "+effect, link.frame)
						}
					}
				}
			}
		}
	}
}

func (c *checker) checkAcknowledgedWrite(entry *Entry, link *commit) {
	c.Counts["acknowledged commits"]++
	before := c.repositories[entry.DID].chain[max(0, link.index-1)].records
	effective := slices.DeleteFunc(slices.Clone(entry.Operations), func(operation Operation) bool {
		return operation.CID == "" && before[operation.Path] == "" // A delete of an absent record.
	})
	committed := slices.DeleteFunc(slices.Clone(link.operations), func(operation Operation) bool {
		return mayShareCommit(entry) && operation.Path != entry.Operations[0].Path // checkWrites matches the others.
	})
	if actual := formatEffect(entry.DID, committed); actual != formatEffect(entry.DID, effective) || mayShareCommit(entry) && len(committed) == 0 {
		c.reportViolation(ruleDurable, "the commit has other operations than the request: "+actual, entry)
	}
	if entry.SwapCommit != "" && (link.Prev == nil || link.Prev.String() != entry.SwapCommit) {
		c.reportViolation(ruleHostLinearizable, "the commit does not extend swapCommit "+entry.SwapCommit, entry)
	}
	c.observe(register{ruleHostLinearizable, entry.Service, entry.DID}, observation{entry: entry, first: link.index, last: link.index, isWrite: true})
	log := c.identities[entry.DID]
	for _, later := range log[min(link.keyIndex+1, len(log)):] {
		if later.signingKey != log[link.keyIndex].signingKey && later.firstSeenAtTime < entry.Start {
			c.reportViolation(ruleCurrentKey, "the directory had already published another key", later.export, entry)
			return
		}
	}
}

func (c *checker) checkHostReads() {
	finalReads := map[[2]string]*Entry{}
	postVersions := c.indexPostVersions()
	for _, entry := range c.entries[kindHostRead] {
		if entry.Final {
			finalReads[[2]string{entry.Node, entry.DID}] = entry
		}
		if entry.Status != http.StatusOK {
			if strings.Contains(string(entry.Body), "RepoNotFound") {
				c.reportViolation(ruleDurable, "the account's host does not know it", entry)
			}
			continue
		}
		first, last, exists := c.identifyVersions(entry, postVersions)
		if !exists {
			c.reportViolation(ruleHostLinearizable, "the response matches no commit of the chain", entry)
			continue
		}
		c.observe(register{ruleHostLinearizable, entry.Service, entry.DID}, observation{entry: entry, first: first, last: last})
		if entry.Final && int(last) != len(c.repositories[entry.DID].chain)-1 {
			c.reportViolation(ruleDurable, fmt.Sprintf("the final repository is at commit %d, before the head", last), entry)
		}
	}
	for _, entry := range finalReads {
		if entry.Status != http.StatusOK {
			c.reportViolation(ruleConvergence, "the member does not serve the repository", entry)
		}
	}
}

// indexPostVersions returns the first and last commit at which a repository had a set of posts.
func (c *checker) indexPostVersions() map[string][2]int64 {
	versions := map[string][2]int64{}
	for did, repository := range c.repositories {
		for _, link := range repository.chain {
			key := fmt.Sprint(did, selectCollection(link.records, postCollection))
			if known, exists := versions[key]; exists {
				versions[key] = [2]int64{known[0], link.index}
			} else {
				versions[key] = [2]int64{link.index, link.index}
			}
		}
	}
	return versions
}

func (c *checker) identifyVersions(entry *Entry, postVersions map[string][2]int64) (first, last int64, exists bool) {
	var link *commit
	switch body := decodeObject(entry.Body); entry.Method {
	case methodHostRecords:
		posts := map[string]string{}
		for _, record := range body.getList("records") {
			_, path := splitURI(record.getText("uri"))
			posts[path] = computeValueCID(record.getObject("value"))
		}
		versions, exists := postVersions[fmt.Sprint(entry.DID, posts)]
		return versions[0], versions[1], exists
	case methodLatestCommit:
		link = c.findCommit(entry.DID, body.getText("rev"))
		exists = link != nil && link.cid == body.getText("cid")
	default:
		if signed, records, err := decodeExport(entry.Body); err == nil {
			link = c.findCommit(entry.DID, signed.Rev)
			exists = link != nil && bytes.Equal(link.Sig, signed.Sig) && maps.Equal(link.records, records)
		}
	}
	if !exists {
		return 0, 0, false
	}
	return link.index, link.index, true
}

// decodeExport returns a CAR file's commit, and the CID of each record's bytes by path.
func decodeExport(content []byte) (*repo.Commit, map[string]string, error) {
	signed, loaded, err := repo.LoadRepoFromCAR(context.Background(), bytes.NewReader(content))
	if err != nil {
		return nil, nil, err
	}
	records := map[string]string{}
	return signed, records, loaded.MST.Walk(func(path []byte, value cid.Cid) error {
		block, err := loaded.RecordStore.Get(context.Background(), value)
		if err == nil {
			records[string(path)] = computeCID(block.RawData())
		}
		return err
	})
}

func selectCollection(records map[string]string, collection string) map[string]string {
	selected := maps.Clone(records)
	maps.DeleteFunc(selected, func(path, _ string) bool { return !strings.HasPrefix(path, collection+"/") })
	return selected
}

func splitURI(uri string) (did, path string) {
	did, path, _ = strings.Cut(strings.TrimPrefix(uri, "at://"), "/")
	return did, path
}
