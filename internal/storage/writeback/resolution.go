package writeback

import (
	"encoding/binary"

	"mumble.social/mumble/internal/storage/store"
)

const maxCounterBytes = binary.MaxVarintLen64

// resolution combines what the tables, from the newest, and then the database have for one key.
type resolution struct {
	isFinal  bool // Nothing older matters.
	hasValue bool
	value    []byte
	hasDelta bool // The row is a counter, and is value plus delta.
	delta    int64
	deletion *rangeDeletion // Set if that has made it final.
}

// addTable takes the next table's newest version of the key, and its newest deletion of it. Each may be nil.
func (r *resolution) addTable(version node, deletion *rangeDeletion) error {
	switch {
	case deletion != nil && (version == nil || version.getSeq() < deletion.seq):
		r.isFinal, r.deletion = true, deletion
	case version == nil:
	case version.getKind() == kindMerge:
		delta, err := store.ParseCounter(version.getValue())
		r.hasDelta, r.delta = true, r.delta+delta
		return err
	default:
		r.isFinal, r.hasValue, r.value = true, version.getKind() == kindSet, version.getValue()
	}
	return nil
}

func resolveKey(layers []layer, key []byte) (r resolution, err error) {
	for index := 0; index < len(layers) && !r.isFinal && err == nil; index++ {
		l := layers[index]
		err = r.addTable(l.table.findVersion(key, l.seq), l.table.findRange(key, l.seq))
	}
	return r, err
}

// resolveGroup is resolveKey for up to GroupSize keys.
func resolveGroup(layers []layer, keys [][]byte, rows []resolution) error {
	var group [GroupSize]splice
	for _, l := range layers {
		for index, key := range keys {
			group[index].key, group[index].seq = key, l.seq
		}
		l.table.searchGroup(group[:len(keys)])
		for index, key := range keys {
			if rows[index].isFinal {
				continue
			}
			version := l.table.getNode(nodeID(group[index].targets[0]))
			if !version.hasKey(key) {
				version = nil
			}
			if err := rows[index].addTable(version, l.table.findRange(key, l.seq)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *resolution) exists() bool { return r.hasValue || r.hasDelta }

func (r *resolution) appendCounter(dst []byte) (_ []byte, err error) {
	var count int64
	if r.hasValue {
		count, err = store.ParseCounter(r.value)
	}
	return store.AppendCounter(dst, count+r.delta), err
}

// getValue returns the row's value, which is in buffer if it is a sum.
func (r *resolution) getValue(buffer []byte) ([]byte, error) {
	if r.hasDelta {
		return r.appendCounter(buffer[:0])
	}
	return r.value, nil
}
