package accountlimit

import (
	"crypto/sha256"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// A relay that has lost its disk meets a host's accounts in another order than before. Those that it had admitted keep their
// share of the limit until the host's first listing has ended, and are admitted whenever they appear.

// AccountHash identifies an account among those of one host.
type AccountHash [8]byte

// HashAccount is collision-resistant, because a host chooses its DIDs.
func HashAccount(did ids.DID) AccountHash {
	digest := sha256.Sum256([]byte(did))
	return AccountHash(digest[:])
}

// ReserveAccounts takes the accounts that an earlier disk had admitted for a host.
func (l *Limiter) ReserveAccounts(hostID repostate.HostID, hashes []AccountHash) {
	reserved := make(map[AccountHash]bool, len(hashes))
	for _, hash := range hashes {
		reserved[hash] = true
	}
	l.findQuota(hostID).reserved = reserved
}

func (q *accountQuota) isReserved(did ids.DID) bool {
	return len(q.reserved) > 0 && q.reserved[HashAccount(did)]
}

// endReservation follows the storage of an account, which count then includes.
func (q *accountQuota) endReservation(did ids.DID) {
	if len(q.reserved) > 0 {
		delete(q.reserved, HashAccount(did))
	}
}

// countReserved is zero after the listing, so an account that has left the host meanwhile holds no share.
func (q *accountQuota) countReserved(h *peer.Host) int64 {
	if h.Confirmation.IsListed {
		return 0
	}
	return int64(len(q.reserved))
}
