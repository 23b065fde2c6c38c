package identity

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/clockcache"
	"mumble.social/mumble/internal/storage/store"
)

var errClosed = errors.New("identity mirror is closed")

// cachedSummary fits a handle of 64 bytes. An identity with a longer one is read from the database.
type cachedSummary [offsetHandle + 64]byte

// anchor identifies one entry of the directory's log. The zero value precedes the first entry.
type anchor struct {
	Seq       int64
	DID       ids.DID
	CID       string
	CreatedAt string
}

// logPosition says how much of the directory's log a replica has merged.
type logPosition struct {
	anchor anchor
	tree   signedTree
}

// logAdvance is the part of a write that concerns the log.
type logAdvance struct {
	logPosition
	block []byte // The block that ends at anchor, or nil.
	// unsignedBlocks replace it for a directory without checkpoints, by their last sequence number.
	unsignedBlocks map[int64][]byte
	// trimmedSeq, unless zero, removes the blocks that end before it.
	trimmedSeq int64
	branch     *logBranch // If set, its blocks replace those that end within or after it.
}

// database stores the records of a replica, behind a coherent cache. Writers
// must be serialized by the caller.
type database struct {
	pebble *pebble.DB
	hosts  *hostTable
	cache  *clockcache.Cache[plc.DIDHash, cachedSummary]

	// mutex is held exclusively while a batch is written to pebble and to the
	// cache, and shared by readers of pebble. A cache fill therefore cannot
	// overwrite a newer value, and no reader sees an identity go back in time.
	mutex sync.RWMutex
	logPosition
	changed  chan struct{} // Closed and replaced by each write of records.
	isClosed bool
}

// update is a record to store, with the state that it replaces.
type update struct {
	record
	previous Identity
}

func openDatabase(options store.Options, slots ids.SlotRange, summaryCacheBytes int64) (*database, error) {
	pebbleDB, err := store.Open(options)
	if err != nil {
		return nil, err
	}
	d := &database{pebble: pebbleDB, cache: clockcache.New[plc.DIDHash, cachedSummary](summaryCacheBytes), changed: make(chan struct{})}
	if err := d.load(slots); err != nil {
		return nil, errors.Join(fmt.Errorf("load identity mirror %s: %w", options.Dir, err), pebbleDB.Close())
	}
	return d, nil
}

func (d *database) load(slots ids.SlotRange) error {
	if err := d.resetUnlessCovering(slots); err != nil {
		return err
	}
	err := errors.Join(d.readJSON(prefixAnchor, &d.anchor), d.readJSON(prefixTree, &d.tree))
	if err != nil {
		return err
	}
	d.hosts, err = loadHostTable(d.pebble)
	return err
}

// readJSON leaves value unchanged if the key is absent.
func (d *database) readJSON(key byte, value any) error {
	_, err := store.View(d.pebble, []byte{key}, func(encoded []byte) error { return json.Unmarshal(encoded, value) })
	return err
}

func setJSON(writer pebble.Writer, key byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writer.Set([]byte{key}, encoded, pebble.NoSync)
}

// resetUnlessCovering empties a database that lacks some of slots, so that the
// replica reads them from the start of the directory's log.
func (d *database) resetUnlessCovering(slots ids.SlotRange) error {
	var stored ids.SlotRange
	found, err := store.View(d.pebble, []byte{prefixSlots}, stored.UnmarshalText)
	if err != nil {
		return err
	}
	if found && (!stored.Contains(slots.First) || !stored.Contains(slots.Last)) {
		if err := d.pebble.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync); err != nil {
			return err
		}
	}
	return d.pebble.Set([]byte{prefixSlots}, []byte(slots.String()), pebble.Sync)
}

func (d *database) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	return d.pebble.Close()
}

func (d *database) getAnchor() anchor {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.anchor
}

func (d *database) getTree() signedTree {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.tree
}

func (d *database) getChangedChannel() <-chan struct{} {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.changed
}

