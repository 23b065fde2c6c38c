// Package repostore is the stored state of one partition of a view: the commands that change it,
// the deterministic Machine that applies them, and the reads that answer queries. It does no
// network I/O and starts no long-lived goroutines. One goroutine calls Machine.Apply; everything
// else is safe for concurrent use, and reads go to a Pebble snapshot.
//
// The first byte of a key selects one of these tables. DIDs, paths and records are in the forms
// of package compact, and an index is a StoredID.
//
//	a DID                              -> account: head, identity, entry counts, job progress
//	b DID                              -> the rows of a backfilled account in tables r and u
//	c key                              -> resume state entry of the sync engine, takedown or unannounced record
//	d DID index fingerprint locator    -> empty: a record whose entry is a suppressed duplicate
//	e list-hash index                  -> length of the list, as merge operands
//	e list-hash index position         -> entry value
//	h handle                           -> DID
//	j DID                              -> empty: the account has an unfinished job
//	l bucket command-number            -> deferred changes of lists
//	m name                             -> metadata with the catalog, session, import progress, and reversed and early takedowns
//	p DID-prefix                       -> the first DID stored with that 32-bit prefix
//	r DID path                         -> sort time and packed record
//	s DID path                         -> staged write of a large snapshot
//	u DID index fingerprint            -> locator of the record that holds a distinct entry
//	v due-time DID                     -> host and handle of a scheduled verification
//	w DID                              -> head of an account that is withheld until it is confirmed
//	x index ...                        -> rows of a Text index; see package postings
package repostore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/compact"
)

const (
	tableAccount     = 'a'
	tableBundle      = 'b'
	tableResumeState = 'c'
	tableDuplicate   = 'd'
	tableEntry       = 'e'
	tableHandle      = 'h'
	tableJob         = 'j'
	tableDeferred    = 'l'
	tableMetadata    = 'm'
	tablePrefixOwner = 'p'
	tableFormerTerms = 'q' // A queue of earlier releases, which is deleted.
	tableRecord      = 'r'
	tableStaged      = 's'
	tableDistinct    = 'u'
	tableHandleQueue = 'v'
	tableWithheld    = 'w'
	tableText        = 'x'
)

var (
	metadataKey         = []byte{tableMetadata, 'm'}
	sessionKey          = []byte{tableMetadata, 's'}
	importProgressKey   = []byte{tableMetadata, 'i'}
	historyProgressKey  = []byte{tableMetadata, 'h'}
	migrationCursorKey  = []byte{tableMetadata, 'c'}
	reversalPrefix      = []byte{tableMetadata, 'r'}
	earlyTakedownPrefix = []byte{tableMetadata, 't'}
	resumeStatePrefix   = []byte{tableResumeState}
)

// keyCapacity holds any key of a did:plc with a usual path, so that building one allocates once.
const keyCapacity = 64

func newKey(table byte) []byte { return append(make([]byte, 0, keyCapacity), table) }

func newDIDKey(table byte, did ids.DID) []byte { return compact.AppendDID(newKey(table), did) }

func newPathKey(table byte, did ids.DID, path string) []byte {
	return compact.AppendPath(newDIDKey(table, did), path)
}

func newHandleKey(handle string) []byte { return append(newKey(tableHandle), handle...) }

func newHandleQueueKey(dueTime int64, did ids.DID) []byte {
	return compact.AppendDID(binary.BigEndian.AppendUint64(newKey(tableHandleQueue), uint64(dueTime)), did)
}

func newPrefixOwnerKey(prefix uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{tablePrefixOwner}, prefix)
}

// newSuccessorKey returns the smallest key above key.
func newSuccessorKey(key []byte) []byte { return append(bytes.Clone(key), 0) }

// listHash stands for an index key of any length. At 128 bits, nobody can produce a collision.
type listHash [16]byte

func hashListKey(key string) listHash {
	var buffer [128]byte
	digest := sha256.Sum256(append(buffer[:0], key...))
	return listHash(digest[:])
}

// listHashCache has the latest results of hashListKey. Several indexes have the author as their key, others have a
// constant, and the records of one commit share both.
type listHashCache struct {
	keys      [4]string
	hashes    [4]listHash
	missCount uint
}

func (c *listHashCache) hashKey(key string) listHash {
	if index := slices.Index(c.keys[:], key); index >= 0 && key != "" {
		return c.hashes[index]
	}
	index := c.missCount % uint(len(c.keys))
	c.keys[index], c.hashes[index], c.missCount = key, hashListKey(key), c.missCount+1
	return c.hashes[index]
}

// appendListKey appends the key of a list's length, which is also the prefix of its entries. The hash
// comes first, so that all indexes' rows for one key share a block.
func appendListKey(dst []byte, index StoredID, list listHash) []byte {
	return append(append(append(dst, tableEntry), list[:]...), byte(index))
}

// fingerprintList stands for an index key among those of one source. It depends on the source, so
// that a pair of keys constructed to collide affects one account only.
func fingerprintList(source ids.DID, list listHash) uint64 {
	var buffer [keyCapacity]byte
	return xxhash.Sum64(append(append(buffer[:0], list[:]...), source...))
}

// groupID names the records of one source that have the same key in one Distinct index.
type groupID struct {
	index       StoredID
	fingerprint uint64
}

const groupIDBytes = 1 + 8

func (g groupID) append(prefix []byte) []byte {
	return binary.BigEndian.AppendUint64(append(prefix, byte(g.index)), g.fingerprint)
}

// newGroupKey returns a key of tableDistinct, or a prefix of tableDuplicate.
func newGroupKey(table byte, source ids.DID, group groupID) []byte {
	return group.append(newDIDKey(table, source))
}
