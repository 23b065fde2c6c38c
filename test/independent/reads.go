package independent

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

const (
	methodLatestCommit = "com.atproto.sync.getLatestCommit"
	methodGetRepo      = "com.atproto.sync.getRepo"
	methodHostRecords  = "com.atproto.repo.listRecords"

	methodRepoStatus = "social.mumble.view.getRepoStatus"
	methodRecords    = "social.mumble.view.listRecords"
	methodAuthorFeed = "app.bsky.feed.getAuthorFeed"
	methodTimeline   = "app.bsky.feed.getTimeline"
	methodPosts      = "app.bsky.feed.getPosts"
	methodThread     = "app.bsky.feed.getPostThread"
	methodLikes      = "app.bsky.feed.getLikes"
	methodRepostedBy = "app.bsky.feed.getRepostedBy"
	methodBlocks     = "app.bsky.graph.getBlocks"
	methodProfile    = "app.bsky.actor.getProfile"
	methodFollows    = "app.bsky.graph.getFollows"
	methodFollowers  = "app.bsky.graph.getFollowers"
)

var viewMethods = []string{
	methodRepoStatus, methodRecords, methodAuthorFeed, methodTimeline, methodPosts,
	methodThread, methodLikes, methodProfile, methodFollows, methodFollowers, methodRepostedBy, methodBlocks,
}

func buildHostRead(method, did string) *Entry {
	query := url.Values{"did": {did}}
	if method == methodHostRecords {
		query = url.Values{"repo": {did}, "collection": {postCollection}}
	}
	return &Entry{Kind: kindHostRead, Method: method, DID: did, Query: query.Encode()}
}

func (r *Recorder) sendHostRead(random *rand.Rand) {
	account := r.chooseAccount(random)
	member := choose(random, r.selectMembers(cluster.RoleHost, account.getState().host.Service))
	method := choose(random, []string{methodLatestCommit, methodLatestCommit, methodHostRecords, methodHostRecords, methodGetRepo})
	r.callMethod(member, buildHostRead(method, account.did), "", nil)
}

func buildViewRead(method, did string) *Entry {
	query := url.Values{}
	switch method {
	case methodRepoStatus, methodRecords:
		query.Set("did", did)
	case methodPosts:
		for keyIndex := range singleKeyCount + batchKeyCount {
			query.Add("uris", formatPostURI(did, keyIndex))
		}
	case methodThread, methodLikes, methodRepostedBy:
		query.Set("uri", formatPostURI(did, 0))
	case methodTimeline, methodBlocks:
	default:
		query.Set("actor", did)
	}
	if method != methodRepoStatus && method != methodPosts && method != methodProfile {
		query.Set("limit", "100")
	}
	return &Entry{Kind: kindViewRead, Method: method, DID: did, Query: query.Encode()}
}

func (r *Recorder) sendViewRead(random *rand.Rand) {
	subject := r.chooseAccount(random)
	entry := buildViewRead(choose(random, viewMethods), subject.did)
	if random.IntN(2) == 0 {
		entry.MinRevs = map[string]string{}
		for _, required := range []*account{subject, r.chooseAccount(random)} {
			if rev := required.getState().rev; rev != "" {
				entry.MinRevs[required.did] = rev
			}
		}
	}
	r.readFromView(choose(random, r.config.Manifest.SelectRole(cluster.RoleView)), subject, entry)
}

func (r *Recorder) readFromView(view cluster.Node, viewer *account, entry *Entry) *Entry {
	if entry.Method != methodTimeline && entry.Method != methodBlocks {
		return r.callMethod(view, entry, "", nil)
	}
	return r.callMethod(view, entry, r.getServiceToken(viewer, view), nil)
}

// getServiceToken returns a recent token, so that timelines are also read while the viewer's host is down.
func (r *Recorder) getServiceToken(viewer *account, view cluster.Node) string {
	viewer.mutex.Lock()
	state, cached := viewer.state, viewer.serviceTokens[view.DID]
	viewer.mutex.Unlock()
	if time.Now().Before(cached.refreshTime) {
		return cached.token
	}
	query := url.Values{"aud": {view.DID}}.Encode()
	for _, member := range r.selectMembers(cluster.RoleHost, state.host.Service) {
		entry := r.callMethod(member, &Entry{Kind: kindSession, Method: "com.atproto.server.getServiceAuth", Query: query}, state.token, nil)
		if entry.Status == http.StatusOK {
			cached = serviceToken{decodeObject(entry.Body).getText("token"), time.Now().Add(2 * time.Second)}
			viewer.mutex.Lock()
			viewer.serviceTokens[view.DID] = cached
			viewer.mutex.Unlock()
			break
		}
	}
	return cached.token
}

// waitForViews reports whether every query node reached each host's head, without a request for it, before the deadline.
func (r *Recorder) waitForViews(deadline time.Time) bool {
	isConverged := true
	for _, account := range slices.Concat(r.accounts, r.largeAccounts) {
		for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
			isConverged = retryUntil(deadline, func() bool {
				head := decodeObject(r.callMethod(account.getState().host, buildHostRead(methodLatestCommit, account.did), "", nil).Body)
				status := decodeObject(r.callMethod(view, buildViewRead(methodRepoStatus, account.did), "", nil).Body)
				return head.getText("cid") != "" && status.getText("commit") == head.getText("cid") && status["active"] == true
			}) && isConverged
		}
	}
	return isConverged
}

// readFinalState waits for the views and the streams, and then reads everything once more from every node.
func (r *Recorder) readFinalState() {
	deadline := r.getDeadline()
	views := r.config.Manifest.SelectRole(cluster.RoleView)
	r.waitForViews(deadline) // The reads below record any difference.
	r.waitForStreams(deadline)
	r.isFinal.Store(true)
	readUntilAnswered := func(read func() *Entry) {
		retryUntil(deadline, func() bool {
			entry := read()
			return entry.Status == http.StatusOK || strings.Contains(string(entry.Body), `"NotFound"`)
		})
	}
	for _, account := range slices.Concat(r.accounts, r.largeAccounts) {
		for _, member := range r.selectMembers(cluster.RoleHost, account.getState().host.Service) {
			readUntilAnswered(func() *Entry { return r.callMethod(member, buildHostRead(methodGetRepo, account.did), "", nil) })
		}
		for _, view := range views {
			methods := viewMethods
			if slices.Contains(r.largeAccounts, account) {
				methods = []string{methodRepoStatus, methodProfile}
				for _, method := range pagedMethods {
					readUntilAnswered(func() *Entry { return r.readAllPages(view, method, account, maxPageLength) })
				}
			}
			for _, method := range methods {
				readUntilAnswered(func() *Entry { return r.readFromView(view, account, buildViewRead(method, account.did)) })
			}
		}
	}
	for _, member := range r.config.Manifest.SelectRole(cluster.RoleDirectory) {
		for after, lineCount := int64(0), exportPageSize; lineCount == exportPageSize; {
			var entry *Entry
			readUntilAnswered(func() *Entry { entry = r.readExport(member, after); return entry })
			lines := decodeLines(entry.Body)
			if lineCount = len(lines); lineCount > 0 {
				after = lines[lineCount-1].getNumber("seq")
			}
		}
	}
}
