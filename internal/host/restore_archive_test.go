package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/recovery"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/view"
)

const archivePollInterval = 500 * time.Millisecond

func withArchive(f *restoreFixture) {
	f.store = newIdentifiedStore()
	f.storePath = objectstoretest.NewFaulty(f.store)
	for _, member := range f.cluster.Members {
		member.Config.Archive = archivetest.OpenLocation(f.storePath)
	}
}

// withAsyncArchive is withArchive for a test whose premise is an acknowledged commit that the archive lacks.
func withAsyncArchive(f *restoreFixture) {
	withArchive(f)
	f.archivesCommitsAsync = true
}

func withoutRelay(f *restoreFixture) { f.isRelayRemoved = true }

// cutArchive fails every request of the members to the archive, until the next restore.
func (f *restoreFixture) cutArchive() { f.storePath.SetFault(objectstoretest.Fault{IsRefused: true}) }

// waitUntilArchived waits for the commits too.
func (f *restoreFixture) waitUntilArchived() {
	f.Helper()
	leader, _ := f.cluster.WaitForLeader()
	f.check(leader.Service.GetGroup().WaitUntilArchived(f.Context()))
}

// loseMachines ends the members without a last upload, and empties their disks.
func (f *restoreFixture) loseMachines() {
	f.Helper()
	f.cutArchive()
	for _, member := range f.cluster.Members {
		f.check(member.Stop())
		member.Config.DataDir = f.TempDir()
		member.SimulateReboot()
	}
	f.storePath.SetFault(objectstoretest.Fault{})
}

// restoreArchive does what `mumble restore --archive` does, as of a time unless that is zero.
func (f *restoreFixture) restoreArchive(dataDir string, at time.Time) {
	f.Helper()
	log := logarchive.New(archivetest.OpenLocation(f.store).OpenService("host", f.cluster.URL, ""), logarchive.Options{PollInterval: archivePollInterval}, time.Now)
	_, err := replication.RestoreArchive(f.Context(), vfs.Default, dataDir, "host", log, at)
	f.check(err)
}

// restoreLostMachines signs accounts in again with testPassword.
func (f *restoreFixture) restoreLostMachines(accounts ...*hosttest.Account) {
	f.Helper()
	f.loseMachines()
	f.restoreArchive(f.cluster.Members[0].Config.DataDir, time.Time{})
	f.cluster.Start()
	for _, account := range accounts {
		f.signInAgain(account)
	}
}

func (f *fixture) expectRecordCount(account *hosttest.Account, expected int) {
	f.Helper()
	if _, records := f.verifyExport(account); len(records) != expected {
		f.Errorf("%s has %d records, expected %d", account.Handle, len(records), expected)
	}
}

// signUpElsewhere returns an account with one post on another host.
func (f *restoreFixture) signUpElsewhere(other *hosttest.Host, name string) *hosttest.Account {
	f.Helper()
	account, err := other.OpenSession(f.Context(), createAccount, "", object{"handle": other.FormatHandle(name), "password": testPassword})
	f.check(err)
	f.post(account)
	return account
}

