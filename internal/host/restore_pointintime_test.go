package host_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/recovery"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// markTime returns a time that follows every earlier change, and precedes every later one.
func (f *restoreFixture) markTime() time.Time {
	at := time.Now()
	time.Sleep(time.Millisecond) // The log has microseconds.
	return at
}

func (f *restoreFixture) restoreToTime(at time.Time) {
	f.Helper()
	f.waitUntilArchived()
	f.loseMachines()
	f.restoreArchive(f.host.Config.DataDir, at)
	f.cluster.Start()
}

func (f *restoreFixture) trySignIn(account *hosttest.Account, password string) error {
	_, err := f.host.OpenSession(f.Context(), "com.atproto.server.createSession", "", object{"identifier": account.DID, "password": password})
	return err
}

func TestRestoreToATimeRevivesNoReplacedCredential(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDamaged=%t", isDamaged), func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive, withoutRelay)
			changing, _ := f.signUpWithKey("changing")
			revoking, _ := f.signUpWithKey("revoking")
			deleted, _ := f.signUpWithKey("deleted")
			_, keptPassword := f.openAppSession(revoking, "kept", false)
			_, revokedPassword := f.openAppSession(revoking, "revoked", false)
			at := f.markTime()
			f.post(f.alice)
			f.check(f.call(changing.Client, changePassword, object{"password": testPassword, "newPassword": "a later password"}))
			f.check(f.call(revoking.Client, "com.atproto.server.revokeAppPassword", object{"name": "revoked"}))
			f.callAsAdministrator("deleteAccount", object{"did": deleted.DID})
			f.waitUntilArchived()
			f.loseMachines()
			if isDamaged {
				var keys []string
				for info := range f.store.List(t.Context(), "", "") {
					if strings.Contains(info.Key, "/log/") {
						keys = append(keys, info.Key)
					}
				}
				f.check(f.store.Upload(t.Context(), keys[len(keys)-1], strings.NewReader("damaged")))
			}
			f.restoreArchive(f.host.Config.DataDir, at)
			f.cluster.Start()
			for _, test := range []struct {
				account  *hosttest.Account
				password string
				isValid  bool
			}{
				{changing, testPassword, false}, {changing, "a later password", false}, {revoking, revokedPassword, false},
				{revoking, keptPassword, !isDamaged}, {revoking, testPassword, !isDamaged}, {deleted, testPassword, !isDamaged},
			} {
				if err := f.trySignIn(test.account, test.password); (err == nil) != test.isValid {
					t.Errorf("%s with %q: error = %v, expected isValid=%t", test.account.Handle, test.password, err, test.isValid)
				}
			}
		})
	}
}

func TestRestoreToATimeAnnouncesAndListsOnlyWhatItUndoes(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	hidden, idle := f.host.CreateAccount("hidden"), f.host.CreateAccount("idle")
	idleRev, at := f.post(idle).Commit.Rev, f.markTime()
	f.post(f.alice)
	f.check(f.trySetTakedown(hidden, true))
	absent := f.host.CreateAccount("absent")
	lastSeq := f.readLastSeq()
	f.restoreToTime(at)
	daemontest.WaitUntil(t, "the heads are signed again", func() error {
		for _, account := range []*hosttest.Account{f.alice, hidden, idle} {
			if status, err := f.host.API.GetRepoStatus(t.Context(), account.DID); err != nil || !status.Rev.Time().After(at) {
				return fmt.Errorf("status = %+v, error = %v, expected a rev above %s", status, err, idleRev)
			}
		}
		return nil
	})
	events, err := f.host.Service.GetGroup().Events().NewCursor(lastSeq).Poll(1 << 20)
	f.check(err)
	var announced []ids.DID
	for _, event := range events {
		if summary, _ := firehose.Peek(event.Payload); bytes.Contains(event.Payload, []byte("#account")) {
			announced = append(announced, summary.DID)
		}
	}
	var report recovery.Report
	f.check(f.host.NewAdminClient().Query(t.Context(), recovery.MethodGetRecovery, nil, &report))
	if !slices.Equal(report.GivenUpAccounts, []ids.DID{absent.DID}) {
		t.Errorf("GivenUpAccounts = %v, expected %s", report.GivenUpAccounts, absent.DID)
	}
	if !slices.Equal(announced, []ids.DID{hidden.DID, absent.DID}) || len(report.LostCommits) != 1 || report.LostCommits[0].DID != f.alice.DID {
		t.Errorf("the stream has the status of %v, expected %s and %s; the lost commits are %v, expected those of %s",
			announced, hidden.DID, absent.DID, report.LostCommits, f.alice.DID)
	}
}

