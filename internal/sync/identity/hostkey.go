package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/storage/store"
)

// ErrNotHostKey means that a key cannot speak for every account of a host.
var ErrNotHostKey = errors.New("the key is not a rotation key of every account of the host")

// CheckHostKey returns an error unless key is a rotation key of every identity that names hostURL. Its holder could
// then point each of them at any URL anyway. One identity, or most, would prove nothing, because anyone can create
// identities that name any host. It skips the did:plc identities unchanged since afterSeq, and returns the next afterSeq.
func (m *Replica) CheckHostKey(ctx context.Context, hostURL string, key signing.PublicKey, afterSeq int64) (int64, error) {
	const pageSize = 1000
	if _, hasAccounts := slices.BinarySearch(m.Hosts(), hostURL); !hasAccounts {
		return 0, fmt.Errorf("no identity names %s", hostURL)
	}
	didKey := key.DIDKey()
	for ctx.Err() == nil {
		changed, nextSeq, err := m.ChangesSince(afterSeq, pageSize)
		for _, identity := range changed {
			if err == nil && identity.Host == hostURL {
				err = m.checkRotationKey(identity.DID, didKey)
			}
		}
		if err != nil {
			return 0, err
		}
		if afterSeq = nextSeq; len(changed) < pageSize {
			return afterSeq, m.database.checkNoWebIdentity(hostURL)
		}
	}
	return 0, ctx.Err()
}

// FindRotationKeys returns those of one did:plc that names hostURL, as did:key. CheckHostKey accepts no other.
func (m *Replica) FindRotationKeys(ctx context.Context, hostURL string) []string {
	const pageSize = 1000
	_, hasMore := slices.BinarySearch(m.Hosts(), hostURL)
	for afterSeq := int64(0); hasMore && ctx.Err() == nil; {
		changed, nextSeq, _ := m.ChangesSince(afterSeq, pageSize) // A failure ends Run.
		if index := slices.IndexFunc(changed, func(identity Identity) bool { return identity.Host == hostURL }); index >= 0 {
			stored, err := m.database.getRecord(changed[index].DID)
			if m.reportStorageError(err); len(stored.chain) == 0 {
				return nil
			}
			return stored.chain[len(stored.chain)-1].RotationKeys
		}
		afterSeq, hasMore = nextSeq, len(changed) == pageSize
	}
	return nil
}

// HasRotationKey reports whether key is a rotation key of did. A storage failure gives false.
func (m *Replica) HasRotationKey(did ids.DID, key signing.PublicKey) bool {
	return m.checkRotationKey(did, key.DIDKey()) == nil
}

func (m *Replica) checkRotationKey(did ids.DID, didKey string) error {
	stored, err := m.database.getRecord(did)
	if err == nil && (len(stored.chain) == 0 || !slices.Contains(stored.chain[len(stored.chain)-1].RotationKeys, didKey)) {
		return fmt.Errorf("%w: %s lacks %s", ErrNotHostKey, did, didKey)
	}
	return err
}

func (d *database) checkNoWebIdentity(hostURL string) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return errClosed
	}
	return store.Scan(d.pebble, store.PrefixBounds([]byte{prefixWeb}), func(key, value []byte) error {
		identity, err := decodeSummary(ids.DID(key[1:]), value, d.hosts)
		if err == nil && identity.Host == hostURL {
			return fmt.Errorf("%w: %s has none", ErrNotHostKey, identity.DID)
		}
		return err
	})
}