// archivedChanges holds scenarios. Each makes changes that end with one that no public data has, and returns the check
// of their result after a restore. The relay is never asked, so only the archive has them.
var archivedChanges = map[string]func(f *restoreFixture) (verify func()){
	"accounts and handles": func(f *restoreFixture) func() {
		f.check(f.call(f.alice.Client, "com.atproto.identity.updateHandle", object{"handle": f.host.FormatHandle("renamed")}))
		successor, _ := f.signUpWithKey("alice")
		return func() {
			for name, account := range map[string]*hosttest.Account{"renamed": f.alice, "alice": successor} {
				if did := f.query(f.host.API.XRPC, "com.atproto.identity.resolveHandle", url.Values{"handle": {f.host.FormatHandle(name)}})["did"]; did != string(account.DID) {
					f.Errorf("the handle %s belongs to %s, expected %s", name, did, account.DID)
				}
			}
			f.signInAgain(successor)
			f.post(successor)
		}
	},
	"credentials": func(f *restoreFixture) func() {
		bob, _ := f.signUpWithKey("bob")
		_, replacedAppPassword := f.openAppSession(bob, "replaced", false)
		f.check(f.call(bob.Client, "com.atproto.server.updateEmail", object{"email": "later@example.test", "token": testPassword}))
		f.check(f.call(bob.Client, changePassword, object{"password": testPassword, "newPassword": "a later password"}))
		var kept, revoked struct{ Password string }
		f.check(bob.Client.Procedure(f.Context(), createAppPassword, object{"name": "kept"}, &kept))
		f.check(bob.Client.Procedure(f.Context(), createAppPassword, object{"name": "revoked"}, &revoked))
		f.check(f.call(bob.Client, "com.atproto.server.revokeAppPassword", object{"name": "revoked"}))
		return func() {
			for password, isValid := range map[string]bool{
				"a later password": true, kept.Password: true, testPassword: false, replacedAppPassword: false, revoked.Password: false,
			} {
				if _, err := f.signIn("later@example.test", password); (err == nil) != isValid {
					f.Errorf("signing in with %q: error = %v, expected success = %t", password, err, isValid)
				}
			}
		}
	},
	"sessions": func(f *restoreFixture) func() {
		bob, _ := f.signUpWithKey("bob")
		signedOut, _ := f.signUpWithKey("carol")
		signOut := signedOut.Client
		signOut.Token = signedOut.RefreshToken
		f.check(f.call(signOut, "com.atproto.server.deleteSession", nil))
		return func() {
			f.expectError(f.tryPost(signedOut), "ExpiredToken")
			f.post(bob)
			_, err := f.host.OpenSession(f.Context(), refreshSession, bob.RefreshToken, nil)
			f.expectError(err, "ExpiredToken")
			_, err = f.host.OpenSession(f.Context(), refreshSession, f.alice.RefreshToken, nil) // It is her only credential.
			f.check(err)
		}
	},
	"codes": func(f *restoreFixture) func() {
		bob, _ := f.signUpWithKey("bob")
		var kept, disabled struct{ Code string }
		f.check(f.host.NewAdminClient().Procedure(f.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &kept))
		f.check(f.host.NewAdminClient().Procedure(f.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &disabled))
		f.callAsAdministrator("disableInviteCodes", object{"codes": []string{disabled.Code}})
		leader, _ := f.cluster.WaitForLeader()
		b := leader.Service.GetBackend()
		code, err := ownership.Verifier{Backend: b}.IssueCode(f.Context(), b.Store.GetRepo(bob.DID), signOperation)
		f.check(errors.Join(err, f.call(bob.Client, signOperation, object{"token": code})))
		return func() {
			f.signInAgain(bob)
			f.expectError(f.call(bob.Client, signOperation, object{"token": code}), "InvalidToken")
			for code, isValid := range map[string]bool{kept.Code: true, disabled.Code: false} {
				if row, err := f.host.Service.GetBackend().Store.ReadRow(state.InviteKey(code)); err != nil || (row != nil) != isValid {
					f.Errorf("the invite code has %q uses, error = %v; expected validity = %t", row, err, isValid)
				}
			}
		}
	},
	"operators": func(f *restoreFixture) func() {
		kept, revoked := f.createOperator("kept", administration.RoleViewer), f.createOperator("revoked", administration.RoleViewer)
		f.check(f.call(f.host.NewAdminClient(), administration.MethodRevokeToken, object{"name": "revoked"}))
		return func() {
			kept.BaseURL, revoked.BaseURL = f.host.URL, f.host.URL
			f.expectError(revoked.Query(f.Context(), administration.MethodListAuditLog, nil, nil), "AuthenticationRequired")
			if entries := f.readAuditLog(kept); !slices.Contains(entries, "root revoke-token revoked") {
				f.Errorf("the audit log is %q, expected the revocation in it", entries)
			}
		}
	},
	"blobs": func(f *restoreFixture) func() {
		contents := [][]byte{[]byte("referenced"), bytes.Repeat([]byte("large"), 1<<20)}
		params := []url.Values{f.referenceBlob(f.alice, "key", "text/plain", contents[0]), f.referenceBlob(f.alice, "", "text/plain", contents[1])}
		return func() {
			f.check(f.tryReference(f.alice, contents[1], len(contents[1])))
			for index, content := range contents {
				f.expectBlob(params[index], content)
			}
		}
	},
	"reports": func(f *restoreFixture) func() {
		subject := object{"$type": "com.atproto.admin.defs#repoRef", "did": f.alice.DID}
		f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": subject}))
		return func() {
			if reports, _ := f.query(f.host.NewAdminClient(), "social.mumble.admin.listReports", nil)["reports"].([]any); len(reports) != 1 {
				f.Errorf("the host has %d reports, expected 1", len(reports))
			}
		}
	},
	"read state": func(f *restoreFixture) func() {
		f.check(f.call(f.alice.Client, "app.bsky.notification.updateSeen", object{"seenAt": "2026-01-02T03:04:05Z"}))
		return func() {
			if row, err := f.host.Service.GetBackend().Store.ReadRow(state.SeenAtKey(f.alice.DID)); row == nil {
				f.Errorf("the restored host has no seenAt; error = %v", err)
			}
		}
	},
	"largest private state": func(f *restoreFixture) func() {
		f.check(f.writeAllPreferences(f.alice, object{"preferences": []object{{"$type": "app.bsky.actor.defs#examplePref", "text": strings.Repeat("x", preferences.MaxBytes-1000)}}}))
		f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": f.host.CreateAccount("bob").DID}))
		f.check(f.saveDraft(f.alice, "a draft"))
		expected := fmt.Sprint(f.readAllPreferences(f.alice))
		return func() {
			if actual := fmt.Sprint(f.readAllPreferences(f.alice)); actual != expected || !strings.Contains(actual, preferences.MutesType) {
				f.Errorf("the restored private state has %d bytes, and differs from the %d before", len(actual), len(expected))
			}
		}
	},
	"statuses and deletions": func(f *restoreFixture) func() {
		deleted, deactivated, takendown := f.host.CreateAccount("deleted"), f.host.CreateAccount("deactivated"), f.host.CreateAccount("takendown")
		f.post(deleted)
		f.check(f.call(f.alice.Client, deactivateAccount, object{}))
		f.check(f.call(f.alice.Client, activateAccount, nil))
		hidden, lastOfDeactivated := f.post(f.alice), f.post(deactivated)
		f.callAsAdministrator("deleteAccount", object{"did": deleted.DID})
		f.check(f.call(deactivated.Client, deactivateAccount, object{}))
		f.setTakedown(takendown.DID, true)
		f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{
			Subject: hostapi.Subject{Type: hostapi.RecordSubjectType, URI: hidden.URI}, Takedown: &hostapi.StatusFlag{Applied: true},
		})
		return func() {
			f.expectStatus(deleted.DID, hostapi.StatusDeleted)
			f.expectStatus(takendown.DID, hostapi.StatusTakendown)
			f.expectStatus(deactivated.DID, hostapi.StatusDeactivated)
			f.expectStatus(f.alice.DID, "")
			params := url.Values{"repo": {string(f.alice.DID)}, "collection": {"app.bsky.feed.post"}, "rkey": {hidden.URI[strings.LastIndex(hidden.URI, "/")+1:]}}
			f.expectError(f.host.API.XRPC.Query(f.Context(), "com.atproto.repo.getRecord", params, nil), "RecordTakendown")
			f.check(f.call(deactivated.Client, activateAccount, nil))
			f.expectHead(deactivated, lastOfDeactivated)
		}
	},
	"keys and request IDs": func(f *restoreFixture) func() {
		inactive := f.host.CreateAccount("inactive")
		f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
		f.writeItem(f.alice, "deleteRecord", "key", "")
		for range 2 {
			f.post(f.alice)
			f.post(inactive)
			f.rotateAlicesKey()
		}
		f.check(f.call(inactive.Client, deactivateAccount, object{}))
		f.check(f.call(inactive.Client, hostapi.MethodRotateSigningKey, nil))
		return func() {
			f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
			f.check(f.call(inactive.Client, activateAccount, nil))
			for _, account := range []*hosttest.Account{f.alice, inactive} {
				f.expectRecordCount(account, 2)
				f.post(account)
			}
		}
	},
	"moves": func(f *restoreFixture) func() {
		other := hosttest.Start(f, f.directory.URL)
		leaving, _ := f.signUpWithKey("leaving")
		returning, _ := f.signUpWithKey("returning")
		incoming := f.signUpElsewhere(other, "incoming")
		f.completeMove(leaving, f.createIncomingAccount(leaving, other))
		away := f.completeMove(returning, f.createIncomingAccount(returning, other))
		f.post(away)
		arrived := []*hosttest.Account{f.completeMove(away, returning), f.completeMove(incoming, f.createIncomingAccount(incoming, f.host))}
		f.createItems(arrived[1], 0, 1000)
		f.check(f.call(arrived[1].Client, deactivateAccount, object{}))
		return func() {
			for _, account := range append(arrived, leaving) {
				f.signInAgain(account)
			}
			if f.tryPost(leaving) == nil {
				f.Error("the account that has left accepts a write")
			}
			f.expectStatus(arrived[1].DID, hostapi.StatusDeactivated)
			f.check(f.call(arrived[1].Client, activateAccount, nil))
			f.expectRecordCount(arrived[0], 1)
			f.expectRecordCount(arrived[1], 1001)
			f.post(arrived[0])
		}
	},
	"an unfinished move": func(f *restoreFixture) func() {
		source := f.signUpElsewhere(hosttest.Start(f, f.directory.URL), "bob")
		destination := f.createIncomingAccount(source, f.host)
		f.check(f.importArchive(destination, f.export(source)))
		f.post(source) // The destination fetches this commit.
		f.check(f.submitMove(destination, f.signMove(source, destination)))
		return func() {
			f.signInAgain(destination)
			f.check(f.call(destination.Client, activateAccount, nil))
			f.expectRecordCount(destination, 2)
		}
	},
	"an import of an older export": func(f *restoreFixture) func() {
		f.post(f.alice)
		export := f.export(f.alice)
		f.post(f.alice)
		f.check(f.call(f.alice.Client, deactivateAccount, object{}))
		f.check(f.importArchive(f.alice, export))
		return func() {
			f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
			f.check(f.call(f.alice.Client, activateAccount, nil))
			f.expectRecordCount(f.alice, 1)
		}
	},
}

