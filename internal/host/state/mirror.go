package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/dagcbor"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/store"
)

// mirror holds the account and head rows of every account in memory. It keeps them encoded, under a
// key without pointers, so that the garbage collector's work per account is two objects and no scan.
// Its methods require mutex, except on the goroutine that applies commands, which alone writes it.
type mirror struct {
	mutex      sync.RWMutex
	indexes    map[didHash]int32 // Into repos.
	repos      []encodedRepo
	changeList changeList
	terms      []term
}

// didHash is long enough that nobody can find a DID with the hash of another's.
type didHash [16]byte

func hashDID(did ids.DID) didHash {
	var buffer [64]byte
	digest := sha256.Sum256(append(buffer[:0], did...))
	return didHash(digest[:])
}

// encodedRepo holds two rows, which are never modified.
type encodedRepo struct{ account, head []byte }

// decode returns nil for the zero value. The rows are as Apply encoded them, so a failure is a bug.
func (e encodedRepo) decode() *Repo {
	if e.account == nil {
		return nil
	}
	decoded, err := decodeRepo(e.account, e.head)
	if err != nil {
		panic(err)
	}
	return decoded
}

func (m *mirror) findRepo(did ids.DID) encodedRepo {
	if index, found := m.indexes[hashDID(did)]; found {
		return m.repos[index]
	}
	return encodedRepo{}
}

// repoUpdate replaces the rows of an account, and moves its latest event to changeSeq.
type repoUpdate struct {
	did                          ids.DID
	rows                         encodedRepo
	previousChangeSeq, changeSeq int64
}

// publishUpdates takes the mutex once for all updates, because each acquisition waits for the readers.
func (m *mirror) publishUpdates(updates []repoUpdate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, update := range updates {
		key := hashDID(update.did)
		index, found := m.indexes[key]
		if found {
			m.repos[index] = update.rows
		} else {
			index = int32(len(m.repos))
			m.indexes[key], m.repos = index, append(m.repos, update.rows)
		}
		if update.changeSeq != update.previousChangeSeq {
			m.changeList.moveToEnd(update.previousChangeSeq, change{seq: update.changeSeq, repoIndex: index, slot: int16(update.did.Slot())})
		}
	}
}

// Reload implements replication.StateMachine.
func (m *mirror) Reload(reader pebble.Reader) error {
	var repos []encodedRepo
	var changes []change
	indexes := make(map[didHash]int32)
	err := scanRepos(reader, func(did ids.DID, rows encodedRepo) error {
		index, headReader := int32(len(repos)), dagcbor.NewReader(rows.head)
		indexes[hashDID(did)], repos = index, append(repos, rows)
		changes = append(changes, change{seq: readHead(&headReader).ChangeSeq, repoIndex: index, slot: int16(did.Slot())})
		if index > 0 {
			return headReader.Finish()
		}
		// The store's checksums cover damage, so decoding one account is enough to detect another format.
		_, err := decodeRepo(rows.account, rows.head)
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(changes, compareChanges)
	var terms []term
	err = store.Scan(reader, store.PrefixBounds([]byte{tableTerm}), func(key, value []byte) error {
		terms = append(terms, term{firstSeq: int64(binary.BigEndian.Uint64(key[1:])), id: int64(binary.BigEndian.Uint64(value))})
		return nil
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.indexes, m.repos, m.changeList, m.terms = indexes, repos, changeList{changes: changes}, terms
	return err
}

// scanRepos joins the account and head tables, which have the same DIDs.
func scanRepos(reader pebble.Reader, visit func(ids.DID, encodedRepo) error) error {
	heads, err := reader.NewIter(store.PrefixBounds([]byte{tableHead}))
	if err != nil {
		return err
	}
	defer heads.Close()
	heads.First()
	return store.Scan(reader, store.PrefixBounds([]byte{tableAccount}), func(key, accountRow []byte) error {
		if !heads.Valid() || !bytes.Equal(heads.Key()[1:], key[1:]) {
			return fmt.Errorf("account %s has no head row (iterator error: %v)", key[1:], heads.Error())
		}
		rows := encodedRepo{account: bytes.Clone(accountRow), head: bytes.Clone(heads.Value())}
		heads.Next()
		return visit(ids.DID(key[1:]), rows)
	})
}
