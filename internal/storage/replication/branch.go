package replication

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/writeback"
)

// With Config.UsesBranches, transactions are committed to a writeback.Store. The position is there too, so the database
// below it always has the state after an earlier transaction.

const (
	// A table of the store takes a tableCacheDivisor-th of Config.CacheBytes, up to maxTableBytes. Pebble's
	// cache gives up twice that, because another table takes the commits during a drain.
	tableCacheDivisor = 5
	maxTableBytes     = 128 << 20
	// At maxTableFill times that size, the applier waits for the table to be drained.
	maxTableFill = 1.5
)

// BranchedTransaction is the Transaction of a group with Config.UsesBranches, which must read and write only through it.
type BranchedTransaction struct {
	writeback.ReadWriter
	*Transaction
}

// Branched requires Config.UsesBranches.
func (tx *Transaction) Branched() BranchedTransaction { return BranchedTransaction{tx.branches[0], tx} }

// NewBranch returns a part of the transaction that one goroutine can use while others use theirs. A branch reads the
// store as it was before the command, and its own writes; nobody else reads those before the commit. Branches are
// committed after the transaction's own writes, concurrently, so no two of them may write the same key.
func (tx BranchedTransaction) NewBranch() writeback.ReadWriter {
	added := tx.replica.recent.NewBatch()
	tx.branches = append(tx.branches, added)
	return added
}

// commitBranches adds the group's own rows, which are only set, to the first branch.
func (tx *Transaction) commitBranches() error {
	for reader := tx.unread.Reader(); len(reader) > 0 && tx.err == nil; {
		_, key, value, _, err := reader.Next()
		tx.recordError(errors.Join(err, tx.branches[0].Set(key, value)))
	}
	if tx.err != nil {
		return tx.err
	}
	return tx.replica.recent.Commit(tx.branches[0], tx.branches[1:]...)
}

// Store returns this member's store, for reading. It requires Config.UsesBranches, and then replaces Reader and NewSnapshot.
func (g *Group) Store() *writeback.Store { return g.recent }

// BranchedSnapshot is Snapshot for a group with Config.UsesBranches.
type BranchedSnapshot struct {
	*writeback.Snapshot
	LastSeq int64
}

// NewBranchedSnapshot is NewSnapshot for a group with Config.UsesBranches.
func (g *Group) NewBranchedSnapshot() (BranchedSnapshot, error) {
	snapshot, err := g.recent.NewSnapshot()
	if err != nil {
		return BranchedSnapshot{}, err
	}
	applied, err := readPosition(snapshot)
	if err != nil {
		return BranchedSnapshot{}, errors.Join(err, snapshot.Close())
	}
	return BranchedSnapshot{snapshot, applied.EmittedSeq}, nil
}

// getDatabase returns the database for a reader that expects every transaction in it.
func (r *replica) getDatabase() *pebble.DB {
	if r.recent != nil {
		panic("a group with UsesBranches must be read through Group.Store")
	}
	return r.db
}

// updateDatabase calls change, which writes to the database directly, below the transactions that follow.
func (r *replica) updateDatabase(ctx context.Context, change func() error) error {
	if r.recent == nil {
		return change()
	}
	return r.recent.Update(ctx, change)
}

// drainStore returns once the database has every committed transaction.
func (r *replica) drainStore(ctx context.Context) error {
	switch {
	case r.overlay != nil:
		return r.overlay.Flush()
	case r.recent != nil:
		return r.recent.Drain(ctx)
	}
	return nil
}

// limitTable follows each commit. It has the table drained once that is full, and waits if that is too slow.
func (g *Group) limitTable(ctx context.Context) error {
	if g.recent == nil {
		return nil
	}
	if fill := g.recent.MeasureFill(); fill >= maxTableFill {
		if err := g.recent.Drain(ctx); ctx.Err() == nil {
			return err
		}
	} else if fill >= 1 {
		g.signals.drainer.Notify()
	}
	return nil
}

func (g *Group) runDrainer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-g.signals.drainer:
		}
		if g.recent.MeasureFill() >= 1 { // Otherwise the signal was sent during the previous Drain.
			if err := g.recent.Drain(ctx); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}
