package identity_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestReplicaRefusesPageThatItsCheckpointDoesNotCover(t *testing.T) {
	// The lines are a merged sign-up, a migration, and another sign-up.
	omitMigration := func(page *plc.ExportPage, claimedSlot int) {
		page.OmittedLeaves = []plc.Leaf{plc.NewLeaf(claimedSlot, page.Lines[1])}
		page.Lines = slices.Delete(page.Lines, 1, 2)
	}
	for name, alter := range map[string]func(page *plc.ExportPage, slot int){
		"changed entry": func(page *plc.ExportPage, _ int) {
			page.Lines[1] = bytes.ReplaceAll(page.Lines[1], []byte(secondHost), []byte(firstHost))
		},
		"omitted entry":             func(page *plc.ExportPage, _ int) { page.Lines = slices.Delete(page.Lines, 1, 2) },
		"leaf instead of the entry": omitMigration,
		"leaf of another slot":      func(page *plc.ExportPage, slot int) { omitMigration(page, (slot+1)%ids.SlotCount) },
		"page without a checkpoint": func(page *plc.ExportPage, _ int) { page.Checkpoint = plc.Checkpoint{} },
		"checkpoint of another key": func(page *plc.ExportPage, _ int) {
			signer, _ := plc.NewCheckpointSigner(plc.GenerateCheckpointSeed())
			page.Checkpoint, _ = signer.Sign(page.Checkpoint.Tree, page.Checkpoint.Challenge)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := identitytest.Start(t)
			account := directory.CreateAccount("alice.test", firstHost)
			proxy := startProxy(t, directory.URL)
			instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL})
			if err := instance.Stop(); err != nil {
				t.Fatal(err)
			}
			directory.Migrate(account, secondHost)
			directory.CreateAccount("bob.test", firstHost)
			page, err := directory.PLC.Export(t.Context(), plc.ExportRequest{Count: 3, Signed: true})
			if err != nil {
				t.Fatal(err)
			}
			alter(&page, account.DID.Slot())
			proxy.setInterceptor(func(r *http.Request, response *httptest.ResponseRecorder) {
				*response = *httptest.NewRecorder()
				page.Write(response, r)
			})
			instance.Start()
			daemontest.WaitUntil(t, "a read fails", func() error {
				if instance.Service.GetBarrierError() == nil && instance.Service.Ready() != nil {
					return errors.New("no read has ended")
				}
				return nil
			})
			if instance.Service.Ready() == nil || instance.Service.Seq() != 1 {
				t.Fatalf("mirror is at seq %d with readiness %v, expected seq 1 and an error", instance.Service.Seq(), instance.Service.Ready())
			}
			proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) {})
			if current := lookupAfterBarrier(t, instance.Service, account.DID); current.Host != secondHost || instance.Service.CheckDirectory() != nil {
				t.Fatalf("host = %s and CheckDirectory = %v, expected %s and nil", current.Host, instance.Service.CheckDirectory(), secondHost)
			}
		})
	}
}
