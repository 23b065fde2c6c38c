// Package eventlog is an append-only log of numbered events, with checksums, group commit, retention and an
// in-memory tail. Replay and live delivery are one code path: a reader is a Cursor, which costs the log no memory.
//
// An event is appended, then synced (durable) and published (visible to readers). Commit does both, so that a
// reader never sees an event that a crash can lose. A caller that can reproduce its events may Publish without Sync.
//
// All methods of Log are safe for concurrent use. Append only copies to memory, and proceeds while Sync writes, creates
// and removes files. The log starts no goroutines.
// After a write error every later write fails, because the file's content is then unknown.
package eventlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// MaxPayloadBytes is the size limit of one event.
const MaxPayloadBytes = 128 << 20

const (
	defaultTailBytes     = 4 << 20
	defaultSpareSegments = 2
	minSegmentBytes      = 4 << 10
	maxSegmentBytes      = 64 << 20
	// segmentsPerRetention sets the granularity of retention, which removes whole segments.
	segmentsPerRetention = 8
)

var (
	// ErrTrimmed means that retention has removed an event that the reader asked for.
	ErrTrimmed = errors.New("event is older than the log's retention")
	// ErrNotFound means that no published event has the sequence number.
	ErrNotFound = errors.New("event not found")
	// ErrCorrupt means that data which had been synced fails its checksum or is missing.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("log is closed")
)

// Event is one entry of the log.
type Event struct {
	Seq     int64  // Positive and increasing. Numbers may be skipped.
	Tag     uint16 // Lets a reader filter without decoding the payload.
	Payload []byte // Shared between readers, which may retain it but must not modify it.
}

// Options configures a log. Only Dir is required.
type Options struct {
	FS  vfs.FS // Default: the operating system's.
	Dir string
	// RetentionBytes keeps at least this many of the newest bytes, and about an eighth more. Zero is unlimited.
	RetentionBytes int64
	// RetentionAge removes events older than this, whatever RetentionBytes is. Zero is unlimited.
	RetentionAge time.Duration
	// TailBytes bounds the newest events that are kept in memory, allocated on demand. Default: 4 MiB.
	TailBytes int64
	// DisableTail makes readers use the files, so that the write buffers can be reused. It suits a log that is rarely
	// read, and whose events are published only by Commit.
	DisableTail bool
	// SegmentBytes is the size at which a new file starts. Default: an eighth of RetentionBytes, at most 64 MiB.
	SegmentBytes int64
	// SpareSegments is how many trimmed files are kept to be overwritten, which costs the file system less than
	// freeing and allocating their blocks. It should cover the files that are trimmed at once. Default: 2.
	SpareSegments int
	// BeforeWrite, if set, is called after events were appended and before they are written. An error fails the log.
	BeforeWrite func() error
	// BeforeTrim, if set, is called before the events through seq are removed, except by Reset. An error keeps them.
	BeforeTrim func(seq int64) error
	// EndsBatch, if set, makes each call of Append atomic. It must select the last event of each call, and no other. Open then
	// discards the events after the last such one, or after SyncedSeq, as part of a torn tail.
	EndsBatch func(Event) bool
	// SyncedSeq is the number of an event that the caller knows to have been synced. Open never takes it for a torn tail.
	SyncedSeq int64
	// ToleratesDamage makes Open succeed although the last file is damaged, for a caller that can reproduce the events
	// after SyncedSeq. A damaged event up to that number fails only the reads that include it.
	ToleratesDamage bool
}

// Log is an open event log. The lock order is trimMutex, syncMutex, appendMutex, mutex.
type Log struct {
	retentionLimit atomic.Int64 // See LimitRetention.

	options       Options
	failure       atomic.Pointer[error] // The first write error, or ErrClosed.
	unsyncedBytes atomic.Int64

	trimMutex sync.Mutex // Serializes the removal of files.

	syncMutex sync.Mutex
	writer    segmentWriter

	appendMutex sync.Mutex
	active      *segment // The last segment. Changing it also requires mutex.
	activeChunk *chunk   // The last chunk of active, or nil.

	mutex             sync.Mutex
	segments          []*segment // Oldest first, never empty.
	sealedSeq         int64      // The baseSeq of the newest segment that has a file.
	sparePaths        []string
	tail              []*chunk // Oldest first. Holds at least every byte that is not yet written.
	tailBytes         int64
	freeBuffers       [][]byte // Of evicted chunks, with DisableTail.
	writtenChunkCount int      // Length of the prefix of tail that is complete and written.
	publishedSeq      int64
	published         chan struct{} // Closed when publishedSeq changes or the log closes; nil without waiters.
	isClosed          bool
}

