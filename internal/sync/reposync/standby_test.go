package reposync

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestStandbyLearnsTheMembersOfRelaysAndHosts(t *testing.T) {
	t.Parallel()
	startService := func() string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(netclient.MembersHeader, "https://second.test")
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	relayURL, hostURL, directory := startService(), startService(), identitytest.Start(t)
	replica, network := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL}).Service, netclient.NewUnguarded()
	exited := make(chan error)
	go func() { exited <- LearnSourceMembers(t.Context(), network, replica, []string{relayURL}) }()
	t.Cleanup(func() { <-exited })

	directory.CreateAccount("user.test", hostURL)
	for _, service := range []string{relayURL, hostURL} {
		daemontest.WaitUntil(t, "the members are known", func() error {
			if _, memberCount := network.SelectMember(service); memberCount != 2 {
				return fmt.Errorf("%s has %d members, expected 2", service, memberCount)
			}
			return nil
		})
	}
}
