package simulation

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/checker"
	"mumble.social/mumble/internal/testing/checker/independent"
	"mumble.social/mumble/internal/testing/history"
)

const (
	postCollection = "app.bsky.feed.post"
	profilePath    = "app.bsky.actor.profile/self"
)

// postReference is a com.atproto.repo.strongRef.
type postReference struct {
	URI string `json:"uri"`
	CID string `json:"cid"`
}

func (w *world) newCreation(collection string, record object) history.Operation {
	w.valueCount++
	record["$type"], record["createdAt"] = collection, time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
	key := syntax.NewTID(time.Now().UnixMicro(), uint(w.valueCount%1024))
	return history.Operation{Action: "create", Path: collection + "/" + key.String(), Record: encodeJSON(record)}
}

func (w *world) newPost() history.Operation {
	return w.newCreation(postCollection, object{"text": w.newValue("post ")})
}

func (w *world) drawOperation(a *account) history.Operation {
	switch choice := w.random.IntN(10); {
	case choice < 2 && len(a.paths) > 0:
		index := w.random.IntN(len(a.paths))
		path := a.paths[index]
		a.paths = slices.Delete(a.paths, index, index+1)
		return history.Operation{Action: "delete", Path: path}
	case choice < 4 && len(w.posts) > 0:
		return w.newCreation(drawElement(w, "app.bsky.feed.like", "app.bsky.feed.repost"), object{"subject": drawElement(w, w.posts...)})
	case choice == 4:
		if subject := drawElement(w, w.accounts...); subject != a {
			return w.newCreation("app.bsky.graph.follow", object{"subject": subject.did})
		}
	}
	return w.newPost()
}

// writeRecords makes one commit, and often reads it back.
func (w *world) writeRecords(a *account) {
	operations := []history.Operation{w.drawOperation(a)}
	if w.drawChance(25) {
		operations = append(operations, w.drawOperation(a))
	}
	if w.drawChance(15) {
		profile := history.Operation{Action: "create", Path: profilePath, Record: encodeJSON(object{"$type": "app.bsky.actor.profile", "displayName": w.newValue("name ")})}
		if a.hasProfile {
			profile.Action = "update"
		}
		operations, a.hasProfile = append(operations, profile), true
	}
	if write, _ := w.commit(a, operations...); write.Outcome != history.Acknowledged {
		return
	}
	for _, operation := range operations {
		if operation.Action != "delete" && operation.Path != profilePath {
			a.paths = append(a.paths, operation.Path)
		}
		if operation.Action == "create" && strings.HasPrefix(operation.Path, postCollection) {
			link, _ := independent.HashRecord(operation.Record) // The host has accepted it.
			w.posts = append(w.posts, postReference{"at://" + a.did + "/" + operation.Path, link})
		}
	}
	if w.drawChance(30) {
		w.readRecord(a, operations[0].Path)
	}
}

func (w *world) newCommit(a *account, operations ...history.Operation) request {
	var writes []object
	for _, operation := range operations {
		collection, key, _ := strings.Cut(operation.Path, "/")
		entry := object{"$type": "com.atproto.repo.applyWrites#" + operation.Action, "collection": collection, "rkey": key}
		if operation.Record != nil {
			entry["value"] = operation.Record
		}
		writes, a.writtenPaths = append(writes, entry), append(a.writtenPaths, operation.Path)
	}
	return w.newProcedure(a.host, "com.atproto.repo.applyWrites", object{"repo": a.did, "writes": writes})
}

func (w *world) commit(a *account, operations ...history.Operation) (*history.Write, *response) {
	r := w.sendAs(a, w.newCommit(a, operations...))
	w.checkAvailability(a, r)
	return w.recordCommit(a, operations, r), r
}

