package host_test

import (
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
)

// The relay was down during the rotations, so only the directory shows them.
func TestRestoreDerivesALostSigningKey(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	var rotated hostapi.RotatedKey
	for range 2 {
		f.check(f.alice.Client.Procedure(t.Context(), hostapi.MethodRotateSigningKey, nil, &rotated))
	}
	f.replaceDisksAtOnce()
	f.relayInstance.Start()
	f.startRestored()
	if head, _ := f.verifyExport(f.alice); head.Commit.Rev <= rotated.Commit.Rev {
		t.Errorf("the export has revision %s, expected one above %s", head.Commit.Rev, rotated.Commit.Rev)
	}
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
}
