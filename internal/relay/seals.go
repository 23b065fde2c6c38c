package relay

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	sealPrefix = "e" // Followed by the host's URL, a space and the DID.
	// maxSealPageBytes is the size of the seals at which a page of listSeals ends.
	maxSealPageBytes = 1 << 20
)

func buildSealKey(hostURL string, did ids.DID) string {
	return sealPrefix + hostURL + " " + string(did)
}

// sealStore buffers received seals, and writes them to the store in order. It is safe for concurrent use.
type sealStore struct {
	db *pebble.DB

	writeMutex   sync.Mutex // Held from the comparison with a stored seal until its replacement is durable.
	mutex        sync.Mutex
	buffered     map[string]receivedSeal // By key.
	bufferedSeqs map[string]int64        // The highest seq of the buffered seals, by host URL.
}

type receivedSeal struct {
	seals      [][]byte // None supersedes another.
	isAdmitted bool
}

// addSeal implements reposync.Config.OnSeal.
func (s *sealStore) addSeal(hostURL string, seq int64, did ids.DID, seal []byte, isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffered == nil {
		s.buffered, s.bufferedSeqs = make(map[string]receivedSeal), make(map[string]int64)
	}
	s.bufferedSeqs[hostURL] = max(s.bufferedSeqs[hostURL], seq)
	key := buildSealKey(hostURL, did)
	previous := s.buffered[key]
	s.buffered[key] = receivedSeal{seals: addUnsupersededSeal(previous.seals, bytes.Clone(seal)), isAdmitted: isAdmitted || previous.isAdmitted}
}

// flush makes the seals durable that were added before the call.
func (s *sealStore) flush() error { return s.storeSeals(nil) }

// storeSeals makes those of the buffered seals and of copied durable that no stored one supersedes. Only an admitted
// seal gets a new row. A former host can replace its row, since it deletes its copy after the move.
func (s *sealStore) storeSeals(copied map[string]receivedSeal) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	buffered, bufferedSeqs := s.buffered, s.bufferedSeqs
	s.buffered, s.bufferedSeqs = nil, nil
	s.mutex.Unlock()
	update := s.db.NewIndexedBatch()
	defer update.Close()
	for _, seals := range []map[string]receivedSeal{buffered, copied} {
		for key, seal := range seals {
			if err := s.addLaterSeal(update, key, seal); err != nil {
				return err
			}
		}
	}
	if update.Empty() {
		return nil
	}
	for hostURL, seq := range bufferedSeqs {
		if err := s.addSealSeq(update, hostURL, seq); err != nil {
			return err
		}
	}
	return update.Commit(pebble.Sync)
}

// addSealSeq raises the row at reposync.FormatSealSeqKey to seq.
func (s *sealStore) addSealSeq(update *pebble.Batch, hostURL string, seq int64) error {
	key := []byte(checkpointPrefix + reposync.FormatSealSeqKey(hostURL))
	row, _, err := store.Get(s.db, key)
	storedSeq, _ := strconv.ParseInt(string(row), 10, 64) // An absent row gives 0.
	if err != nil || seq <= storedSeq {
		return err
	}
	return update.Set(key, strconv.AppendInt(nil, seq, 10), nil)
}

func (s *sealStore) addLaterSeal(update *pebble.Batch, key string, seal receivedSeal) error {
	stored, isStored, err := store.Get(s.db, []byte(key))
	if err == nil && !isStored && !seal.isAdmitted {
		stored, isStored, err = store.Get(s.db, []byte(key+backfilledSuffix))
	}
	if err != nil || !isStored && !seal.isAdmitted {
		return err
	}
	highest := stored
	if received := slices.MaxFunc(seal.seals, bytes.Compare); bytes.Compare(received, stored) > 0 {
		highest, err = received, update.Set([]byte(key), received, nil)
	}
	return errors.Join(err, updateConcurrentSeals(update, strings.TrimSuffix(key, backfilledSuffix), highest, append(seal.seals, stored)))
}

// hasStreamedSeal reports whether the account has a row that every later seal of the host's stream replaces.
func (s *sealStore) hasStreamedSeal(hostURL string, did ids.DID) (bool, error) {
	return store.View(s.db, []byte(buildSealKey(hostURL, did)), func([]byte) error { return nil })
}

// readSealTime returns the time with which the account's latest stored seal begins, or 0.
func (s *sealStore) readSealTime(hostURL string, did ids.DID) (latest ids.TID, err error) {
	for _, suffix := range []string{"", backfilledSuffix} {
		_, viewErr := store.View(s.db, []byte(buildSealKey(hostURL, did)+suffix), func(seal []byte) error {
			latest = max(latest, firehose.ReadSealTime(seal))
			return nil
		})
		err = errors.Join(err, viewErr)
	}
	return latest, err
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
	if err := r.storage.seals.flush(); err != nil {
		return err
	}
	page, err := r.storage.seals.listSeals(hostURL, cursor)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, page)
}

// listSeals returns, for the accounts after cursor, each seal that no other supersedes.
func (s *sealStore) listSeals(hostURL string, cursor ids.DID) (hostapi.SealList, error) {
	snapshot := s.db.NewSnapshot() // A seal can move between the rows of an account.
	defer snapshot.Close()
	prefix := buildSealKey(hostURL, "")
	bounds := store.PrefixBounds([]byte(prefix))
	bounds.LowerBound = []byte(buildSealKey(hostURL, cursor) + backfilledSuffix + "\x00")
	page, byteCount := hostapi.SealList{Seals: []hostapi.ListedSeal{}}, 0
	err := store.Scan(snapshot, bounds, func(key, first []byte) error {
		did := ids.DID(strings.TrimSuffix(string(key[len(prefix):]), backfilledSuffix))
		if did == cursor {
			return nil
		}
		if byteCount >= maxSealPageBytes {
			page.Cursor = string(cursor)
			return store.ErrStopScan
		}
		cursor = did
		backfilled, _, backfilledErr := store.Get(snapshot, []byte(buildSealKey(hostURL, did)+backfilledSuffix))
		concurrent, err := readConcurrentSeals(snapshot, buildSealKey(hostURL, did))
		seals := [][]byte{bytes.Clone(first)}
		for _, seal := range append(concurrent, backfilled) {
			seals = addUnsupersededSeal(seals, seal)
		}
		for _, seal := range slices.Backward(seals) {
			page.Seals = append(page.Seals, hostapi.ListedSeal{DID: did, Seal: seal})
			byteCount += len(key) + len(seal)
		}
		return errors.Join(backfilledErr, err)
	})
	return page, err
}
