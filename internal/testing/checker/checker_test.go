package checker_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/testing/checker"
	"mumble.social/mumble/internal/testing/checker/independent"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// options has a bound that a loaded test machine meets, so that only a planted delay exceeds it.
var options = checker.Options{FreshnessBound: 2 * time.Minute}

// recordHistory runs a workload on a real network, and returns its events as JSON.
func recordHistory(t *testing.T, workloadPath string) (lines [][]byte) {
	definition, err := workload.ReadFile(workloadPath)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "history")
	config := loadgen.Config{Workload: definition, Binary: clustertest.BuildBinary(t), HistoryPath: path, Progress: t.Output()}
	if _, err := loadgen.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	for event, err := range history.ReadFiles(path) {
		if err != nil {
			t.Fatal(err)
		}
		line, _ := json.Marshal(event)
		lines = append(lines, line)
	}
	healthy, _ := json.Marshal(history.Event{HealthyWindow: &history.Window{End: history.TimeOf(time.Now().Add(time.Hour))}})
	return append(lines, healthy)
}

func checkWithBug(t *testing.T, lines [][]byte, plantBug func(*recording)) checker.Report {
	r := &recording{t: t, events: make([]history.Event, len(lines))}
	for index, line := range lines {
		if err := json.Unmarshal(line, &r.events[index]); err != nil {
			t.Fatal(err)
		}
	}
	plantBug(r)
	path := filepath.Join(t.TempDir(), "history")
	writer, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range r.events {
		writer.Record(event)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	report, err := checker.Check(t.Context(), options, path)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCheckerAcceptsARealHistoryAndCatchesEachPlantedBug(t *testing.T) {
	t.Parallel()
	lines := recordHistory(t, "../../../workloads/quick.yaml")
	report := checkWithBug(t, lines, func(*recording) {})
	if c := report.Checked; len(report.Violations) > 0 || min(c.Writes, c.SignedRoots, c.HostReads, c.ViewReads, c.Records, c.FinalListings, c.Probes) == 0 {
		report.WriteText(t.Output())
		t.Fatal("expected no violation, and every kind of event to be checked")
	}
	if report := checkWithBug(t, lines, func(r *recording) { r.showPostOfFormerHost(signedRecord) }); len(report.Violations) > 0 {
		report.WriteText(t.Output())
		t.Error("expected no violation for a signed post whose path a forgery reuses")
	}
	expectViolations(t, lines, slices.Concat(plantedBugs, plantedOmissions))
}

func expectViolations(t *testing.T, lines [][]byte, bugs []plantedBug) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			report := checkWithBug(t, lines, bug.plant)
			var text bytes.Buffer
			report.WriteText(&text)
			index := slices.IndexFunc(report.Violations, func(v checker.Violation) bool { return v.Promise+" "+v.Name == bug.expectedRule })
			if index < 0 {
				t.Fatalf("expected a violation of %q, but the report is:\n%s", bug.expectedRule, &text)
			}
			if eventCount := len(report.Violations[index].Evidence); eventCount > 3 {
				t.Errorf("the counterexample has %d events, expected at most 3:\n%s", eventCount, &text)
			}
		})
	}
}

// recording is a copy of a history, into which a test plants one bug.
type recording struct {
	t      *testing.T
	events []history.Event
}

// find returns the last event for which matches is true.
func (r *recording) find(matches func(history.Event) bool) history.Event {
	for _, event := range slices.Backward(r.events) {
		if matches(event) {
			return event
		}
	}
	r.t.Fatal("the history has no event in which this bug can be planted")
	return history.Event{}
}

func (r *recording) findLastWrite(did string) *history.Write {
	var last *history.Write
	for _, event := range r.events {
		if write := event.Write; write != nil && write.DID == did && write.Receipt != nil && (last == nil || write.Receipt.Rev > last.Receipt.Rev) {
			last = write
		}
	}
	return last
}

// feedRead is a recorded page of a feed.
type feedRead struct {
	*history.Read
	Feed   []map[string]any `json:"feed"`
	Cursor string           `json:"cursor,omitempty"`
}

// editAuthorFeed edits a first page that starts with three posts, of an author who also wrote during the run.
func (r *recording) editAuthorFeed(edit func(page *feedRead, post map[string]any, did string)) {
	var page feedRead
	getPost := func() map[string]any { return page.Feed[1]["post"].(map[string]any) }
	r.find(func(event history.Event) bool {
		page = feedRead{Read: event.ViewRead}
		if page.Read == nil || !strings.Contains(page.URI, "getAuthorFeed") || strings.Contains(page.URI, "cursor=") || strings.Contains(page.URI, "filter=") {
			return false
		}
		var body feedRead
		_ = json.Unmarshal(page.Body, &body)
		page.Feed, page.Cursor = body.Feed, body.Cursor
		return len(page.Feed) >= 3 && !slices.ContainsFunc(page.Feed[:3], func(item map[string]any) bool { return item["reason"] != nil }) &&
			!r.hasDeletion(getPath(getPost()))
	})
	edit(&page, getPost(), getPost()["author"].(map[string]any)["did"].(string))
	page.Body, _ = json.Marshal(map[string]any{"feed": page.Feed, "cursor": page.Cursor})
}

