package repostore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
)

// Accounts are backfilled in random order, so each of their rows would pass through the memtable
// and several compactions. While its bucket is deferred, a new account's rows of bundledTables are
// stored as one row instead, its bundle. A command that needs those rows first expands the bundle.
// The bundles that remain are ingested, in key order, with the lists of their bucket.
// See journal/decisions/view-backfill.md.

var bundledTables = [...]byte{tableRecord, tableDistinct}

// ErrBundled means that the records of a repository are readable only after a Stage command for it.
var ErrBundled = errors.New("the records are stored as a bundle")

// isBucketDeferred reports whether did may have a bundle. Buckets divide did:plc by its first bits.
func isBucketDeferred(did ids.DID, deferredBuckets int) bool {
	return deferredBuckets > 0 && did.IsPLC() && int(compact.GetDIDPrefix(did)>>24)*bucketCount/256 < deferredBuckets
}

// canBundle reports whether the first update of an account reads no row of bundledTables, and
// writes each table in key order.
func canBundle(update *Update) bool {
	for index := range update.Writes {
		if write := &update.Writes[index]; write.isDeleted || index > 0 && write.path <= update.Writes[index-1].path {
			return false
		}
	}
	return len(update.Writes) > 0 && !update.UsesStaged
}

// bundleWriter collects the rows that are set in bundledTables, and passes on everything else.
type bundleWriter struct {
	writeback.ReadWriter
	encoder wire.Encoder
}

// didKeyBytes is the length of a table's byte and a did:plc.
const didKeyBytes = 1 + compact.PLCKeyBytes

func (b *bundleWriter) Set(key, value []byte) error {
	if !slices.Contains(bundledTables[:], key[0]) {
		return b.ReadWriter.Set(key, value)
	}
	b.encoder.PutByte(key[0])
	b.encoder.PutBytes(key[didKeyBytes:])
	b.encoder.PutBytes(value)
	return nil
}

// bundleWrites is applyWrites for the open account's first update, which canBundle accepts.
func (w *repoWriter) bundleWrites(writes []Write) error {
	for index := range writes {
		// A read could find the rows that this bundle became before a crash.
		writes[index].isNew = true
	}
	bundle := &w.bundle
	bundle.ReadWriter, bundle.encoder.Buffer = w.tx, bundle.encoder.Buffer[:0]
	bundle.encoder.PutInt(0) // A field that only format 2 reads.
	w.tx, w.holders.tx = bundle, bundle
	err := w.applyWrites(writes)
	w.holders.flush()
	w.tx, w.holders.tx = bundle.ReadWriter, bundle.ReadWriter
	w.tx.Set(newDIDKey(tableBundle, w.account.did), bundle.encoder.Buffer)
	return err
}

// bundleExpander turns bundles into rows.
type bundleExpander struct{ filter *keyFilter }

// writeRows writes the rows of table that the bundle with the given key and value has, in key order.
func (e bundleExpander) writeRows(writer store.Writer, table byte, bundleKey, bundle []byte) (err error) {
	decoder := wire.NewDecoder(bundle)
	decoder.ReadInt()
	key := append(newKey(table), bundleKey[1:]...)
	for !decoder.IsAtEnd() && err == nil {
		if rowTable, suffix, value := decoder.ReadUint8(), decoder.ViewBytes(), decoder.ViewBytes(); rowTable == table {
			if key = append(key[:didKeyBytes], suffix...); isFiltered(key) {
				e.filter.addKey(key)
			}
			err = writer.Set(key, value)
		}
	}
	return errors.Join(err, decoder.Err())
}

// expandBundle replaces the bundle of did, if it has one, with its rows.
func (e bundleExpander) expandBundle(tx writeback.ReadWriter, did ids.DID) error {
	key := newDIDKey(tableBundle, did)
	bundle, found, err := store.Get(tx, key)
	if !found || err != nil {
		return err
	}
	for _, table := range bundledTables {
		err = errors.Join(err, e.writeRows(tx, table, key, bundle))
	}
	return errors.Join(err, tx.Delete(key))
}

// expandOwnBundle makes the rows of the open account readable.
func (w *repoWriter) expandOwnBundle() error {
	if !isBucketDeferred(w.account.did, w.deferredBuckets) {
		return nil
	}
	return bundleExpander{w.branch.filter}.expandBundle(w.tx, w.account.did)
}

// buildBundles writes the rows of the bundles in a bucket. An ingested row can be durable before
// the commands that precede it, but none of those reads it, since that would have expanded its bundle.
func (b *bucketBuilder) buildBundles(bucket int) error {
	var keys, bundles [][]byte
	sizeBytes := 0
	writeRun := func() (err error) {
		for _, table := range bundledTables {
			writeTable := func(writer store.Writer) (err error) {
				for index := 0; index < len(keys) && err == nil; index++ {
					err = b.expander.writeRows(writer, table, keys[index], bundles[index])
				}
				return err
			}
			if sizeBytes < b.limits.minIngestedBytes {
				err = errors.Join(err, writeTable(b.branch))
			} else {
				err = errors.Join(err, b.tx.IngestTable(nil, writeTable))
			}
		}
		keys, bundles, sizeBytes = nil, nil, 0
		return err
	}
	bounds := getBucketRange([]byte{tableBundle, compact.PLCTag}, bucket)
	err := store.Scan(b.branch, &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}, func(key, value []byte) error {
		keys, bundles = append(keys, bytes.Clone(key)), append(bundles, bytes.Clone(value))
		if sizeBytes += len(value); sizeBytes < b.limits.maxRunBytes/2 { // These runs do not overlap, so they need not be large.
			return nil
		}
		return writeRun()
	})
	if err != nil {
		return err
	}
	return writeRun()
}
