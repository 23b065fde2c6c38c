package host_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestRestoreFromAnExportRefusesARequestThatItMayHaveExecuted(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	viewClient, bob := f.startView(), f.host.CreateAccount("bob")
	f.waitUntilArchived()
	f.cutArchive()
	earlierID := ids.NewTID(time.Now(), 0).String()
	f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
	f.writeItem(withRequestID(f.alice, earlierID), "createRecord", earlierID, "text")
	f.writeItem(withRequestID(f.alice, "kept"), "createRecord", "kept", "text")
	f.writeItem(f.alice, "deleteRecord", "key", "")
	f.writeItem(f.alice, "deleteRecord", earlierID, "")
	f.waitForView(viewClient, f.alice, f.post(f.alice))
	f.withholdCommits()
	f.restoreLostMachines()
	f.expectRepetitionRefused("id", "key")
	f.expectRepetitionRefused(earlierID, earlierID)
	f.expectRepetitionRefused("bzzzzzzzzzzzz", "key")
	f.writeItem(withRequestID(f.alice, "kept"), "createRecord", "kept", "text")
	f.expectRecordCount(f.alice, 2)

	laterID := ids.NewTID(time.Now(), 0).String()
	f.writeItem(withRequestID(f.alice, laterID), "createRecord", "key", "text")
	f.writeItem(withRequestID(f.alice, "other"), "createRecord", laterID, "text")
	f.writeItem(f.alice, "createRecord", "anonymous", "text")
	f.expectRecordCount(f.alice, 5)
	f.writeItem(withRequestID(bob, "id"), "createRecord", "key", "text")
}

func TestOwnersImportAfterARestoreRefusesARequestThatItMayHaveExecuted(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
	f.writeItem(f.alice, "deleteRecord", "key", "")
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	export := f.export(f.alice)
	f.withholdCommits()
	f.restore()
	f.check(errors.Join(f.call(f.alice.Client, deactivateAccount, object{}), f.importArchive(f.alice, export), f.call(f.alice.Client, activateAccount, nil)))
	f.expectRepetitionRefused("id", "key")
	f.expectRecordCount(f.alice, 1)
}

func (f *fixture) expectRepetitionRefused(requestID, recordKey string) {
	f.Helper()
	err := f.call(withRequestID(f.alice, requestID).Client, "com.atproto.repo.createRecord", newItemWrite(f.alice, recordKey, "text"))
	f.expectError(err, hostapi.ErrorRequestHistoryLost)
}

// newKeylessWrite is the input of a createRecord whose key the host generates.
func (f *fixture) newKeylessWrite() object {
	return object{"repo": f.alice.DID, "collection": testCollection, "record": object{"text": "text"}}
}

func TestRestoredHostDoesNotRepeatACreateWithAGeneratedKey(t *testing.T) {
	for _, source := range []string{"relay", "export"} {
		t.Run(source, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withAsyncArchive)
			viewClient, client := f.startView(), withRequestID(f.alice, "id").Client
			f.waitUntilArchived()
			f.cutArchive()
			f.check(f.call(client, "com.atproto.repo.createRecord", f.newKeylessWrite()))
			f.waitForView(viewClient, f.alice, f.post(f.alice))
			if source == "export" {
				f.withholdCommits()
			}
			f.restoreLostMachines()
			f.expectError(f.call(client, "com.atproto.repo.createRecord", f.newKeylessWrite()), hostapi.ErrorRequestHistoryLost)
			f.expectRecordCount(f.alice, 2)
		})
	}
}

// The relay has predicted the request "later", and has put its digest into the frame of the lost commit.
func TestRelayCannotMarkARequestAsExecuted(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.writeItem(withRequestID(f.alice, "earlier"), "createRecord", "earlier", "text")
	f.writeItem(withRequestID(f.alice, "later"), "createRecord", "later", "text")
	events := f.readStream(f.host)
	forged := events[len(events)-2].(*firehose.Commit)
	forged.Requests = events[len(events)-1].(*firehose.Commit).Requests
	f.replaceDisks()
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case strings.HasSuffix(r.URL.Path, hostapi.MethodListHeldCommits):
			return xrpc.WriteJSON(w, hostapi.HeldCommits{Frames: []hostapi.Bytes{forged.Append(nil)}}) == nil
		case strings.HasSuffix(r.URL.Path, "getRepoStatus"):
			return xrpc.WriteJSON(w, object{"did": f.alice.DID, "active": true, "rev": forged.Rev}) == nil
		case strings.HasSuffix(r.URL.Path, "subscribeRepos"), strings.HasSuffix(r.URL.Path, hostapi.MethodGetCommits):
			xrpc.WriteError(w, xrpc.NotImplemented(r.URL.Path))
			return true
		}
		return false
	}))
	f.startRestored()
	f.expectRecordCount(f.alice, 1)
	f.expectRepetitionRefused("later", "later")
}
