package host_test

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// newFixtureWithFaultyArchive returns a fixture whose account has a password, and the control of its archive.
func newFixtureWithFaultyArchive(t *testing.T, options ...func(*hosttest.Host)) (*fixture, *objectstoretest.Faulty) {
	t.Helper()
	location, store := archivetest.NewFaultyLocation()
	return newFixtureWithPassword(t, append(options, func(h *hosttest.Host) { h.Config.Archive = location })...), store
}

func archiveCommitsAsync(h *hosttest.Host) { h.HostConfig.ArchivesCommitsAsync = true }

func (f *fixture) trySetTakedown(account *hosttest.Account, isApplied bool) error {
	input := hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(account.DID)}, Takedown: &hostapi.StatusFlag{Applied: isApplied}}
	return f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus", input)
}

func (f *fixture) expectUnavailable(name string, err error) {
	f.Helper()
	if err == nil || xrpc.ToError(err).Status != 503 {
		f.Errorf("%s: error = %v, expected status 503", name, err)
	}
}

func TestUnreachableArchiveRefusesUnrecoverableChanges(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = startEchoView(t) })
	stored := f.host.Service.GetBackend().Store
	before, lastSeq := stored.GetRepo(f.alice.DID), f.readLastSeq()
	directorySeq, err := f.directory.PLC.FetchHeadSeq(t.Context())
	f.check(err)
	store.SetFault(objectstoretest.Fault{IsRefused: true})

	for nsid, input := range map[string]object{
		createAccount:                       {"handle": f.host.FormatHandle("bob")},
		changePassword:                      {"password": testPassword, "newPassword": "a new password"},
		updateEmail:                         {"token": testPassword, "email": "new@example.test"},
		createAppPassword:                   {"name": "bot"},
		hostapi.MethodRotateSigningKey:      nil,
		"com.atproto.identity.updateHandle": {"handle": f.host.FormatHandle("renamed")},
		signOperation:                       {"token": testPassword, "services": object{}},
		deactivateAccount:                   {},
		"com.atproto.server.deleteAccount":  {"did": f.alice.DID, "password": testPassword},
		"app.bsky.actor.putPreferences":     {"preferences": []object{{"$type": "app.bsky.example"}}},
		"app.bsky.notification.updateSeen":  {"seenAt": time.Now()},
		"app.bsky.draft.createDraft":        {"draft": object{"posts": []object{{"text": "draft"}}}},
		"com.atproto.moderation.createReport": {
			"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": object{"$type": hostapi.RepoSubjectType, "did": f.alice.DID},
		},
	} {
		f.expectUnavailable(nsid, f.call(f.alice.Client, nsid, input))
	}
	f.expectUnavailable("uploadBlob", f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "text/plain", strings.NewReader("content"), nil))
	f.expectUnavailable("createInviteCode", f.call(f.host.NewAdminClient(), "com.atproto.server.createInviteCode", object{"useCount": 1}))

	if actual := stored.GetRepo(f.alice.DID); actual.Version != before.Version || f.readLastSeq() != lastSeq || stored.CountRepos() != 1 {
		t.Errorf("the refused changes left the account %+v and seq %d, expected version %d and seq %d", actual.Account, f.readLastSeq(), before.Version, lastSeq)
	}
	if actual, err := f.directory.PLC.FetchHeadSeq(t.Context()); err != nil || actual != directorySeq {
		t.Errorf("the directory is at seq %d (error %v), expected %d", actual, err, directorySeq)
	}

	store.SetFault(objectstoretest.Fault{})
	daemontest.WaitUntil(t, "changes succeed again", func() error { return f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil) })
	f.verifyExport(f.alice)
}

