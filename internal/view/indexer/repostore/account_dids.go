package repostore

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// VisitAccountDIDs calls visit for each stored account, until it returns false.
func VisitAccountDIDs(reader writeback.Iterable, visit func(ids.DID) bool) error {
	return store.Scan(reader, store.PrefixBounds([]byte{tableAccount}), func(key, _ []byte) error {
		did, _, err := compact.DecodeDID(key[1:])
		if err == nil && !visit(did) {
			return store.ErrStopScan
		}
		return err
	})
}
