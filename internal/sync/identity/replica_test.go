package identity_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const (
	firstHost  = "https://one.example"
	secondHost = "https://two.example"
)

func waitForBarrier(t testing.TB, replica *identity.Replica, dids ...ids.DID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	if err := replica.StartBarrier().Wait(ctx, dids...); err != nil {
		t.Fatal(err)
	}
}

func lookupAfterBarrier(t testing.TB, replica *identity.Replica, did ids.DID) identity.Identity {
	t.Helper()
	waitForBarrier(t, replica, did)
	current, found := replica.Lookup(did)
	if !found {
		t.Fatalf("mirror does not know %s after a barrier", did)
	}
	return current
}

func TestReplicaAndResolverDeriveEpochs(t *testing.T) {
	directory := identitytest.Start(t)
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL}).Service
	account := directory.CreateAccount("Alice.Test", "https://One.Example:443/")
	firstKey := account.SigningKey.Public()
	expected := identity.Identity{DID: account.DID, Epoch: account.Head, SigningKey: firstKey, Host: firstHost, Handle: "alice.test"}
	check := func(step string) {
		t.Helper()
		expected.Seq++
		if actual := lookupAfterBarrier(t, replica, account.DID); actual != expected {
			t.Fatalf("after %s: Lookup = %+v, expected %+v", step, actual, expected)
		}
		resolved, err := replica.Resolver().Resolve(t.Context(), account.DID)
		if resolved.Seq = expected.Seq; err != nil || resolved != expected {
			t.Fatalf("after %s: Resolve = %+v, %v, expected %+v", step, resolved, err, expected)
		}
	}
	check("creation")

	directory.Update(account, account.Data.WithHandle("bob.test").WithHost(firstHost))
	expected.Handle = "bob.test"
	check("a change of handle")

	beforeMove := *account
	directory.Update(account, account.Data.WithHost(secondHost))
	expected.Epoch, expected.Host, expected.KeyReused, expected.Rotated = account.Head, secondHost, true, true
	check("a move that keeps the key")

	directory.RotateKey(account)
	secondKey := account.SigningKey.Public()
	expected.Epoch, expected.SigningKey, expected.KeyReused = account.Head, secondKey, false
	check("a key rotation")

	directory.Tombstone(account)
	expected = identity.Identity{DID: account.DID, Epoch: account.Head, Tombstoned: true, Rotated: true, Seq: expected.Seq}
	check("a tombstone")
	if hosts := replica.Hosts(); len(hosts) != 0 {
		t.Errorf("Hosts after the tombstone = %v, expected none", hosts)
	}

	directory.Recover(account, beforeMove)
	expected.Epoch, expected.SigningKey, expected.Host, expected.Handle = account.Head, firstKey, firstHost, "bob.test"
	expected.Tombstoned, expected.KeyReused = false, true // The nullified move gave the key to the second host.
	check("a recovery")
	if keys := replica.FormerKeys(account.DID); !slices.Equal(keys, []signing.PublicKey{secondKey, firstKey}) {
		t.Errorf("FormerKeys = %v, expected %v and %v", keys, secondKey, firstKey)
	}

	late := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL}).Service
	if actual, _ := late.Lookup(account.DID); actual != expected || !slices.Equal(late.Hosts(), []string{firstHost}) {
		t.Errorf("mirror that read one page: Lookup = %+v and Hosts = %v, expected %+v", actual, late.Hosts(), expected)
	}
	if _, err := replica.Resolver().Resolve(t.Context(), "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"); !errors.Is(err, identity.ErrNotFound) {
		t.Errorf("Resolve of an unknown DID: error = %v", err)
	}
}

func TestChangesSinceListsEachIdentityOnce(t *testing.T) {
	directory := identitytest.Start(t)
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, CacheBytes: 1}).Service
	changed := replica.Changed()
	var accounts []*identitytest.Account
	for index := range 100 {
		accounts = append(accounts, directory.CreateAccount(fmt.Sprintf("%063d.%d.test", 0, index)[63-index%63-1:], firstHost))
	}
	waitForBarrier(t, replica)
	<-changed
	directory.Migrate(accounts[0], secondHost)
	waitForBarrier(t, replica)

	var expectedEpochs, epochs []cid.CID
	for _, account := range append(accounts[1:], accounts[0]) {
		expectedEpochs = append(expectedEpochs, account.Head)
		if current, _ := replica.Lookup(account.DID); current.Epoch != account.Head || current.Handle != account.Data.Handle() {
			t.Fatalf("Lookup through a tiny cache = %+v, expected %+v", current, account.Data)
		}
	}
	for cursor := int64(0); cursor < replica.Seq(); {
		page, nextSeq, err := replica.ChangesSince(cursor, 7)
		if err != nil || nextSeq <= cursor {
			t.Fatalf("ChangesSince(%d) returned cursor %d, error %v", cursor, nextSeq, err)
		}
		for _, change := range page {
			epochs = append(epochs, change.Epoch)
		}
		cursor = nextSeq
	}
	if !slices.Equal(epochs, expectedEpochs) {
		t.Errorf("changes = %v, expected %v", epochs, expectedEpochs)
	}
}

func TestReplicaKeepsItsSlotsAcrossRestarts(t *testing.T) {
	directory := identitytest.Start(t)
	dids := identitytest.CreatePopulation(t, directory.URL, firstHost, 1200) // More than a barrier's page.
	config := identity.Config{DirectoryURL: directory.URL, Slots: ids.SlotRange{First: 256, Last: 767}}
	instance := identitytest.StartReplica(t, config)
	checkSlots := func(isReverificationExpected bool) {
		t.Helper()
		for _, did := range dids {
			if _, found := instance.Service.Lookup(did); found != config.Slots.Contains(did.Slot()) {
				t.Fatalf("slots %s: Lookup in slot %d found = %v", config.Slots, did.Slot(), found)
			}
		}
		if merged := sumCounter(t, instance.Node, "mumble_identity_merged_operations_total"); (merged > 0) != isReverificationExpected {
			t.Fatalf("slots %s: %v operations were verified since the start", config.Slots, merged)
		}
		if hosts := instance.Service.Hosts(); !slices.Equal(hosts, []string{firstHost}) {
			t.Fatalf("Hosts = %v", hosts)
		}
	}
	checkSlots(true)
	instance.Open = func(node *daemon.Node) (*identity.Replica, error) { return identity.OpenReplica(node, config) }
	config.Slots.Last = 511
	instance.Restart()
	checkSlots(false)
	config.Slots.Last = 600
	instance.Restart()
	checkSlots(true)
}
