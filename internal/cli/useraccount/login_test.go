package useraccount

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestLoginSendsNoPasswordToAHostThatClaimsAnotherHostsHandle(t *testing.T) {
	directory := identitytest.Start(t)
	owner := hosttest.Start(t, directory.URL).CreateAccount("alice")
	claimantHost := httptest.NewUnstartedServer(nil)
	claimantAddress := claimantHost.Listener.Addr().String()
	claimant := directory.CreateAccount(owner.Handle, "http://"+claimantAddress)
	claimantHost.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]ids.DID{"did": claimant.DID})
	})
	claimantHost.Start()
	defer claimantHost.Close()
	network := netclient.New(netclient.Config{AllowPrivateNetwork: true, Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if url := "http://" + address; url != directory.URL && url != owner.Client.BaseURL {
			address = claimantAddress // It also serves DefaultHostURL.
		}
		return new(net.Dialer).DialContext(ctx, protocol, address)
	}})
	defer network.Close()
	manager := Manager{Store: credentials.Store{Directory: t.TempDir()}, Network: network, DirectoryURL: directory.URL}
	manager.ReadPassword = func(prompt string) (string, error) { return "", errors.New("unexpected prompt: " + prompt) }
	if _, err := manager.Login(t.Context(), "", owner.Handle); err == nil || !strings.Contains(err.Error(), "does not confirm "+string(claimant.DID)) {
		t.Errorf("Login error = %v, expected that the owner's host does not confirm %s", err, claimant.DID)
	}
}
