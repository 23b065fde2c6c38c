package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/testing/knownissue"
)

// Each app reads the list, and writes it back with its own change and no swapVersion.
func TestKnownIssueUnconditionalPutPreferencesUndoesAnotherDevicesChange(t *testing.T) {
	f := newFixture(t)
	stored, _ := f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)["preferences"].([]any)
	for _, name := range []string{"first", "second"} {
		f.check(f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"preferences": append(stored, object{"$type": "app.bsky.actor.defs#" + name})}))
	}
	var violation error
	if actual := fmt.Sprint(f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)); !strings.Contains(actual, "#first") {
		violation = fmt.Errorf("the preferences %s lack the first change", actual)
	}
	knownissue.ExpectFailure(t, violation)
}

// A proxy has held the client's first attempt. On arrival it equals a deliberate recreation.
func TestKnownIssueDelayedWriteWithoutARequestIDUndoesADelete(t *testing.T) {
	f := newFixture(t)
	for _, method := range []string{"createRecord", "deleteRecord", "createRecord"} {
		f.writeItem(f.alice, method, "key", "text")
	}
	var violation error
	if _, records := f.verifyExport(f.alice); len(records) != 0 {
		violation = errors.New("the deleted record exists again")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueOldHostAcknowledgesAWriteBeforeItLearnsOfAMove(t *testing.T) {
	a := startArrival(t)
	a.publishOwnMove()
	var violation error
	if err := a.tryPost(a.source); !xrpc.HasErrorName(err, "AccountMigrated") {
		a.check(err)
		violation = errors.New("the old host acknowledged a post after the publication of the move")
	}
	knownissue.ExpectFailure(t, violation)
}

// Each attempt is delayed after the check of its client, until a later write of the record has succeeded.
func TestKnownIssueFifthAttemptOfAnOvertakenRequestUndoesALaterWrite(t *testing.T) {
	f := newFixture(t)
	attemptCount := 0
	deleteItem := f.host.Service.GetGroup().ForwardToLeader(func(_ http.ResponseWriter, r *http.Request) error {
		attemptCount++
		f.writeItem(f.alice, "putRecord", "key", fmt.Sprint(attemptCount))
		_, err := f.host.Service.GetBackend().Committer.Commit(t.Context(), f.alice.DID, commit.Request{
			Writes: []repo.Write{{Action: repo.ActionDelete, Path: testCollection + "/key"}},
			Origin: commit.Origin{ConfirmedSeq: new(replication.GetConfirmedSeq(r))},
		})
		if errors.Is(err, commit.ErrOvertaken) {
			return replication.ErrNotLeader
		}
		return err
	})
	var violation error
	if deleteItem(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)) == nil {
		violation = fmt.Errorf("attempt %d deleted the record that a later request had written", attemptCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// The form is delayed after the check of its client, until a later change of the address has succeeded.
func TestKnownIssueOvertakenFormUndoesALaterChange(t *testing.T) {
	f := newFixtureWithPassword(t)
	form := url.Values{"identifier": {f.alice.Handle}, "password": {testPassword}, "action": {"change-email"}, "value": {"first@example.test"}}
	firstSeq := f.readLastSeq()
	request := httptest.NewRequest(http.MethodPost, "/account", delayedBody{bytes.NewReader([]byte(form.Encode())), sync.OnceFunc(func() {
		f.check(f.call(f.alice.Client, "com.atproto.server.updateEmail", object{"email": "later@example.test", "token": testPassword}))
	})})
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	f.host.Node.Router.ServeHTTP(httptest.NewRecorder(), request)
	var violation error
	if email := f.query(f.alice.Client, "com.atproto.server.getSession", nil)["email"]; email != "later@example.test" && replication.GetConfirmedSeq(request) <= firstSeq {
		violation = fmt.Errorf("the address became %s without another check of the form's client", email)
	}
	knownissue.ExpectFailure(t, violation)
}
