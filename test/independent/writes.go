package independent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

// Collections, each with a fixed set of keys, so that one page holds any list.
const (
	postCollection    = "app.bsky.feed.post"
	likeCollection    = "app.bsky.feed.like"
	repostCollection  = "app.bsky.feed.repost"
	blockCollection   = "app.bsky.graph.block"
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

// newOperation returns a record that no other request has, with the given further fields.
func (r *Recorder) newOperation(path string, fields object) Operation {
	collection, _, _ := strings.Cut(path, "/")
	record := map[string]any{"$type": collection, "createdAt": time.Now().UTC().Format(time.RFC3339), "marker": r.newMarker()}
	maps.Copy(record, fields)
	return Operation{Path: path, CID: computeValueCID(record), Record: record}
}

func (r *Recorder) newMarker() string { return fmt.Sprint("marker ", r.markers.Add(1)) }

// buildOperation returns a record that refers to a random account.
func (r *Recorder) buildOperation(random *rand.Rand, path string) Operation {
	other, fields := r.chooseAccount(random).did, object{}
	reference := map[string]any{"uri": formatPostURI(other, 0), "cid": computeCID(nil)}
	switch collection, _, _ := strings.Cut(path, "/"); collection {
	case postCollection:
		fields["text"] = r.newMarker()
		if variant := random.IntN(4); variant == 0 && path != formatPath(postCollection, 0) {
			fields["reply"] = map[string]any{"root": reference, "parent": reference}
		} else if variant == 1 {
			fields["embed"] = map[string]any{"$type": "app.bsky.embed.record", "record": reference}
		}
	case likeCollection, repostCollection:
		fields["subject"] = reference
	case followCollection, blockCollection:
		fields["subject"] = other
	case profileCollection:
		fields["displayName"] = r.newMarker()
	}
	return r.newOperation(path, fields)
}

func describeOperation(operation Operation, recordField string) object {
	collection, key, _ := strings.Cut(operation.Path, "/")
	description := object{"collection": collection, "rkey": key}
	if operation.Record != nil {
		description[recordField] = operation.Record
	}
	return description
}

// describeBatch returns the entry and the input of an applyWrites in which all operations have one action.
func describeBatch(action string, operations []Operation) (*Entry, object) {
	entry := &Entry{Method: "com.atproto.repo.applyWrites", Operations: operations}
	var writes []object
	for _, operation := range operations {
		write := describeOperation(operation, "value")
		write["$type"] = entry.Method + "#" + action
		writes = append(writes, write)
	}
	return entry, object{"writes": writes}
}

func describeSingleWrite(method string, operation Operation) (*Entry, object) {
	return &Entry{Method: "com.atproto.repo." + method, Operations: []Operation{operation}}, describeOperation(operation, "record")
}

// buildBatch creates, updates or deletes all batch keys in one commit.
func (r *Recorder) buildBatch(random *rand.Rand) (*Entry, object) {
	action := choose(random, []string{"create", "create", "update", "delete"})
	var operations []Operation
	for _, collection := range []string{postCollection, likeCollection, followCollection} {
		for keyIndex := range batchKeyCount {
			operation := Operation{Path: formatPath(collection, singleKeyCount+keyIndex)}
			if action != "delete" {
				operation = r.buildOperation(random, operation.Path)
			}
			operations = append(operations, operation)
		}
	}
	return describeBatch(action, operations)
}

func (r *Recorder) buildSingleWrite(random *rand.Rand) (*Entry, object) {
	collection := choose(random, []string{postCollection, postCollection, likeCollection, followCollection, repostCollection})
	operation := Operation{Path: formatPath(collection, random.IntN(singleKeyCount))}
	if random.IntN(6) == 0 {
		operation.Path = choose(random, []string{profilePath, formatPath(blockCollection, 0)})
	}
	method := choose(random, []string{"createRecord", "putRecord", "putRecord", "putRecord", "deleteRecord"})
	if method != "deleteRecord" {
		operation = r.buildOperation(random, operation.Path)
	}
	return describeSingleWrite(method, operation)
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
	if random.IntN(8) == 0 && state.commit != "" {
		entry.SwapCommit, input["swapCommit"] = state.commit, state.commit
	}
	return entry, r.submitWrite(choose(random, r.selectMembers(cluster.RoleHost, state.host.Service)), account, entry, input)
}

// submitWrite returns the revision if the write made a commit.
func (r *Recorder) submitWrite(member cluster.Node, account *account, entry *Entry, input object) string {
	entry.Kind, entry.DID, input["repo"] = kindWrite, account.did, account.did
	r.callMethod(member, entry, account.getState().token, input)
	commit := decodeObject(entry.Body).getObject("commit")
	rev := commit.getText("rev")
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if rev > account.state.rev {
		account.state.rev, account.state.commit = rev, commit.getText("cid")
	}
	return rev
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