// The store is slow, so a change that was acknowledged before its upload would be lost.
func TestRestoreFromTheArchiveKeepsEveryAcknowledgedChange(t *testing.T) {
	for name, makeChanges := range archivedChanges {
		for _, memberCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/%d members", name, memberCount), func(t *testing.T) {
				f := newRestoreFixture(t, memberCount, withArchive, withoutRelay, func(f *restoreFixture) { f.viewURL = startEchoView(t) })
				f.storePath.SetFault(objectstoretest.Fault{Delay: 20 * time.Millisecond})
				verify := makeChanges(f)
				f.restoreLostMachines()
				verify()
			})
		}
	}
}

// A relay that has all of the changes may neither undo nor repeat one, also when it meets the events of an earlier restore.
func TestRelayChangesNothingInTwoRestoresFromTheArchive(t *testing.T) {
	for _, name := range []string{"statuses and deletions", "keys and request IDs", "moves", "an unfinished move", "an import of an older export"} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive)
			verify := archivedChanges[name](f)
			for range 2 {
				f.waitForRelayCursor()
				f.restoreLostMachines()
			}
			verify()
			if report := f.getRecoveryReport(); len(report.IncompleteAccounts)+len(report.LostCommits)+len(report.RecreatedAccounts) > 0 {
				t.Errorf("report = %+v, expected no loss", report)
			}
		})
	}
}

