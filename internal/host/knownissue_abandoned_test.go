package host_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueAbandonedCopyAcknowledgesPreferences(t *testing.T) {
	f := newFixture(t)
	destination := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	f.check(f.importArchive(destination, f.export(f.alice)))
	err := f.writeAllPreferences(destination, object{"preferences": []object{{"$type": "app.bsky.actor.defs#adultContentPref", "enabled": true}}})
	var violation error
	if err == nil && len(f.readAllPreferences(f.alice)["preferences"].([]any)) == 0 {
		violation = errors.New("the account's host lacks a preference that the destination acknowledged")
	}
	knownissue.ExpectFailure(t, violation)
}
