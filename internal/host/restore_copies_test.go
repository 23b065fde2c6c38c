package host_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view"
)

func TestRehearsalOfAStateWithoutAStoreIdentityAnnouncesNothing(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	store := f.host.Service.GetBackend().Store
	var command state.Command
	command.Delete(state.MetadataKey("archive store identity")) // As in the state of 2ed7ce04.
	f.check(store.Execute(t.Context(), &command))
	key, copied := store.GetSecrets().PublicRotationKey, f.copyArchive()
	f.check(f.host.Stop()) // 2ed7ce04 does not answer the check for a copy either.
	rehearsal := hosttest.New(t, f.directory.URL)
	rehearsal.Config.PublicURL, rehearsal.Config.Archive, f.store = f.cluster.URL, archivetest.OpenLocation(copied), copied
	f.restoreArchive(rehearsal.Config.DataDir, time.Time{})
	rehearsal.Start()
	daemontest.WaitUntil(t, "the rehearsal serves", rehearsal.Service.Ready)
	if announced := f.fetchAnnouncedIncarnation(key); announced != 0 {
		t.Errorf("the rehearsal has announced the incarnation %s", announced)
	}
}

func TestOldCopyOfTheArchiveIsRefusedOrListsItsMissingBlobs(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	copied := f.copyArchive()
	f.referenceBlob(f.alice, "key", "text/plain", generateContent(100))
	f.check(f.host.Stop())
	f.host.Config.Archive = archivetest.OpenLocation(copied)
	err := f.host.TryStart()
	if err == nil {
		daemontest.WaitUntil(t, "the host has exited or is ready", func() error {
			select {
			case <-f.host.Exited():
				return nil
			default:
				return f.host.Service.Ready()
			}
		})
		err = f.host.Stop()
	}
	if err == nil || !strings.Contains(err.Error(), "old copy") {
		t.Fatalf("the start has the error %v, expected a refusal of the old copy", err)
	}
	f.host.Config.IsNewService = true
	f.cluster.Start()
	f.check(f.host.Stop())
	f.host.Config.IsNewService = false
	f.cluster.Start()
	if blobs := f.query(f.alice.Client, "com.atproto.repo.listMissingBlobs", nil)["blobs"].([]any); len(blobs) != 1 {
		t.Errorf("the missing blobs are %v, expected one", blobs)
	}
}

func TestRestoreTakesACommitFromAViewThatAwaitsItsConfirmation(t *testing.T) {
	f := newRestoreFixture(t, 1, withoutRelay)
	instance := daemontest.Start(f, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: f.directory.URL, Relays: []string{f.cluster.URL}})
	})
	viewClient := hostapi.NewClient(&http.Client{}, instance.URL)
	f.saveBackup()
	last := f.post(f.alice)
	f.waitForView(viewClient, f.alice, last)
	f.replaceDisksAtOnce()
	f.check(instance.Stop())
	instance.SimulateReboot()
	instance.Start()
	instance.WaitUntilReady()
	claims := servicetoken.Claims{Issuer: f.alice.DID, Audience: string(f.alice.DID), Method: "com.atproto.sync.getRepo", ExpiresAt: time.Now().Add(time.Minute).Unix()}
	forged, err := servicetoken.Sign(claims, signing.GenerateK256())
	f.check(err)
	for _, viewClient.XRPC.Token = range []string{"", forged} {
		if _, err := viewClient.GetRepo(t.Context(), f.alice.DID); !xrpc.HasErrorName(err, "ServiceUnavailable") {
			t.Fatalf("the export of an unconfirmed copy has the error %v, expected ServiceUnavailable", err)
		}
	}
	f.viewURL = instance.URL
	f.startRestored()
	f.expectRecord(f.alice, last)
}
