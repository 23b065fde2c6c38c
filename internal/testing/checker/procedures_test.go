package checker_test

import (
	"testing"

	"mumble.social/mumble/internal/testing/history"
)

func TestCheckerCatchesPlantedBugsOfProceduresAndSubscriptions(t *testing.T) {
	t.Parallel()
	lines := recordHistory(t, "testdata/procedures.yaml")
	report := checkWithBug(t, lines, func(r *recording) {
		r.mergeFirstCommits()
		r.appendChange(func(*history.Message) {})
		r.reportHiddenAroundReactivation(false)
	})
	if c := report.Checked; len(report.Violations) > 0 || min(c.MergedWrites, c.StatusChanges, c.IdentityChanges, c.Messages) == 0 {
		report.WriteText(t.Output())
		t.Fatal("expected no violation after valid edits, and every kind of event to be checked")
	}
	expectViolations(t, lines, plantedProcedureBugs)
}

// findLoadingWrites returns the first two writes of the account whose loading takes two commits.
func (r *recording) findLoadingWrites() (first, second *history.Write) {
	first = r.find(func(e history.Event) bool { return e.Write != nil && len(e.Write.Operations) == 200 }).Write
	second = r.find(func(e history.Event) bool {
		return e.Write != nil && e.Write.DID == first.DID && len(e.Write.Operations) > 1
	}).Write
	return first, second
}

// mergeFirstCommits makes two writes concurrent, and gives both the later receipt.
func (r *recording) mergeFirstCommits() (first, second *history.Write) {
	first, second = r.findLoadingWrites()
	first.Receipt, first.Received = second.Receipt, second.Received
	return first, second
}

// reportHiddenAroundReactivation deactivates and reactivates an account just before its last write. A view then calls it
// deactivated at the revision of that write if isAfterWrite is true, and otherwise at an earlier one.
func (r *recording) reportHiddenAroundReactivation(isAfterWrite bool) {
	write := r.findLastWrite(r.find(func(e history.Event) bool { return e.StatusChange != nil }).StatusChange.DID)
	for index, status := range []string{"deactivated", "active"} {
		instant := write.Sent - history.Time(2-index)
		r.events = append(r.events, history.Event{StatusChange: &history.StatusChange{
			Interval: history.Interval{Sent: instant, Received: instant}, DID: write.DID, Status: status, Outcome: history.Acknowledged,
		}})
	}
	rev := oldestRevision
	if isAfterWrite {
		rev = write.Receipt.Rev
	}
	r.events = append(r.events, history.Event{ViewRead: &history.Read{
		Interval: write.Interval, Node: "view-1", Status: 400, URI: "/xrpc/app.bsky.feed.getAuthorFeed?actor=" + write.DID,
		ResponseHeaders: map[string]string{"Mumble-Repo-Rev": write.DID + "=" + rev}, Body: []byte(`{"error":"AccountDeactivated"}`),
	}})
}

func (r *recording) findLastMessage(did string) *history.Message {
	return r.find(func(e history.Event) bool { return e.Message != nil && e.Message.DID == did }).Message
}

// appendChange appends a #change without operations at the head of an active account, as edit modifies it.
func (r *recording) appendChange(edit func(*history.Message)) {
	write, _ := r.findLoadingWrites()
	change := *r.findLastMessage(write.DID)
	change.Type, change.First, change.Last, change.Operations = history.MessageChange, false, false, nil
	edit(&change)
	r.events = append(r.events, history.Event{Message: &change})
}

func (r *recording) findRotation() *history.DirectoryOperation {
	return r.find(func(e history.Event) bool {
		return e.DirectoryOperation != nil && e.DirectoryOperation.SigningKey != ""
	}).DirectoryOperation
}

func (r *recording) findInactiveExport() *history.FinalExport {
	return r.find(func(e history.Event) bool { return e.FinalExport != nil && !e.FinalExport.Active }).FinalExport
}

var plantedProcedureBugs = []plantedBug{
	{"a merged commit lacks one of its writes", "P1 signed root differs from the writes", func(r *recording) {
		first, second := r.findLoadingWrites()
		second.Receipt, second.Sent = first.Receipt, first.Sent
	}},
	{"a receipt names a commit that was acknowledged before the write", "P1 broken commit chain", func(r *recording) {
		first, second := r.mergeFirstCommits()
		first.Received = second.Sent - 1
	}},
	{"a restored host reactivates an account", "P1 status change lost", func(r *recording) {
		r.findInactiveExport().Active = true
	}},
	{"a restored directory lacks a rotation", "P1 identity change lost", func(r *recording) {
		r.findRotation().SigningKey += "x"
	}},
	{"an aborted move takes effect", "P1 identity change lost", func(r *recording) {
		r.events = append(r.events, history.Event{DirectoryOperation: &history.DirectoryOperation{
			DID: r.findRotation().DID, Purpose: "abortMigration", Outcome: history.Acknowledged, Host: "https://old-host.test",
		}})
	}},
	{"a view hides an account at a revision after its reactivation", "P3 status differs from its revision", func(r *recording) {
		r.reportHiddenAroundReactivation(true)
	}},
	{"a view shows a deactivated account again", "P3 inactive account shown again", func(r *recording) {
		export := r.findInactiveExport()
		r.events = append(r.events, history.Event{ViewRead: &history.Read{
			Interval: history.Interval{Sent: export.Time, Received: export.Time}, Node: "view-0", Status: 200,
			URI: "/xrpc/social.mumble.view.getRepoStatus?did=" + export.DID, Body: []byte(`{"active":true}`),
		}})
	}},
	{"a subscription hides an active account", "P3 status differs from its revision", func(r *recording) {
		r.appendChange(func(change *history.Message) { change.Visible = false })
	}},
	{"a snapshot has a part of a commit", "P3 subscriber's copy differs from its revision", func(r *recording) {
		snapshot := r.find(func(e history.Event) bool { return e.Message != nil && e.Message.Last && len(e.Message.Operations) > 0 }).Message
		snapshot.Operations = snapshot.Operations[1:]
	}},
	{"a resumed subscription repeats the last commit", "P3 subscription repeats a commit", func(r *recording) {
		r.appendChange(func(change *history.Message) { change.Operations = []history.ListedRecord{{Path: "test.deleted/1"}} })
	}},
	{"an older commit follows a snapshot", "P3 subscription repeats a commit", func(r *recording) {
		r.appendChange(func(change *history.Message) { change.Rev = oldestRevision })
	}},
	{"a subscription omits the operations of a commit", "P3 subscriber's copy differs from its revision", func(r *recording) {
		var head history.Message
		r.appendChange(func(reset *history.Message) {
			head, *reset = *reset, history.Message{Subscriber: reset.Subscriber, Type: history.MessageReset, LastSlot: reset.Slot}
		})
		empty := head
		empty.Type, empty.First, empty.Last, empty.Rev = history.MessageSnapshot, true, true, oldestRevision
		r.events = append(r.events, history.Event{Message: &empty}, history.Event{Message: &head})
	}},
	{"a subscription never hides a deactivated account", "P5 view did not converge", func(r *recording) {
		r.findLastMessage(r.findInactiveExport().DID).Visible = true
	}},
}