func (d *database) getIdentity(did ids.DID) (identity Identity, found bool, err error) {
	var summary cachedSummary
	hash, isPLC := plc.ParseDIDHash(did)
	if isPLC && d.cache.Get(hash, &summary) {
		identity, err = decodeSummary(did, summary[:], d.hosts)
		return identity, err == nil, err
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	found, err = d.viewRecordLocked(did, func(value []byte) (err error) {
		if identity, err = decodeSummary(did, value, d.hosts); err == nil && isPLC {
			d.cacheRecord(hash, value)
		}
		return err
	})
	return identity, found && err == nil, err
}

// cacheRecord replaces the cached summary of hash with that of an encoded record.
func (d *database) cacheRecord(hash plc.DIDHash, encoded []byte) {
	var cached cachedSummary
	if summary := cutSummary(encoded); copy(cached[:], summary) == len(summary) {
		d.cache.Put(hash, &cached)
	} else {
		d.cache.Delete(hash)
	}
}

// getRecord returns the record of did, in which only the DID is set if it is unknown.
func (d *database) getRecord(did ids.DID) (record, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	var stored record
	stored.DID = did
	_, err := d.viewRecordLocked(did, func(value []byte) error { return stored.decode(value, d.hosts) })
	return stored, err
}

func (d *database) viewRecordLocked(did ids.DID, visit func(value []byte) error) (found bool, err error) {
	if d.isClosed {
		return false, errClosed
	}
	if found, err = store.View(d.pebble, makeRecordKey(did), visit); err != nil {
		return false, fmt.Errorf("read the identity of %s: %w", did, err)
	}
	return found, nil
}

// listChanges returns up to limit identities of slots whose last operation
// follows afterSeq, and the sequence number up to which the list is complete.
func (d *database) listChanges(afterSeq int64, limit int, slots ids.SlotRange) (identities []Identity, nextSeq int64, err error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return nil, afterSeq, errClosed
	}
	if afterSeq >= d.anchor.Seq {
		return nil, afterSeq, nil
	}
	nextSeq = d.anchor.Seq
	bounds := &pebble.IterOptions{LowerBound: makeChangeKey(afterSeq + 1), UpperBound: []byte{prefixChange + 1}}
	err = store.Scan(d.pebble, bounds, func(_, hash []byte) error {
		identity, err := d.readChangeLocked(hash)
		if err != nil || !slots.Contains(identity.DID.Slot()) {
			return err
		}
		if identities = append(identities, identity); len(identities) >= limit {
			nextSeq = identity.Seq
			return store.ErrStopScan
		}
		return nil
	})
	return identities, nextSeq, err
}

func (d *database) readChangeLocked(value []byte) (identity Identity, err error) {
	var hash plc.DIDHash
	copy(hash[:], value)
	var summary cachedSummary
	if d.cache.Get(hash, &summary) {
		return decodeSummary(hash.DID(), summary[:], d.hosts)
	}
	found, err := d.viewRecordLocked(hash.DID(), func(value []byte) (err error) {
		identity, err = decodeSummary(hash.DID(), value, d.hosts)
		return err
	})
	if err == nil && !found {
		err = errCorruptRecord
	}
	return identity, err
}

// write stores updates and advance, which may be nil, atomically. They are durable after the next sync.
func (d *database) write(updates []*update, advance *logAdvance) error {
	encodedRecords := make([][]byte, len(updates))
	for index, update := range updates {
		encodedRecords[index] = update.encode(d.hosts)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return errClosed
	}
	if err := d.commitBatch(updates, encodedRecords, advance); err != nil {
		return fmt.Errorf("write the identity mirror: %w", err)
	}
	for index, update := range updates {
		if hash, isPLC := plc.ParseDIDHash(update.DID); isPLC {
			d.cacheRecord(hash, encodedRecords[index])
		}
	}
	if advance != nil {
		d.logPosition = advance.logPosition
	}
	if len(updates) > 0 {
		close(d.changed)
		d.changed = make(chan struct{})
	}
	return nil
}

func (d *database) commitBatch(updates []*update, encodedRecords [][]byte, advance *logAdvance) (err error) {
	batch := d.pebble.NewBatch()
	defer batch.Close()
	if advance != nil {
		err = advance.addTo(batch)
	}
	for index, update := range updates {
		key := makeRecordKey(update.DID)
		err = errors.Join(err, batch.Set(key, encodedRecords[index], nil))
		if update.previous.Seq != 0 {
			err = errors.Join(err, batch.Delete(makeChangeKey(update.previous.Seq), nil))
		}
		if update.Seq != 0 {
			err = errors.Join(err, batch.Set(makeChangeKey(update.Seq), key[1:], nil))
		}
		d.hosts.addAccounts(update.previous.Host, -1)
		d.hosts.addAccounts(update.Host, 1)
	}
	if err = errors.Join(err, d.hosts.saveChanges(batch)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (a *logAdvance) addTo(batch *pebble.Batch) error {
	err := setJSON(batch, prefixAnchor, a.anchor)
	if a.tree.Checkpoint.Defined() {
		err = errors.Join(err, setJSON(batch, prefixTree, a.tree))
	} else {
		err = errors.Join(err, batch.Delete([]byte{prefixTree}, nil))
	}
	if a.block != nil {
		err = errors.Join(err, batch.Set(makeBlockKey(a.anchor.Seq), a.block, nil))
	}
	for lastSeq, block := range a.unsignedBlocks {
		err = errors.Join(err, batch.Set(makeUnsignedBlockKey(lastSeq), block, nil))
	}
	if a.branch != nil {
		err = errors.Join(err, batch.DeleteRange(makeBlockKey(a.branch.afterSeq+1), []byte{prefixBlock + 1}, nil))
		for lastSeq, block := range a.branch.blocks {
			err = errors.Join(err, batch.Set(makeBlockKey(lastSeq), block, nil))
		}
	}
	if a.trimmedSeq > 0 {
		err = errors.Join(err, batch.DeleteRange(makeBlockKey(0), makeBlockKey(a.trimmedSeq), nil))
	}
	return err
}

// sync makes earlier writes durable. It must not run concurrently with close.
func (d *database) sync() error {
	return d.pebble.LogData(nil, pebble.Sync)
}
