package host_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/testing/knownissue"
)

func (f *restoreFixture) putAlicesPreferences(preferences ...object) error {
	f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)
	return f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"preferences": append([]object{}, preferences...)})
}

// mergeLargePreferences merges two histories that have each added a preference of byteCount bytes.
func (f *restoreFixture) mergeLargePreferences(byteCount int) {
	f.Helper()
	putPreference := func(name string) {
		f.check(f.putAlicesPreferences(object{"$type": "app.bsky.actor.defs#" + name, "text": strings.Repeat("x", byteCount)}))
	}
	putPreference("lostPref")
	f.restoreWithLateRelay(func() { putPreference("laterPref") })
}

func (f *restoreFixture) checkPreferenceCount(expectedCount int) error {
	if preferences, _ := f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)["preferences"].([]any); len(preferences) != expectedCount {
		return fmt.Errorf("the account has %d preferences, expected %d", len(preferences), expectedCount)
	}
	return nil
}

func TestMergeKeepsPreferencesAboveTheirLimit(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.mergeLargePreferences(140 << 10)
	f.check(f.checkPreferenceCount(2))
	f.recoveryTimeout = 0
	f.restore()
	f.check(f.checkPreferenceCount(2))
}

func TestRestoreKeepsTheMergeOfTwoLargePreferences(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.mergeLargePreferences(200 << 10)
	f.check(f.checkPreferenceCount(2))
	f.recoveryTimeout = 0
	f.restore()
	f.check(f.checkPreferenceCount(2))
}

func TestKnownIssueRestoreLosesMergedPreferencesThatExceedASeal(t *testing.T) {
	const historyCount = 3
	f := newMergeFixture(t, 1)
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	for index := range historyCount {
		f.restore()
		f.check(f.putAlicesPreferences(object{"$type": fmt.Sprint("app.bsky.example", index), "text": strings.Repeat("x", 250<<10)}))
	}
	f.replaceDisks()
	f.intercept.Store(nil)
	f.recoveryTimeout = 0
	f.cluster.Start()
	f.check(f.checkPreferenceCount(historyCount))
	f.restore()
	knownissue.ExpectFailure(t, f.checkPreferenceCount(historyCount))
}

func TestMergedMutesApplyAboveTheirLimit(t *testing.T) {
	const muteCount = backend.MaxMutes/2 + 10
	f := newMergeFixture(t, 1)
	putMutes := func(prefix string) {
		var dids []string
		for index := range muteCount {
			dids = append(dids, fmt.Sprintf("did:web:%s%d.test", prefix, index))
		}
		f.check(f.putAlicesPreferences(object{"$type": backend.MutesType, "dids": dids}))
	}
	putMutes("lost")
	f.restoreWithLateRelay(func() { putMutes("later") })
	f.check(f.putAlicesPreferences()) // It adds nothing.
	viewer, err := f.host.Service.GetBackend().ReadViewerState(f.alice.DID)
	f.check(err)
	if len(viewer.Mutes.DIDs) != 2*muteCount {
		t.Errorf("%d mutes apply, expected %d", len(viewer.Mutes.DIDs), 2*muteCount)
	}
}

func TestChangesThatExceedASealAreRefusedUntilTheMerge(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.createAlicesAppPassword("stored")
	f.saveBackup()
	var preferences []object
	for index := range 6000 {
		preferences = append(preferences, object{"$type": "app.bsky.example" + strconv.Itoa(index)})
	}
	f.restoreWithLateRelay(func() {
		if err := f.putAlicesPreferences(preferences...); err == nil || xrpc.ToError(err).Status != http.StatusServiceUnavailable {
			t.Errorf("error = %v, expected status 503", err)
		}
		f.check(f.checkPreferenceCount(0))
		f.check(f.call(f.alice.Client, "com.atproto.server.revokeAppPassword", object{"name": "stored"}))
	})
	f.check(f.putAlicesPreferences(preferences...))
}

// The lost seal lies between the first and the second of ten starts without the relay.
func TestLateSealIsMergedAfterManyStarts(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.resetAlicesPassword(testPassword + " replaced")
	f.saveBackup()
	f.resetAlicesPassword(testPassword + " lost")
	f.restoreWithLateRelay(func() {
		for range 9 {
			f.setAlicesTakedown(false)
			f.check(f.host.Stop())
			f.host.SimulateReboot()
			f.cluster.Start()
		}
	})
	f.expectPassword(testPassword+" lost", testPassword+" replaced")
}

// The prefix E has the concurrent seals, which an earlier release does not store.
func TestKnownIssueEarlierRelayKeepsOnlyOneOfTwoConcurrentSeals(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) { // An earlier release copies no seals after a seq jump.
			xrpc.AbortResponse()
		}
	}))
	f.loseHostAfterInterimChange(testPassword + " later")
	f.startWithLateRelay(func() {
		f.setAlicesTakedown(true)
		f.setAlicesTakedown(false)
		f.waitForRelayCursor()
		f.restartRelayWithoutKeys("E")
	})
	knownissue.ExpectFailure(t, f.checkPasswordRefusal(testPassword))
}

func TestDeletionKeepsTheTakedownInALateSeal(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.post(f.alice)
	f.setAlicesTakedown(true)
	f.restoreWithLateRelay(func() {
		f.check(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "password": testPassword}))
	})
	f.expectDeletionWithTakedown()
	f.recoveryTimeout = 0
	f.restore()
	f.expectDeletionWithTakedown()
}

func TestRestoreMergesADeletionWithAConcurrentTakedown(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.postAfterLostTakedown()
	f.check(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "password": testPassword}))
	f.replaceDisks()
	f.intercept.Store(nil)
	f.cluster.Start()
	f.expectDeletionWithTakedown()
}

func (f *restoreFixture) expectDeletionWithTakedown() {
	f.Helper()
	if account := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID); !account.Deleted || !account.Takendown || account.Commit.Defined() {
		f.Errorf("deleted = %t, takendown = %t, rev = %s; expected both, and no commit", account.Deleted, account.Takendown, account.Rev)
	}
}