func (w *world) recordCommit(a *account, operations []history.Operation, r *response) *history.Write {
	write := &history.Write{Interval: r.Interval, DID: a.did, Node: r.node.name, Operations: operations, Outcome: r.getOutcome(), Error: r.failure.Error}
	var output struct {
		Commit struct {
			CID, Rev string
			Block    struct {
				Bytes string `json:"$bytes"`
			}
		}
	}
	if r.decode(&output) == nil && output.Commit.Rev != "" {
		block, _ := base64.RawStdEncoding.DecodeString(output.Commit.Block.Bytes) // The checker verifies it.
		write.Receipt, a.rev = &history.Receipt{CID: output.Commit.CID, Rev: output.Commit.Rev, Block: block}, output.Commit.Rev
		w.commits = append(w.commits, acknowledgedCommit{write, r.node.service, r.responseHeaders.Get(netclient.LeaderHeader)})
	}
	w.count("commits " + string(write.Outcome))
	w.record(history.Event{Write: write})
	return write
}

func (w *world) readWrittenRecord(a *account) {
	if len(a.writtenPaths) > 0 {
		w.readRecord(a, drawElement(w, a.writtenPaths...))
	}
}

func (w *world) readRecord(a *account, path string) {
	collection, key, _ := strings.Cut(path, "/")
	host := a.host
	if r := w.send(w.newQuery(host, "com.atproto.repo.getRecord", "repo", a.did, "collection", collection, "rkey", key)); a.host == host {
		w.record(history.Event{HostRead: r.toRead("")})
	}
}

func (w *world) readView(s *service) {
	a, post := drawElement(w, w.accounts...), drawElement(w, w.posts...)
	limit := drawElement(w, "3", "20")
	query := drawElement(w,
		[]string{"app.bsky.feed.getAuthorFeed", "actor", a.did, "limit", limit},
		[]string{"app.bsky.feed.getTimeline", "limit", limit},
		[]string{"app.bsky.actor.getProfile", "actor", a.did},
		[]string{"app.bsky.feed.getPosts", "uris", post.URI},
		[]string{"app.bsky.feed.getLikes", "uri", post.URI},
		[]string{"app.bsky.graph.getFollows", "actor", a.did},
		[]string{"app.bsky.graph.getFollowers", "actor", a.did},
		[]string{"social.mumble.view.getRepoStatus", "did", a.did},
		[]string{"social.mumble.view.listRecords", "did", a.did},
	)
	r, viewer := w.newQuery(s, query[0], query[1:]...), ""
	if query[0] == "app.bsky.feed.getTimeline" {
		var output struct{ Token string }
		if w.sendAs(a, w.newQuery(a.host, "com.atproto.server.getServiceAuth", "aud", netclient.WebDID(s.url), "lxm", query[0])).decode(&output) != nil {
			return
		}
		r.token, viewer = output.Token, a.did
	}
	if a.rev != "" && w.drawChance(40) {
		r.headers = map[string]string{"Mumble-Min-Rev": a.did + "=" + a.rev}
	}
	w.record(history.Event{ViewRead: w.send(r).toRead(viewer)})
}

// probeFreshness measures how long a post of each account takes to reach the views, while there is no fault.
func (w *world) probeFreshness() bool {
	window := &history.Window{Start: history.Now()}
	for _, a := range w.accounts {
		probe := &history.Visibility{DID: a.did, Category: "post", Scheduled: history.Now(), Visible: map[string]history.Time{}}
		post := w.newPost()
		if write, r := w.commit(a, post); write.Receipt == nil {
			w.reportViolation("liveness", "a write failed without a fault: %s", r)
			return false
		}
		link, _ := independent.HashRecord(post.Record) // The host has accepted it.
		w.posts, probe.Rev = append(w.posts, postReference{"at://" + a.did + "/" + post.Path, link}), a.rev
		for _, s := range w.views {
			isVisible := w.waitUntil(fmt.Sprintf("%s shows the first post of %s", s.name, a.name), func() error {
				r := w.newQuery(s, "app.bsky.feed.getAuthorFeed", "actor", a.did)
				r.headers = map[string]string{"Mumble-Min-Rev": a.did + "=" + a.rev}
				return w.send(r).decode(nil)
			})
			if !isVisible {
				return false
			}
			probe.Visible[s.name] = history.Now()
		}
		w.record(history.Event{Visibility: probe})
	}
	window.End = history.TimeOf(time.Now().Add(checker.DefaultFreshnessBound)) // No probe is still in progress.
	w.record(history.Event{HealthyWindow: window})
	w.isBackfilled = true
	return true
}