func (r *recording) hasDeletion(path string) bool {
	return slices.ContainsFunc(r.events, func(event history.Event) bool {
		return event.Write != nil && slices.ContainsFunc(event.Write.Operations, func(operation history.Operation) bool {
			return operation.Action == "delete" && operation.Path == path
		})
	})
}

const signedRecord, forgedRecord = `{"text":"signed"}`, `{"text":"forged"}`

// showPostOfFormerHost makes a response show record at a path that has signedRecord from before a migration, and
// forgedRecord from a relay.
func (r *recording) showPostOfFormerHost(record string) {
	r.editAuthorFeed(func(page *feedRead, post map[string]any, did string) {
		link, err := independent.HashRecord([]byte(record))
		if err != nil {
			r.t.Fatal(err)
		}
		shown := map[string]any{"uri": fmt.Sprint(post["uri"], "x"), "cid": link, "repoRev": newestRevision, "author": map[string]any{"did": did}, "record": json.RawMessage(record)}
		for kind, content := range map[string]string{"staleCommit": signedRecord, "forgedCommit": forgedRecord} {
			r.events = append(r.events, history.Event{Issued: &history.Issued{
				Time: page.Sent - 1, DID: did, Kind: kind, Commit: &history.Receipt{Rev: newestRevision},
				Operations: []history.Operation{{Action: "create", Path: getPath(shown), Record: []byte(content)}},
			}})
		}
		body, _ := json.Marshal(map[string]any{"posts": []any{shown}})
		r.events = append(r.events, history.Event{ViewRead: &history.Read{
			Interval: page.Interval, Node: page.Node, Status: 200, URI: fmt.Sprint("/xrpc/app.bsky.feed.getPosts?uris=", shown["uri"]), Body: body,
		}})
	})
}

func getPath(post map[string]any) string {
	return strings.SplitN(post["uri"].(string), "/", 4)[3]
}

const (
	oldestRevision = "2222222222223"
	newestRevision = "bzzzzzzzzzzzz"
)

type plantedBug struct {
	name, expectedRule string
	plant              func(*recording)
}