func TestLaterRecoveryDoesNotReplayWhatARestoreToATimeHasGivenUp(t *testing.T) {
	for _, isStarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStarted=%t", isStarted), func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive)
			f.post(f.alice)
			f.check(f.call(f.alice.Client, deactivateAccount, object{})) // Its head is not signed again.
			expectedRev, at := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Rev, f.markTime()
			f.check(f.call(f.alice.Client, activateAccount, object{}))
			f.post(f.alice)
			f.waitForRelayCursor()
			if isStarted {
				f.restoreToTime(at)
				f.waitUntilArchived()
			} else {
				f.loseMachines()
				f.restoreArchive(t.TempDir(), at)
			}
			f.restoreLostMachines()
			if account := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID); account.Rev != expectedRev || account.IsFenced() {
				t.Errorf("the account has rev=%s and phase %v, expected rev=%s without a fence", account.Rev, account.Phase(), expectedRev)
			}
		})
	}
}

func TestViewMeetsARevisionThatARepeatedRestoreBringsBack(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	view := f.startView()
	f.post(f.alice)
	earlier := f.markTime()
	regained := f.post(f.alice)
	later := f.markTime()
	lost := f.post(f.alice)
	f.waitForView(view, f.alice, lost)
	waitForResult := func(rev ids.TID, isMet bool) {
		t.Helper()
		client := xrpc.Client{HTTP: view.XRPC.HTTP, BaseURL: view.XRPC.BaseURL, Header: http.Header{
			"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", f.alice.DID, rev)}, "Mumble-Min-Rev-Timeout-Ms": {"0"},
		}}
		daemontest.WaitUntil(t, fmt.Sprintf("rev=%s has isMet=%t", rev, isMet), func() error {
			err := client.Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(f.alice.DID)}}, nil)
			if isMet && err != nil || !isMet && !xrpc.HasErrorName(err, "NotYet") {
				return fmt.Errorf("error = %v", err)
			}
			return nil
		})
	}
	f.restoreToTime(earlier)
	waitForResult(regained.Commit.Rev, false)
	f.restoreToTime(later)
	waitForResult(regained.Commit.Rev, true)
	waitForResult(lost.Commit.Rev, false)
}

func newIdentifiedStore() *objectstoretest.Memory {
	store := objectstoretest.NewMemory()
	store.Identity = rand.Text()
	return store
}

// copyArchive reads the record first, so that the copy has every segment that it names.
func (f *restoreFixture) copyArchive() *objectstoretest.Memory {
	f.Helper()
	copied := newIdentifiedStore()
	for _, isRecord := range []bool{true, false} {
		for info := range f.store.List(f.Context(), "", "") {
			if strings.HasSuffix(info.Key, "/record") == isRecord {
				content, _, err := f.store.Read(f.Context(), info.Key)
				f.check(err)
				f.check(copied.Upload(f.Context(), info.Key, bytes.NewReader(content)))
			}
		}
	}
	return copied
}

func TestRestoreFromACopyOfTheArchiveLeavesTheRealHostRunning(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	copied := f.copyArchive()
	rehearsal := hosttest.New(t, f.directory.URL)
	rehearsal.Config.PublicURL, rehearsal.Config.Archive, f.store = f.cluster.URL, archivetest.OpenLocation(copied), copied
	f.restoreArchive(rehearsal.Config.DataDir, time.Time{})
	rehearsal.Start()
	select {
	case <-rehearsal.Exited():
	case <-f.host.Exited():
		t.Fatalf("the real host has stopped: %v", f.host.Stop())
	}
	if err := rehearsal.Stop(); err == nil || !strings.Contains(err.Error(), "this is a copy") {
		t.Errorf("the copy has stopped with %v", err)
	}
	f.post(f.alice)
}

// fetchAnnouncedIncarnation returns the directory's incarnation of the host, or 0.
func (f *restoreFixture) fetchAnnouncedIncarnation(key signing.PublicKey) ids.TID {
	var announced hostapi.Incarnation
	directory := xrpc.Client{HTTP: f.relay.XRPC.HTTP, BaseURL: f.directory.URL}
	if err := directory.Query(f.Context(), hostapi.MethodGetIncarnation, url.Values{"host": {f.cluster.URL}, "key": {key.DIDKey()}}, &announced); !xrpc.HasErrorName(err, "HostNotFound") {
		f.check(err)
	}
	return announced.Number
}