// Open opens the log in options.Dir, and creates it if it is absent. It discards a tail that a crash tore, and
// syncs and publishes every other event.
func Open(options Options) (*Log, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.TailBytes = cmp.Or(options.TailBytes, defaultTailBytes)
	options.SegmentBytes = cmp.Or(options.SegmentBytes, options.RetentionBytes/segmentsPerRetention, maxSegmentBytes)
	options.SegmentBytes = min(max(options.SegmentBytes, minSegmentBytes), maxSegmentBytes)
	options.SpareSegments = cmp.Or(options.SpareSegments, defaultSpareSegments)
	log := &Log{options: options}
	if err := log.recoverSegments(); err != nil {
		return nil, fmt.Errorf("open log %s: %w", options.Dir, err)
	}
	return log, nil
}

func (l *Log) recoverSegments() error {
	if err := durable.CreateDirectory(l.options.FS, l.options.Dir); err != nil {
		return err
	}
	if err := l.listSegments(); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		if err := l.recoverLastSegment(); err != nil {
			return err
		}
		l.publishedSeq = l.segments[len(l.segments)-1].lastSeq
	} else if l.options.SyncedSeq > 0 {
		return fmt.Errorf("%w: it has no segment, although %w, up to seq=%d", ErrCorrupt, ErrShortened, l.options.SyncedSeq)
	}
	l.active = l.newSegment(l.publishedSeq)
	l.segments = append(slices.DeleteFunc(l.segments, func(s *segment) bool { return s.baseSeq == l.publishedSeq }), l.active)
	return l.openFile(l.active, 0, "")
}

func (l *Log) listSegments() error {
	names, err := l.options.FS.List(l.options.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := l.options.FS.PathJoin(l.options.Dir, name)
		if strings.HasSuffix(name, spareSuffix) {
			l.sparePaths = append(l.sparePaths, path)
		}
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		baseSeq, err := strconv.ParseInt(digits, 10, 64)
		if !isSegment || err != nil {
			continue
		}
		info, err := l.options.FS.Stat(path)
		if err != nil {
			return err
		}
		if len(l.segments) > 0 {
			l.segments[len(l.segments)-1].lastSeq = baseSeq
		}
		l.segments = append(l.segments, &segment{path: path, baseSeq: baseSeq, size: info.Size(), modifiedAt: info.ModTime()})
	}
	return nil
}

func (l *Log) recoverLastSegment() error {
	last := l.segments[len(l.segments)-1]
	file, err := l.options.FS.OpenReadWrite(last.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	scan, err := last.scan(file, l.limitResumption(l.options.SyncedSeq))
	switch {
	case !l.options.ToleratesDamage && err == nil:
		err = last.checkTornTail(file, scan, l.options.SyncedSeq)
	case l.options.ToleratesDamage && errors.Is(err, ErrCorrupt): // Without its header, no event of the file is readable.
		last.lastSeq = max(last.baseSeq, l.options.SyncedSeq)
		return nil
	}
	if err == nil && l.options.EndsBatch != nil {
		err = scan.discardPartialBatch(file, last.baseSeq, l.options)
	}
	if err != nil {
		return err
	}
	last.salt, last.index, last.lastSeq = scan.salt, scan.index, max(scan.lastSeq, l.options.SyncedSeq)
	last.hasSalt, last.hasIndex = true, true
	if scan.flags&flagDiscardsEarlier != 0 {
		l.sealedSeq = last.baseSeq
		if err := l.TrimThrough(last.baseSeq); err != nil {
			return err
		}
	}
	last.size = scan.validBytes
	if err := durable.TruncateFile(file, last.path, last.size); err != nil {
		return err
	}
	// A killed process leaves events that are readable but not durable.
	return errors.Join(file.SyncData(), l.setFileTime(last.path, last.modifiedAt))
}

// LastSeq returns the sequence number of the newest published event, even if retention has removed it.
// It is zero for a new log.
func (l *Log) LastSeq() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.publishedSeq
}

// AppendedSeq returns the sequence number of the newest appended event, published or not.
func (l *Log) AppendedSeq() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[len(l.segments)-1].lastSeq
}

// TrimmedSeq returns the highest sequence number that retention has removed, or zero.
// A reader whose cursor is below it has missed events; NewCursor(TrimmedSeq()) starts at the oldest event.
func (l *Log) TrimmedSeq() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[0].baseSeq
}

// SizeBytes returns the total size of the retained segments.
func (l *Log) SizeBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sumSegmentBytes()
}

func (l *Log) sumSegmentBytes() int64 {
	var total int64
	for _, retained := range l.segments {
		total += retained.size
	}
	return total
}

// Close syncs the appended events and fails every blocked reader with ErrClosed. It seals the last segment, so
// that later damage to it is reported as corruption instead of being taken for a torn tail.
func (l *Log) Close() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if errors.Is(l.getFailure(), ErrClosed) {
		return nil
	}
	l.startSegment()
	err := errors.Join(l.syncAppended(), l.writer.file.Close())
	l.failure.Store(new(ErrClosed))

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.wakeReaders()
	return err
}
