package view

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

// createAccountInEachPartition takes hosts, and returns their accounts, in the order of testSlotRanges.
func createAccountInEachPartition(hosts ...*hosttest.Host) (accounts []*hosttest.Account) {
	for attempt := 0; len(accounts) < len(testSlotRanges); attempt++ {
		if account := hosts[len(accounts)].CreateAccount(fmt.Sprint("user", attempt)); testSlotRanges[len(accounts)].Contains(account.DID.Slot()) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// handleResolver answers every TXT query with one DID, and knows no address.
type handleResolver struct{ did atomic.Pointer[ids.DID] }

func (r *handleResolver) LookupTXT(context.Context, string) ([]string, error) {
	return []string{"did=" + string(*r.did.Load())}, nil
}

func (r *handleResolver) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	return nil, &net.DNSError{Name: host, IsNotFound: true}
}

func (v *testView) waitForHandle(did ids.DID, expected string) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the profile has the expected handle", func() error {
		var profile struct{ Handle string }
		if err := v.Client().Query(v.t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {string(did)}}, &profile); profile.Handle != expected {
			return fmt.Errorf("handle = %q, error = %v; expected %q", profile.Handle, err, expected)
		}
		return nil
	})
}

// The former owner still claims the handle, and no event names that account.
func TestReassignedHandleMovesBetweenPartitions(t *testing.T) {
	t.Parallel()
	const handle = "shared.example.com"
	resolver, network := new(handleResolver), indexertest.StartNetwork(t)
	useResolver := func(host *hosttest.Host) { host.Instance.Config.Resolver = resolver }
	network.Host = hosttest.Start(t, network.Directory.URL, useResolver)
	v := startPartitionedView(t, network, 1, resolver)
	accounts := createAccountInEachPartition(network.Host, hosttest.Start(t, network.Directory.URL, useResolver))
	for round := range 3 { // In the last round, only an #identity event reports the change.
		owner, other := accounts[round%2], accounts[1-round%2]
		resolver.did.Store(&owner.DID)
		if err := owner.Client.Procedure(t.Context(), "com.atproto.identity.updateHandle", map[string]string{"handle": handle}, nil); err != nil {
			t.Fatal(err)
		}
		if v.waitForHandle(owner.DID, handle); round > 0 {
			v.waitForHandle(other.DID, "handle.invalid")
		}
	}
}
