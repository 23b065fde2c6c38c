package state

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
)

// accountTable holds the account and head rows of every account in memory. It keeps them encoded, under a
// key without pointers, so that the garbage collector's work per account is two objects and no scan.
// Its methods require mutex, except on the goroutine that applies commands, which alone writes it.
type accountTable struct {
	mutex      sync.RWMutex
	indexes    map[didHash]int32 // Into repos.
	repos      []encodedRepo
	changeList changeList
	terms      []term
	// supersedingPeer is the row at supersededKey. It needs no lock.
	supersedingPeer atomic.Pointer[string]
	requests        atomic.Pointer[requestFilter]
	decoded         decodedCache // It needs no lock.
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

func (m *accountTable) findRepo(did ids.DID) encodedRepo {
	_, rows := m.locateRepo(did)
	return rows
}

// locateRepo returns zero values for an unknown account.
func (m *accountTable) locateRepo(did ids.DID) (index int32, _ encodedRepo) {
	if index, found := m.indexes[hashDID(did)]; found {
		return index, m.repos[index]
	}
	return 0, encodedRepo{}
}

// repoUpdate replaces the rows of an account, and moves its latest event to changeSeq.
type repoUpdate struct {
	did                          ids.DID
	rows                         encodedRepo
	previousChangeSeq, changeSeq int64
}

// publishUpdates takes the mutex once for all updates, because each acquisition waits for the readers.
func (m *accountTable) publishUpdates(updates []repoUpdate) {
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
