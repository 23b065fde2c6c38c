package identity

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	confirmationTimeout     = 5 * time.Second
	maxConfirmationsPerWait = 32 // Concurrent requests.
)

// UnconfirmedError lists the DIDs for which a barrier does not hold. Their
// inputs must not be applied. It wraps no error, so that the timeout of one
// request is not taken for the end of the caller's context.
type UnconfirmedError struct {
	Causes map[ids.DID]error
}

func (e *UnconfirmedError) Error() string {
	first := slices.Min(slices.Collect(maps.Keys(e.Causes)))
	return fmt.Sprintf("%d identities could not be confirmed; %s: %v", len(e.Causes), first, e.Causes[first])
}

// confirmIndividually runs the barrier of each DID that the directory's export does not cover.
func (t Ticket) confirmIndividually(ctx context.Context, dids []ids.DID, coversPLC bool) error {
	var uncovered []ids.DID
	for _, did := range dids {
		if !coversPLC || !did.IsPLC() {
			uncovered = append(uncovered, did)
		}
	}
	if len(uncovered) == 0 {
		return nil
	}
	slices.Sort(uncovered)
	var group errgroup.Group
	group.SetLimit(maxConfirmationsPerWait)
	var mutex sync.Mutex
	causes := make(map[ids.DID]error)
	for _, did := range slices.Compact(uncovered) {
		group.Go(func() error {
			if err := t.confirm(ctx, did); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				causes[did] = err
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil || len(causes) == 0 {
		return err
	}
	return &UnconfirmedError{Causes: causes}
}

// confirm waits for a check of did that started after the ticket was issued.
// At most one check per DID is in flight. A check outlives a canceled caller
// by at most confirmationTimeout, because other callers may share it.
func (t Ticket) confirm(ctx context.Context, did ids.DID) error {
	if !t.replica.slots.Contains(did.Slot()) {
		return fmt.Errorf("slot %d is outside this mirror's slots %s", did.Slot(), t.replica.slots)
	}
	for ctx.Err() == nil {
		results := t.replica.checks.DoChan(string(did), func() (any, error) {
			start := time.Now()
			checkCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmationTimeout)
			defer cancel()
			if did.IsPLC() {
				return start, t.replica.waitForLastOperation(checkCtx, did)
			}
			return start, t.replica.refreshWebIdentity(checkCtx, did)
		})
		select {
		case result := <-results:
			if result.Val.(time.Time).After(t.issuedAt) {
				return result.Err
			}
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// waitForLastOperation returns once the replica's latest operation of did is
// the one that the directory reports, which its export delivers with a delay.
func (m *Replica) waitForLastOperation(ctx context.Context, did ids.DID) error {
	for {
		last, err := m.upstream.client.FetchLastOperation(ctx, did)
		if err != nil {
			return err
		}
		stored, err := m.database.getRecord(did)
		m.reportStorageError(err)
		if err != nil || stored.chain.Head() == last.CID {
			return err
		}
		_ = syncutil.Sleep(ctx, readRetryDelay, nil)
		if _, err := m.StartBarrier().waitForRead(ctx); err != nil || ctx.Err() != nil {
			return fmt.Errorf("the directory reports operation %s, which its export has not delivered as a valid one", last.CID)
		}
	}
}

// refreshWebIdentity fetches the document of a did:web and stores its state.
func (m *Replica) refreshWebIdentity(ctx context.Context, did ids.DID) error {
	resolved, err := m.resolver.Resolve(ctx, did)
	if err != nil {
		return err
	}
	return m.StoreWebIdentity(resolved)
}
