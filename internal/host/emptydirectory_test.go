package host_test

import (
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// A host without accounts cannot tell a second log from the first.
func TestDirectoryOnAnEmptyDiskContinuesItsArchivedLog(t *testing.T) {
	directory := identitytest.Start(t, func(config *daemon.Config) { config.Archive = archivetest.NewLocation() })
	alice := hosttest.Start(t, directory.URL).CreateAccount("alice")
	formerDisk := directory.Config.DataDir
	directory.Config.DataDir = t.TempDir()
	directory.Restart()
	bob := hosttest.Start(t, directory.URL).CreateAccount("bob")
	directory.Config.DataDir = formerDisk
	directory.Restart()
	for _, account := range []*hosttest.Account{alice, bob} {
		if _, err := directory.PLC.FetchHead(t.Context(), account.DID); err != nil {
			t.Error(err)
		}
	}
}