func TestCommitsSessionsAndRestrictionsContinueWithoutTheArchive(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t, archiveCommitsAsync)
	mover, rotationKey := f.signUpWithKey("mover")
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	f.expectUnavailable("putPreferences", f.putEmptyPreferences(f.alice))

	for range 2 {
		session, err := f.signIn(f.alice.Handle, testPassword)
		f.check(err)
		session, err = f.host.OpenSession(t.Context(), "com.atproto.server.refreshSession", session.RefreshToken, nil)
		f.check(err)
		f.post(session)
		f.verifyExport(session)
		refreshClient := session.Client
		refreshClient.Token = session.RefreshToken
		for range 2 { // The repetition finds no session.
			f.expectUnavailable("deleteSession", f.call(refreshClient, "com.atproto.server.deleteSession", nil))
		}
		f.expectError(f.tryPost(session), "ExpiredToken")
		f.host.Restart()
	}

	f.publishUpdate(mover, rotationKey, moveToOtherHost)
	f.check(f.call(f.host.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": mover.DID}))
	f.expectError(f.tryPost(mover), "AccountMigrated")
	f.expectUnavailable("the key for a return", mover.Client.Query(t.Context(), getCredentials, nil, nil))

	expectTakedown := func() {
		t.Helper()
		_, err := f.download(f.host.API.XRPC, "com.atproto.sync.getRepo", url.Values{"did": {string(f.alice.DID)}})
		f.expectError(err, "RepoTakendown")
	}
	f.expectUnavailable("takedown", f.trySetTakedown(f.alice, true))
	expectTakedown()
	f.expectUnavailable("reinstatement", f.trySetTakedown(f.alice, false))
	expectTakedown()
	store.SetFault(objectstoretest.Fault{})
	daemontest.WaitUntil(t, "the takedown is acknowledged", func() error { return f.trySetTakedown(f.alice, true) })
}

// holdUploads stalls the writes of store until release is called. started is closed at the first one of the log.
func holdUploads(t *testing.T, store *objectstoretest.Faulty) (started <-chan struct{}, release func()) {
	first, released := make(chan struct{}), make(chan struct{})
	notify, release := sync.OnceFunc(func() { close(first) }), sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if request.IsWrite() && strings.Contains(request.Key, "/log/") {
			notify()
			<-released
		}
		return objectstoretest.Fault{}
	})
	return first, release
}

func TestPendingChangeDelaysOnlyTheCommitsOfItsAccount(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t, archiveCommitsAsync, func(h *hosttest.Host) { h.HostConfig.Replication.Archive.PollInterval = 3 * time.Second })
	bob, stored := f.host.CreateAccount("bob"), f.host.Service.GetBackend().Store
	f.waitUntilOperationsAreVerified(f.host)
	f.check(stored.Group.WaitUntilArchived(t.Context()))
	before := stored.GetRepo(f.alice.DID)
	started, release := holdUploads(t, store)
	var requests errgroup.Group
	requests.Go(func() error { return f.call(f.alice.Client, deactivateAccount, object{}) })
	<-started
	for range 64 {
		requests.Go(func() error {
			if err := f.tryPost(f.alice); !xrpc.HasErrorName(err, "AccountDeactivated") {
				return fmt.Errorf("a post behind the deactivation gave %v", err)
			}
			return nil
		})
	}
	for range 50 {
		f.post(bob)
	}
	if status, err := f.host.API.GetRepoStatus(t.Context(), f.alice.DID); err != nil || !status.Active || status.Rev != before.Rev {
		t.Errorf("before the upload: status = %+v, error = %v; expected an active account at %s", status, err, before.Rev)
	}
	release()
	f.check(requests.Wait())
}

func TestSynchronousCommitIsAcknowledgedOnlyOnceArchived(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t)
	f.post(f.alice)
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	f.expectUnavailable("createRecord", f.tryPost(f.alice))
}

// BenchmarkArchiveLatency times sequential requests against a store whose every request takes storeDelay.
func BenchmarkArchiveLatency(b *testing.B) {
	for _, storeDelay := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		location, store := archivetest.NewFaultyLocation()
		for _, isSynchronous := range []bool{false, true} {
			f := &fixture{TB: b, directory: identitytest.Start(b)}
			f.host = hosttest.Start(b, f.directory.URL, func(h *hosttest.Host) {
				h.Config.Archive, h.HostConfig.ArchivesCommitsAsync = location, !isSynchronous
			})
			f.alice = f.host.CreateAccount("alice")
			store.SetFault(objectstoretest.Fault{Delay: storeDelay})
			run := func(method string, call func() error) {
				b.Run(fmt.Sprintf("storeDelay=%v/sync=%t/%s", storeDelay, isSynchronous, method), func(b *testing.B) {
					for b.Loop() {
						if err := call(); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
			run("createRecord", func() error { return f.tryPost(f.alice) })
			run("putPreferences", func() error { return f.putEmptyPreferences(f.alice) })
			run("createAccount", func() error {
				_, err := f.signUp(object{"handle": f.host.FormatHandle(strings.ToLower(rand.Text()))})
				return err
			})
		}
	}
}
