package repostore

import "github.com/cockroachdb/pebble/v2"

// TuneOptions adjusts Pebble's options to the tables of this package.
func TuneOptions(options *pebble.Options) {}
