package independent

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/cluster"
)

// Collections, each with a fixed set of keys, so that one page holds any list.
const (
	postCollection    = "app.bsky.feed.post"
	likeCollection    = "app.bsky.feed.like"
	followCollection  = "app.bsky.graph.follow"
	profileCollection = "app.bsky.actor.profile"
	profilePath       = profileCollection + "/self"

	singleKeyCount = 3 // Keys below it are written one at a time.
	batchKeyCount  = 2 // The following keys are always written together.
	probeOneIn     = 20
)

func formatPath(collection string, keyIndex int) string {
	return fmt.Sprintf("%s/3l2222222222%c", collection, 'a'+keyIndex)
}

func formatPostURI(did string, keyIndex int) string {
	return "at://" + did + "/" + formatPath(postCollection, keyIndex)
}

// chooseAccount favors the first accounts, so that several writers share a repository.
func (r *Recorder) chooseAccount(random *rand.Rand) *account {
	if random.IntN(4) == 0 {
		return r.accounts[random.IntN(2)]
	}
	return choose(random, r.accounts)
}

// buildOperation returns a record that no other request has.
func (r *Recorder) buildOperation(random *rand.Rand, path string) Operation {
	collection, _, _ := strings.Cut(path, "/")
	marker := fmt.Sprint("marker ", r.markers.Add(1))
	record := map[string]any{"$type": collection, "createdAt": time.Now().UTC().Format(time.RFC3339), "marker": marker}
	other := r.chooseAccount(random).did
	reference := map[string]any{"uri": formatPostURI(other, 0), "cid": computeCID(nil)}
	switch collection {
	case postCollection:
		record["text"] = marker
		if variant := random.IntN(4); variant == 0 && path != formatPath(postCollection, 0) {
			record["reply"] = map[string]any{"root": reference, "parent": reference}
		} else if variant == 1 {
			record["embed"] = map[string]any{"$type": "app.bsky.embed.record", "record": reference}
		}
	case likeCollection:
		record["subject"] = reference
	case followCollection:
		record["subject"] = other
	case profileCollection:
		record["displayName"] = marker
	}
	return Operation{Path: path, CID: computeValueCID(record), Record: record}
}

func describeOperation(operation Operation, recordField string) object {
	collection, key, _ := strings.Cut(operation.Path, "/")
	description := object{"collection": collection, "rkey": key}
	if operation.Record != nil {
		description[recordField] = operation.Record
	}
	return description
}

// buildBatch creates, updates or deletes all batch keys in one commit.
func (r *Recorder) buildBatch(random *rand.Rand) (*Entry, object) {
	entry, action := &Entry{Method: "com.atproto.repo.applyWrites"}, choose(random, []string{"create", "create", "update", "delete"})
	var writes []object
	for _, collection := range []string{postCollection, likeCollection, followCollection} {
		for keyIndex := range batchKeyCount {
			operation := Operation{Path: formatPath(collection, singleKeyCount+keyIndex)}
			if action != "delete" {
				operation = r.buildOperation(random, operation.Path)
			}
			write := describeOperation(operation, "value")
			write["$type"] = entry.Method + "#" + action
			entry.Operations, writes = append(entry.Operations, operation), append(writes, write)
		}
	}
	return entry, object{"writes": writes}
}

func (r *Recorder) buildSingleWrite(random *rand.Rand) (*Entry, object) {
	collection := choose(random, []string{postCollection, postCollection, likeCollection, followCollection})
	operation := Operation{Path: formatPath(collection, random.IntN(singleKeyCount))}
	if random.IntN(12) == 0 {
		operation.Path = profilePath
	}
	method := choose(random, []string{"createRecord", "putRecord", "putRecord", "putRecord", "deleteRecord"})
	if method != "deleteRecord" {
		operation = r.buildOperation(random, operation.Path)
	}
	return &Entry{Method: "com.atproto.repo." + method, Operations: []Operation{operation}}, describeOperation(operation, "record")
}

func (r *Recorder) sendWrite(random *rand.Rand) {
	entry, rev := r.writeToAccount(random, r.chooseAccount(random))
	if rev != "" && random.IntN(probeOneIn) == 0 {
		for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
			r.probes.Go(func() { r.probeFreshness(view, entry, rev) })
		}
	}
}

// writeToAccount returns the exchange, and the revision if the write made a commit.
func (r *Recorder) writeToAccount(random *rand.Rand, account *account) (*Entry, string) {
	state := account.getState()
	entry, input := choose(random, []func(*rand.Rand) (*Entry, object){r.buildSingleWrite, r.buildSingleWrite, r.buildBatch})(random)
	entry.Kind, entry.DID, input["repo"] = kindWrite, account.did, account.did
	if random.IntN(8) == 0 && state.commit != "" {
		entry.SwapCommit, input["swapCommit"] = state.commit, state.commit
	}
	r.callMethod(choose(random, r.selectMembers(cluster.RoleHost, state.host.Service)), entry, state.token, input)
	commit := decodeObject(entry.Body).getObject("commit")
	rev := commit.getText("rev")
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if rev > account.state.rev {
		account.state.rev, account.state.commit = rev, commit.getText("cid")
	}
	return entry, rev
}

func (r *Recorder) probeFreshness(view cluster.Node, write *Entry, rev string) {
	probe := &Entry{Kind: kindProbe, Node: view.Name, Service: write.Service, DID: write.DID, Start: write.Start}
	retryUntil(r.getDeadline(), func() bool {
		read := buildViewRead(methodRepoStatus, write.DID)
		read.MinRevs = map[string]string{write.DID: rev}
		if probe.Status = r.callMethod(view, read, "", nil).Status; probe.Status != http.StatusOK {
			time.Sleep(min(time.Second, time.Duration(r.getTime()-write.End)/10))
		}
		return probe.Status == http.StatusOK
	})
	probe.End = r.getTime()
	r.addEntry(probe)
}
