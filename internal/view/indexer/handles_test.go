package indexer

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// hangingResolver answers only the TXT query of healthy.example.com.
type hangingResolver struct{ did ids.DID }

func (r hangingResolver) LookupTXT(ctx context.Context, name string) ([]string, error) {
	if strings.Contains(name, "healthy") && ctx.Err() == nil {
		return []string{"did=" + string(r.did)}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (hangingResolver) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	return nil, &net.DNSError{Name: host, IsNotFound: true}
}

func TestHandleBehindHangingOnesIsLookedUpInTheNextBatch(t *testing.T) {
	view := newTestView(t)
	view.CreateAccounts(1)
	member := view.newStandalone()
	member.Config.Resolver = hangingResolver{view.Accounts[0].DID}
	member.Start()
	member.WaitUntilReady()
	verifier := newHandleVerifier(waitForSession(t, member))
	tasks := make([]repostore.HandleTask, 17) // One more than a batch looks up at once.
	for index := range tasks {
		tasks[index] = repostore.HandleTask{DueTime: int64(index + 1), Identity: identity.Identity{DID: view.Accounts[0].DID, Handle: fmt.Sprintf("hanging%d.example.com", index)}}
	}
	last := &tasks[len(tasks)-1]
	last.Identity.Handle = "healthy.example.com"
	verifier.takeEarliestScheduled()
	requireNoError(t, verifier.verifyHandles(t.Context(), tasks))
	if dueTime := verifier.takeEarliestScheduled(); dueTime != last.DueTime {
		t.Errorf("the scan resumes at dueTime=%d, expected %d of the handle that was not looked up", dueTime, last.DueTime)
	}
}

// scriptedResolver answers each TXT query with the DID that it receives after it has announced the query.
type scriptedResolver struct {
	hangingResolver
	queries chan struct{}
	answers chan ids.DID
}

func (r scriptedResolver) LookupTXT(ctx context.Context, _ string) ([]string, error) {
	signal(r.queries)
	select {
	case did := <-r.answers:
		return []string{"did=" + string(did)}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestIdentityEventDuringALookupCausesAnotherLookup(t *testing.T) {
	view := newTestView(t)
	member, resolver := view.startGroup(ids.AllSlots, 1, true).Members[0], scriptedResolver{queries: make(chan struct{}, 1), answers: make(chan ids.DID)}
	requireNoError(t, member.Stop())
	member.Config.Resolver = resolver
	member.Start()
	session := waitForSession(t, member)
	ctx, cancel := context.WithCancel(t.Context())
	var verifier sync.WaitGroup
	verifier.Go(func() { _ = session.handles.run(ctx) })
	defer verifier.Wait()
	defer cancel()
	account := identity.Identity{DID: "did:web:alice.test", Handle: "alice.example.com", Host: view.Host.URL, SigningKey: signing.GenerateK256().Public()}
	wait, _ := submitBatch(ctx, newSink(session), &repostate.Batch{Changes: []repostate.Change{{DID: account.DID, Head: repostate.Head{Rev: 1, Epoch: cid.SumCBOR(nil)}, Identity: &account}}})
	requireNoError(t, wait(ctx))
	waitForQuery := func(description string) {
		select {
		case <-resolver.queries:
		case <-time.After(30 * time.Second):
			t.Fatalf("no lookup followed %s", description)
		}
	}
	waitForQuery("the change of the handle")
	_, err := session.requestHandleChecks(account.DID)(t.Context())
	requireNoError(t, err)
	resolver.answers <- account.DID
	waitForQuery("the request that arrived during a lookup")
}

// switchedResolver answers each TXT query with did while isPresent is set. No name has an address.
type switchedResolver struct {
	hangingResolver
	isPresent *atomic.Bool
}

func (r switchedResolver) LookupTXT(_ context.Context, name string) ([]string, error) {
	if r.isPresent.Load() {
		return []string{"did=" + string(r.did)}, nil
	}
	return nil, &net.DNSError{Name: name, IsNotFound: true}
}

func TestWithdrawnHandleIsInvalidAfterOneLookupUnlessTheAccountIsMoving(t *testing.T) {
	view := newTestView(t)
	account := identity.Identity{DID: "did:web:alice.test", Handle: "alice.example.com", Host: view.Host.URL, SigningKey: signing.GenerateK256().Public()}
	member, resolver := view.startGroup(ids.AllSlots, 1, true).Members[0], switchedResolver{hangingResolver{account.DID}, new(atomic.Bool)}
	requireNoError(t, member.Stop())
	stoppedAt := time.Now() // No retry becomes due, so the background verifier takes none of these lookups.
	member.Config.Resolver, member.Config.Now = resolver, func() time.Time { return stoppedAt }
	member.Start()
	session := waitForSession(t, member)
	lookUpHandle := func(isPresent bool, state repostate.SyncState) (verifiedHandle string) {
		resolver.isPresent.Store(isPresent)
		stored := &repostore.Identity{Host: account.Host, SigningKey: account.SigningKey, ClaimedHandle: account.Handle}
		applyUpdates(t, session, repostore.Update{DID: account.DID, Head: repostate.Head{Rev: 1, Epoch: cid.SumCBOR(nil), State: state}, Identity: stored})
		tasks, err := repostore.ListHandleTasks(member.Service.group.Store(), 0, "", time.Now().Add(48*time.Hour).UnixMicro(), 1)
		requireNoError(t, err, session.handles.verifyHandles(t.Context(), tasks))
		result, err := repostore.LoadSignedAccount(member.Service.group.Store(), account.DID)
		requireNoError(t, err)
		return result.Handle
	}
	handles := []string{
		lookUpHandle(true, repostate.Synchronized), lookUpHandle(false, repostate.AwaitingHost), lookUpHandle(false, repostate.Synchronized), lookUpHandle(true, repostate.Synchronized),
	}
	if expected := []string{account.Handle, account.Handle, "", account.Handle}; !slices.Equal(handles, expected) {
		t.Errorf("handles = %q, expected %q", handles, expected)
	}
}