// The backup is older than the archive, which has the rest.
func TestBackupWithTheArchiveKeepsEveryAcknowledgedChange(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	f.saveBackup()
	verify := archivedChanges["credentials"](f)
	f.loseMachines()
	_, err := replication.Restore(t.Context(), vfs.Default, f.host.Config.DataDir, bytes.NewReader(f.backup))
	f.check(err)
	f.cluster.Start()
	verify()
}

func TestOldAndEmptyDisksCatchUpFromTheArchive(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withAsyncArchive)
			dataDir := t.TempDir()
			if disk == "old" {
				f.restartWith(func() { f.check(os.CopyFS(dataDir, os.DirFS(f.host.Config.DataDir))) })
			}
			verify := archivedChanges["credentials"](f)
			f.cutArchive()
			last := f.post(f.alice)
			f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
			f.loseMachines()
			f.host.Config.DataDir = dataDir
			f.cluster.Start()
			verify()
			f.expectHead(f.alice, last)
		})
	}
}

func TestRestoreFromTheArchiveReplaysARelaysCommitsAndReusesNoSeq(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			f := newRestoreFixture(t, memberCount, withAsyncArchive)
			archivedSeq := f.waitForRelayCursor()
			f.waitUntilArchived()
			f.cutArchive()
			f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
			f.writeItem(f.alice, "deleteRecord", "key", "")
			last := f.post(f.alice)
			lostSeq := f.waitForRelayCursor()
			f.restoreLostMachines()
			f.writeItem(withRequestID(f.alice, "id"), "createRecord", "key", "text")
			f.expectHead(f.alice, last)
			f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
			events := f.readStream(f.host)
			if chain := f.verifyChain(events, f.alice.DID); len(chain) != 5 {
				t.Errorf("the stream has %d commits, expected 5", len(chain))
			}
			for _, event := range events {
				if summary, _ := firehose.Peek(event.Append(nil)); archivedSeq < summary.Seq && summary.Seq <= lostSeq {
					t.Errorf("seq %d names a second event", summary.Seq)
				}
			}
		})
	}
}

