package host_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// publishSigningKey changes the identity without the host.
func (f *fixture) publishSigningKey(did ids.DID, signingKey, ownerKey signing.PrivateKey) {
	f.Helper()
	last, err := f.directory.PLC.FetchHead(f.Context(), did)
	f.check(err)
	operation, err := plc.NewUpdate(last.CID, last.Data.WithSigningKey(signingKey.Public()), ownerKey)
	f.check(err)
	f.check(f.directory.PLC.Submit(f.Context(), did, operation))
}

// A relay keeps the frames that it skips, whichever host has sent them.
func TestSkippedCommitUnderTheOwnersKeyEndsNoTakedown(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID})
	bob, ownerKey := f.signUpWithKey("bob")
	f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{Subject: hostapi.Subject{DID: bob.Handle}, Takedown: &hostapi.StatusFlag{Applied: true}})
	f.saveBackup()
	backend, signingKey := f.host.Service.GetBackend(), signing.GenerateK256()
	head, err := repo.DecodeHead(backend.Store.GetRepo(bob.DID).Block)
	f.check(err)
	head.Commit.Rev = backend.Committer.Clock.NewRevision(head.Commit.Rev)
	forged, err := repo.SignHead(head.Commit, signingKey)
	f.check(err)
	f.replaceDisks()
	f.publishSigningKey(bob.DID, signingKey, ownerKey)
	sections := map[string][][]byte{hostapi.MethodGetCommits: {nil}, hostapi.MethodGetRecoveryData: {nil, forged.NewSyncEvent(1, time.Now()).Append(nil)}}
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		header, output := hostapi.SectionHeader{SkippedRev: forged.Commit.Rev}, hostapi.NewSectionWriter(w)
		header.DID = bob.DID
		response, isIntercepted := sections[strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix)]
		for _, data := range response {
			_ = output.BeginSection(header)
			_, _ = output.Write(data)
			_ = errors.Join(output.EndSection(), output.Flush())
		}
		return isIntercepted
	}))
	f.cluster.Start()
	f.expectStatus(bob.DID, hostapi.StatusTakendown)
}

// The relay never received the frame with the request's digest.
func TestRestoreFromAnExportRemembersRequestIDs(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.isStreamStalled.Store(true)
	f.check(f.relayInstance.Stop())
	f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
	f.writeItem(f.alice, "deleteRecord", "key", "")
	f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
	last := f.post(f.alice)
	f.relayInstance.Start()
	f.waitForExport(f.alice, last)
	f.replaceDisksAtOnce()
	f.isStreamStalled.Store(false)
	f.cluster.Start()
	f.expectHead(f.alice, last)
	f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
	if head, _ := f.verifyExport(f.alice); head.CID != last.Commit.CID {
		t.Error("the retry created the deleted record again")
	}
}
