package replication_test

import (
	"testing"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
)

// The command has not reached the archive, so the service never applies it, and may have refused it since the backup.
func TestRestoredBackupDropsACommandThatTheArchiveLacks(t *testing.T) {
	for name, selectArchive := range map[string]func(own *archive.Location) *archive.Location{
		"own archive": func(own *archive.Location) *archive.Location { return own },
		"new archive": func(*archive.Location) *archive.Location { return archivetest.NewLocation() },
		"no archive":  func(*archive.Location) *archive.Location { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := startArchivedService(t, 0)
			member := service.members[0]
			service.commitArchived("a=kept,")
			service.waitUntilArchived()
			service.blockSegments()
			member.Service.ProposeArchived([]byte("a=prepared,"), nil)
			service.commit("a=later")
			backup := service.takeBackup()
			member.cutPower()
			member.restoreBackup(backup)
			member.Config.Archive = selectArchive(archivetest.OpenLocation(service.store))
			member.Config.IsNewService = name == "new archive"
			service.start(member)
			requireList(t, member.listInstance, "a", "kept,later")
		})
	}
}
