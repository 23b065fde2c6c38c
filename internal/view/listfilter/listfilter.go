// Package listfilter copies a partition's Bloom filter of its lists to the query nodes, which then ask for a list or a count
// only the partitions that may have entries. The hashes are therefore part of the protocol between them.
// See journal/decisions/list-filters-in-query-nodes.md.
package listfilter

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"runtime"

	"mumble.social/mumble/internal/platform/bloom"
	"mumble.social/mumble/internal/platform/offheap"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// NoStoredID marks an index that a filter does not cover.
	NoStoredID = 255
	wordBytes  = 8
	chunkWords = 16 << 10
	// minWords spares a small partition frequent reloads. sampleWords are read to estimate the load.
	minWords, sampleWords = 8 << 10, 64 << 10
	// The load is the number of times that each bit has been set, on average. Each list sets five. With targetLoad, about 1% of
	// the absent lists pass. With maxLoad a quarter do, and so the four counts of most posts.
	targetLoad, maxLoad = 0.35, 1.3
	// Once a copy has gained this many lists for each word, its load has grown by 0.15.
	maxAddedListsPerWord = 2
	headerBytes          = 2 * wordBytes
)

// ErrSaturated means that a copy of the permitted size would exclude too few lists.
var ErrSaturated = errors.New("the partition has too many lists for a filter of that size")

// Source is a viewstate.Partition that has a filter.
type Source interface {
	// ReadListFilter passes to visit the output of Encode, for a copy of at most maxBytes. It returns a position at or after
	// minPosition. Together with the entries that the feed adds after minPosition, the copy has every list of every state from that position on.
	ReadListFilter(ctx context.Context, minPosition viewstate.FeedPosition, maxBytes int64, visit func(chunk []byte) error) (viewstate.FeedPosition, error)
}

// KeyHash stands for an index key of any length. It is also the prefix of the key's rows in a partition's store.
type KeyHash [16]byte

// HashKey returns the hash of an index key.
func HashKey(key string) KeyHash {
	var buffer [128]byte
	digest := sha256.Sum256(append(buffer[:0], key...))
	return KeyHash(digest[:])
}

// HashList varies only the low bits with storedID, so that all lists of a key share one word of the filter.
func HashList(key KeyHash, storedID uint8) uint64 {
	return binary.BigEndian.Uint64(key[:])&^math.MaxUint32 | (binary.BigEndian.Uint64(key[8:])*(2*uint64(storedID)+1))>>32
}

// Encode passes a copy of source to visit, in which each word is the union of several. storedIDs has the number in source
// of each of the reader's indexes. Lists that are added to source meanwhile may be missing.
//
// The first chunk has the length of source, the number of its words in one of the copy, and storedIDs. The others have the words.
func Encode(source bloom.Filter, storedIDs []uint8, maxBytes int64, visit func(chunk []byte) error) error {
	load, maxWords := estimateLoad(source), int(max(maxBytes/wordBytes, 1))
	foldFactor := max(int(min(targetLoad/load, float64(len(source)/minWords))), (len(source)-1)/maxWords+1)
	if load*float64(foldFactor) > maxLoad {
		return fmt.Errorf("%w: %d bytes", ErrSaturated, min(maxWords, len(source))*wordBytes)
	}
	err := visit(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(len(source))), uint64(foldFactor)), storedIDs...))
	for len(source) > 0 && err == nil {
		chunk := make([]byte, 0, chunkWords*wordBytes)
		for len(source) > 0 && len(chunk) < cap(chunk) {
			var union uint64
			length := min(foldFactor, len(source))
			for index := range length {
				union |= source[index].Load()
			}
			chunk, source = binary.LittleEndian.AppendUint64(chunk, union), source[length:]
		}
		err = visit(chunk)
	}
	return err
}

func estimateLoad(source bloom.Filter) float64 {
	sample, bitCount := source[:min(len(source), sampleWords)], 0
	for index := range sample {
		bitCount += bits.OnesCount64(sample[index].Load())
	}
	return math.Abs(math.Log1p(-float64(bitCount) / float64(64*len(sample))))
}

// Filter is a copy of a partition's filter, outside the Go heap. One goroutine at a time may modify it, while others read.
type Filter struct {
	maxWords                    uint64
	sourceWordCount, foldFactor uint64
	storedIDs                   []uint8 // By viewstate.IndexID.
	words                       *offheap.Words
	wordCount                   uint64 // Of those that have been received.
	addedListCount              uint64
}

