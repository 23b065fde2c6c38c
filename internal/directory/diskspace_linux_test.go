package directory_test

import (
	"fmt"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestFullDiskRefusesOperationsAndServesReads(t *testing.T) {
	t.Parallel()
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", "http://localhost:1")
	server.Stop()
	disk := diskspacetest.NewDisk(server.Config.DataDir, 128<<20)
	disk.Fill(0)
	server.Config.FS = disk
	server.Restart()
	if status := submitUpdate(t, server, *account, "renamed.test", account.RotationKey); status != http.StatusInsufficientStorage {
		t.Errorf("an operation has status %d, expected 507", status)
	}
	if status, body := sendRequest(t, server, http.MethodGet, "/"+string(account.DID), ""); status != http.StatusOK {
		t.Errorf("a read has status %d and %s, expected 200", status, body)
	}
}

func TestMemberWithAFullDiskPassesReadsToTheLeader(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 3)
	full := group.members[2]
	requireNoError(t, full.Stop())
	disk := diskspacetest.NewDisk(full.Config.DataDir, 1<<30)
	full.Config.FS = disk
	full.Start()
	full.WaitUntilReady()
	disk.Fill(0)
	daemontest.WaitUntil(t, "the member has dropped out, and passes reads on", func() error {
		key := group.NewKey()
		genesis, err := plc.NewGenesis(plc.NewData(key.Public(), "alice.test", "http://localhost:1", key.Public()), key)
		requireNoError(t, err)
		if err := group.PLC.Submit(t.Context(), genesis.DID(), genesis); err != nil {
			return err
		}
		status, body := sendRequest(t, identitytest.Attach(t, full), http.MethodGet, "/"+string(genesis.DID()), "")
		if isStalled := full.Service.IsStalled(); !isStalled || status != http.StatusOK {
			return fmt.Errorf("isStalled=%t, and a read has status %d and %s", isStalled, status, body)
		}
		return nil
	})
}
