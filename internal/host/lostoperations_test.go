package host_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func (f *fixture) expireRetainedOperations() {
	f.Helper()
	f.check(f.host.Service.GetBackend().Store.DeleteExpiredRows(f.Context(), time.Now().AddDate(0, 2, 0)))
}

// copyDirectoryDisk returns a function that restarts the directory on a copy of its present disk.
func (f *fixture) copyDirectoryDisk() (restore func()) {
	f.Helper()
	restart := func(change func()) {
		f.check(f.directory.Stop())
		change()
		f.directory.Start()
		f.directory.WaitUntilReady()
	}
	earlierDisk := f.TempDir()
	restart(func() { f.check(os.CopyFS(earlierDisk, os.DirFS(f.directory.Config.DataDir))) })
	return func() { restart(func() { f.directory.Config.DataDir = earlierDisk }) }
}

func (f *fixture) waitUntilOperationsAreVerified(host *hosttest.Host) {
	f.Helper()
	daemontest.WaitUntil(f.TB, "the host has verified its operations", func() error {
		unverified, err := host.Service.GetBackend().ListUnverifiedOperations(directoryclient.OperationID{}, 1)
		if len(unverified) > 0 {
			return fmt.Errorf("%v is unverified", unverified)
		}
		return err
	})
}

func (f *fixture) waitUntilIdentityNames(host *hosttest.Host, account *hosttest.Account) {
	f.Helper()
	daemontest.WaitUntil(f.TB, "the identity names the host and its key", func() error {
		head, err := f.directory.PLC.FetchHead(f.Context(), account.DID)
		if stored := host.Service.GetBackend().Store.GetRepo(account.DID); err == nil && (head.Data.Host() != host.URL || head.Data.SigningKey() != stored.SigningKey().Public().DIDKey()) {
			return errors.New("it names another")
		}
		return err
	})
}

func TestHostSubmitsOperationsThatTheDirectoryHasLost(t *testing.T) {
	for _, hasReadLog := range []bool{false, true} {
		t.Run(fmt.Sprint("hasReadLog=", hasReadLog), func(t *testing.T) {
			f := newFixture(t)
			restoreDirectory := f.copyDirectoryDisk()
			var hidesLog atomic.Bool
			proxy := newDirectoryProxy(f, func(r *http.Request) bool { return hidesLog.Load() && strings.HasPrefix(r.URL.Path, "/export") })
			f.restartWith(func() { f.host.HostConfig.DirectoryURL = proxy })
			f.waitUntilOperationsAreVerified(f.host)
			hidesLog.Store(!hasReadLog)
			f.rotateAlicesKey()
			f.rotateAlicesKey()
			bob := f.host.CreateAccount("bob")
			if hasReadLog {
				f.waitUntilOperationsAreVerified(f.host)
			}
			f.restartWith(restoreDirectory)
			hidesLog.Store(false)
			for _, account := range []*hosttest.Account{f.alice, bob} {
				f.post(account)
				f.waitUntilIdentityNames(f.host, account)
				f.verifyExport(account)
				f.check(f.call(account.Client, hostapi.MethodRotateSigningKey, nil))
			}
		})
	}
}

// newDirectoryProxy returns the URL of a proxy that outlasts restarts of the directory, and fails the requests that isRefused selects.
func newDirectoryProxy(f *fixture, isRefused func(*http.Request) bool) string {
	target, err := url.Parse(f.directory.URL)
	f.check(err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	return f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		if isRefused(r) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			forwarder.ServeHTTP(w, r)
		}
		return true
	})
}

func TestLostRotationSurvivesAnotherOperationInItsPosition(t *testing.T) {
	for _, removesHostKey := range []bool{false, true} {
		t.Run(fmt.Sprint("removesHostKey=", removesHostKey), func(t *testing.T) {
			f := newFixture(t)
			bob, ownerKey := f.signUpWithKey("bob")
			formerKey, restoreDirectory := f.resolve(bob.DID).SigningKey, f.copyDirectoryDisk()
			f.check(f.call(bob.Client, hostapi.MethodRotateSigningKey, nil))
			f.restartWith(func() {
				restoreDirectory()
				f.publishUpdate(bob, ownerKey, func(data plc.Data) plc.Data {
					if removesHostKey {
						data = data.WithRotationKeys(ownerKey.Public())
					}
					return data.WithHandle("renamed.test")
				})
			})
			f.waitUntilIdentityNames(f.host, bob)
			f.post(bob)
			f.verifyExport(bob)
			if resolved := f.resolve(bob.DID); (resolved.SigningKey == formerKey) != removesHostKey || resolved.Handle != "renamed.test" {
				t.Errorf("identity = %+v, expected the owner's handle, and the former key only if the host cannot replace it", resolved)
			}
		})
	}
}

func TestNewHostSubmitsALostMove(t *testing.T) {
	f := newFixture(t)
	bob, ownerKey := f.signUpWithKey("bob")
	restoreDirectory, newHost := f.copyDirectoryDisk(), hosttest.Start(t, f.directory.URL)
	moved := f.createIncomingAccount(bob, newHost)
	f.check(f.importArchive(moved, f.export(bob)))
	f.moveWithOwnKey(moved, ownerKey)
	f.check(f.call(moved.Client, activateAccount, nil))
	restoreDirectory()
	f.waitUntilIdentityNames(newHost, moved)
	f.post(moved)
	f.expectError(f.tryPost(bob), "AccountMigrated")
}
