package identitytest

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
)

// CheckRotations rotates the key of a new identity until ctx is canceled, and fails if the barrier after an
// acknowledged rotation lacks it.
func CheckRotations(ctx context.Context, writer plc.Client, replica *identity.Replica, handle string, rotationCount *atomic.Int64) error {
	rotationKey := signing.DerivePrivateKey(signing.K256, []byte(handle))
	var genesis, head plc.Operation
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		key := signing.DerivePrivateKey(signing.K256, fmt.Append(nil, handle, head.CID)).Public()
		next, err := plc.NewUpdate(head.CID, plc.NewData(key, handle, "https://host.example", rotationKey.Public()), rotationKey)
		if err != nil {
			return err
		}
		if !head.CID.Defined() {
			genesis = *next
		}
		if writer.Submit(ctx, genesis.DID(), next) != nil {
			continue // The same operation is submitted again.
		}
		if err := replica.StartBarrier().Wait(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if current, _ := replica.Lookup(genesis.DID()); current.Epoch != next.CID {
			return fmt.Errorf("epoch after the barrier = %s, expected %s", current.Epoch, next.CID)
		}
		head = *next
		rotationCount.Add(1)
	}
	return nil
}

// WaitForRotations waits until CheckRotations has counted five more.
func WaitForRotations(t testing.TB, rotationCount *atomic.Int64) {
	t.Helper()
	expected := rotationCount.Load() + 5
	daemontest.WaitUntil(t, "five more rotations", func() error {
		if count := rotationCount.Load(); count < expected {
			return fmt.Errorf("%d of %d", count, expected)
		}
		return nil
	})
}
