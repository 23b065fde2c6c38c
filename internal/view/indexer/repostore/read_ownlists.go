package repostore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// ownerOffsetBits bounds the DIDs that one pass over tableEntry serves, at four million.
	ownerOffsetBits = 26
	ownersPerWorker = 4096
	// ownersPerYield is about 0.1 ms of work.
	ownersPerYield = 32
)

// OwnListVisitor receives the lists of one goroutine of ScanOwnLists.
type OwnListVisitor interface {
	// VisitEntry receives the entries of one list in order, until it returns false. It must not retain value.
	VisitEntry(position viewstate.Position, value []byte) bool
	// FinishList follows the entries of each list, and reports whether Flush is due.
	FinishList(owner ids.DID, isUnknown bool) bool
	// Flush may block. It also follows the last list.
	Flush() error
}

// listOwners is a batch of accounts. A key has the start of the hash of an account's list, above the offset of its DID.
// A byte after the DID is 1 if the account IsUnknown.
type listOwners struct {
	keys []uint64
	dids []byte
}

// ScanOwnLists visits the list of every account that has one in index or IsUnknown, where the key of each entry is its source. It reads
// the lists in stored order, so it decodes each block about once. Each of its goroutines runs under acquireWorker.
func (r *Reader) ScanOwnLists(
	ctx context.Context, snapshot writeback.Reader, layout *Layout, index viewstate.IndexID, acquireWorker AcquireFunc, newVisitor func() OwnListVisitor,
) error {
	if slices.Contains(layout.Unready, index) {
		return r.schema.NewUnreadyError(index)
	}
	var owners listOwners
	for bounds := store.PrefixBounds([]byte{tableAccount}); bounds.LowerBound != nil; {
		var err error
		if bounds.LowerBound, err = owners.load(ctx, snapshot, bounds, layout.StoredIDs[index], acquireWorker); err != nil {
			return err
		}
		slices.Sort(owners.keys)
		workerCount := countWorkers(len(owners.keys), ownersPerWorker)
		if err := runInParallel(parallel.Workers{}, workerCount, 1, func(worker int) error {
			part := listOwners{owners.keys[len(owners.keys)*worker/workerCount : len(owners.keys)*(worker+1)/workerCount], owners.dids}
			return part.visitLists(ctx, snapshot, r.schema.indexes[index], layout.StoredIDs[index], acquireWorker, newVisitor())
		}); err != nil {
			return err
		}
	}
	return nil
}

// load replaces the batch with the first accounts within bounds that have entries in index. It returns the key
// of the next account, or nil.
func (o *listOwners) load(ctx context.Context, snapshot writeback.Reader, bounds *pebble.IterOptions, index StoredID, acquireWorker AcquireFunc) (nextKey []byte, err error) {
	ticket, err := acquireWorker(ctx)
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	o.keys, o.dids = o.keys[:0], o.dids[:0]
	var stored account
	rowCount := 0
	err = store.Scan(snapshot, bounds, func(key, value []byte) error {
		if len(o.dids) >= 1<<ownerOffsetBits {
			nextKey = slices.Clone(key)
			return store.ErrStopScan
		}
		if rowCount++; rowCount%ownersPerYield == 0 {
			if err := cmp.Or(ctx.Err(), ticket.Yield(ctx)); err != nil {
				return err
			}
		}
		if err := stored.decode(value); err != nil || stored.getEntryCount(index) == 0 && !stored.isUnknown() {
			return err
		}
		did, _, err := compact.DecodeDID(key[1:])
		hash := hashListKey(string(did))
		o.keys = append(o.keys, binary.BigEndian.Uint64(hash[:])>>ownerOffsetBits<<ownerOffsetBits|uint64(len(o.dids)))
		if o.dids = append(append(o.dids, key[1:]...), 0); stored.isUnknown() {
			o.dids[len(o.dids)-1] = 1
		}
		return err
	})
	return nextKey, err
}

func (o *listOwners) visitLists(ctx context.Context, snapshot writeback.Reader, index *indexSchema, storedID StoredID, acquireWorker AcquireFunc, visitor OwnListVisitor) (err error) {
	ticket, err := acquireWorker(ctx)
	if err != nil {
		return err
	}
	defer ticket.Release()
	iterator, err := snapshot.NewIter(store.PrefixBounds([]byte{tableEntry}))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	decoder := positionDecoder{index: index}
	var start, limit, flags []byte
	for ownerIndex, key := range o.keys {
		if ownerIndex%ownersPerYield == 0 {
			if err := cmp.Or(ctx.Err(), ticket.Yield(ctx)); err != nil {
				return err
			}
		}
		if decoder.source, flags, err = compact.DecodeDID(o.dids[key%(1<<ownerOffsetBits):]); err != nil {
			return err
		}
		hash := hashListKey(string(decoder.source))
		start, limit = append(appendListKey(start[:0], storedID, hash), 0), appendListKey(limit[:0], storedID+1, hash)
		iterator.SetBounds(start, limit)
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			position, err := decoder.decode(iterator.Key()[listKeyBytes:])
			if err != nil {
				return err
			}
			if !visitor.VisitEntry(position, iterator.Value()) {
				break
			}
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		if visitor.FinishList(decoder.source, flags[0] == 1) || ownerIndex == len(o.keys)-1 {
			ticket.Release()
			if err := visitor.Flush(); err != nil {
				return err
			}
			if ticket, err = acquireWorker(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
