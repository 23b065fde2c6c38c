package state

import (
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

// reclaimDeletedData makes every member erase from its files the repositories and blobs that command deletes, and
// every earlier version of a deleted account's rows.
func reclaimDeletedData(tx *replication.Transaction, command *Command) {
	deletesAccount := command.Account != nil && command.Account.IsDeleted()
	reclaimPrefix := func(prefix []byte) { tx.Reclaim(prefix, store.PrefixEnd(prefix)) }
	for _, row := range command.Rows {
		switch {
		case row.Key[0] == tableEmail || row.Key[0] == tableHandle: // Reclaim would store the key again.
		case len(row.End) > 0 && (deletesAccount || row.Key[0] == tableStorage):
			tx.Reclaim(row.Key, row.End)
		case deletesAccount && len(row.Value) == 0:
			reclaimPrefix(row.Key)
		}
	}
	if deletesAccount {
		reclaimPrefix(buildTextKey(tableAccount, command.DID))
		// Whole tables also cover its former email addresses and handles.
		reclaimPrefix([]byte{tableEmail})
		reclaimPrefix([]byte{tableHandle})
	}
}
