package directory_test

import (
	"net/http"
	"testing"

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