func TestRehearsalDoesNotReplaceAHostThatCannotAnswer(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStopped=%t", isStopped), func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive)
			key, copied := f.host.Service.GetBackend().Store.GetSecrets().PublicRotationKey, f.copyArchive()
			rehearsal := hosttest.New(t, f.directory.URL)
			rehearsal.Config.PublicURL, rehearsal.Config.Archive, f.store = f.cluster.URL, archivetest.OpenLocation(copied), copied
			f.restoreArchive(rehearsal.Config.DataDir, time.Time{})
			if isStopped {
				f.check(f.host.Stop())
			} else {
				f.cutArchive()
			}
			for range 2 { // A restart is no restore, and must not announce either.
				rehearsal.Start()
				daemontest.WaitUntil(t, "the rehearsal serves", rehearsal.Service.Ready)
				if announced := f.fetchAnnouncedIncarnation(key); announced != 0 {
					t.Fatalf("the rehearsal has announced the incarnation %s", announced)
				}
				f.check(rehearsal.Stop())
			}
			if f.storePath.SetFault(objectstoretest.Fault{}); isStopped {
				f.cluster.Start()
			}
			rehearsal.Start()
			select {
			case <-rehearsal.Exited():
			case <-f.host.Exited():
				t.Fatalf("the real host has stopped: %v", f.host.Stop())
			}
			if err := rehearsal.Stop(); err == nil || !strings.Contains(err.Error(), "this is a copy") {
				t.Errorf("the copy has stopped with %v", err)
			}
			daemontest.WaitUntil(t, "the real host writes", func() error { return f.tryPost(f.alice) })
		})
	}
}

func TestCopyOfTheArchiveReplacesTheHostAtItsPublicURL(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	key, copied := f.host.Service.GetBackend().Store.GetSecrets().PublicRotationKey, f.copyArchive()
	f.loseMachines()
	f.store, f.host.Config.Archive = copied, archivetest.OpenLocation(copied)
	f.restoreArchive(f.host.Config.DataDir, time.Time{})
	f.cluster.Start()
	daemontest.WaitUntil(t, "the directory has the incarnation", func() error {
		if f.fetchAnnouncedIncarnation(key) == 0 {
			return errors.New("it has none")
		}
		return nil
	})
}

// readAnnouncedStatuses returns the status of each #account event of did after seq.
func (f *restoreFixture) readAnnouncedStatuses(did ids.DID, seq int64) (statuses []string) {
	events, err := f.host.Service.GetGroup().Events().NewCursor(seq).Poll(1 << 20)
	f.check(err)
	for _, event := range events {
		decoded, err := firehose.Decode(event.Payload)
		f.check(err)
		if account, isAccount := decoded.(*firehose.Account); isAccount && account.DID == did {
			statuses = append(statuses, account.Status)
		}
	}
	return statuses
}

func TestRestoresToATimeAnnounceTheDeletionAndTheReturnOfAnAccount(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	earlier := f.markTime()
	account, _ := f.signUpWithKey("later")
	later := f.markTime()
	f.post(f.alice)
	for index, step := range []struct {
		at     time.Time
		status string
	}{{earlier, hostapi.StatusDeleted}, {earlier, hostapi.StatusDeleted}, {later, ""}} {
		lastSeq := f.readLastSeq()
		f.restoreToTime(step.at)
		var report recovery.Report
		f.check(f.host.NewAdminClient().Query(t.Context(), recovery.MethodGetRecovery, nil, &report))
		statuses := f.readAnnouncedStatuses(account.DID, lastSeq)
		if !slices.Equal(statuses, []string{step.status}) || slices.Contains(report.GivenUpAccounts, account.DID) != (step.status != "") {
			t.Errorf("restore %d: announced %q, expected %q; GivenUpAccounts = %v", index, statuses, step.status, report.GivenUpAccounts)
		}
	}
	f.check(f.trySignIn(account, testPassword))
}

