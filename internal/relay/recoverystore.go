package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	// recoveryPrefix is followed by the DID, a space and, for a frame, its revision. The value is a recoveryRow.
	recoveryPrefix = "r"
	// recoveryRetentionDivisor makes the default retention of the recovery log that of the largest importable repository.
	recoveryRetentionDivisor = 4
	// At flushThresholdBytes of skipped frames, a deferred backlog waits for the disk. maxBufferedFrameBytes leaves room for
	// what the engine has in memory of one host, and skips at once. An export replaces the frames beyond it.
	flushThresholdBytes   = 2 * hostapi.MaxChunkBytes
	maxBufferedFrameBytes = 64 << 20
)

// recoveryStore holds what a restored host needs to pass a gap in the relay's stream: the host's frames that the relay
// skipped, and exports. Only that host verifies them. It is safe for concurrent use. See journal/host-restore.md.
type recoveryStore struct {
	// backfillLog has the exports of backfilled accounts, so that a host's first listing evicts nothing from log.
	log, backfillLog *eventlog.Log
	db               *pebble.DB

	appendMutex sync.Mutex
	lastSeq     int64

	rowMutex sync.RWMutex // Held exclusively while expired rows are deleted, so that no replacement is.

	flushMutex    sync.Mutex // Held while frames are neither buffered nor stored.
	bufferMutex   sync.Mutex
	frames        []skippedFrame
	bufferedBytes int
}

// recoveryRow locates a frame, or the chunks of an export, in the recovery log. The seqs of backfillLog are negated,
// so an earlier release treats such a row as expired.
type recoveryRow struct {
	Rev  ids.TID `json:"rev"`
	Seqs []int64 `json:"seqs"` // In log order, and not empty.
	// Host is the source of an export. It is zero in the rows of earlier releases.
	Host reposync.HostID `json:"host,omitempty"`
	// IsFuture means that Rev was ahead of the clock, as an import's can be. Its host may continue below it.
	IsFuture bool `json:"isFuture,omitempty"`
	// RequestsSeq locates an export's hostapi.SectionHeader.Requests, after its chunks, or is 0.
	RequestsSeq int64 `json:"requestsSeq,omitempty"`
}

type skippedFrame struct {
	did  ids.DID
	rev  ids.TID
	data []byte
}

func buildExportKey(did ids.DID) []byte { return []byte(recoveryPrefix + did + " ") }

func buildFrameKey(did ids.DID, rev ids.TID) []byte {
	return append(buildExportKey(did), rev.String()...)
}

func openRecoveryStore(node *daemon.Node, db *pebble.DB, retention Retention) (*recoveryStore, error) {
	options := eventlog.Options{
		FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "recovery"), DisableTail: true,
		RetentionBytes: retention.Bytes / recoveryRetentionDivisor, RetentionAge: retention.Age,
	}
	log, err := eventlog.Open(options)
	if err != nil {
		return nil, err
	}
	options.Dir = node.FS.PathJoin(node.DataDir, "recovery-backfill")
	backfillLog, err := eventlog.Open(options)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	// With the time as its base, no seq names a second event after the loss of the log.
	return &recoveryStore{log: log, backfillLog: backfillLog, db: db, lastSeq: max(log.LastSeq(), backfillLog.LastSeq(), node.Now().UnixMicro())}, nil
}

// addFrame implements reposync.Config.OnSkippedFrame.
func (s *recoveryStore) addFrame(did ids.DID, rev ids.TID, frame []byte) {
	s.bufferMutex.Lock()
	defer s.bufferMutex.Unlock()
	if s.bufferedBytes+len(frame) <= maxBufferedFrameBytes {
		s.frames = append(s.frames, skippedFrame{did: did, rev: rev, data: bytes.Clone(frame)})
		s.bufferedBytes += len(frame)
	}
}

var _ reposync.SkippedFrameSink = (*storage)(nil)

// FlushSkippedFrames implements reposync.SkippedFrameSink.
func (s *storage) FlushSkippedFrames() error {
	s.recovery.bufferMutex.Lock()
	bufferedBytes := s.recovery.bufferedBytes
	s.recovery.bufferMutex.Unlock()
	if bufferedBytes < flushThresholdBytes {
		return nil
	}
	return s.recovery.flushFrames()
}

// flushFrames stores the frames that were added before the call.
func (s *recoveryStore) flushFrames() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.bufferMutex.Lock()
	frames := s.frames
	s.frames, s.bufferedBytes = nil, 0
	s.bufferMutex.Unlock()
	rows := make(map[string]recoveryRow, len(frames))
	for _, frame := range frames {
		seq, err := s.appendChunk(s.log, frame.data)
		if err != nil {
			return err
		}
		rows[string(buildFrameKey(frame.did, frame.rev))] = recoveryRow{Rev: frame.rev, Seqs: []int64{seq}}
	}
	return s.commitRows(s.log, rows)
}

