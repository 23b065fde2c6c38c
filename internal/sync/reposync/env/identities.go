package env

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

// IdentityPageSize is the limit for one call of ChangesSince or ListWebIdentities.
const IdentityPageSize = 1024

// identitySource is the engine's access to the directory: an identity.Replica, except in simulations.
type identitySource interface {
	Lookup(did ids.DID) (identity.Identity, bool)
	FormerKeys(did ids.DID) []signing.PublicKey
	ListMoves(did ids.DID) []identity.Move
	MeasureMoveAge(did ids.DID) time.Duration
	ChangesSince(afterSeq int64, limit int) ([]identity.Identity, int64, error)
	ListWebIdentities(after ids.DID, limit int) ([]identity.Identity, error)
	StoreWebIdentity(resolved identity.Identity) error
	ForgetWebIdentity(did ids.DID) error
	HasRotationKey(did ids.DID, key signing.PublicKey) bool
	Seq() int64
	MayLag() bool
	LastBarrierStart() time.Time
	CountAccountsByHost() map[string]int64
	StartBarrier() Barrier
	SetReadObserver(onStart func(batchInterval time.Duration))
}

// Barrier is an identity.Ticket.
type Barrier interface {
	Wait(ctx context.Context, dids ...ids.DID) error
	HasPassed() bool
}

type replicaSource struct{ *identity.Replica }

// NewIdentitySource returns the access to a replica of the directory.
func NewIdentitySource(replica *identity.Replica) identitySource { return replicaSource{replica} }

func (m replicaSource) StartBarrier() Barrier { return m.Replica.StartBarrier() }

// WaitForBarrier waits for barrier, however long the directory is unavailable, and
// returns those of dids for which it does not hold. It fails only if ctx is canceled.
func WaitForBarrier(ctx context.Context, barrier Barrier, dids ...ids.DID) (unconfirmed map[ids.DID]error, err error) {
	err = barrier.Wait(ctx, dids...)
	if partial, ok := errors.AsType[*identity.UnconfirmedError](err); ok {
		return partial.Causes, ctx.Err()
	}
	return nil, err
}

// HasIdentity reports whether the directory replica knows did.
func (e *Env) HasIdentity(did ids.DID) bool {
	_, found := e.Identities.Lookup(did)
	return found
}

// ScanIdentities calls visit with pages of all identities in the replica. One that changes meanwhile can be visited twice.
func (e *Env) ScanIdentities(ctx context.Context, visit func([]identity.Identity) error) error {
	for seq, hasMore := int64(0), true; hasMore; {
		identities, nextSeq, err := e.Identities.ChangesSince(seq, IdentityPageSize)
		if err != nil {
			return fmt.Errorf("read identities after seq=%d: %w", seq, err)
		}
		seq, hasMore = nextSeq, len(identities) == IdentityPageSize
		if err := cmp.Or(ctx.Err(), visit(identities)); err != nil {
			return err
		}
	}
	for after := ids.DID(""); ; {
		identities, err := e.Identities.ListWebIdentities(after, IdentityPageSize)
		if err != nil {
			return fmt.Errorf("read did:web identities after %q: %w", after, err)
		}
		if err := cmp.Or(ctx.Err(), visit(identities)); err != nil || len(identities) < IdentityPageSize {
			return err
		}
		after = identities[len(identities)-1].DID
	}
}

// MaxPacedWebTime is the duration above which the barrier of a did:web counts as slow.
const MaxPacedWebTime = delivery.FreshnessTarget / 4
