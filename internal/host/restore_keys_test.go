package host_test

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
)

// The relay was down during the rotations, so no seal has the key that the directory names.
func TestRestoreDerivesASigningKeyThatNoSealHas(t *testing.T) {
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
	f.cluster.Start()
	if head, _ := f.verifyExport(f.alice); head.Commit.Rev <= rotated.Commit.Rev {
		t.Errorf("the export has revision %s, expected one above %s", head.Commit.Rev, rotated.Commit.Rev)
	}
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
}

func (f *fixture) waitForLostRotation() {
	f.Helper()
	f.waitForMetadataDeletion("seal deferral")
	f.waitForMetadataDeletion("lost rotation " + string(f.alice.DID))
}

func TestLateSealEndsTheFenceOfALostRotation(t *testing.T) {
	f := newFixture(t)
	f.restartWithoutRelay(func() {}, func() {
		f.signInAlice()
		f.rotateAlicesKey()
	})
	f.signInAlice()
	f.waitForLostRotation()
	f.post(f.alice)
	f.verifyExport(f.alice)
}

func TestLostRotationIsRepeatedOnlyAfterALateRelaysCommits(t *testing.T) {
	for _, test := range []struct{ reboots, withholdsCommits bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			f.waitForRelayCursor()
			f.saveBackup()
			last := f.post(f.alice)
			f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
			f.check(f.relayInstance.Stop())
			f.rotateAlicesKey()
			f.replaceDisksAtOnce()
			f.recoveryTimeout = time.Millisecond
			f.cluster.Start()
			f.expectError(f.tryPost(f.alice), "AccountMigrated")
			if test.withholdsCommits {
				f.withholdCommits()
			}
			if test.reboots {
				f.check(f.host.Stop())
				f.host.SimulateReboot()
				f.recoveryTimeout = 0
			}
			if f.relayInstance.Start(); test.reboots {
				f.cluster.Start()
			}
			if f.waitForLostRotation(); test.withholdsCommits {
				f.expectError(f.tryPost(f.alice), "AccountMigrated")
				f.expectStatus(f.alice.DID, hostapi.StatusDesynchronized)
				return
			}
			if head, _ := f.verifyExport(f.alice); head.Commit.Prev != last.Commit.CID {
				t.Errorf("the head follows %s, expected %s", head.Commit.Prev, last.Commit.CID)
			}
			f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
		})
	}
}
