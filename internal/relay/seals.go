package relay

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/store"
)

const (
	sealPrefix = "e" // Followed by the host's URL, a space and the DID.
	// maxSealPageBytes is the size of the seals at which a page of listSeals ends.
	maxSealPageBytes = 1 << 20
)

func buildSealKey(hostURL string, did ids.DID) string {
	return sealPrefix + hostURL + " " + string(did)
}

// sealBuffer holds received seals until the next batch, which is no later than the one that moves the host's cursor
// past their events. The zero value is ready, and it is safe for concurrent use.
type sealBuffer struct {
	mutex sync.Mutex
	seals map[string]receivedSeal // By key.
}

type receivedSeal struct {
	data       []byte
	isAdmitted bool
}

// addSeal implements reposync.Config.OnSeal.
func (b *sealBuffer) addSeal(hostURL string, did ids.DID, seal []byte, isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.seals == nil {
		b.seals = make(map[string]receivedSeal)
	}
	key := buildSealKey(hostURL, did)
	b.seals[key] = receivedSeal{data: seal, isAdmitted: isAdmitted || b.seals[key].isAdmitted}
}

// moveToBatch adds the seals that are later than the stored ones to update. Only an account that counts towards its
// host's quota gets a new row. A former host can replace its row, since it deletes its copy after the move.
func (b *sealBuffer) moveToBatch(db *pebble.DB, update *pebble.Batch) error {
	b.mutex.Lock()
	seals := b.seals
	b.seals = nil
	b.mutex.Unlock()
	for key, seal := range seals {
		if err := addLaterSeal(db, update, key, seal); err != nil {
			return err
		}
	}
	return nil
}

func addLaterSeal(db *pebble.DB, update *pebble.Batch, key string, seal receivedSeal) error {
	stored, isStored, err := store.Get(db, []byte(key))
	if err == nil && (isStored || seal.isAdmitted) && bytes.Compare(seal.data, stored) > 0 {
		err = update.Set([]byte(key), seal.data, nil)
	}
	return err
}

// flush stores the seals without waiting for a batch of the engine.
func (b *sealBuffer) flush(db *pebble.DB) error {
	update := db.NewBatch()
	defer update.Close()
	if err := b.moveToBatch(db, update); err != nil || update.Empty() {
		return err
	}
	return update.Commit(pebble.Sync)
}

func (r *Relay) handleListSeals(w http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	hostURL, err := r.resolveHostname(query.Get("hostname"))
	if err != nil {
		return err
	}
	cursor, err := ids.ParseDID(query.Get("cursor"))
	if err != nil && query.Get("cursor") != "" {
		return xrpc.InvalidRequest("cursor=%.100q is not a cursor of listSeals", query.Get("cursor"))
	}
	if err := r.storage.seals.flush(r.storage.db); err != nil {
		return err
	}
	prefix := buildSealKey(hostURL, "")
	bounds := store.PrefixBounds([]byte(prefix))
	bounds.LowerBound = []byte(buildSealKey(hostURL, cursor) + backfilledSuffix + "\x00")
	page, byteCount := hostapi.SealList{Seals: []hostapi.ListedSeal{}}, 0
	err = store.Scan(r.storage.db, bounds, func(key, seal []byte) error {
		listed := hostapi.ListedSeal{DID: ids.DID(strings.TrimSuffix(string(key[len(prefix):]), backfilledSuffix)), Seal: bytes.Clone(seal)}
		if last := len(page.Seals) - 1; last >= 0 && page.Seals[last].DID == listed.DID {
			page.Seals[last].Seal = slices.MaxFunc([][]byte{page.Seals[last].Seal, listed.Seal}, bytes.Compare)
			return nil
		}
		if byteCount >= maxSealPageBytes {
			page.Cursor = string(page.Seals[len(page.Seals)-1].DID)
			return store.ErrStopScan
		}
		page.Seals = append(page.Seals, listed)
		byteCount += len(key) + len(seal)
		return nil
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, page)
}
