package indexer

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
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
