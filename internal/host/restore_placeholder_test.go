package host_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

// addSecondRelay returns a fixture whose methods wait for a new relay of the same host.
func (f *restoreFixture) addSecondRelay() *restoreFixture {
	f.Helper()
	instance := daemontest.Start(f, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL})
	})
	f.check(f.host.Stop())
	f.otherRelayURLs = []string{instance.URL}
	f.cluster.Start()
	second := &restoreFixture{fixture: f.fixture, cluster: f.cluster, relay: hostapi.NewClient(&http.Client{}, instance.URL), relayInstance: instance}
	second.waitForRelayCursor()
	return second
}

// restoreBeforeRelay restores from the first relay, which returns only seals, and then lets the host compare second.
func (f *restoreFixture) restoreBeforeRelay(second *restoreFixture) {
	f.Helper()
	second.waitForRelayCursor()
	second.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	f.check(second.relayInstance.Stop())
	f.replaceDisksAtOnce()
	f.relayInstance.Start()
	f.withholdCommits()
	f.recoveryTimeout = time.Second
	f.cluster.Start()
	second.relayInstance.Start()
	f.waitForMetadataDeletion("seal deferral")
}

func (f *restoreFixture) expectNoCommitWhileInactive(did ids.DID) {
	f.Helper()
	status := ""
	for _, event := range f.readStream(f.host) {
		summary, _ := firehose.Peek(event.Append(nil))
		if account, isAccount := event.(*firehose.Account); isAccount && summary.DID == did {
			status = account.Status
		} else if summary.DID == did && summary.Rev != 0 && status != "" {
			f.Errorf("event %d is a %s of an account that is %s", summary.Seq, summary.Type, status)
		}
	}
}

func TestLateRelayReplacesThePlaceholderOfAMissingRepository(t *testing.T) {
	for _, variant := range []struct{ hasMoved, hasLaterSeal, isInactive bool }{
		{}, {hasLaterSeal: true}, {hasMoved: true, hasLaterSeal: true}, {hasMoved: true, isInactive: true},
	} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			second, firstHost := f.addSecondRelay(), f.host
			f.saveBackup()
			if variant.hasMoved {
				firstHost = hosttest.Start(t, f.directory.URL)
			}
			bob, err := firstHost.OpenSession(t.Context(), createAccount, "", object{"handle": firstHost.FormatHandle("bob"), "password": testPassword})
			f.check(err)
			f.post(bob)
			if variant.isInactive {
				f.check(second.relayInstance.Stop())
			}
			if variant.hasMoved {
				bob = f.moveAccount(bob, f.createIncomingAccount(bob, f.host))
			}
			if last := f.post(bob); variant.isInactive {
				f.check(f.call(bob.Client, deactivateAccount, object{}))
				second.relayInstance.Start()
				second.waitForInactiveExport(bob.DID)
			} else {
				second.waitForRelay(second.relay, bob.DID, last.Commit.CID)
			}
			f.waitForRelayCursor()
			f.check(f.relayInstance.Stop())
			if variant.hasLaterSeal {
				f.callAsAdministrator("updateAccountPassword", object{"did": bob.DID, "password": testPassword})
			}
			f.restoreBeforeRelay(second)
			bob, err = f.signIn(string(bob.DID), testPassword)
			f.check(err)
			if !variant.hasLaterSeal {
				f.check(f.call(bob.Client, activateAccount, nil))
			}
			if _, records := f.verifyExport(bob); len(records) != 2 {
				t.Errorf("the repository has %d records, expected 2", len(records))
			}
			f.post(bob)
			f.expectNoCommitWhileInactive(bob.DID)
		})
	}
}

func TestRestoredStreamHasNoCommitOfADesynchronizedAccount(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.withholdCommits()
	f.restore()
	f.intercept.Store(nil)
	f.saveBackup()
	f.check(f.call(f.alice.Client, activateAccount, nil))
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
	f.restore()
	f.expectHead(f.alice, last)
	f.expectNoCommitWhileInactive(f.alice.DID)
}

func TestFirstCommitFromAnExportIsNoPlaceholder(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	bob := f.host.CreateAccount("bob")
	f.check(f.call(bob.Client, deactivateAccount, object{}))
	var recoveryData strings.Builder
	output := hostapi.NewSectionWriter(&recoveryData)
	f.check(f.host.API.GetRepos(t.Context(), hostapi.RepoBatch{DIDs: []ids.DID{bob.DID}, SealsInactive: true}, func(header hostapi.SectionHeader, archive *hostapi.SectionReader) error {
		for _, section := range []io.Reader{archive, http.NoBody} { // The export, and no frames.
			f.check(output.BeginSection(header))
			_, err := io.Copy(output, section)
			f.check(err)
			f.check(output.EndSection())
		}
		return output.Flush()
	}))
	f.withholdCommits()
	withhold := *f.intercept.Load()
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, hostapi.MethodGetRecoveryData) {
			return withhold(w, r)
		}
		w.Header().Set("Content-Type", hostapi.SectionsContentType)
		_, _ = io.WriteString(w, recoveryData.String())
		return true
	}))
	f.restore()
	f.check(f.call(bob.Client, activateAccount, nil))
	f.post(bob)
}

// A relay has no export of an account that arrived while its host had format 2.
func TestBackupBeforeAnImportRecoversThePreviousHostsCommits(t *testing.T) {
	f := newRestoreFixture(t, 1)
	previousHost := hosttest.Start(t, f.directory.URL, func(other *hosttest.Host) { other.HostConfig.RelayURLs = []string{f.relayInstance.URL} })
	source, err := previousHost.OpenSession(t.Context(), createAccount, "", object{"handle": previousHost.FormatHandle("bob"), "password": testPassword})
	f.check(err)
	f.post(source)
	f.waitForRelay(f.relay, source.DID, f.post(source).Commit.CID)
	destination := f.createIncomingAccount(source, f.host)
	f.saveBackup()
	destination = f.moveAccount(source, destination)
	last := f.post(destination)
	f.waitForRelay(f.relay, source.DID, last.Commit.CID)
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		isWithheld := strings.HasSuffix(r.URL.Path, hostapi.MethodGetRecoveryData)
		if isWithheld {
			xrpc.WriteError(w, xrpc.NotImplemented(r.URL.Path))
		}
		return isWithheld
	}))
	f.restore()
	f.expectHead(destination, last)
}
