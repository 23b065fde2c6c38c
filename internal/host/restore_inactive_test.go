package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

func TestRestoreRecoversAccountsThatMovedHereAndWereDeactivatedAtOnce(t *testing.T) {
	f := newRestoreFixture(t, 1)
	otherHost := hosttest.Start(t, f.directory.URL)
	incoming, err := otherHost.OpenSession(t.Context(), createAccount, "", object{"handle": otherHost.FormatHandle("bob"), "password": testPassword})
	f.check(err)
	returning, err := f.signUp(object{"handle": f.host.FormatHandle("carol"), "password": testPassword})
	f.check(err)
	f.post(incoming)
	f.waitForRelay(f.relay, returning.DID, f.post(returning).Commit.CID)
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	away := f.moveAccount(returning, f.createIncomingAccount(returning, otherHost))
	f.post(away)
	accounts := []*hosttest.Account{f.moveAccount(away, returning), f.moveAccount(incoming, f.createIncomingAccount(incoming, f.host))}
	var heads []hosttest.WriteResult
	for _, account := range accounts {
		f.createItems(account, 0, 1000) // The export has several chunks.
		heads = append(heads, f.post(account))
		f.check(f.call(account.Client, deactivateAccount, object{}))
	}
	f.relayInstance.Start()
	for _, account := range accounts {
		daemontest.WaitUntil(t, "the relay has the export, and does not give it to others", func() error {
			return f.relay.GetRecoveryData(t.Context(), hostapi.RecoveryRange{DID: account.DID}, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
				if header.Error != hostapi.ErrorInactive {
					return fmt.Errorf("header = %+v", header)
				}
				return nil
			}, func(hostapi.SectionHeader, *hostapi.SectionReader) error { return nil })
		})
	}
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	f.restore()
	for index, account := range accounts {
		f.expectStatus(account.DID, hostapi.StatusDeactivated)
		f.check(f.call(account.Client, activateAccount, nil))
		f.expectHead(account, heads[index])
	}
}

// No relay has the import, and its revision does not show that it is missing.
func TestRestoreReportsTheLostImportOfAnOlderExport(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.post(f.alice)
	archive := f.export(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.check(f.importArchive(f.alice, archive))
	for range 2 {
		f.restore()
		f.waitForMetadataDeletion("unannounced generation")
		f.expectError(f.call(f.alice.Client, activateAccount, nil), "RepoBehind")
	}
	f.check(f.importArchive(f.alice, archive))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	if _, records := f.verifyExport(f.alice); len(records) != 1 {
		t.Errorf("the repository has %d records, expected 1", len(records))
	}
}

func TestRestoreReportsALostSecondImport(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.post(f.alice)
	firstArchive := f.export(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	secondArchive := f.export(f.alice)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.check(f.importArchive(f.alice, firstArchive))
	f.saveBackup()
	f.check(f.importArchive(f.alice, secondArchive))
	f.restore()
	f.expectError(f.call(f.alice.Client, activateAccount, nil), "RepoBehind")
	f.check(f.importArchive(f.alice, secondArchive))
	f.check(f.call(f.alice.Client, activateAccount, nil))
}

func TestRestoreReportsLostFetchedCommitsOfAMove(t *testing.T) {
	f := newRestoreFixture(t, 1)
	sourceHost := hosttest.Start(t, f.directory.URL)
	var sources, destinations [2]*hosttest.Account
	var archives [2][]byte
	for index, name := range []string{"bob", "carol"} {
		source, err := sourceHost.OpenSession(t.Context(), createAccount, "", object{"handle": sourceHost.FormatHandle(name), "password": testPassword})
		f.check(err)
		f.post(source)
		sources[index], destinations[index], archives[index] = source, f.createIncomingAccount(source, f.host), f.export(source)
		if index == 1 { // The backup has only the first import.
			f.saveBackup()
		}
		f.check(f.importArchive(destinations[index], archives[index]))
	}
	for index, source := range sources {
		f.post(source)
		f.check(f.submitMove(destinations[index], f.signMove(source, destinations[index])))
	}
	f.restore()
	for index, destination := range destinations {
		f.expectError(f.call(destination.Client, activateAccount, nil), "RepoBehind")
		f.check(f.importArchive(destination, archives[index]))
		f.expectError(f.call(destination.Client, activateAccount, nil), "RepoBehind")
		f.check(f.importArchive(destination, f.export(sources[index])))
		f.check(f.call(destination.Client, activateAccount, nil))
	}
}