var plantedBugs = []plantedBug{
	{"a host returns a forged value", "P2 data that the account never signed", func(r *recording) {
		r.editResponses("getRecord", func(_ *history.Read, body map[string]any) { body["value"].(map[string]any)["text"] = "forged" })
	}},
	{"a view shows a forged display name", "P3 response differs from its revision", func(r *recording) {
		r.editResponses("getProfile", func(_ *history.Read, body map[string]any) { body["displayName"] = "forged" })
	}},
	{"a host loses an acknowledged record", "P1 export differs from the writes", func(r *recording) {
		write := r.find(func(e history.Event) bool { return e.Write != nil && e.Write.Receipt != nil }).Write
		write.Operations = append(write.Operations, history.Operation{Action: "create", Path: "test.lost/1", Record: []byte(`{"$type":"test.lost"}`)})
	}},
	{"a refused write takes effect", "P1 export differs from the writes", func(r *recording) {
		r.find(func(e history.Event) bool {
			return e.Write != nil && len(e.Write.Operations) > 20 && e.Write.Operations[0].Action == "create"
		}).Write.Outcome = history.Failed
	}},
	{"a host signs other records", "P1 signed root differs from the writes", func(r *recording) {
		r.find(func(e history.Event) bool { return e.Write != nil && e.Write.Operations[0].Action == "create" }).
			Write.Operations[0].Record = []byte(`{"$type":"test.other"}`)
	}},
	{"a receipt is not the signed commit", "P1 invalid receipt", func(r *recording) {
		r.find(func(e history.Event) bool { return e.Write != nil && e.Write.Receipt != nil }).Write.Receipt.Block[20] ^= 1
	}},
	{"a host forks a repository", "P1 broken commit chain", func(r *recording) {
		fork := *r.find(func(e history.Event) bool { return e.Write != nil && e.Write.Receipt != nil }).Write
		r.events = append(r.events, history.Event{Write: &fork})
	}},
	{"a host read misses an acknowledged write", "P1 stale host read", func(r *recording) {
		for _, event := range r.events {
			if read := event.HostRead; read != nil && read.Status == 200 {
				read.Status, read.Body = 400, []byte(`{"error":"RecordNotFound"}`)
			}
		}
	}},
	{"a view alters a post", "P2 data that the account never signed", func(r *recording) {
		r.editAuthorFeed(func(_ *feedRead, post map[string]any, _ string) { post["record"].(map[string]any)["text"] = "altered" })
	}},
	{"a view invents a post", "P2 data that the account never signed", func(r *recording) {
		r.editAuthorFeed(func(_ *feedRead, post map[string]any, _ string) { post["uri"] = fmt.Sprint(post["uri"], "x") })
	}},
	{"a view shows a former host's later commit", "P2 forged or superseded commit shown", func(r *recording) {
		r.editAuthorFeed(func(page *feedRead, post map[string]any, did string) {
			post["uri"] = fmt.Sprint(post["uri"], "x")
			migration := &history.DirectoryOperation{DID: did, Purpose: "migrate", Outcome: history.Acknowledged, Interval: history.Interval{Received: page.Sent - 2}}
			r.events = append(r.events, history.Event{DirectoryOperation: migration}, history.Event{Issued: &history.Issued{
				Time: page.Sent - 1, DID: did, Kind: "staleCommit", Commit: &history.Receipt{Rev: newestRevision},
				Operations: []history.Operation{{Action: "create", Path: getPath(post)}},
			}})
		})
	}},
	{"a view shows a forgery of a former host's earlier post", "P2 forged or superseded commit shown", func(r *recording) {
		r.showPostOfFormerHost(forgedRecord)
	}},
	{"a view mixes two revisions", "P3 two revisions in one response", func(r *recording) {
		r.editAuthorFeed(func(_ *feedRead, post map[string]any, _ string) { post["repoRev"] = oldestRevision })
	}},
	{"a view misses a delete", "P3 response differs from its revision", func(r *recording) {
		r.editAuthorFeed(func(_ *feedRead, post map[string]any, did string) {
			write := r.find(func(e history.Event) bool {
				return e.Write != nil && e.Write.DID == did && e.Write.Receipt != nil && e.Write.Receipt.Rev == post["repoRev"]
			}).Write
			write.Operations = append(write.Operations, history.Operation{Action: "delete", Path: getPath(post)})
		})
	}},
	{"a view skips a feed item", "P3 feed skips or repeats an item", func(r *recording) {
		r.editAuthorFeed(func(page *feedRead, _ map[string]any, _ string) { page.Feed = page.Feed[1:] })
	}},
	{"a view repeats a feed item", "P3 feed skips or repeats an item", func(r *recording) {
		r.editAuthorFeed(func(page *feedRead, _ map[string]any, _ string) {
			page.Feed = append(page.Feed, page.Feed[len(page.Feed)-1])
		})
	}},
	{"a view miscounts posts", "P3 response differs from its revision", func(r *recording) {
		read := r.find(func(e history.Event) bool {
			return e.ViewRead != nil && bytes.Contains(e.ViewRead.Body, []byte(`"postsCount":`))
		}).ViewRead
		read.Body = bytes.Replace(read.Body, []byte(`"postsCount":`), []byte(`"postsCount":10`), 1)
	}},
	{"a view restarts at an older revision", "P3 revision decreased", func(r *recording) {
		r.editAuthorFeed(func(page *feedRead, _ map[string]any, did string) {
			r.events = append(r.events, history.Event{ViewRead: &history.Read{
				Interval: history.Interval{Sent: page.Received + 1, Received: page.Received + 2}, Node: page.Node, Status: 200,
				URI: "/xrpc/social.mumble.view.getRepoStatus?did=" + did, Body: []byte(`{"rev":"` + oldestRevision + `"}`),
			}})
		})
	}},
	{"a view drops a record", "P3 response differs from its revision", func(r *recording) {
		listing := r.find(func(e history.Event) bool { return e.FinalListing != nil && len(e.FinalListing.Records) > 0 }).FinalListing
		listing.Records = listing.Records[1:]
	}},
	{"a view ignores a minimum revision", "P4 minimum revision not honored", func(r *recording) {
		r.editAuthorFeed(func(page *feedRead, _ map[string]any, did string) {
			page.RequestHeaders = map[string]string{"Mumble-Min-Rev": did + "=" + newestRevision}
		})
	}},
	{"a view is slow", "P4 freshness bound exceeded", func(r *recording) {
		for _, event := range r.events {
			if probe := event.Visibility; probe != nil && probe.Visible != nil {
				probe.Visible["view-1"] += history.Time(options.FreshnessBound.Microseconds())
			}
		}
	}},
	{"a view never finds a lost final commit", "P5 view did not converge", func(r *recording) {
		listing := r.find(func(e history.Event) bool { return e.FinalListing != nil && r.findLastWrite(e.FinalListing.DID) != nil }).FinalListing
		listing.Status = bytes.Replace(listing.Status, []byte(listing.Rev), []byte(oldestRevision), 1)
	}},
	{"a view fetches an undamaged repository", "P5 undamaged repository fetched", func(r *recording) {
		did := r.find(func(e history.Event) bool { return e.Account != nil }).Account.DID
		r.events = append(r.events, history.Event{Fetch: &history.Fetch{Method: "com.atproto.sync.getRepo", DIDs: []string{did}}})
	}},
	{"a scheduled fault does not happen", "history unconfirmed fault", func(r *recording) {
		r.events = append(r.events, history.Event{Fault: &history.Fault{Kind: "kill", Target: "relay-0"}})
	}},
}
