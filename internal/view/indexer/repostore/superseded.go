package repostore

import (
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/viewstate"
)

// An account is withheld from a change of its key or host until the new host answers, which usually takes milliseconds. Its entries
// stay meanwhile, and readers hide them. Only if it takes longer do they leave their lists and counts, and the feed then
// names those lists, so that no other response is marked. See journal/decisions/marks-of-unknown-accounts.md.
const (
	// SupersededListingTime is how long such an account stays in lists and counts.
	SupersededListingTime = 3 * time.Second
	// Each member publishes the keys of its lists this long after the change, and so before they lose their entries.
	keyLoadDelay = 2 * time.Second
	// keyRetentionTime keeps the keys of an account that has returned, for the readers of slightly older states.
	keyRetentionTime = time.Second
)

// supersededAccounts has the active accounts whose head isHeadSuperseded, until they are known again. It is safe for concurrent use.
type supersededAccounts struct {
	mutex    sync.Mutex
	accounts map[ids.DID]*supersededAccount
	returned []ids.DID // In the command that is being applied.
	// partialAccounts has the active accounts in a large repair or a reactivation, whose lists keys does not name.
	partialAccounts map[ids.DID]bool
	// firstFetches has the accounts whose first revision is being applied in parts. The counts only lag for those: they have
	// verified records of one revision, and lose none. A reload cannot tell them from repairs, and takes them for those.
	firstFetches map[ids.DID]bool
	// keys has the lists that lack entries of those accounts, in every state from completeOffset on,
	// unless unloadedCount is positive or hasTooManyKeys.
	keys           *viewstate.KeySet
	completeOffset int64
	unloadedCount  int // Of the accounts for which lacksKeys holds.
	hasTooManyKeys bool
	hasSurplusKeys bool // keys has those of an account that returned while they were loaded. Only UpdateWithheldKeys uses it.
}

type supersededAccount struct {
	changedAt    time.Time // When it was superseded, or else when it returned.
	isUnlisted   bool
	hasKeys      bool
	keyHashes    []uint64
	returnOffset int64 // Zero until it is known again.
}

func (a *supersededAccount) lacksKeys() bool { return a.isUnlisted && !a.hasKeys }

// modify keeps unloadedCount across a change of tracked.
func (s *supersededAccounts) modify(tracked *supersededAccount, change func()) {
	if tracked.lacksKeys() {
		s.unloadedCount--
	}
	if change(); tracked.lacksKeys() {
		s.unloadedCount++
	}
}

// observeAccount takes an account that is unknown, or was before its change. hadRev is false if no revision preceded the change.
func (s *supersededAccounts) observeAccount(account *account, hadRev bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracked := s.accounts[account.did]
	isFirstFetch := account.isDraining && account.isActive() && (!hadRev || s.firstFetches[account.did])
	if delete(s.firstFetches, account.did); isFirstFetch {
		s.firstFetches[account.did] = true
	}
	if delete(s.partialAccounts, account.did); account.isActive() && (account.isDraining && !isFirstFetch || account.isSweeping() && tracked == nil && !account.isSuperseded) {
		s.partialAccounts[account.did] = true
	}
	if account.isActive() && isHeadSuperseded(account.head) {
		if tracked == nil {
			tracked = &supersededAccount{changedAt: time.Now()}
			s.accounts[account.did] = tracked
		}
		s.returned = slices.DeleteFunc(s.returned, func(did ids.DID) bool { return did == account.did })
		s.modify(tracked, func() {
			if tracked.isUnlisted = account.isSuperseded; tracked.returnOffset != 0 {
				tracked.changedAt, tracked.hasKeys, tracked.returnOffset = time.Now(), false, 0
			}
		})
	} else if tracked != nil && tracked.returnOffset == 0 && !account.isUnknown() {
		s.returned = append(s.returned, account.did)
	}
}

func (s *supersededAccounts) hasPartialAccounts() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.partialAccounts) > 0
}

func (s *supersededAccounts) finishCommand(offset int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, did := range s.returned {
		if tracked := s.accounts[did]; tracked != nil {
			if tracked.changedAt, tracked.returnOffset = time.Now(), max(offset, 1); tracked.keyHashes == nil {
				s.removeAccount(did)
			}
		}
	}
	s.returned = s.returned[:0]
}

func (s *supersededAccounts) removeAccount(did ids.DID) {
	tracked := s.accounts[did]
	if tracked.isUnlisted {
		s.completeOffset = max(s.completeOffset, tracked.returnOffset)
	}
	s.modify(tracked, func() { tracked.isUnlisted = false })
	delete(s.accounts, did)
}

func (s *supersededAccounts) reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accounts, s.returned, s.keys = make(map[ids.DID]*supersededAccount), nil, viewstate.NewKeySet(nil)
	s.completeOffset, s.unloadedCount, s.hasTooManyKeys = 0, 0, false
	s.partialAccounts, s.firstFetches = make(map[ids.DID]bool), make(map[ids.DID]bool)
}

