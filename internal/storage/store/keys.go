package store

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Getter is the point-read part of a database, a snapshot, an indexed batch or a replicated transaction.
type Getter interface {
	Get(key []byte) ([]byte, io.Closer, error)
}

// Get returns a copy of the value of key. found is false if the key is absent.
func Get(reader Getter, key []byte) (value []byte, found bool, err error) {
	found, err = View(reader, key, func(stored []byte) error {
		value = bytes.Clone(stored)
		return nil
	})
	return value, found, err
}

// View calls visit with the value of key, without copying it. visit must not retain the value.
func View(reader Getter, key []byte, visit func(value []byte) error) (found bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(visit(value), closer.Close())
}

// PrefixEnd returns the smallest key above every key that starts with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}

// PrefixBounds returns iterator options that select the keys that start with prefix.
func PrefixBounds(prefix []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: PrefixEnd(prefix)}
}

// IterableOf opens iterators of type I.
type IterableOf[I Iterator] interface {
	NewIter(options *pebble.IterOptions) (I, error)
}

// Iterable is the range-read part of a database, a snapshot, an indexed batch or a replicated transaction.
type Iterable = IterableOf[*pebble.Iterator]

// ErrStopScan ends a Scan without an error when its visit function returns it.
var ErrStopScan = errors.New("stop scan")

// Iterator is the part of pebble.Iterator that Scan uses.
type Iterator interface {
	First() bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Close() error
}

// Scan calls visit for each key within bounds, in ascending order. visit must not retain key or value.
func Scan[I Iterator](reader IterableOf[I], bounds *pebble.IterOptions, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(bounds)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil {
			break
		}
		if err = visit(iterator.Key(), value); err != nil {
			break
		}
	}
	closeErr := iterator.Close()
	if err == nil || errors.Is(err, ErrStopScan) {
		return closeErr
	}
	return err
}