func TestRepeatedRestoreToATimeKeepsAnAppPasswordThatNobodyHasRevoked(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	account, _ := f.signUpWithKey("owner")
	_, revokedPassword := f.openAppSession(account, "revoked", false)
	earlier := f.markTime()
	_, keptPassword := f.openAppSession(account, "kept", false)
	later := f.markTime()
	f.post(f.alice)
	f.restoreToTime(earlier)
	account, err := f.host.OpenSession(t.Context(), "com.atproto.server.createSession", "", object{"identifier": account.DID, "password": testPassword})
	f.check(err)
	f.check(f.call(account.Client, "com.atproto.server.revokeAppPassword", object{"name": "revoked"}))
	for range 2 {
		f.restoreToTime(later)
		if keptErr, revokedErr := f.trySignIn(account, keptPassword), f.trySignIn(account, revokedPassword); keptErr != nil || revokedErr == nil {
			t.Fatalf("the kept app password gives %v, and the revoked one %v", keptErr, revokedErr)
		}
	}
}

func TestBlobOfAGivenUpTimelineOutlivesAnEarlierMark(t *testing.T) {
	var clockOffset atomic.Int64
	f := newRestoreFixture(t, 1, withArchive, withoutRelay, func(f *restoreFixture) {
		f.cluster.Members[0].Config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	})
	bob := f.host.CreateAccount("bob")
	f.referenceBlob(bob, "key", "text/plain", []byte("content"))
	clockOffset.Store(int64(-2 * time.Hour)) // The deletion's mark is that much older than the restore.
	f.callAsAdministrator("deleteAccount", object{"did": bob.DID})
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now()))
	clockOffset.Store(0)
	f.post(f.alice)
	at := f.markTime()
	f.post(f.alice)
	f.restoreToTime(at)
	for index, age := range []time.Duration{beyondRetention - time.Hour, beyondRetention} {
		f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(age)))
		newBlobStore(t, f.store).expectCount(1 - index)
	}
}

func TestRepeatedRestoreToATimeKeepsTheCredentialsOfThatTime(t *testing.T) {
	const password = "a later password"
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	kept, _ := f.signUpWithKey("kept")
	reset, _ := f.signUpWithKey("reset")
	hidden, _ := f.signUpWithKey("hidden")
	f.openAppSession(kept, "revoked", false)
	earlier := f.markTime()
	f.check(f.call(kept.Client, "com.atproto.server.revokeAppPassword", object{"name": "revoked"}))
	for _, account := range []*hosttest.Account{kept, reset, hidden} {
		f.callAsAdministrator("updateAccountPassword", object{"did": account.DID, "password": password})
	}
	kept, err := f.host.OpenSession(t.Context(), "com.atproto.server.createSession", "", object{"identifier": kept.DID, "password": password})
	f.check(err)
	_, appPassword := f.openAppSession(kept, "later", false)
	later := f.markTime()
	f.post(f.alice)
	f.restoreToTime(earlier)
	f.check(f.trySetTakedown(hidden, true)) // Its row has the password that the restore has disabled.
	f.callAsAdministrator("updateAccountPassword", object{"did": reset.DID, "password": "a password after the restore"})
	f.restoreToTime(later)
	if err := errors.Join(f.trySignIn(kept, password), f.trySignIn(kept, appPassword), f.trySignIn(hidden, password)); err != nil {
		t.Errorf("a credential that nobody has replaced is refused: %v", err)
	}
	if f.trySignIn(reset, password) == nil {
		t.Error("a password that was replaced after the first restore is valid")
	}
}

func TestRestoreToATimeByAnEarlierReleaseDisablesOnlyReplacedPasswords(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	changing, _ := f.signUpWithKey("changing")
	unchanged, _ := f.signUpWithKey("unchanged")
	at := f.markTime()
	f.check(f.call(changing.Client, changePassword, object{"password": testPassword, "newPassword": "a later password"}))
	f.waitUntilArchived()
	f.loseMachines()
	f.restoreArchive(f.host.Config.DataDir, at)
	log := logarchive.New(archivetest.OpenLocation(f.store).OpenService("host", f.cluster.URL, ""), logarchive.Options{}, time.Now)
	_, err := log.UpdateManifest(t.Context(), func(manifest *logarchive.Manifest) error {
		manifest.Timelines[len(manifest.Timelines)-1].PointInTime = logarchive.PointInTime{} // 2ed7ce04 lacks the field.
		return nil
	})
	f.check(err)
	f.cluster.Start()
	if err := f.trySignIn(unchanged, testPassword); err != nil {
		t.Errorf("an unchanged password is refused: %v", err)
	}
	if f.trySignIn(changing, testPassword) == nil {
		t.Error("a replaced password is valid")
	}
}
