package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

// signInAlice uses the password that restartWithoutRelay sets.
func (f *fixture) signInAlice() {
	f.Helper()
	session, err := f.signIn(string(f.alice.DID), testPassword)
	f.check(err)
	f.alice = session
}

func (f *fixture) rotateAlicesKey() {
	f.Helper()
	f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
}

func (f *fixture) expectAliceRenamed() {
	f.Helper()
	if actual, expected := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Handle, f.host.FormatHandle("renamed"); actual != expected {
		f.Fatalf("the host has the handle %q, and the directory %q", actual, expected)
	}
}

// The host fences the account, whose key it lacks, before it has the relay's seal.
func TestFenceDoesNotSupersedeTheSealOfALateRelay(t *testing.T) {
	f := newFixture(t)
	f.restartWithoutRelay(f.rotateAlicesKey, func() {})
	f.signInAlice()
	f.post(f.alice)
	f.verifyExport(f.alice)
}

func TestSealOfALateRelayKeepsAnAdoptedHandle(t *testing.T) {
	f := newFixture(t)
	f.restartWithoutRelay(func() {}, func() {
		f.signInAlice()
		f.renameAlice()
	})
	f.expectAliceRenamed()
	f.signInAlice()
}

// The recovery adopts no handle for an account that it has fenced.
func TestHandleIsAdoptedAfterALateSealLiftsTheFence(t *testing.T) {
	f := newFixture(t)
	f.restartWithoutRelay(f.rotateAlicesKey, func() {
		f.signInAlice()
		f.renameAlice()
	})
	f.expectAliceRenamed()
}

func TestSealOfALateRelayDoesNotLiftTheFenceOfALaterKey(t *testing.T) {
	f := newFixture(t)
	f.restartWithoutRelay(func() {}, func() {
		f.signInAlice()
		f.rotateAlicesKey()
	})
	f.signInAlice()
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	relayClient := hostapi.NewClient(f.host.API.XRPC.HTTP, f.host.HostConfig.RelayURLs[0])
	daemontest.WaitUntil(t, "the relay has the deferred seal", func() error {
		page, err := relayClient.ListSeals(t.Context(), netclient.Hostname(f.host.URL), "")
		if err != nil || len(page.Seals) != 1 {
			return fmt.Errorf("seal count = %d, error = %v", len(page.Seals), err)
		}
		seal, err := f.host.Service.GetBackend().Store.GetSecrets().DecryptSeal(f.alice.DID, page.Seals[0].Seal)
		if err == nil && !seal.Account.Fenced {
			return fmt.Errorf("the seal of %s has no fence", seal.IssuedAt)
		}
		return err
	})
}
