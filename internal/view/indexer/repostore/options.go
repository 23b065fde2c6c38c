package repostore

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// See journal/decisions/view-compaction.md for the measurements behind these values.
const (
	// maxBaseLevelBytes bounds what each compaction of level 0 rewrites: the keys are random, so a flush
	// of a few megabytes overlaps the whole base level.
	maxBaseLevelBytes = 128 << 20
	// levelZeroFlushes share one rewrite of the base level. Each of them adds a seek to every read.
	levelZeroFlushes = 3
	// blockBytes halves the system calls and wakeups of a compaction, against Pebble's default.
	blockBytes = 8 << 10
	// minReductionPercent is low, because a block of hashes shrinks by only a tenth.
	minReductionPercent = 3
)

// TuneOptions adjusts Pebble's options to the tables of this package.
func TuneOptions(options *pebble.Options) {
	compression := *sstable.MinLZCompression
	compression.MinReductionPercent, compression.OtherBlocks = minReductionPercent, sstable.NoCompression.OtherBlocks
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return &compression } // Lower levels inherit both.
	options.Levels[0].BlockSize = blockBytes
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, maxBaseLevelBytes)
	options.L0CompactionThreshold = 2 * levelZeroFlushes // Pebble counts each sublevel twice.
	// With 30,000 random reads a second, the compactions that reads trigger took 7% of the CPU time, and evicted cached blocks.
	options.Experimental.ReadSamplingMultiplier = -1
	// An ingested table can then go to the last level even where a file spans its range.
	options.Experimental.IngestSplit = func() bool { return true }
	// Pebble runs more than one compaction only while it is behind, as in a backfill.
	options.CompactionConcurrencyRange = func() (int, int) { return 1, max(2, runtime.GOMAXPROCS(0)/2) }
	// By default each flush of a purge is pushed through all levels at once, on all of those goroutines.
	// Reader.CompactDeletedRanges does that only where tombstones slow down reads.
	options.Experimental.TombstoneDenseCompactionThreshold = 2 // Of a ratio that is at most 1.
	options.Experimental.CompactionGarbageFractionForMaxConcurrency = func() float64 { return 0 }
}

// GetKeyHints names the tables that every commit writes, as far as their keys start with a hash or a did:plc, and the rows
// that every fill or batch of the feed reads.
func GetKeyHints() writeback.KeyHints {
	return writeback.KeyHints{
		UniformPrefixes: [][]byte{{tableAccount, compact.PLCTag}, {tableEntry}, {tableRecord, compact.PLCTag}, {tableDistinct, compact.PLCTag}},
		HotKeys:         [][]byte{metadataKey, unconfirmedKey},
	}
}
