package state

import "sync/atomic"

// decodedCacheSize exceeds the accounts that write at one time, and adds a fixed 3 MB to the collector's work.
const decodedCacheSize = 4096

// decodedCache keeps recently decoded accounts. A write reads its account twice, and the requests of a purge read the same one
// between two commits. The zero value is ready for concurrent use.
type decodedCache [decodedCacheSize]atomic.Pointer[decodedRepo]

type decodedRepo struct {
	rows encodedRepo
	repo *Repo
}

// getRepo is rows.decode for the account at index. An entry needs no invalidation: rows are never modified, and it keeps
// their memory from being reused, so equal addresses mean equal contents.
func (c *decodedCache) getRepo(index int32, rows encodedRepo) *Repo {
	if rows.account == nil {
		return nil
	}
	entry := &c[index%decodedCacheSize]
	cached := entry.Load()
	if cached == nil || !isSameSlice(cached.rows.account, rows.account) || !isSameSlice(cached.rows.head, rows.head) {
		cached = &decodedRepo{rows, rows.decode()}
		entry.Store(cached)
	}
	return &Repo{Account: cached.repo.Clone(), Head: cached.repo.Head} // No caller can change what another one reads.
}

func isSameSlice(a, b []byte) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }
