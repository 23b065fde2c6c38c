package repostore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// TuneOptions adjusts Pebble's options to the tables of this package. The last level holds about
// nine tenths of the data and is rewritten least often, so it alone is worth Zstandard, which
// saves 8% per like and 12% per follow. See journal/view-storage-layout.md.
func TuneOptions(options *pebble.Options) {
	options.Levels[len(options.Levels)-1].Compression = func() *sstable.CompressionProfile { return sstable.ZstdCompression }
}
