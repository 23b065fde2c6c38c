package directory

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

const (
	// signedLogVersion is the format version that has the Merkle tree and every command other than a submission.
	signedLogVersion = daemon.FormatVersion + 1
	// migrationStepCount is the number of entries that one transaction of the migration hashes.
	migrationStepCount = 5000
)

// ReadHashes implements tlog.HashReader.
func (s state) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		var size int
		_, err := store.View(s.reader, makeSeqKey(prefixTreeHash, index), func(value []byte) error {
			size = copy(hashes[position][:], value)
			return nil
		})
		if err != nil || size != tlog.HashSize {
			return nil, errors.Join(err, fmt.Errorf("%w: tree hash %d has %d bytes", errCorruptValue, index, size))
		}
	}
	return hashes, nil
}

// appendLeaf extends the tree of the entries before seq.
func appendLeaf(tx *replication.Transaction, seq int64, leaf plc.Leaf) error {
	hashes, err := tlog.StoredHashes(seq-1, leaf[:], state{tx})
	for offset, hash := range hashes {
		err = errors.Join(err, tx.Set(makeSeqKey(prefixTreeHash, tlog.StoredHashIndex(0, seq-1)+int64(offset)), hash[:]))
	}
	return err
}

// buildTree is the replication.Migration to signedLogVersion.
func buildTree(tx *replication.Transaction) (isDone bool, err error) {
	var treeSize int64
	sizeErr := state{tx}.readFixed(migratedSeqKey, &treeSize)
	head, err := state{tx}.getHead()
	if err = errors.Join(sizeErr, err); err != nil {
		return false, err
	}
	for range min(migrationStepCount, head.Seq-treeSize) {
		treeSize++
		entry, err := state{tx}.getEntry(treeSize)
		if err != nil {
			return false, err
		}
		if err := appendLeaf(tx, treeSize, plc.NewLeaf(int(entry.Slot), entry.line)); err != nil {
			return false, err
		}
	}
	return treeSize == head.Seq, tx.Set(migratedSeqKey, encodeFixed(treeSize))
}
