// Package selection decides which accounts a view of selected collections tracks: those that have had a record in such a
// collection, and those that were added on request. A stream only proposes accounts. The hosts' listings decide too, so no
// relay can hide one. See journal/decisions/views-of-selected-collections.md.
package selection

import (
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// Selection is the collections, and the accounts that the sink has or is about to get. It implements stream.Filter, and is
// safe for concurrent use. A nil Selection is that of a node that tracks every account.
type Selection struct {
	collections []string

	mutex    sync.RWMutex
	accounts map[uint32][]ids.DID // By hostapi.HashAccount.
	hashes   []uint32             // The keys of accounts, in the order of their addition.
	extended chan struct{}
}

// New returns a selection without accounts, or nil if there are no collections.
func New(collections []string) *Selection {
	if len(collections) == 0 {
		return nil
	}
	return &Selection{collections: collections, accounts: make(map[uint32][]ids.DID), extended: make(chan struct{})}
}

// AddAccount does nothing if the account is tracked already.
func (s *Selection) AddAccount(did ids.DID) {
	if s == nil {
		return
	}
	hash := hostapi.HashAccount(did)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dids := s.accounts[hash]
	if !slices.Contains(dids, did) {
		s.accounts[hash] = append(dids, did)
	}
	if len(dids) == 0 {
		close(s.extended)
		s.hashes, s.extended = append(s.hashes, hash), make(chan struct{})
	}
}

// Contains reports whether the account is tracked.
func (s *Selection) Contains(did ids.DID) bool {
	return s == nil || slices.Contains(s.listAccounts(hostapi.HashAccount(did)), did)
}

// AcceptsEvent reports whether an unverified frame of did is about a tracked account, or claims to have a selected record.
func (s *Selection) AcceptsEvent(did ids.DID, frame []byte) bool {
	return s.Contains(did) || firehose.HasOpInCollections(frame, s.collections)
}

func (s *Selection) listAccounts(hash uint32) []ids.DID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.accounts[hash]
}

// ListCollections implements stream.Filter.
func (s *Selection) ListCollections() []string { return s.collections }

// ListAccountHashes implements stream.Filter.
func (s *Selection) ListAccountHashes() (hashes []uint32, extended <-chan struct{}) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.hashes, s.extended
}
