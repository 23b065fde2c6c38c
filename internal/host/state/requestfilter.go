package state

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/bloom"
	"mumble.social/mumble/internal/storage/store"
)

const (
	// Each further filter of a period has filterGrowthFactor times the capacity of the previous one.
	firstFilterCapacity = 1 << 14
	filterGrowthFactor  = 4
	// filterBytesPerDigest lets 0.4% of new digests pass a full filter.
	filterBytesPerDigest = 2
	requestPrefixBytes   = 9
)

// requestFilter shows without a read of the store that a request's rows are absent, as nearly all are. It is safe for
// concurrent use.
//
// Invariant: once isLoaded is set, it covers every such row of the store. Apply adds each row before it is visible, on every
// member, and LoadRequestFilter adds those that the store had when Reload created the filter.
type requestFilter struct {
	mutex    sync.RWMutex
	isLoaded bool
	periods  map[uint64]*periodFilter
	// unpublished holds the accounts that may have a row at BuildUnpublishedRequestsKey.
	unpublished map[ids.DID]struct{}
}

// periodFilter holds the digests of one period of tableRequest.
type periodFilter struct {
	filters             []bloom.Filter
	capacity, freeCount int  // Of the last filter.
	hasGap              bool // A row holds a RequestGap, as none does without a restore.
}

func newRequestFilter() *requestFilter {
	return &requestFilter{periods: make(map[uint64]*periodFilter), unpublished: make(map[ids.DID]struct{})}
}

// noteRow ignores the rows of other tables.
func (f *requestFilter) noteRow(row Row) {
	isRequest := len(row.Key) == requestPrefixBytes+len(RequestDigest{}) && row.Key[0] == tableRequest
	did, isUnpublished := parseUnpublishedRequestsKey(row.Key)
	if !isRequest && !isUnpublished {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case isUnpublished && len(row.Value) > 0:
		f.unpublished[did] = struct{}{}
	case isUnpublished:
		delete(f.unpublished, did)
	case len(row.Value) > 0:
		period := binary.BigEndian.Uint64(row.Key[1:])
		f.addDigest(period, RequestDigest(row.Key[requestPrefixBytes:]))
		if !bytes.HasPrefix(row.Value, present) { // A gap that starts like that has a LastRev of 1970, and has expired.
			f.periods[period].hasGap = true
		}
	case len(row.End) == requestPrefixBytes && row.End[0] == tableRequest: // Of TrimExecutedRequests.
		first, end := binary.BigEndian.Uint64(row.Key[1:]), binary.BigEndian.Uint64(row.End[1:])
		maps.DeleteFunc(f.periods, func(period uint64, _ *periodFilter) bool { return first <= period && period < end })
	}
}

// addDigest requires mutex.
func (f *requestFilter) addDigest(period uint64, digest RequestDigest) {
	p := f.periods[period]
	if p == nil {
		p = new(periodFilter)
		f.periods[period] = p
	}
	if p.freeCount == 0 {
		p.capacity = max(firstFilterCapacity, p.capacity*filterGrowthFactor)
		p.filters, p.freeCount = append(p.filters, bloom.New(int64(p.capacity*filterBytesPerDigest))), p.capacity
	}
	p.filters[len(p.filters)-1].Add(binary.BigEndian.Uint64(digest[:]))
	p.freeCount--
}

// mayHaveDigest returns false only if no period has a row for digest.
func (f *requestFilter) mayHaveDigest(digest RequestDigest) bool {
	mayContain := func(filter bloom.Filter) bool { return filter.MayContain(binary.BigEndian.Uint64(digest[:])) }
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, p := range f.periods {
		if slices.ContainsFunc(p.filters, mayContain) {
			return true
		}
	}
	return !f.isLoaded
}

// mayHaveGaps spares FindRequestGap the false positives of mayHaveDigest, which recur with each write of their accounts.
func (f *requestFilter) mayHaveGaps() bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, p := range f.periods {
		if p.hasGap {
			return true
		}
	}
	return !f.isLoaded
}

func (f *requestFilter) mayHaveUnpublished(did ids.DID) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	_, isPresent := f.unpublished[did]
	return isPresent || !f.isLoaded
}

// load adds the rows of reader, unless that has been done.
func (f *requestFilter) load(ctx context.Context, reader store.Iterable) error {
	f.mutex.RLock()
	isLoaded := f.isLoaded
	f.mutex.RUnlock()
	if isLoaded {
		return nil
	}
	for _, table := range []byte{tableRequest, tableDetails} {
		if err := store.Scan(reader, store.PrefixBounds([]byte{table}), func(key, value []byte) error {
			f.noteRow(Row{Key: key, Value: value})
			return ctx.Err()
		}); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isLoaded = true
	return nil
}

// LoadRequestFilter scans the store once, after which a new request ID needs no read of it. A leader calls it while it serves.
func (s *Store) LoadRequestFilter(ctx context.Context) error {
	return s.machine.requests.Load().load(ctx, s.Group.Reader())
}

func parseUnpublishedRequestsKey(key []byte) (_ ids.DID, isValid bool) {
	if len(key) == 0 || key[0] != tableDetails {
		return "", false
	}
	did, suffix, _ := bytes.Cut(key[1:], []byte{0})
	if string(suffix) != unpublishedRequestsSuffix {
		return "", false
	}
	return ids.DID(did), true
}
