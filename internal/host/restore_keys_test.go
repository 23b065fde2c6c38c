package host_test

import (
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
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

func TestLostRotationDoesNotSupersedeALateRelaysCommits(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.check(f.relayInstance.Stop())
	f.rotateAlicesKey()
	f.replaceDisksAtOnce()
	f.isRelayRemoved = true
	f.startRestored()
	f.relayInstance.Start()
	f.waitForLateComparisons()
	daemontest.WaitUntil(t, "the account accepts writes", func() error { return f.tryPost(f.alice) })
	f.expectRecordCount(f.alice, 2)
}

func TestHostOnItsFormerMachineRecoversCommitsAfterALostRotation(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.post(f.alice)
	f.runOnSecondMachine(func() {
		f.rotateAlicesKey()
		f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	})
	f.check(f.call(f.host.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": f.alice.DID}))
	f.relayInstance.Start()
	f.waitForLateComparisons()
	f.check(f.host.Service.CompleteRecovery(t.Context()))
	f.resetPasswords(f.alice)
	daemontest.WaitUntil(t, "the account accepts writes", func() error { return f.tryPost(f.alice) })
	f.expectRecordCount(f.alice, 3)
}

// The second relay accepts the head that repeats the rotation, which the first relay's commits then replace.
func TestRelayFollowsTheReplacementOfAProvisionalHead(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.relayInstance.Stop())
	f.rotateAlicesKey()
	f.replaceDisksAtOnce()
	secondRelay := f.startRelay()
	f.isRelayRemoved, f.otherRelayURLs = true, []string{secondRelay.XRPC.BaseURL}
	f.startRestored()
	provisional, _ := f.verifyExport(f.alice)
	f.waitForRelay(secondRelay, f.alice.DID, provisional.CID)
	f.relayInstance.Start()
	f.waitForLateComparisons()
	head, records := f.verifyExport(f.alice)
	if len(records) != 2 {
		t.Errorf("the repository has %d records, expected 2", len(records))
	}
	f.waitForRelay(secondRelay, f.alice.DID, head.CID)
	f.waitForRelay(f.relay, f.alice.DID, head.CID)
}