func TestOnlyARestoredHostWithAnArchiveWaitsForItsRelay(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			f := newRestoreFixture(t, memberCount, withAsyncArchive)
			bob, _ := f.signUpWithKey("bob")
			f.check(f.relayInstance.Stop())
			for _, member := range f.cluster.Members {
				f.check(member.Stop())
				member.SimulateReboot()
			}
			f.cluster.Start()
			f.post(bob)

			f.loseMachines()
			f.restoreArchive(f.cluster.Members[0].Config.DataDir, time.Time{})
			for _, member := range f.cluster.Members {
				member.Start()
			}
			leader, _ := f.cluster.WaitForLeader()
			f.host = hosttest.Wrap(t, leader)
			f.waitForRecoveryError("--relay")
			f.relayInstance.Start()
			f.host.WaitUntilReady()
		})
	}
}

func TestRelayCannotHideAnAccountOfAHostWithAnArchive(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case strings.HasSuffix(r.URL.Path, "getRepoStatus"):
			_ = xrpc.WriteJSON(w, object{"did": r.URL.Query().Get("did"), "active": false, "status": hostapi.StatusTakendown})
		case strings.HasSuffix(r.URL.Path, "getHostStatus"):
			_ = xrpc.WriteJSON(w, object{"status": "offline", "seq": 1000})
		default:
			xrpc.WriteError(w, xrpc.NotImplemented(r.URL.Path))
		}
		return true
	}))
	f.restoreLostMachines()
	f.expectStatus(f.alice.DID, "")
	f.post(f.alice)
}

// startView starts one that reads the relay.
func (f *restoreFixture) startView() hostapi.Client {
	instance := daemontest.Start(f, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: f.directory.URL, Relays: []string{f.relayInstance.URL}})
	})
	f.viewURL = instance.URL
	return hostapi.NewClient(&http.Client{}, instance.URL)
}

func (f *restoreFixture) waitForView(viewClient hostapi.Client, account *hosttest.Account, expected hosttest.WriteResult) {
	f.Helper()
	daemontest.WaitUntil(f, "the view has the head", func() error {
		heads, err := viewClient.GetHeads(f.Context(), []ids.DID{account.DID})
		if err == nil && (heads[0].Commit != expected.Commit.CID || !heads[0].Active) {
			return fmt.Errorf("head = %+v, expected revision %s", heads[0].Head, expected.Commit.Rev)
		}
		return err
	})
}

func TestRestoreTakesFromTheViewWhatNoRelayRetains(t *testing.T) {
	for _, relayState := range []string{"removed", "expired"} {
		t.Run(relayState, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withAsyncArchive)
			viewClient := f.startView()
			f.waitUntilArchived()
			f.cutArchive()
			f.createItems(f.alice, 0, 1000)
			last := f.post(f.alice)
			f.waitForView(viewClient, f.alice, last)
			if f.isRelayRemoved = relayState == "removed"; !f.isRelayRemoved {
				f.withholdCommits()
			}
			f.restoreLostMachines()
			f.expectStatus(f.alice.DID, "")
			f.expectRecordCount(f.alice, 1001)
			f.waitForView(viewClient, f.alice, f.post(f.alice))
		})
	}
}

func TestRestoreRefusesAViewsForgedOrIncompleteExport(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	bob := f.host.CreateAccount("bob")
	accounts := []*hosttest.Account{f.alice, bob}
	archived := []hosttest.WriteResult{f.post(f.alice), f.post(bob)}
	f.waitUntilArchived()
	f.cutArchive()
	for _, account := range accounts {
		f.waitForRelay(f.relay, account.DID, f.post(account).Commit.CID)
	}
	forged := repotest.New(f.alice.DID, signing.GenerateK256())
	forged.Apply(repotest.Put(testCollection+"/forged", object{}))
	complete := f.export(bob)
	exports := map[ids.DID][]byte{f.alice.DID: forged.Export(), bob.DID: complete[:len(complete)-1]}
	heads, err := f.host.API.GetHeads(t.Context(), slices.Sorted(maps.Keys(exports)))
	f.check(err)
	router := xrpc.NewRouter(f.host.Node.Logger)
	router.Procedure(hostapi.MethodGetHeads, func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, hostapi.SignedHeads{Heads: heads})
	})
	router.Query("com.atproto.sync.getRepo", func(w http.ResponseWriter, r *http.Request) error {
		_, err := w.Write(exports[ids.DID(r.URL.Query().Get("did"))])
		return err
	})
	mockView := httptest.NewServer(router)
	defer mockView.Close()
	f.viewURL = mockView.URL
	f.withholdCommits()
	f.restoreLostMachines()
	for index, account := range accounts {
		f.expectHead(account, archived[index])
		f.expectError(f.tryPost(account), "AccountMigrated")
	}
	if incomplete := f.getRecoveryReport().IncompleteAccounts; len(incomplete) != len(accounts) {
		t.Errorf("incompleteAccounts = %v, expected both", incomplete)
	}
}