// New returns a filter that is not complete, and accepts a copy of at most maxBytes.
func New(maxBytes int64) *Filter {
	return &Filter{maxWords: uint64(max(maxBytes/wordBytes, 1)), words: new(offheap.Words)}
}

// AddChunk takes the next output of Encode.
func (f *Filter) AddChunk(chunk []byte) error {
	if f.foldFactor == 0 {
		return f.decodeHeader(chunk)
	}
	if len(chunk)%wordBytes != 0 || f.wordCount+uint64(len(chunk)/wordBytes) > f.countExpectedWords() {
		return fmt.Errorf("a chunk of %d bytes follows %d of the filter's %d words", len(chunk), f.wordCount, f.countExpectedWords())
	}
	for ; len(chunk) > 0; chunk, f.wordCount = chunk[wordBytes:], f.wordCount+1 {
		f.words.Store(f.wordCount, binary.LittleEndian.Uint64(chunk))
	}
	return nil
}

func (f *Filter) decodeHeader(chunk []byte) error {
	if len(chunk) < headerBytes || len(chunk) > headerBytes+viewstate.MaxIndexes {
		return fmt.Errorf("the header of a filter has %d bytes, expected %d to %d", len(chunk), headerBytes, headerBytes+viewstate.MaxIndexes)
	}
	sourceWordCount, foldFactor := binary.BigEndian.Uint64(chunk), binary.BigEndian.Uint64(chunk[wordBytes:])
	if sourceWordCount == 0 || foldFactor == 0 || (sourceWordCount-1)/foldFactor >= f.maxWords {
		return fmt.Errorf("a filter has %d words in groups of %d, expected 1 to %d groups", sourceWordCount, foldFactor, f.maxWords)
	}
	f.sourceWordCount, f.foldFactor, f.storedIDs = sourceWordCount, foldFactor, append([]uint8(nil), chunk[headerBytes:]...)
	return nil
}

func (f *Filter) countExpectedWords() uint64 { return (f.sourceWordCount-1)/f.foldFactor + 1 }

// IsComplete reports whether AddChunk has received all words. The methods below require that.
func (f *Filter) IsComplete() bool { return f.foldFactor != 0 && f.wordCount == f.countExpectedWords() }

// CountBytes returns the filter's memory.
func (f *Filter) CountBytes() int64 { return int64(f.wordCount * wordBytes) }

// CoversIndex reports whether the filter has the lists of index.
func (f *Filter) CoversIndex(index viewstate.IndexID) bool {
	return int(index) < len(f.storedIDs) && f.storedIDs[index] != NoStoredID
}

// ExcludeIndexes returns the header, which is the first output of Encode, of a filter that does not cover indexes.
func ExcludeIndexes(header []byte, indexes []viewstate.IndexID) []byte {
	header = append([]byte(nil), header...)
	for _, index := range indexes {
		if offset := headerBytes + int(index); offset < len(header) {
			header[offset] = NoStoredID
		}
	}
	return header
}

func (f *Filter) selectBits(key KeyHash, index viewstate.IndexID) (wordIndex, mask uint64) {
	wordIndex, mask = bloom.SelectBits(HashList(key, f.storedIDs[index]), f.sourceWordCount)
	return wordIndex / f.foldFactor, mask
}

// Add records that the list of key in index has an entry.
func (f *Filter) Add(key KeyHash, index viewstate.IndexID) {
	if !f.CoversIndex(index) {
		return
	}
	wordIndex, mask := f.selectBits(key, index)
	if word := f.words.Load(wordIndex); word&mask != mask {
		f.words.Store(wordIndex, word|mask)
		f.addedListCount++
	}
}

// NeedsReload reports whether Add has made the filter much less selective than a new copy would be. It is not concurrent with Add.
func (f *Filter) NeedsReload() bool { return f.addedListCount > maxAddedListsPerWord*f.wordCount }

// Prefetch starts loading the memory that MayHaveEntries reads for key.
func (f *Filter) Prefetch(key KeyHash) {
	wordIndex, _ := bloom.SelectBits(HashList(key, 0), f.sourceWordCount)
	f.words.Prefetch(wordIndex/f.foldFactor, 1)
}

// MayHaveEntries returns false only if the lists of key in the indexes from first through last have no entry.
func (f *Filter) MayHaveEntries(key KeyHash, first, last viewstate.IndexID) bool {
	defer runtime.KeepAlive(f.words)
	for index := first; index <= last; index++ {
		if !f.CoversIndex(index) {
			return true
		}
		if wordIndex, mask := f.selectBits(key, index); f.words.Load(wordIndex)&mask == mask {
			return true
		}
	}
	return false
}
