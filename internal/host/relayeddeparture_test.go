package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// partitionedHost is a host whose connections to the directory and to its relay's copy of the log can be cut.
type partitionedHost struct {
	*fixture
	lacksDirectory, lacksRelay atomic.Bool
	// forgesMove makes the relay replace this host's URL in the entries that it serves.
	forgesMove atomic.Bool
}

func startPartitionedHost(t *testing.T, isHanging bool) *partitionedHost {
	p := &partitionedHost{fixture: newFixture(t)}
	gatewayURL := p.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		if !p.lacksDirectory.Load() {
			return false
		}
		if isHanging {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		}
		w.WriteHeader(http.StatusBadGateway)
		return true
	})
	relayURL, err := url.Parse(p.startRelay().XRPC.BaseURL)
	p.check(err)
	proxy, hostURL := httputil.NewSingleHostReverseProxy(relayURL), p.host.URL
	relayGateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch isCopy := strings.HasPrefix(r.URL.Path, plc.CopyPathPrefix); {
		case isCopy && p.lacksRelay.Load():
			w.WriteHeader(http.StatusBadGateway)
		case isCopy && p.forgesMove.Load():
			r.Header.Set("Accept-Encoding", "identity")
			recorder := httptest.NewRecorder()
			proxy.ServeHTTP(recorder, r)
			for _, name := range []string{plc.CheckpointHeader, plc.HeadSeqHeader} {
				w.Header().Set(name, recorder.Header().Get(name))
			}
			_, _ = w.Write(bytes.ReplaceAll(recorder.Body.Bytes(), []byte(hostURL), []byte("https://other.test")))
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(relayGateway.Close)
	p.restartWith(func() {
		p.host.HostConfig.DirectoryURL, p.host.HostConfig.RelayURLs = gatewayURL, []string{relayGateway.URL}
	})
	daemontest.WaitUntil(t, "the host has stored the directory's tree", func() error {
		if p.host.Service.GetBackend().LacksAnchor() {
			return errors.New("it has none")
		}
		return nil
	})
	return p
}

// waitForRelayCopy returns once the relay has the directory's whole log.
func (p *partitionedHost) waitForRelayCopy() {
	relayCopy := plc.Client{HTTP: p.directory.PLC.HTTP, BaseURL: p.host.HostConfig.RelayURLs[0] + plc.CopyPathPrefix}
	daemontest.WaitUntil(p, "the relay has the log", func() error {
		_, err := relayCopy.FetchCheckpoint(p.Context(), [32]byte{1})
		return err
	})
}

func TestHostWithoutTheDirectoryLearnsOfAMoveFromItsRelay(t *testing.T) {
	for _, isHanging := range []bool{false, true} {
		t.Run(fmt.Sprint("isHanging=", isHanging), func(t *testing.T) {
			p := startPartitionedHost(t, isHanging)
			mover, rotationKey := p.signUpWithKey("mover")
			p.lacksDirectory.Store(true)
			p.post(mover)
			p.publishUpdate(mover, rotationKey, moveToOtherHost)
			p.waitForRelayCopy()
			if err := p.tryPost(mover); !xrpc.HasErrorName(err, "AccountMigrated") && !xrpc.HasErrorName(err, "AccountDeactivated") {
				t.Errorf("a write after the move: %v, expected a refusal", err)
			}
			p.post(p.alice)
		})
	}
}

func TestRestartedHostWithoutTheDirectoryHidesAnAccountThatItsRelayHasSeenLeave(t *testing.T) {
	for _, isHanging := range []bool{false, true} {
		t.Run(fmt.Sprint("isHanging=", isHanging), func(t *testing.T) {
			p := startPartitionedHost(t, isHanging)
			mover, rotationKey := p.signUpWithKey("mover")
			p.check(p.host.Stop())
			p.publishUpdate(mover, rotationKey, moveToOtherHost)
			p.waitForRelayCopy()
			p.lacksDirectory.Store(true)
			p.host.Start()
			p.expectNeverServed(p.host, mover.DID)
			p.export(p.alice)
		})
	}
}

func TestHostRefusesWritesWhileItReachesNeitherTheDirectoryNorARelay(t *testing.T) {
	p := startPartitionedHost(t, false)
	p.lacksDirectory.Store(true)
	p.lacksRelay.Store(true)
	daemontest.WaitUntil(t, "the lease has expired", func() error {
		if err := p.tryPost(p.alice); err == nil || !strings.Contains(err.Error(), "neither the directory nor a relay") {
			return fmt.Errorf("a write: %v", err)
		}
		return nil
	})
	p.export(p.alice)
	p.lacksRelay.Store(false)
	daemontest.WaitUntil(t, "writes continue", func() error { return p.tryPost(p.alice) })
}

func TestRelayCannotForgeAMove(t *testing.T) {
	p := startPartitionedHost(t, false)
	account, rotationKey := p.signUpWithKey("bob")
	p.check(p.host.Stop())
	p.publishUpdate(account, rotationKey, func(data plc.Data) plc.Data { return data.WithHandle("renamed.test") })
	p.waitForRelayCopy()
	p.lacksDirectory.Store(true)
	p.forgesMove.Store(true)
	p.host.Start()
	p.host.WaitUntilReady()
	p.post(account)
	p.export(account)
}

func TestFormerLeaderForgetsARelayedMoveThatWasUndoneInAnotherTerm(t *testing.T) {
	p := startPartitionedHost(t, false)
	mover, rotationKey := p.signUpWithKey("mover")
	backend := p.host.Service.GetBackend()
	formerLeader := directoryclient.New(backend.Node, backend.Store, time.Now, p.host.HostConfig.DirectoryURL, p.host.HostConfig.RelayURLs)
	var homeData plc.Data
	p.lacksDirectory.Store(true)
	p.publishUpdate(mover, rotationKey, func(data plc.Data) plc.Data { homeData = data.Clone(); return moveToOtherHost(data) })
	daemontest.WaitUntil(t, "the former leader has read the move", func() error {
		if err := formerLeader.ReadRelayCopies(t.Context()); err != nil || len(formerLeader.ListDepartures()) == 0 {
			return fmt.Errorf("it has no departure, error %v", err)
		}
		return nil
	})
	p.publishUpdate(mover, rotationKey, func(plc.Data) plc.Data { return homeData })
	p.lacksDirectory.Store(false)
	daemontest.WaitUntil(t, "the account has returned", func() error {
		return errors.Join(p.call(mover.Client, activateAccount, nil), p.tryPost(mover))
	})
	seq, err := p.directory.PLC.FetchHeadSeq(t.Context())
	p.check(err)
	daemontest.WaitUntil(t, "the former leader has forgotten the move", func() error {
		var command state.Command
		backend.AddAnchor(t.Context(), &command, seq) // As the leader does with its cursor.
		err := backend.Store.Execute(t.Context(), &command)
		if _, isFound, findErr := formerLeader.FindDeparture(mover.DID); isFound || findErr != nil {
			return fmt.Errorf("it would refuse writes, error %v", errors.Join(err, findErr))
		}
		return nil
	})
}
