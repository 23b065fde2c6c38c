package indexer

import (
	"context"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestIdentityEventOfANewEpochStoresItsKey(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, true).Members[0]
	sink, previous := newSink(waitForSession(t, member)), repostate.Head{}
	for epoch := range 2 {
		current := identity.Identity{DID: "did:web:alice.test", Host: view.Host.URL, SigningKey: signing.GenerateK256().Public()}
		head := repostate.Head{Rev: 1, Epoch: cid.SumCBOR([]byte{byte(epoch)}), IdentityVersion: 1}
		wait, _ := submitBatch(t.Context(), sink, &repostate.Batch{Changes: []repostate.Change{{DID: current.DID, Previous: previous, Head: head, Identity: &current, NeedsHandleCheck: true}}})
		if err := wait(t.Context()); err != nil {
			t.Fatal(err)
		}
		store := member.Service.group.Store()
		metadata, _ := member.Service.loadMetadata(store)
		results, err := member.Service.reader.Fill(t.Context(), store, metadata.Layout, []viewstate.Query{{Kind: viewstate.QueryAccount, DID: current.DID}},
			func(context.Context) (scheduler.Ticket, error) { return scheduler.Ticket{}, nil })
		if previous = head; err != nil || results[0].Account.SigningKey != current.SigningKey {
			t.Fatalf("epoch %d: results = %+v, error = %v; expected the key of that epoch", epoch, results, err)
		}
	}
}

func TestFormerKeyInTheCurrentEpochIsCorrected(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, false).Members[0]
	view.CreateAccounts(1)
	view.waitUntilMatching(member.Service)
	current, _ := member.Service.directoryReplica.Lookup(view.Accounts[0].DID)
	corrected := current
	corrected.SigningKey = signing.GenerateK256().Public()
	otherEpoch := current
	otherEpoch.Epoch = cid.SumCBOR(nil)
	if err := waitForSession(t, member).correctIdentities(t.Context(), []identity.Identity{corrected, otherEpoch}); err != nil {
		t.Fatal(err)
	}
	waitForAccount(t, member.Service, current.DID, "the key is corrected", func(account viewstate.Account) bool { return account.SigningKey == corrected.SigningKey })
}