// GetWithheldKeys returns the lists that lack the entries of a superseded account in a state from offset on.
// Unless the result isComplete, any list may. It is safe for concurrent use.
func (m *Machine) GetWithheldKeys(offset int64) (keys *viewstate.KeySet, isComplete bool) {
	s := &m.unknown.superseded
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys, offset >= s.completeOffset && s.unloadedCount == 0 && !s.hasTooManyKeys
}

// ListOverdueAccounts returns the value of Control.Superseded that is due at now, or nil. It is safe for concurrent use.
func (m *Machine) ListOverdueAccounts(now time.Time) (dids []ids.DID) {
	s := &m.unknown.superseded
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for did, tracked := range s.accounts {
		if !tracked.isUnlisted && tracked.returnOffset == 0 && now.Sub(tracked.changedAt) >= SupersededListingTime {
			dids = append(dids, did)
		}
	}
	slices.Sort(dids)
	return dids[:min(len(dids), commandBudget)]
}

// UpdateWithheldKeys brings the result of GetWithheldKeys up to date with reader, which has a published state.
// One goroutine calls it, concurrently with Apply.
func (m *Machine) UpdateWithheldKeys(reader writeback.Iterable, now time.Time) error {
	s := &m.unknown.superseded
	loaded, expired := s.selectDue(now)
	if len(loaded) == 0 && len(expired) == 0 && !s.hasSurplusKeys {
		return nil
	}
	for did := range loaded {
		hashes, err := m.loadKeyHashes(reader, did)
		if err != nil {
			return err
		}
		loaded[did] = hashes
	}
	// The sort runs without the mutex. Nothing else changes which accounts have keys.
	var hashes []uint64
	s.mutex.Lock()
	for did, tracked := range s.accounts {
		if _, isLoaded := loaded[did]; !isLoaded && !expired[did] {
			hashes = append(hashes, tracked.keyHashes...)
		}
	}
	s.mutex.Unlock()
	for _, accountHashes := range loaded {
		hashes = append(hashes, accountHashes...)
	}
	keys := viewstate.NewKeySet(hashes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys, s.hasTooManyKeys = keys, len(keys.Hashes) > viewstate.MaxKeySetLength; s.hasTooManyKeys {
		s.keys = viewstate.NewKeySet(nil)
	}
	for did, tracked := range s.accounts {
		if accountHashes, isLoaded := loaded[did]; isLoaded {
			s.modify(tracked, func() { tracked.hasKeys, tracked.keyHashes = true, accountHashes })
			delete(loaded, did)
		} else if expired[did] && tracked.returnOffset != 0 {
			s.removeAccount(did)
		}
	}
	s.hasSurplusKeys = len(loaded) > 0
	return nil
}

// selectDue returns the accounts whose keys must be loaded, and those whose keys are no longer needed.
func (s *supersededAccounts) selectDue(now time.Time) (unloaded map[ids.DID][]uint64, expired map[ids.DID]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unloaded, expired = make(map[ids.DID][]uint64), make(map[ids.DID]bool)
	for did, tracked := range s.accounts {
		switch age := now.Sub(tracked.changedAt); {
		case tracked.returnOffset != 0 && age >= keyRetentionTime:
			expired[did] = true
		case tracked.returnOffset == 0 && !tracked.hasKeys && (tracked.isUnlisted || age >= keyLoadDelay):
			unloaded[did] = nil
		}
	}
	return unloaded, expired
}

// loadKeyHashes returns a slice that is not nil. It omits the lists that only the account itself has entries in.
func (m *Machine) loadKeyHashes(reader writeback.Iterable, did ids.DID) ([]uint64, error) {
	hashes := []uint64{viewstate.HashList("", string(did)+"/")} // Makes the set non-empty, for readers of any account's lists.
	err := ScanRecords(reader, did, func(record viewstate.Record) error {
		record.IsTakenDown = false // It may be reinstated.
		for _, entry := range m.schema.extractEntries(record) {
			if index := entry.index; !index.Local && !index.Text && !index.IncludesHidden {
				hashes = append(hashes, viewstate.HashList(index.Name, entry.key))
			}
		}
		return nil
	})
	return viewstate.NewKeySet(hashes).Hashes, err
}

// applySuperseded starts to remove the entries of those accounts that still await their host.
func (w *repoWriter) applySuperseded(dids []ids.DID) error {
	for _, did := range dids {
		found, err := w.openAccount(did)
		if err != nil {
			return err
		}
		if found && isHeadSuperseded(w.account.head) {
			w.account.isSuperseded = true
			w.closeAccount(false)
		}
	}
	return nil
}
