package hostmembers_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// testService runs one function.
type testService func(ctx context.Context) error

func (s testService) Run(ctx context.Context) error { return s(ctx) }
func (testService) Ready() error                    { return nil }
func (testService) Close() error                    { return nil }

func newServer(t *testing.T, register func(*xrpc.Router)) *daemontest.Instance[testService] {
	return daemontest.New(t, "test", func(node *daemon.Node) (testService, error) {
		register(node.Router)
		return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
	})
}

// scenario has a host that is down, with one account, and a relay that names itself as the host's member.
type scenario struct {
	t            *testing.T
	directory    *identitytest.Directory
	host, view   *daemontest.Instance[testService]
	account      *identitytest.Account
	requestCount atomic.Int64 // Of member lists.
}

func newScenario(t *testing.T) *scenario {
	t.Parallel()
	s := &scenario{t: t, directory: identitytest.Start(t), host: newServer(t, func(*xrpc.Router) {})}
	s.account = s.directory.CreateAccount("alice.test", s.host.URL)
	return s
}

func (s *scenario) startView(signedHostURL string, key signing.PrivateKey) {
	var relay *daemontest.Instance[testService]
	relay = newServer(s.t, func(router *xrpc.Router) {
		serveList := hostmembers.NewHostHandler(signedHostURL, func() []string { return []string{relay.URL} }, func() signing.PrivateKey { return key })
		router.Query(hostmembers.NSID, func(w http.ResponseWriter, r *http.Request) error {
			s.requestCount.Add(1)
			return serveList(w, r)
		})
	})
	relay.Start()
	replica := identitytest.StartReplica(s.t, identity.Config{DirectoryURL: s.directory.URL}).Service
	s.view = daemontest.Start(s.t, "test", func(node *daemon.Node) (testService, error) {
		return func(ctx context.Context) error { return hostmembers.Discover(ctx, node, replica, []string{relay.URL}) }, nil
	})
}

func (s *scenario) queryHost(token string) error {
	return xrpc.Client{HTTP: s.view.Node.Network.HTTP(), BaseURL: s.host.URL, Token: token}.Query(s.t.Context(), "_health", nil, nil)
}

func (s *scenario) waitUntilListIsUsed() {
	daemontest.WaitUntil(s.t, "a member answers", func() error { return s.queryHost("") })
}

func (s *scenario) waitUntilListIsDropped() {
	daemontest.WaitUntil(s.t, "the members are forgotten", func() error {
		if _, memberCount := s.view.Node.Network.SelectMember(s.host.URL); memberCount > 1 {
			return fmt.Errorf("%d members are known", memberCount)
		}
		return nil
	})
}

func (s *scenario) requireListIsRefused() {
	daemontest.WaitUntil(s.t, "the view asks for a second list", func() error {
		if s.queryHost("") == nil {
			s.t.Fatal("a member of the forged list answered for the host")
		}
		if s.requestCount.Load() < 2 {
			return errors.New("it has not")
		}
		return nil
	})
}

func TestListServesAnonymousRequestsUntilTheHostAnswers(t *testing.T) {
	s := newScenario(t)
	s.startView(s.host.URL, s.account.RotationKey)
	s.waitUntilListIsUsed()
	if s.queryHost("secret") == nil {
		t.Fatal("a token was sent to a member that the host's URL has not named")
	}
	s.host.Start()
	s.waitUntilListIsDropped()
}

func TestListIsDroppedWhenAnAccountWithoutTheKeyAppears(t *testing.T) {
	s := newScenario(t)
	s.startView(s.host.URL, s.account.RotationKey)
	s.waitUntilListIsUsed()
	s.directory.CreateAccount("bob.test", s.host.URL)
	s.waitUntilListIsDropped()
}

func TestKeyOfAnotherIdentityThatNamesTheHostIsRefused(t *testing.T) {
	s := newScenario(t)
	s.startView(s.host.URL, s.directory.CreateAccount("bob.test", s.host.URL).RotationKey)
	s.requireListIsRefused()
}

func TestListOfAnotherHostIsRefused(t *testing.T) {
	s := newScenario(t)
	s.startView("http://other.test", s.account.RotationKey)
	s.requireListIsRefused()
}
