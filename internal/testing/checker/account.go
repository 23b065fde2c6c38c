package checker

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"mumble.social/mumble/internal/testing/checker/independent"
	"mumble.social/mumble/internal/testing/history"
)

// Collections whose content the checker interprets.
const (
	postCollection   = "app.bsky.feed.post"
	likeCollection   = "app.bsky.feed.like"
	repostCollection = "app.bsky.feed.repost"
	followCollection = "app.bsky.graph.follow"
	blockCollection  = "app.bsky.graph.block"
	profilePath      = "app.bsky.actor.profile/self"
)

// record is one value of a path. The zero record means that the path is absent.
type record struct {
	cid         string
	subject     string // The DID or post URI that a follow, block, like or repost names.
	createdAt   time.Time
	displayName string
}

// anyCID stands for a value that was written before the history began.
const anyCID = "?"

// version is the effect of one operation. Revisions are TIDs, which order as strings.
type version struct {
	record
	write *history.Write
	// certainFrom is the revision from which the operation has taken effect,
	// or "" if its outcome is unknown.
	certainFrom string
	// isUncertain means that it may also take effect at any revision above possibleAfter.
	isUncertain   bool
	possibleAfter string
}

type pathHistory struct {
	initial  record
	versions []version // Ordered by certainFrom.
}

type edge struct{ collection, subject string }

// account is the events of one sampled account, and the model built from them.
type account struct {
	did             string
	writes          []*history.Write
	identityChanges []*history.DirectoryOperation
	statusChanges   []*history.StatusChange
	issued          []*history.Issued
	auditLog        json.RawMessage
	finalExport     *history.FinalExport
	finalListings   []*history.FinalListing
	subscribers     []string // The names of those that must end with a current copy.

	finalHost     string
	statusPeriods []statusPeriod // Ordered by Sent.
	signingKeys   []string       // Of each identity epoch, oldest first.
	export        *independent.Export
	acknowledged  []*history.Write // Ordered by revision.
	floor         revisionFloor
	paths         map[string]*pathHistory
	byCollection  map[string][]string // Paths.
	byEdge        map[edge][]string   // Paths.
	// hasUnrecordedCommits means that revisions without a receipt are legitimate.
	hasUnrecordedCommits bool
	// orphaned holds the revisions that a former host signed while it was
	// still current. They may be shown until they are rolled back.
	orphaned map[string]bool
	// forbidden holds, by revision, path or record CID, what must never be shown.
	forbidden map[string]*history.Issued
}

// listValues returns the values that path may have at rev: exactly one unless
// a write's outcome is unknown.
func (a *account) listValues(path, rev string) []record {
	entry := a.paths[path]
	if entry == nil {
		return []record{{}}
	}
	values := []record{entry.initial}
	for _, v := range entry.versions {
		if v.certainFrom != "" && v.certainFrom <= rev {
			values[0] = v.record
		} else if v.isUncertain && rev > v.possibleAfter {
			values = append(values, v.record)
		}
	}
	return values
}

// listPaths returns, in order, every path of the model or of records.
func (a *account) listPaths(records map[string]string) []string {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(a.paths)), maps.Keys(records))
	slices.Sort(paths)
	return slices.Compact(paths)
}

// mayHold reports whether path may have the CID at rev. An empty CID means absence.
func (a *account) mayHold(path, rev, link string) bool {
	return slices.ContainsFunc(a.listValues(path, rev), func(value record) bool { return value.cid == link || value.cid == anyCID })
}

func (a *account) mustExist(path, rev string) bool { return !a.mayHold(path, rev, "") }

func (a *account) mayExist(path, rev string) bool {
	return slices.ContainsFunc(a.listValues(path, rev), func(value record) bool { return value.cid != "" })
}

// mayReferTo reports whether the repository may have such a follow, like or repost at rev.
func (a *account) mayReferTo(collection, subject, rev string) bool {
	return slices.ContainsFunc(slices.Concat(a.byEdge[edge{collection, subject}], a.byEdge[edge{collection, anyCID}]),
		func(path string) bool { return a.mayExist(path, rev) })
}

// findReference returns the path of such a record that certainly exists at rev, or "".
func (a *account) findReference(collection, subject, rev string) string {
	for _, path := range a.byEdge[edge{collection, subject}] {
		if a.mustExist(path, rev) {
			return path
		}
	}
	return ""
}

// findReceipt returns an acknowledged write that produced rev, or nil.
func (a *account) findReceipt(rev string) *history.Write {
	index, found := slices.BinarySearchFunc(a.acknowledged, rev, func(write *history.Write, rev string) int {
		return strings.Compare(write.Receipt.Rev, rev)
	})
	if !found {
		return nil
	}
	return a.acknowledged[index]
}

// describePath returns evidence: the writes that touch path, without their other operations.
func (a *account) describePath(path string) (evidence []any) {
	for _, write := range a.writes {
		if index := slices.IndexFunc(write.Operations, func(operation history.Operation) bool { return operation.Path == path }); index >= 0 {
			evidence = append(evidence, describeWrite(write, history.Operation{Action: write.Operations[index].Action, Path: path}))
		}
	}
	return evidence
}

func describeWrite(write *history.Write, operations ...history.Operation) history.Event {
	short := *write
	short.Operations = operations
	if write.Receipt != nil {
		short.Receipt = &history.Receipt{CID: write.Receipt.CID, Rev: write.Receipt.Rev}
	}
	return history.Event{Write: &short}
}

// observation is a revision that a request returned.
type observation struct {
	history.Interval
	Node string `json:"node"`
	Rev  string `json:"rev"`
}

// revisionFloor answers which revision had been observed by a given time. Its
// elements increase in both Received and Rev.
type revisionFloor []observation

func newRevisionFloor(observations []observation) (floor revisionFloor) {
	byReceipt := func(a, b observation) int { return cmp.Compare(a.Received, b.Received) }
	for _, next := range slices.SortedFunc(slices.Values(observations), byReceipt) {
		if len(floor) == 0 || next.Rev > floor[len(floor)-1].Rev {
			floor = append(floor, next)
		}
	}
	return floor
}

// findBefore returns the highest observation that had been received before instant.
func (f revisionFloor) findBefore(instant history.Time) observation {
	index := sort.Search(len(f), func(index int) bool { return f[index].Received >= instant })
	if index == 0 {
		return observation{}
	}
	return f[index-1]
}
