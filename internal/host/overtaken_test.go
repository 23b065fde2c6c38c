package host_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// A request can also wait between members, after its client was last seen.
func TestRequestThatALaterWriteOvertookIsNotCommitted(t *testing.T) {
	f := newFixture(t)
	f.writeItem(f.alice, "putRecord", "unchanged", "first")
	confirmedSeq := f.host.Service.GetGroup().Events().LastSeq()
	f.writeItem(f.alice, "putRecord", "changed", "later")
	expectDelete := func(recordKey string, expected error) {
		t.Helper()
		_, err := f.host.Service.GetBackend().Committer.Commit(t.Context(), f.alice.DID, commit.Request{
			Writes: []repo.Write{{Action: repo.ActionDelete, Path: testCollection + "/" + recordKey}}, IsShareable: true,
			Origin: commit.Origin{ConfirmedSeq: &confirmedSeq},
		})
		if !errors.Is(err, expected) {
			t.Errorf("deleting %s: error = %v, expected %v", recordKey, err, expected)
		}
	}
	expectDelete("changed", commit.ErrOvertaken)
	expectDelete("unchanged", nil)
	f.host.Restart()
	f.writeItem(f.alice, "putRecord", "other", "first")
	expectDelete("changed", commit.ErrOvertaken)
}

// Each first request is delayed until the second has succeeded. It may then run only after its client was checked again.
func TestOvertakenChangeOfAnAccountWaitsForAnotherCheckOfItsClient(t *testing.T) {
	type call struct {
		nsid  string
		input object
	}
	const putPreferences, updateStatus = "app.bsky.actor.putPreferences", "com.atproto.admin.updateSubjectStatus"
	f := newFixtureWithPassword(t)
	bob := f.host.CreateAccount("bob")
	preferences := call{putPreferences, object{"preferences": []object{}}}
	reinstatement := call{updateStatus, object{"subject": object{"did": f.alice.DID}, "takedown": object{"applied": false}}}
	activation, deactivation := call{activateAccount, object{}}, call{deactivateAccount, object{}}
	for index, pair := range [][2]call{
		{preferences, preferences},
		{{createAppPassword, object{"name": "phone"}}, preferences},
		{{"com.atproto.server.revokeAppPassword", object{"name": "phone"}}, preferences},
		{{"com.atproto.server.updateEmail", object{"email": "alice@example.test", "token": testPassword}}, preferences},
		{{"com.atproto.server.updateEmail", object{"email": "other@example.test", "token": testPassword}},
			{"com.atproto.server.updateEmail", object{"email": "alice@example.test", "token": testPassword}}},
		{deactivation, activation}, {activation, deactivation}, // Neither of the second requests changes the status.
		{reinstatement, reinstatement},
		{{"com.atproto.admin.updateAccountPassword", object{"did": f.alice.DID, "password": testPassword}}, reinstatement},
	} {
		client := f.alice.Client
		if strings.Contains(pair[0].nsid, ".admin.") {
			client = f.host.NewAdminClient()
		}
		body, err := json.Marshal(pair[0].input)
		f.check(err)
		f.post(bob) // Without an event, the previous pair would overtake the request too.
		sendSecond := sync.OnceFunc(func() { f.check(f.call(client, pair[1].nsid, pair[1].input)) })
		request, response := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+pair[0].nsid, delayedBody{bytes.NewReader(body), sendSecond}), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+client.Token)
		f.host.Node.Router.ServeHTTP(response, request)
		if ticket := replication.GetTicket(request); response.Code != http.StatusOK || ticket == "" {
			t.Errorf("%d, %s: status %d with ticket %q, expected 200 after another attempt", index, pair[0].nsid, response.Code, ticket)
		}
	}
}