// Bob writes before the removed relay responds, and alice does not.
func TestLateCommitIsReplayedOrListedAndSuperseded(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	viewClient := f.startView()
	f.viewURL = ""
	bob := f.host.CreateAccount("bob")
	f.waitUntilArchived()
	f.cutArchive()
	replayed, lost := f.post(f.alice), f.post(bob)
	f.waitForView(viewClient, f.alice, replayed)
	f.waitForView(viewClient, bob, lost)
	f.waitForRelayCursor() // A new view may have fetched both commits from the host.
	f.check(f.relayInstance.Stop())
	f.isRelayRemoved = true
	f.restoreLostMachines()
	f.post(bob)
	f.relayInstance.Start()
	f.waitForLateComparisons()
	f.waitForLostCommits(bob.DID, lost)
	f.expectRecordCount(f.alice, 1)
	f.expectRecordCount(bob, 1)
	f.waitForView(viewClient, bob, f.post(bob))
	readAtRevision := func(account *hosttest.Account, write hosttest.WriteResult) error {
		client := viewClient.XRPC
		client.Header = http.Header{"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", account.DID, write.Commit.Rev)}}
		return client.Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(account.DID)}}, nil)
	}
	daemontest.WaitUntil(t, "the view has the host's list", func() error {
		if err := readAtRevision(bob, lost); !xrpc.HasErrorName(err, "NotYet") {
			return fmt.Errorf("a read at the lost revision gives the error %v, expected NotYet", err)
		}
		return nil
	})
	f.check(readAtRevision(f.alice, replayed))
}

func TestRestoreToAPointInTimeSignsAboveTheLaterCommits(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	viewClient := f.startView()
	bob, _ := f.signUpWithKey("bob")
	f.post(bob)
	f.waitUntilArchived()
	at := time.Now()
	time.Sleep(10 * time.Millisecond)
	later := f.post(bob)
	f.waitForView(viewClient, bob, later)
	f.waitUntilArchived()
	f.loseMachines()
	f.restoreArchive(f.host.Config.DataDir, at)
	f.cluster.Start()
	f.signInAgain(bob)
	f.waitForLostCommits(bob.DID, later)
	f.expectRecordCount(bob, 1)
	f.waitForView(viewClient, bob, f.post(bob))
	if report := f.getRecoveryReport(); report.Cause != recovery.CauseArchive || len(report.IncompleteAccounts) > 0 {
		t.Errorf("report = %+v, expected a restore from the archive without incomplete accounts", report)
	}
}

func TestRestoreToAPointInTimeRevivesNoRevokedToken(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRepeated=%t", isRepeated), func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive, withoutRelay)
			operator := f.createOperator("former", administration.RoleAdmin)
			f.waitUntilArchived()
			at := time.Now()
			daemontest.WaitUntil(t, "the clock has advanced", func() error {
				if elapsed := time.Since(at); elapsed < 10*time.Millisecond {
					return fmt.Errorf("elapsed=%v", elapsed)
				}
				return nil
			})
			f.check(f.call(f.host.NewAdminClient(), administration.MethodRevokeToken, object{"name": "former"}))
			f.loseMachines()
			if isRepeated { // The first result never starts, and the second restore names no time.
				f.restoreArchive(t.TempDir(), at)
				at = time.Time{}
			}
			f.restoreArchive(f.host.Config.DataDir, at)
			f.cluster.Start()
			if err := operator.Query(t.Context(), administration.MethodListAuditLog, nil, nil); err == nil || xrpc.ToError(err).Status != http.StatusUnauthorized {
				t.Errorf("the revoked token gives the error %v, expected status 401", err)
			}
			successor := f.createOperator("successor", administration.RoleAdmin)
			f.restoreLostMachines()
			f.check(successor.Query(t.Context(), administration.MethodListAuditLog, nil, nil))
		})
	}
}

