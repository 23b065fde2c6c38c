package host_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func newItemWrite(account *hosttest.Account, recordKey, text string) object {
	return object{"repo": account.DID, "collection": testCollection, "rkey": recordKey, "record": object{"text": text}}
}

func (f *fixture) writeItem(account *hosttest.Account, method, recordKey, text string) {
	f.Helper()
	f.check(f.call(account.Client, "com.atproto.repo."+method, newItemWrite(account, recordKey, text)))
}

func withRequestID(account *hosttest.Account, id string) *hosttest.Account {
	identified := *account
	identified.Client.Header = http.Header{"Mumble-Request-Id": {id}}
	return &identified
}

func TestRepeatedRequestDoesNotUndoALaterWrite(t *testing.T) {
	f := newFixture(t)
	for index, methods := range [][3]string{ // The first attempt, the later write, and the retry.
		{"createRecord", "deleteRecord", "putRecord"},
		{"putRecord", "putRecord", "putRecord"},
		{"deleteRecord", "createRecord", "deleteRecord"},
	} {
		key := fmt.Sprint(index)
		f.writeItem(withRequestID(f.alice, key), methods[0], key, "first")
		f.writeItem(f.alice, methods[1], key, "later")
		before, _ := f.verifyExport(f.alice)
		f.host.Restart()
		f.writeItem(withRequestID(f.alice, key), methods[2], key, "first")
		if after, _ := f.verifyExport(f.alice); after.CID != before.CID {
			t.Errorf("%v: the retry made a commit", methods)
		}
	}
	f.writeItem(withRequestID(f.alice, "another ID"), "createRecord", "0", "first")
	f.writeItem(withRequestID(f.alice, "0"), "createRecord", "another-key", "first")
	if _, records := f.verifyExport(f.alice); len(records) != 4 {
		t.Errorf("records = %v, expected 4, since neither write is a repetition", records)
	}
}

func TestRepeatedCreateWithAGeneratedKeyReturnsTheFirstURI(t *testing.T) {
	f := newFixture(t)
	type output struct {
		URI       string
		Results   []struct{ URI string }
		Unchanged bool
	}
	keyless := object{"$type": "com.atproto.repo.applyWrites#create", "collection": testCollection, "value": object{}}
	for method, input := range map[string]object{
		"createRecord": f.newKeylessWrite(),
		"applyWrites":  {"repo": f.alice.DID, "writes": []object{keyless, newBatchWrite("create", "named", object{}), keyless}},
	} {
		var first, second output
		f.check(withRequestID(f.alice, "id").Client.Procedure(f.Context(), "com.atproto.repo."+method, input, &first))
		f.host.Restart()
		f.check(withRequestID(f.alice, "id").Client.Procedure(f.Context(), "com.atproto.repo."+method, input, &second))
		if first.Unchanged || !second.Unchanged || second.URI != first.URI || !slices.Equal(second.Results, first.Results) {
			t.Errorf("%s returned %+v and then %+v, expected the same URIs and one commit", method, first, second)
		}
	}
	f.check(f.call(withRequestID(f.alice, "another ID").Client, "com.atproto.repo.createRecord", f.newKeylessWrite()))
	f.expectRecordCount(f.alice, 5)
}

func TestRepeatedBatchCommitsOnce(t *testing.T) {
	f := newFixture(t)
	f.createItems(f.alice, 0, 5)
	for _, writes := range [][]object{
		{newBatchWrite("update", "0000000", object{})},
		{newBatchWrite("delete", "0000001", nil)},
		{newBatchWrite("delete", "0000002", nil), newBatchWrite("create", "0000002", object{})},
		{newBatchWrite("create", "new", object{}), newBatchWrite("delete", "0000003", nil)},
		{newBatchWrite("update", "0000004", object{}), newBatchWrite("delete", "0000004", nil)},
	} {
		first := f.writeConcurrently("applyWrites", []object{{"writes": writes}})[0]
		second := f.writeConcurrently("applyWrites", []object{{"writes": writes}})[0]
		if head, _ := f.verifyExport(f.alice); first.Unchanged || !second.Unchanged || head.CID != first.Commit.CID {
			t.Errorf("%v: outputs = %+v and %+v, expected one commit", writes, first, second)
		}
	}
}

func TestLeaderWithoutAMajorityRejectsNoWrite(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	cluster, members := startReplicatedHost(t, f.directory.URL)
	account := members[0].CreateAccount("alice")
	leader, followers := cluster.WaitForLeader()
	account.Client.BaseURL = leader.URL
	blob := object{"$type": "blob", "ref": object{"$link": cid.FromRawDigest([32]byte{})}, "mimeType": "text/plain", "size": 1}
	encoded, err := json.Marshal(object{"repo": account.DID, "collection": testCollection, "record": object{"file": blob}})
	f.check(err)
	body, bodyWriter := io.Pipe()
	result := make(chan error, 1)
	go func() {
		result <- f.upload(account.Client, "com.atproto.repo.createRecord", "application/json", body, nil)
	}()
	_, err = bodyWriter.Write(encoded)
	f.check(err)
	for _, follower := range followers {
		f.check(follower.Stop())
	}
	f.check(bodyWriter.Close())
	select {
	case err := <-result:
		if xrpc.ToError(err).Status < http.StatusInternalServerError {
			t.Errorf("error = %v, although a majority may have the blob", err)
		}
	case <-time.After(500 * time.Millisecond):
	}
}

func TestRestoredHostRemembersTheRequestsOfRecoveredCommits(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
	f.writeItem(f.alice, "deleteRecord", "key", "")
	f.restore()
	f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
	if _, records := f.verifyExport(f.alice); len(records) != 0 {
		t.Errorf("records = %v after the retry, expected none", records)
	}
}
