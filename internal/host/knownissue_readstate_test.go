package host_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueRestoreMakesNotificationsUnread(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.check(f.call(f.alice.Client, "app.bsky.notification.updateSeen", object{"seenAt": "2026-01-02T03:04:05Z"}))
	f.restore()
	row, err := f.host.Service.GetBackend().Store.ReadRow(state.SeenAtKey(f.alice.DID))
	f.check(err)
	var violation error
	if row == nil {
		violation = errors.New("the restored host has no seenAt")
	}
	knownissue.ExpectFailure(t, violation)
}