// The former group reaches only peer.
func TestFormerGroupStopsAfterARestoreFromTheArchive(t *testing.T) {
	for _, peer := range []string{"archive", "directory"} {
		t.Run(peer, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive, withoutRelay)
			if peer != "archive" {
				f.cutArchive()
			}
			restored := hosttest.New(t, f.directory.URL)
			restored.Config.PublicURL, restored.Config.Archive = f.cluster.URL, archivetest.OpenLocation(f.store)
			if f.restoreArchive(restored.Config.DataDir, time.Time{}); peer != "archive" {
				restored.Start()
			}
			f.waitUntilStopped()
		})
	}
}

func TestFormerDiskLearnsOfARestoreFromARelayAlone(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	formerDirectory := f.host.Config.DataDir
	f.restore()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Incarnation != nil })
	f.check(errors.Join(f.host.Stop(), f.directory.Stop()))
	f.host.Config.DataDir = formerDirectory
	f.host.Start()
	f.waitUntilStopped()
}

// waitUntilStopped requires that the host ends by itself, because of a restore.
func (f *restoreFixture) waitUntilStopped() {
	f.Helper()
	daemontest.WaitUntil(f, "the former group has stopped", func() error {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.host.URL, "http://"))
		if err != nil {
			return nil
		}
		return errors.Join(conn.Close(), errors.New("it accepts connections"))
	})
	if err := f.host.Stop(); !strings.Contains(fmt.Sprint(err), "restored") {
		f.Errorf("the former group ended with the error %v, expected one that names the restore", err)
	}
}

func TestPrivateChangesAreInNoEvent(t *testing.T) {
	f := newFixtureWithPassword(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = startEchoView(t) })
	bob := f.host.CreateAccount("bob")
	lastSeq := f.readLastSeq()
	f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": bob.DID}))
	f.check(f.saveDraft(f.alice, "a draft"))
	f.openAppSession(f.alice, "bot", false)
	f.check(f.call(f.alice.Client, "com.atproto.server.updateEmail", object{"email": "later@example.test", "token": testPassword}))
	f.check(f.call(f.alice.Client, changePassword, object{"password": testPassword, "newPassword": "a later password"}))
	if actual := f.readLastSeq(); actual != lastSeq {
		t.Errorf("the last seq is %d, expected %d", actual, lastSeq)
	}
}

// The archive has the deactivation but not its release, so the restore emits its events above every seq that the relay has.
func TestRestoreThatReleasesACommandWaitsForARelaysBacklog(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	bob := f.host.CreateAccount("bob")
	archivedSeq := f.waitForRelayCursor()
	f.waitUntilArchived()
	f.storePath.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if request.IsWrite() && strings.Contains(request.Key, "/log/") {
			f.cutArchive() // From the next request on.
		}
		return objectstoretest.Fault{}
	})
	f.check(f.call(bob.Client, deactivateAccount, object{}))
	f.check(f.directory.Stop())
	last := f.post(f.alice)
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingBytes > 0 && status.Seq == f.readLastSeq() })
	f.loseMachines()
	f.restoreArchive(f.host.Config.DataDir, time.Time{})
	f.host.Start()
	f.waitForRecoveryError("has not verified")
	if seq, err := f.host.Service.GetGroup().FindLastSeqBeforeRestore(); seq != archivedSeq || f.host.Service.GetGroup().Events().LastSeq() == seq {
		t.Errorf("the last seq before the restore is %d with error %v, expected %d and a later event", seq, err, archivedSeq)
	}
	f.directory.Start()
	f.host.WaitUntilReady()
	f.expectHead(f.alice, last)
	f.expectStatus(bob.DID, hostapi.StatusDeactivated)
}

func TestEveryMemberOfAFormerGroupStops(t *testing.T) {
	f := newRestoreFixture(t, 3, withoutRelay)
	f.saveBackup()
	hosttest.Start(t, f.directory.URL, func(restored *hosttest.Host) {
		restored.Config.PublicURL = f.cluster.URL
		_, err := replication.Restore(t.Context(), vfs.Default, restored.Config.DataDir, bytes.NewReader(f.backup))
		f.check(err)
	})
	for _, member := range f.cluster.Members {
		f.host = hosttest.Wrap(t, member)
		f.waitUntilStopped()
	}
}

