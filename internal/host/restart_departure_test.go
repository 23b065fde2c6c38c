package host_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// expectNeverServed reads did at member from its start until it reports the departure.
func (f *fixture) expectNeverServed(member *hosttest.Host, did ids.DID) {
	f.Helper()
	daemontest.WaitUntil(f, "the copy is hidden", func() error {
		_, err := f.download(member.API.XRPC, "com.atproto.sync.getRepo", url.Values{"did": {string(did)}})
		if err == nil {
			f.Fatalf("%s served the copy of %s", member.URL, did)
		} else if !strings.Contains(err.Error(), "RepoDeactivated") {
			return err
		}
		return nil
	})
}

func TestRestartedHostDoesNotServeAnAccountThatLeftMeanwhile(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint("memberCount=", memberCount), func(t *testing.T) {
			f := &fixture{TB: t, directory: identitytest.Start(t)}
			var delay atomic.Int64
			gatewayURL := f.startDirectoryGateway(func(_ http.ResponseWriter, r *http.Request) bool {
				if strings.HasPrefix(r.URL.Path, "/export") {
					time.Sleep(time.Duration(delay.Load()))
				}
				return false
			})
			var members []*hosttest.Host
			if memberCount == 1 {
				members = append(members, hosttest.Start(t, gatewayURL))
			} else {
				_, members = startReplicatedHost(t, gatewayURL)
			}
			f.host = members[0]
			mover, rotationKey := f.signUpWithKey("mover")
			resident := f.host.CreateAccount("resident")
			for _, member := range members {
				f.check(member.Stop())
			}
			f.publishUpdate(mover, rotationKey, moveToOtherHost)
			delay.Store(int64(200 * time.Millisecond))
			for _, member := range members {
				member.Start()
			}
			for _, member := range members {
				f.expectNeverServed(member, mover.DID)
			}
			f.verifyExport(resident)
		})
	}
}

func TestRestartedHostChecksAnAccountThatNoPollHasCovered(t *testing.T) {
	t.Run("backlog of a standard directory", func(t *testing.T) {
		f := newFixture(t)
		mover, rotationKey := f.signUpWithKey("mover")
		f.restartWith(func() {
			f.publishUpdate(mover, rotationKey, moveToOtherHost)
			f.host.HostConfig.DirectoryURL = f.startStandardDirectory(2500, new(atomic.Int64))
		})
		f.expectNeverServed(f.host, mover.DID)
		f.verifyExport(f.alice)
	})
	t.Run("did:web", func(t *testing.T) {
		m := startWebMove(t)
		m.check(m.host.Stop())
		m.publishWebDocument(m.source, m.destination)
		m.host.Start()
		m.expectNeverServed(m.host, m.source.DID)
	})
}

func TestRestartedHostServesWhileTheDirectoryIsUnavailable(t *testing.T) {
	for _, isHanging := range []bool{false, true} {
		t.Run(fmt.Sprint("isHanging=", isHanging), func(t *testing.T) {
			f := newFixture(t)
			gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
				if isHanging {
					select {
					case <-r.Context().Done():
					case <-t.Context().Done():
					}
				}
				w.WriteHeader(http.StatusBadGateway)
				return true
			})
			f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
			f.export(f.alice)
		})
	}
}
