package identity

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// Anyone can make a node fetch any number of did:web documents. So a did:web has its host's URL in its own row, not in
// the host table, whose IDs are permanent, and the replica forgets it on request.

// encodeWebRecord returns a summary without a host, and then the host's URL.
func encodeWebRecord(id Identity, hosts *hostTable) []byte {
	summary := record{history: history{Identity: id}}
	summary.Host = ""
	encoded := cutSummary(summary.encode(hosts))
	encoded[offsetFlags] |= flagInlineHost
	return append(encoded, id.Host...)
}

// loadWebRecords counts the did:web identities of each host, and converts the rows of earlier releases.
func (t *hostTable) loadWebRecords(database *pebble.DB) error {
	batch := database.NewBatch()
	defer batch.Close()
	err := store.Scan(database, store.PrefixBounds([]byte{prefixInternedWeb}), func(key, value []byte) error {
		id, err := decodeSummary(ids.DID(key[1:]), value, t)
		t.addAccounts(id.Host, -1)
		return errors.Join(err, batch.Delete(key, nil), batch.Set(makeRecordKey(id.DID), encodeWebRecord(id, t), nil))
	})
	if err == nil {
		err = errors.Join(t.saveChanges(batch), batch.Commit(pebble.NoSync))
	}
	if err != nil {
		return err
	}
	return store.Scan(database, store.PrefixBounds([]byte{prefixWeb}), func(key, value []byte) error {
		id, err := decodeSummary(ids.DID(key[1:]), value, t)
		t.addWebAccounts(id.Host, 1)
		return err
	})
}

// ListWebIdentities returns up to limit of the known did:web identities, which ChangesSince omits, in DID order from
// the first above after.
func (m *Replica) ListWebIdentities(after ids.DID, limit int) (identities []Identity, err error) {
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
func (m *Replica) StoreWebIdentity(resolved Identity) error {
	if current, _ := m.Lookup(resolved.DID); current == resolved {
		return nil
	}
	return m.replaceWebIdentity(resolved.DID, &resolved)
}

// ForgetWebIdentity removes a did:web, until a barrier fetches the document.
func (m *Replica) ForgetWebIdentity(did ids.DID) error { return m.replaceWebIdentity(did, nil) }

func (m *Replica) replaceWebIdentity(did ids.DID, next *Identity) (err error) {
	defer func() { m.reportStorageError(err) }()
	d := m.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err = d.viewRecordLocked(did, func(value []byte) error {
		previous, err := decodeSummary(did, value, d.hosts)
		d.hosts.addWebAccounts(previous.Host, -1)
		return err
	})
	if err != nil {
		return err
	}
	if next == nil {
		return d.pebble.Delete(makeRecordKey(did), pebble.NoSync)
	}
	d.hosts.addWebAccounts(next.Host, 1)
	return d.pebble.Set(makeRecordKey(did), encodeWebRecord(*next, d.hosts), pebble.NoSync)
}
