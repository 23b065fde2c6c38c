package host_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/storage/replication"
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
		firstSeq := f.readLastSeq()
		sendSecond := sync.OnceFunc(func() { f.check(f.call(client, pair[1].nsid, pair[1].input)) })
		request, response := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+pair[0].nsid, delayedBody{bytes.NewReader(body), sendSecond}), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+client.Token)
		f.host.Node.Router.ServeHTTP(response, request)
		if confirmedSeq := replication.GetConfirmedSeq(request); response.Code != http.StatusOK || confirmedSeq <= firstSeq {
			t.Errorf("%d, %s: status %d as of seq %d, expected 200 after %d", index, pair[0].nsid, response.Code, confirmedSeq, firstSeq)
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
