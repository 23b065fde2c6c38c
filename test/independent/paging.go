package independent

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"

	"mumble.social/mumble/internal/cli/cluster"
)

// The large accounts have lists of several pages. The first follows the others, and has the root
// of a thread to which every other post of theirs replies. No other account refers to them.
const (
	largeAccountCount = 4
	rangeCount        = 6 // Of keys. The first range is written one key at a time, and each other as a whole.
	keysPerRange      = 40
	minPageLength     = 15
	maxPageLength     = 100
)

var pagedMethods = []string{methodRecords, methodAuthorFeed, methodTimeline, methodThread}

func formatLargePath(rangeIndex, keyIndex int) string {
	return fmt.Sprintf("%s/3m22222222%c%c%c", postCollection, 'a'+rangeIndex, 'a'+keyIndex/26, 'a'+keyIndex%26)
}

func (r *Recorder) createLargeAccounts() (err error) {
	if r.largeAccounts, err = r.signUp(len(r.accounts), largeAccountCount); err != nil {
		return err
	}
	operations := []Operation{r.newOperation(formatPath(postCollection, 0), object{"text": "root"})}
	for index, followed := range r.largeAccounts[1:] {
		operations = append(operations, r.newOperation(formatPath(followCollection, index), object{"subject": followed.did}))
	}
	entry, input := describeBatch("create", operations)
	if r.submitWrite(r.largeAccounts[0].getState().host, r.largeAccounts[0], entry, input) == "" {
		return fmt.Errorf("cannot create the root of the thread: %d %s %s", entry.Status, entry.Error, entry.Body)
	}
	return nil
}

func (r *Recorder) sendLargeWrite(random *rand.Rand) {
	root := map[string]any{"uri": formatPostURI(r.largeAccounts[0].did, 0), "cid": computeCID(nil)}
	method, action := "putRecord", "create"
	if random.IntN(3) == 0 {
		method, action = "deleteRecord", "delete"
	}
	buildOperation := func(rangeIndex, keyIndex int) Operation {
		if action == "delete" {
			return Operation{Path: formatLargePath(rangeIndex, keyIndex)}
		}
		return r.newOperation(formatLargePath(rangeIndex, keyIndex), object{"text": "reply", "reply": map[string]any{"root": root, "parent": root}})
	}
	entry, input := describeSingleWrite(method, buildOperation(0, random.IntN(keysPerRange)))
	if random.IntN(3) == 0 {
		rangeIndex, operations := 1+random.IntN(rangeCount-1), make([]Operation, keysPerRange)
		for keyIndex := range operations {
			operations[keyIndex] = buildOperation(rangeIndex, keyIndex)
		}
		entry, input = describeBatch(action, operations)
	}
	writer := choose(random, r.largeAccounts)
	member := choose(random, r.selectMembers(cluster.RoleHost, writer.getState().host.Service))
	r.submitWrite(member, writer, entry, input)
	r.callMethod(member, buildHostRead(choose(random, []string{methodLatestCommit, methodGetRepo}), writer.did), "", nil)
}

func (r *Recorder) sendTraversal(random *rand.Rand) {
	view := choose(random, r.config.Manifest.SelectRole(cluster.RoleView))
	r.readAllPages(view, choose(random, pagedMethods), choose(random, r.largeAccounts), minPageLength+random.IntN(maxPageLength-minPageLength+1))
}

// readAllPages follows the cursors of one list on one query node, and returns the last response.
// It names every large account in Mumble-Min-Rev, so that each page reports all their revisions.
func (r *Recorder) readAllPages(view cluster.Node, method string, subject *account, pageLength int) *Entry {
	if method == methodTimeline || method == methodThread {
		subject = r.largeAccounts[0]
	}
	minRevs := map[string]string{}
	for _, large := range r.largeAccounts {
		if rev := large.getState().rev; rev != "" {
			minRevs[large.did] = rev
		}
	}
	query, _ := url.ParseQuery(buildViewRead(method, subject.did).Query) // It was encoded just now.
	query.Set("limit", fmt.Sprint(pageLength))
	for traversal := r.markers.Add(1); ; {
		page := &Entry{Kind: kindPage, Method: method, DID: subject.did, Query: query.Encode(), MinRevs: minRevs, Traversal: traversal}
		cursor := decodeObject(r.readFromView(view, subject, page).Body).getText("cursor")
		if page.Status != http.StatusOK || cursor == "" || cursor == query.Get("cursor") {
			return page
		}
		query.Set("cursor", cursor)
	}
}
