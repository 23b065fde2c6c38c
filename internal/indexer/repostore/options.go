package repostore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// maxBaseLevelBytes bounds what each compaction of level 0 rewrites: the keys are random, so a flush
// of a few megabytes overlaps the whole base level. See journal/parallel-commit.md.
const maxBaseLevelBytes = 128 << 20

// TuneOptions adjusts Pebble's options to the tables of this package. The last level holds about
// nine tenths of the data and is rewritten least often, so it alone is worth Zstandard, which
// saves 8% per like and 12% per follow. See journal/view-storage-layout.md.
func TuneOptions(options *pebble.Options) {
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, maxBaseLevelBytes)
	options.Levels[len(options.Levels)-1].Compression = func() *sstable.CompressionProfile { return sstable.ZstdCompression }
}
