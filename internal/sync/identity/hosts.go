package identity

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// hostTable gives each host URL a small ID, and counts its accounts. IDs are
// dense and permanent, and ID 0 is the empty URL.
type hostTable struct {
	urls atomic.Pointer[[]string] // By ID. Only appended to, so getURL takes no lock.

	mutex         sync.Mutex // Protects the fields below, and writes to urls.
	idByURL       map[string]uint32
	accountCounts []int64
	unsavedIDs    map[uint32]bool
	webCounts     map[string]int64 // The did:web accounts, by URL. They have no part in the other fields.
}

func loadHostTable(database *pebble.DB) (*hostTable, error) {
	table := &hostTable{idByURL: map[string]uint32{"": 0}, accountCounts: []int64{0}, unsavedIDs: make(map[uint32]bool), webCounts: make(map[string]int64)}
	urls := []string{""}
	err := store.Scan(database, store.PrefixBounds([]byte{prefixHost}), func(_, value []byte) error {
		if len(value) < 8 {
			return errCorruptRecord
		}
		url, accountCount := "", int64(0)
		if len(value) > 8 && len(value)-8 <= maxHostURLBytes { // An earlier release stored URLs of any length.
			url, accountCount = string(value[8:]), int64(binary.BigEndian.Uint64(value))
			table.idByURL[url] = uint32(len(urls))
		}
		urls, table.accountCounts = append(urls, url), append(table.accountCounts, accountCount)
		return nil
	})
	if table.urls.Store(&urls); err != nil {
		return nil, err
	}
	return table, table.loadWebRecords(database)
}

func (t *hostTable) addWebAccounts(url string, delta int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.webCounts[url] += delta; t.webCounts[url] == 0 || url == "" {
		delete(t.webCounts, url)
	}
}

func (t *hostTable) getURL(id uint32) (string, bool) {
	urls := *t.urls.Load()
	if int(id) >= len(urls) {
		return "", false
	}
	return urls[id], true
}

func (t *hostTable) intern(url string) uint32 {
	return t.addAccounts(url, 0)
}

// addAccounts changes the account count of a host by delta, and returns its ID.
func (t *hostTable) addAccounts(url string, delta int64) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id, found := t.idByURL[url]
	if !found {
		id = uint32(len(t.accountCounts))
		t.idByURL[url] = id
		t.accountCounts = append(t.accountCounts, 0)
		t.urls.Store(new(append(*t.urls.Load(), url)))
	}
	if id != 0 && (!found || delta != 0) {
		t.accountCounts[id] += delta
		t.unsavedIDs[id] = true
	}
	return id
}

// saveChanges adds the hosts that changed since the last call to batch.
func (t *hostTable) saveChanges(batch *pebble.Batch) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.unsavedIDs {
		url, _ := t.getURL(id)
		value := append(binary.BigEndian.AppendUint64(nil, uint64(t.accountCounts[id])), url...)
		if err := batch.Set(binary.BigEndian.AppendUint32([]byte{prefixHost}, id), value, nil); err != nil {
			return err
		}
	}
	clear(t.unsavedIDs)
	return nil
}

func (t *hostTable) countAccounts() map[string]int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := maps.Clone(t.webCounts)
	for id, url := range *t.urls.Load() {
		if t.accountCounts[id] > 0 {
			counts[url] += t.accountCounts[id]
		}
	}
	return counts
}

func (t *hostTable) listInUse() []string { return slices.Sorted(maps.Keys(t.countAccounts())) }
