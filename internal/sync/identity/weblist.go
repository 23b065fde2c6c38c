package identity

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// ListWebIdentities returns up to limit of the known did:web identities, which ChangesSince omits, in DID order from
// the first above after.
func (m *Mirror) ListWebIdentities(after ids.DID, limit int) (identities []Identity, err error) {
	d := m.database
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return nil, errClosed
	}
	bounds := store.PrefixBounds([]byte{prefixWeb})
	bounds.LowerBound = append(makeRecordKey(after), 0)
	err = store.Scan(d.pebble, bounds, func(key, value []byte) error {
		if len(identities) == limit {
			return store.ErrStopScan
		}
		identity, err := decodeSummary(ids.DID(key[1:]), value, d.hosts)
		identities = append(identities, identity)
		return err
	})
	return identities, err
}

// StoreWebIdentity makes resolved the state of its did:web, until a barrier fetches the document.
func (m *Mirror) StoreWebIdentity(resolved Identity) error {
	if current, _ := m.Lookup(resolved.DID); current == resolved {
		return nil
	}
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	stored, err := m.database.getRecord(resolved.DID)
	if err == nil {
		err = m.database.write([]*update{{record: record{history: history{Identity: resolved}}, previous: stored.Identity}}, nil)
	}
	m.reportStorageError(err)
	return err
}
