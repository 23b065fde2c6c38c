package repostore

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func (h *harness) claimHandle(did ids.DID, handle, host string) {
	update := h.newUpdate(did)
	update.Identity = &Identity{ClaimedHandle: handle, Host: host}
	h.submit(update)
}

// takeHandleTask advances the clock to the only scheduled verification.
func (h *harness) takeHandleTask() HandleTask {
	h.t.Helper()
	tasks, err := ListHandleTasks(h.db, 0, "", h.now.Add(handleRecheckInterval).UnixMicro(), 10)
	if err != nil || len(tasks) != 1 {
		h.t.Fatalf("tasks = %+v, error = %v; expected one task", tasks, err)
	}
	h.now = time.UnixMicro(tasks[0].DueTime)
	return tasks[0]
}

func (h *harness) reportHandle(task HandleTask, isVerified, isUnknown bool) {
	result := HandleResult{DID: task.Identity.DID, Handle: task.Identity.Handle, DueTime: task.DueTime, IsVerified: isVerified, IsUnknown: isUnknown}
	h.execute(&Command{Handles: &HandleResults{Results: []HandleResult{result}}})
}

func (h *harness) expectHandleOwner(handle string, expected ids.DID) {
	h.t.Helper()
	var owner ids.DID
	if result := h.query(viewstate.Query{Kind: viewstate.QueryHandle, Key: handle}); result.Found && result.Account.Handle == handle {
		owner = result.Account.DID
	}
	if owner != expected {
		h.t.Errorf("handle %s resolves to %q, expected %q", handle, owner, expected)
	}
}

func TestHandleIsShownOnlyWhileVerified(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.claimHandle(alice, "alice.example", "https://one.example")
	h.expectHandleOwner("alice.example", "")
	h.reportHandle(h.takeHandleTask(), false, false)
	h.reportHandle(h.takeHandleTask(), true, false)
	h.expectHandleOwner("alice.example", alice)
	for range 2 * handleFailureLimit {
		h.reportHandle(h.takeHandleTask(), false, true)
	}
	h.reportHandle(h.takeHandleTask(), true, false)
	for range handleFailureLimit {
		h.reportHandle(h.takeHandleTask(), false, false)
	}
	h.expectHandleOwner("alice.example", alice)
	h.reportHandle(h.takeHandleTask(), false, false)
	h.expectHandleOwner("alice.example", "")
}

func TestResultForAnEarlierClaimIsIgnored(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.claimHandle(alice, "alice.test", "https://one.example")
	task := h.takeHandleTask()
	h.claimHandle(alice, "other.test", "https://one.example")
	h.claimHandle(alice, "admin.test", "https://one.example")
	h.reportHandle(task, true, false)
	h.expectHandleOwner("admin.test", "")
}

func TestHandleMovesToTheAccountVerifiedLast(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	lostHandles := make(map[ids.DID]string)
	h.onChange = func(change viewstate.Change) { lostHandles[change.Account.DID] = change.PreviousHandle }
	for _, did := range []ids.DID{alice, bob} {
		h.claimHandle(did, "shared.test", "https://one.example")
		h.reportHandle(h.takeHandleTask(), true, false)
		h.expectHandleOwner("shared.test", did)
	}
	if handle := h.query(viewstate.Query{Kind: viewstate.QueryAccount, DID: alice}).Account.Handle; handle != "" || lostHandles[alice] != "shared.test" {
		t.Errorf("the former owner has handle %q, and the feed reported the loss of %q", handle, lostHandles[alice])
	}
}

func TestRequestsShareOneLookupAndAReassignedHandleIsDroppedAtOnce(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.isFollower = true
	h.claimHandle(alice, "alice.test", "https://one.example")
	h.reportHandle(h.takeHandleTask(), true, false)
	expectedTime := h.now.Add(requestedHandleDelay).UnixMicro()
	for range 3 {
		h.execute(&Command{Handles: &HandleResults{Results: []HandleResult{{DID: alice, IsRequest: true}, {DID: bob, IsRequest: true}}}})
		h.now = h.now.Add(requestedHandleDelay / 4)
	}
	task := h.takeHandleTask()
	if task.DueTime != expectedTime {
		t.Errorf("DueTime = %d, expected %d", task.DueTime, expectedTime)
	}
	h.expectHandleOwner("alice.test", alice)
	h.execute(&Command{Handles: &HandleResults{Results: []HandleResult{{DID: alice, Handle: "alice.test", DueTime: task.DueTime, IsReassigned: true}}}})
	h.expectHandleOwner("alice.test", "")
}