// The relay publishes no commit of an account until the host has confirmed its reactivation, or its new key.
func TestRestoreRecoversTheCommitsThatARelayHolds(t *testing.T) {
	for _, reason := range []string{"reactivation", "rotation"} {
		t.Run(reason, func(t *testing.T) {
			f := newRestoreFixture(t, 1, withAsyncArchive)
			f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
			if reason == "reactivation" {
				f.check(f.call(f.alice.Client, deactivateAccount, object{}))
				f.waitForRelayRepoStatus(f.alice.DID, hostapi.StatusDeactivated)
			}
			f.beforeHostRequest.Store(new(func(r *http.Request) {
				// After repeated failures of getHeads, the relay asks with the standard methods.
				for _, nsid := range []string{hostapi.MethodGetHeads, hostapi.MethodGetCommits, hostapi.MethodGetRepos, "sync.getRepoStatus", "sync.getRecord"} {
					if strings.HasSuffix(r.URL.Path, nsid) {
						xrpc.AbortResponse()
					}
				}
			}))
			if reason == "reactivation" {
				f.check(f.call(f.alice.Client, activateAccount, nil))
			} else {
				f.rotateAlicesKey()
			}
			f.cutArchive()
			f.createItems(f.alice, 0, 200)
			last := f.post(f.alice)
			f.waitForRelayCursor()
			daemontest.WaitUntil(t, "the relay holds commits, and refuses them to anyone but the host", func() error {
				if page, err := f.relay.ListHeldCommits(t.Context(), f.cluster.URL, ""); len(page.Frames) > 0 {
					t.Fatalf("the relay returned %d held commits to a request without a token", len(page.Frames))
				} else if !xrpc.HasErrorName(err, "AuthMissing") {
					return fmt.Errorf("error = %v, expected AuthMissing", err)
				}
				return nil
			})
			f.restoreLostMachines()
			f.expectHead(f.alice, last)
		})
	}
}

// A takedown applies at once, and is acknowledged only once it is archived.
func TestRelayDropsATakedownThatARestoreHasLost(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.waitUntilArchived()
	f.cutArchive()
	input := hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(f.alice.DID)}, Takedown: &hostapi.StatusFlag{Applied: true}}
	f.expectError(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus", input), "OutcomeUnknown")
	f.waitForRelayRepoStatus(f.alice.DID, hostapi.StatusTakendown)
	f.restoreLostMachines()
	f.expectStatus(f.alice.DID, "")
	f.waitForRelayRepoStatus(f.alice.DID, "")
}

func TestOldDiskWithAnArchiveDoesNotForkBelowAnUnsignedRevision(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	oldDirectory := t.TempDir()
	f.restartWith(func() { f.check(os.CopyFS(oldDirectory, os.DirFS(f.host.Config.DataDir))) })
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.waitUntilArchived()
	f.loseMachines()
	f.host.Config.DataDir = oldDirectory
	f.restartRelayWithoutKeys("k")
	f.withholdCommits()
	f.cluster.Start()
	f.expectHead(f.alice, last)
}

// The copy has the archive's last entry, so only the relay can show that it is old.
func TestRelayThatWasDownAtARebootReturnsCommitsThatTheArchiveLacks(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	oldDirectory := t.TempDir()
	f.resetPasswords(f.alice)
	f.waitUntilArchived()
	f.cutArchive()
	f.restartWith(func() { f.check(os.CopyFS(oldDirectory, os.DirFS(f.host.Config.DataDir))) })
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.loseMachines()
	f.host.Config.DataDir = oldDirectory
	f.intercept.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	f.cluster.Start()
	f.signInAgain(f.alice)
	f.intercept.Store(nil)
	daemontest.WaitUntil(t, "the host has the commit", func() error {
		if _, records := f.verifyExport(f.alice); len(records) == 0 {
			return errors.New("the repository is empty")
		}
		return nil
	})
	f.expectPassword(testPassword)
}

func TestViewReturnsACommitThatARebootedDiskAndTheArchiveLack(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	viewClient, oldDirectory := f.startView(), t.TempDir()
	f.resetPasswords(f.alice)
	f.waitUntilArchived()
	f.cutArchive()
	f.restartWith(func() { f.check(os.CopyFS(oldDirectory, os.DirFS(f.host.Config.DataDir))) })
	f.waitForView(viewClient, f.alice, f.post(f.alice))
	f.loseMachines()
	f.host.Config.DataDir = oldDirectory
	f.check(f.relayInstance.Stop())
	f.cluster.Start()
	daemontest.WaitUntil(t, "the host has the commit", func() error {
		if _, records := f.parseExport(bytes.NewReader(f.export(f.alice))); len(records) == 0 {
			return errors.New("the repository is empty")
		}
		return nil
	})
	f.expectPassword(testPassword)
}
