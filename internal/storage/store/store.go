// Package store opens Pebble with the options that every role shares, and has helpers for keys and files.
// It starts no goroutines of its own; a database is safe for concurrent use.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/fatal"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// DefaultCacheBytes is the memory budget of a database whose Options leave CacheBytes zero.
	DefaultCacheBytes = 64 << 20

	minMemTableBytes = 1 << 20
	maxMemTableBytes = 256 << 20
	bloomBitsPerKey  = 10
	// deletionBytesPerSecond spreads the freeing of blocks, which delays fsyncs. Pebble raises it if files accumulate.
	deletionBytesPerSecond = 128 << 20
)

// Options configures a database. Only Dir is required.
type Options struct {
	FS     vfs.FS // Default: the operating system's.
	Dir    string
	Logger *slog.Logger
	// CacheBytes bounds the block cache and the memtables together. Memory is allocated on demand.
	CacheBytes int64
	// DisableWAL makes writes durable only by a flush, for a caller that has its own log.
	// A crash then restores the state after some earlier batch.
	DisableWAL bool
	// BeforeFlush runs before a memtable is written to disk, after its last batch was committed.
	// An error fails the flush.
	BeforeFlush func() error
	// OnFailure receives errors of flushes and compactions, and detected corruption. It must not block.
	OnFailure func(error)
	// CompactionScheduler, if set, gives compactions their turns on the processors, in the live class.
	CompactionScheduler *scheduler.Scheduler
	// Tune adjusts Pebble's options for one role's data, after the shared values are set.
	Tune func(*pebble.Options)
}

// Open opens the database in options.Dir, and creates it if it is absent.
func Open(options Options) (*pebble.DB, error) {
	pebbleOptions := NewPebbleOptions(options)
	if err := durable.CreateDirectory(pebbleOptions.FS, options.Dir); err != nil {
		return nil, err
	}
	fs := &openingFS{FS: pebbleOptions.FS}
	pebbleOptions.FS = fs
	db, err := pebble.Open(options.Dir, pebbleOptions)
	fs.isOpen.Store(true)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Dir, err)
	}
	return db, nil
}

// NewPebbleOptions returns the options that Open passes to Pebble. Tables built for ingestion need the same.
func NewPebbleOptions(options Options) *pebble.Options {
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("store", options.Dir)
	cacheBytes := cmp.Or(options.CacheBytes, DefaultCacheBytes)
	memTableBytes := min(max(cacheBytes/4, minMemTableBytes), maxMemTableBytes)
	reportFailure := func(err error) {
		if options.OnFailure == nil {
			logger.Error("storage failure", "error", err)
			return
		}
		options.OnFailure(fmt.Errorf("store %s: %w", options.Dir, err))
	}
	result := &pebble.Options{
		FS:                          &databaseFS{FS: cmp.Or(options.FS, vfs.Default), beforeFlush: options.BeforeFlush, compactionScheduler: options.CompactionScheduler},
		Logger:                      pebbleLogger{logger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Merger:                      counterMerger,
		DisableWAL:                  options.DisableWAL,
		CacheSize:                   cacheBytes,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       64,
		TargetByteDeletionRate:      deletionBytesPerSecond,
		LBaseMaxBytes:               max(64<<20, min(4*memTableBytes, 512<<20)),
		CompactionConcurrencyRange: func() (int, int) {
			return 1, max(1, runtime.GOMAXPROCS(0)/3)
		},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) { // By an ingestion or by openingFS. Pebble retries it.
					reportFailure(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { reportFailure(info.Details) },
		},
	}
	result.TargetFileSizes[0] = 8 << 20
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // Lower levels inherit it.
	// An ingestion that is queued behind the memtables would be durable only through the WAL.
	result.Experimental.DisableIngestAsFlushable = func() bool { return options.DisableWAL }
	result.Experimental.CompactionScheduler = new(compactionLimiter)
	if options.Tune != nil {
		options.Tune(result)
	}
	result.EnsureDefaults()
	return result
}

// DisableCompression is an Options.Tune for values that consist mostly of hashes and keys.
func DisableCompression(options *pebble.Options) {
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // Lower levels inherit it.
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct {
	logger *slog.Logger
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process. Pebble calls it when its WAL or manifest cannot be written, and requires that it not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	fatal.Exit(l.logger, "unrecoverable storage failure", "error", fmt.Sprintf(format, arguments...))
}