func TestDeleteOfAnAbsentRecordOvertakesItsDelayedCreation(t *testing.T) {
	f := newFixture(t)
	confirmedSeq := f.readLastSeq()
	f.writeItem(f.alice, "deleteRecord", "key", "")
	_, err := f.host.Service.GetBackend().Committer.Commit(t.Context(), f.alice.DID, commit.Request{
		Writes: []repo.Write{{Action: repo.ActionCreate, Path: testCollection + "/key", Record: []byte{0xa0}}}, Origin: commit.Origin{ConfirmedSeq: &confirmedSeq},
	})
	if !errors.Is(err, commit.ErrOvertaken) {
		t.Errorf("error = %v, expected %v", err, commit.ErrOvertaken)
	}
	f.writeItem(f.alice, "createRecord", "key", "on purpose")
}

// Otherwise an account that is posting would use up the attempts that have a condition.
func TestPostDoesNotOvertakeAChangeOfItsAccount(t *testing.T) {
	f := newFixture(t)
	firstSeq := f.readLastSeq()
	body := delayedBody{bytes.NewReader([]byte(`{"preferences":[]}`)), sync.OnceFunc(func() { f.post(f.alice) })}
	request := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+"app.bsky.actor.putPreferences", body)
	request.Header.Set("Authorization", "Bearer "+f.alice.AccessToken)
	if f.host.Node.Router.ServeHTTP(httptest.NewRecorder(), request); replication.GetConfirmedSeq(request) != firstSeq {
		t.Error("the request was sent again")
	}
}

// Each attempt is delayed after the check of its client, until a later write of the record has succeeded.
func TestFifthAttemptOfAnOvertakenRequestDoesNotUndoALaterWrite(t *testing.T) {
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
			return f.host.Service.GetBackend().RefuseOvertaken(r)
		}
		return err
	})
	if deleteItem(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)) == nil {
		t.Errorf("attempt %d deleted the record that a later request had written", attemptCount)
	}
}

// The form is delayed after the check of its client, until a later change of the address has succeeded.
func TestOvertakenFormDoesNotUndoALaterChange(t *testing.T) {
	f := newFixtureWithPassword(t)
	form := url.Values{"identifier": {f.alice.Handle}, "password": {testPassword}, "action": {"change-email"}, "value": {"first@example.test"}}
	f.post(f.alice)
	request := httptest.NewRequest(http.MethodPost, "/account", delayedBody{bytes.NewReader([]byte(form.Encode())), sync.OnceFunc(func() {
		f.check(f.call(f.alice.Client, "com.atproto.server.updateEmail", object{"email": "later@example.test", "token": testPassword}))
	})})
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	f.host.Node.Router.ServeHTTP(httptest.NewRecorder(), request)
	if email := f.query(f.alice.Client, "com.atproto.server.getSession", nil)["email"]; email != "later@example.test" && replication.GetTicket(request) == "" {
		t.Errorf("the address became %s without another check of the form's client", email)
	}
}

func TestEachOvertakenFormSucceedsAfterAnotherCheckOfItsClient(t *testing.T) {
	for action, value := range map[string]string{
		"change-email": "first@example.test", "change-password": "another password", "add-app-password": "phone", "revoke-app-password": "phone", "delete": "",
	} {
		t.Run(action, func(t *testing.T) {
			f := newFixtureWithPassword(t)
			form := url.Values{"identifier": {f.alice.Handle}, "password": {testPassword}, "action": {action}, "value": {cmp.Or(value, f.alice.Handle)}}
			f.post(f.alice)
			overtake := sync.OnceFunc(func() { f.check(f.putEmptyPreferences(f.alice)) })
			var pages [2]string
			for index := range pages { // A double click.
				request := httptest.NewRequest(http.MethodPost, "/account?form_id=a", delayedBody{bytes.NewReader([]byte(form.Encode())), overtake})
				request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
				response := httptest.NewRecorder()
				f.host.Node.Router.ServeHTTP(response, request)
				if ticket := replication.GetTicket(request); response.Code != http.StatusOK || ticket == "" && index == 0 {
					t.Errorf("status %d with ticket %q, expected 200 after another attempt", response.Code, ticket)
				}
				pages[index] = response.Body.String()
			}
			if pages[0] != pages[1] {
				t.Error("the second submission was executed again")
			}
		})
	}
}