// storeExport replaces the account's export with the current section of archive, unless the retained one is from
// row.Host and above row.Rev. The export of an inactive account can be above the relay's head.
func (s *recoveryStore) storeExport(log *eventlog.Log, did ids.DID, row recoveryRow, requests []byte, archive *hostapi.SectionReader) error {
	const chunkBytes = 256 << 10
	later, _, err := s.findData(hostapi.RecoveryRange{DID: did, Since: row.Rev})
	if err != nil {
		return err
	}
	if later.Seqs != nil && later.Host == row.Host && !later.IsFuture {
		_, err := io.Copy(io.Discard, archive)
		return err
	}
	for {
		chunk, err := io.ReadAll(io.LimitReader(archive, chunkBytes))
		switch {
		case err != nil:
			return err
		case len(chunk) == 0 && len(row.Seqs) == 0:
			return fmt.Errorf("the export of %s is empty", did)
		case len(chunk) == 0:
			if len(requests) > 0 && len(requests) <= hostapi.MaxChunkBytes/2 { // They must fit in a header again.
				if row.RequestsSeq, err = s.appendChunk(log, requests); err != nil {
					return err
				}
			}
			return s.commitRows(log, map[string]recoveryRow{string(buildExportKey(did)): row})
		}
		seq, err := s.appendChunk(log, chunk)
		if row.Seqs = append(row.Seqs, seq); err != nil || !s.isRetained(row) {
			return err // An export that exceeds the retention has expired already.
		}
	}
}

func (s *recoveryStore) appendChunk(log *eventlog.Log, chunk []byte) (seq int64, err error) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.lastSeq++
	if seq = s.lastSeq; log == s.backfillLog {
		seq = -seq
	}
	return seq, log.Append(eventlog.Event{Seq: s.lastSeq, Payload: chunk})
}

func (s *recoveryStore) selectLog(isBackfill bool) *eventlog.Log {
	if isBackfill {
		return s.backfillLog
	}
	return s.log
}

// readChunk takes a seq that appendChunk has returned.
func (s *recoveryStore) readChunk(seq int64) (eventlog.Event, error) {
	return s.selectLog(seq < 0).Read(max(seq, -seq))
}

func (s *recoveryStore) commitRows(log *eventlog.Log, rows map[string]recoveryRow) error {
	if len(rows) == 0 {
		return nil
	}
	if err := log.Commit(); err != nil {
		return err
	}
	s.rowMutex.RLock()
	defer s.rowMutex.RUnlock()
	batch := s.db.NewBatch()
	defer batch.Close()
	for key, row := range rows {
		value, err := json.Marshal(row)
		if err := errors.Join(err, batch.Set([]byte(key), value, nil)); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

func (s *recoveryStore) isRetained(row recoveryRow) bool {
	seq := row.Seqs[0]
	return max(seq, -seq) > s.selectLog(seq < 0).TrimmedSeq()
}

func (s *recoveryStore) scanRows(prefix []byte, visit func(key []byte, row recoveryRow) error) error {
	return store.Scan(s.db, store.PrefixBounds(prefix), func(key, value []byte) error {
		var row recoveryRow
		if err := json.Unmarshal(value, &row); err != nil {
			return fmt.Errorf("the recovery row %q: %w", key, err)
		}
		return visit(key, row)
	})
}

// findData returns the account's retained export, or the zero row, and the seqs of its frames.
func (s *recoveryStore) findData(selected hostapi.RecoveryRange) (export recoveryRow, frameSeqs []int64, err error) {
	if err := s.flushFrames(); err != nil {
		return export, nil, err
	}
	exportKey := buildExportKey(selected.DID)
	err = s.scanRows(exportKey, func(key []byte, row recoveryRow) error {
		switch {
		case row.Rev <= selected.Since || !s.isRetained(row):
		case len(key) == len(exportKey):
			export = row
		default:
			frameSeqs = append(frameSeqs, row.Seqs...)
		}
		return nil
	})
	return export, frameSeqs, err
}

// findSkippedRev returns the highest revision above headRev of the account's flushed frames, or 0.
func (s *recoveryStore) findSkippedRev(did ids.DID, headRev ids.TID) (skippedRev ids.TID, err error) {
	bounds := store.PrefixBounds(buildExportKey(did))
	bounds.LowerBound = buildFrameKey(did, headRev+1)
	iterator, err := s.db.NewIter(bounds)
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		skippedRev, err = ids.ParseTID(string(iterator.Key()[len(buildExportKey(did)):]))
	}
	return skippedRev, errors.Join(err, iterator.Close())
}

func (s *recoveryStore) writeSection(output *hostapi.SectionWriter, header hostapi.SectionHeader, seqs []int64) error {
	_ = output.BeginSection(header) // A SectionWriter repeats its first error.
	for _, seq := range seqs {
		event, err := s.readChunk(seq)
		if err != nil {
			return err
		}
		if _, err := output.Write(event.Payload); err != nil {
			return err
		}
	}
	return errors.Join(output.EndSection(), output.Flush())
}

// run stores the buffered frames and applies the retention, each second and once ctx is canceled.
func (s *recoveryStore) run(ctx context.Context) error {
	var trimmedSeqs [2]int64
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return s.flushFrames()
		}
		err := errors.Join(s.flushFrames(), s.log.Sync(), s.backfillLog.Sync())
		if current := [2]int64{s.log.TrimmedSeq(), s.backfillLog.TrimmedSeq()}; err == nil && trimmedSeqs != current {
			trimmedSeqs = current
			err = errors.Join(s.log.RemoveSpares(), s.backfillLog.RemoveSpares(), s.deleteExpiredRows())
		}
		if err != nil {
			return fmt.Errorf("the recovery log: %w", err)
		}
	}
}

func (s *recoveryStore) deleteExpiredRows() error {
	s.rowMutex.Lock()
	defer s.rowMutex.Unlock()
	return s.scanRows([]byte(recoveryPrefix), func(key []byte, row recoveryRow) error {
		if s.isRetained(row) {
			return nil
		}
		return s.db.Delete(key, pebble.NoSync)
	})
}
