package query

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// See journal/decisions/warm-start.md.
const (
	hotKeysFileName = "hot-keys"
	// maxHotKeys is about what a node can load in maxWarmingTime.
	maxHotKeys = 1 << 20
	// maxWarmingTime bounds how long the keys delay readiness. Reads are served meanwhile.
	maxWarmingTime = 10 * time.Second
	// maxFeedIndexStall is how long the feed index delays readiness after its last progress. Until it is complete, a
	// first timeline costs hundreds of queries, which slow the load. See journal/decisions/fills-of-many-partitions.md.
	maxFeedIndexStall = time.Minute
	// A cell stays hot for one to two agingIntervals after a read. The keys are saved at that interval,
	// at shutdown, and after minSaveInterval if the cache has grown by a quarter.
	minSaveInterval, agingInterval = 10 * time.Second, 2 * time.Minute
)

// hotKeysFile is stored as gob in an S2 stream, which has checksums.
type hotKeysFile struct {
	IndexNames []string
	Keys       []cache.HotKey
}

// keepCacheWarm loads the cells that the previous process read last, and then saves its own, until ctx is canceled.
func (s *Server) keepCacheWarm(ctx context.Context) {
	for s.cache.Ready() != nil {
		select {
		case <-time.After(viewstate.HeartbeatInterval / 10):
		case <-ctx.Done():
			return
		}
	}
	if err := s.loadHotKeys(ctx); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.node.Logger.Info("some saved hot keys were not loaded", "error", err)
	}
	s.waitForFeedIndex(ctx)
	s.isWarm.Store(true)
	for agedAt, savedBytes := time.Now(), s.cache.UsedBytes(); ctx.Err() == nil; {
		select {
		case <-time.After(minSaveInterval):
		case <-ctx.Done():
		}
		if time.Since(agedAt) >= agingInterval {
			agedAt = time.Now()
			s.cache.AgeHotKeys()
		} else if s.cache.UsedBytes() <= savedBytes+savedBytes/4 && ctx.Err() == nil {
			continue
		}
		savedBytes = s.cache.UsedBytes()
		if err := s.saveHotKeys(); err != nil {
			s.node.Logger.Warn("saving the hot keys failed", "error", err)
		}
	}
}

// waitForFeedIndex returns once the index is complete, or its load has failed or stalled.
func (s *Server) waitForFeedIndex(ctx context.Context) {
	for progressTime, chunkCount := time.Now(), int64(0); s.cache.IsLoadingFeeds() && time.Since(progressTime) < maxFeedIndexStall && ctx.Err() == nil; {
		time.Sleep(viewstate.HeartbeatInterval / 10)
		if latestCount := s.cache.CountFeedChunks(); latestCount != chunkCount {
			progressTime, chunkCount = time.Now(), latestCount
		}
	}
}

func (s *Server) getHotKeysPath() string { return s.node.FS.PathJoin(s.node.DataDir, hotKeysFileName) }

func (s *Server) saveHotKeys() error {
	if err := s.node.Disk.CheckCopy(); err != nil {
		return err
	}
	var content bytes.Buffer
	compressor := s2.NewWriter(&content, s2.WriterConcurrency(1))
	if err := errors.Join(gob.NewEncoder(compressor).Encode(hotKeysFile{s.indexNames, s.cache.ListHotKeys(maxHotKeys)}), compressor.Close()); err != nil {
		return err
	}
	return durable.WriteFile(s.node.FS, s.getHotKeysPath(), content.Bytes())
}

func (s *Server) loadHotKeys(ctx context.Context) error {
	start := time.Now()
	content, err := durable.ReadFile(s.node.FS, s.getHotKeysPath())
	if err != nil {
		return err
	}
	var saved hotKeysFile
	if err := gob.NewDecoder(s2.NewReader(bytes.NewReader(content))).Decode(&saved); err != nil {
		return err
	}
	keys := slices.DeleteFunc(saved.Keys, func(key cache.HotKey) bool {
		return int(key.Index) >= min(len(saved.IndexNames), len(s.indexNames)) || saved.IndexNames[key.Index] != s.indexNames[key.Index]
	})
	ctx, cancel := context.WithTimeout(ctx, maxWarmingTime)
	defer cancel()
	// Once reads arrive regardless, delaying readiness protects nothing.
	err = s.cache.Warm(ctx, keys, func() { s.isWarm.Store(true) })
	s.node.Logger.Info("warmed the query cache", "keys", len(keys), "bytes", s.cache.UsedBytes(), "duration", time.Since(start))
	return err
}