func (f *fixture) putEmptyPreferences(account *hosttest.Account) error {
	return f.call(account.Client, "app.bsky.actor.putPreferences", object{"preferences": []object{}})
}

// ArrivalSeq is below confirmedSeq if the leader applies its log later than a follower.
func TestWriteAtALaggingLeaderOvertakesAnEarlierRequest(t *testing.T) {
	f := newFixture(t)
	confirmedSeq, committer := f.readLastSeq(), f.host.Service.GetBackend().Committer
	_, err := committer.Commit(t.Context(), f.alice.DID, commit.Request{
		Writes: []repo.Write{{Action: repo.ActionCreate, Path: testCollection + "/key", Record: []byte{0xa0}}}, Origin: commit.Origin{ArrivalSeq: confirmedSeq - 1},
	})
	f.check(err)
	_, err = committer.Commit(t.Context(), f.alice.DID, commit.Request{
		Writes: []repo.Write{{Action: repo.ActionDelete, Path: testCollection + "/key"}}, Origin: commit.Origin{ConfirmedSeq: &confirmedSeq},
	})
	if !errors.Is(err, commit.ErrOvertaken) {
		t.Errorf("error = %v, expected %v", err, commit.ErrOvertaken)
	}
}

func TestDeactivationOvertakesAnActivationThatWaitsForTheDirectory(t *testing.T) {
	f := newFixture(t)
	target, err := url.Parse(f.directory.URL)
	f.check(err)
	var isArmed atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, string(f.alice.DID)) && isArmed.Swap(false) {
			if err := f.call(f.alice.Client, deactivateAccount, object{}); err != nil {
				t.Error(err)
			}
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	f.host = hosttest.Start(t, proxy.URL)
	f.alice = f.host.CreateAccount("bob")
	body := delayedBody{bytes.NewReader([]byte("{}")), sync.OnceFunc(func() { isArmed.Store(true) })}
	request, response := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+activateAccount, body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+f.alice.AccessToken)
	f.host.Node.Router.ServeHTTP(response, request)
	if ticket := replication.GetTicket(request); response.Code != http.StatusOK || ticket == "" {
		t.Errorf("status %d with ticket %q, expected 200 after another attempt", response.Code, ticket)
	}
}

// Each attempt lasts until a session has changed the account, or has been held for 100 ms.
func TestContinuousChangesDoNotStarveARequest(t *testing.T) {
	f := newFixture(t)
	b := f.host.Service.GetBackend()
	var changes sync.WaitGroup
	defer changes.Wait()
	takeDown := f.host.Service.GetGroup().ForwardToLeader(func(_ http.ResponseWriter, r *http.Request) error {
		done := make(chan struct{})
		changes.Go(func() {
			defer close(done)
			_ = f.putEmptyPreferences(f.alice) // It fails after the takedown.
		})
		select {
		case <-done:
		case <-time.After(100 * time.Millisecond):
		}
		_, err := b.Mutate(mutation.ByCaller(r, f.alice.DID), func(change *commit.Change) error {
			change.Account.Takendown = true
			return nil
		})
		return err
	})
	f.check(takeDown(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/xrpc/com.atproto.admin.updateSubjectStatus", nil)))
}

func TestConflictingRequestsAtEveryMemberAllSucceed(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	_, members := startReplicatedHost(t, f.directory.URL)
	alice := members[0].CreateAccount("alice")
	var writers sync.WaitGroup
	for writerIndex, member := range slices.Repeat(members, 8) {
		account := redirect(alice, member)
		writers.Go(func() {
			for index := range 10 {
				write := newItemWrite(account, "key", fmt.Sprint(writerIndex, index))
				if err := errors.Join(f.call(account.Client, "com.atproto.repo.putRecord", write), f.putEmptyPreferences(account)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}
