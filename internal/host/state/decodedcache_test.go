package state

import "testing"

func TestDecodedCacheFollowsTheRows(t *testing.T) {
	var cache decodedCache
	account := &Account{DID: "did:web:a.test", Version: 1, Sessions: []Session{{ID: 1}}}
	rows := encodedRepo{account: account.encode(nil), head: new(Head).encode(nil)}
	first := cache.getRepo(1, rows)
	decoded := cache[1].Load()
	first.Version, first.Sessions[0].ID, first.RecordCount = 9, 9, 9
	if again := cache.getRepo(1, rows); again.Version != 1 || again.Sessions[0].ID != 1 || again.RecordCount != 0 || cache[1].Load() != decoded {
		t.Errorf("the second read gave %+v and %+v, expected the first decoding without its caller's changes", again.Account, again.Head)
	}
	rows.head = (&Head{RecordCount: 2}).encode(nil)
	if count := cache.getRepo(1, rows).RecordCount; count != 2 {
		t.Errorf("RecordCount = %d after a commit, expected 2", count)
	}
	account.Sessions = nil
	if rows.account = account.encode(nil); len(cache.getRepo(1, rows).Sessions) != 0 {
		t.Error("a revoked session is still listed")
	}
	if cache.getRepo(1, encodedRepo{}) != nil {
		t.Error("an unknown account was found")
	}
}
