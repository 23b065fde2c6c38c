package eventlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// A segment file is a header followed by records. Header fields, little-endian:
//
//	0  magic
//	4  salt
//	8  base sequence number
//	16 flags
//	20 CRC-32C of bytes 0 to 19
const (
	segmentMagic       = "MEL1"
	segmentHeaderBytes = 24
	segmentSuffix      = ".segment"
	spareSuffix        = ".spare"
	temporaryName      = "segment.tmp"

	// flagDiscardsEarlier marks a segment created by Reset: any earlier segment is a leftover.
	flagDiscardsEarlier = 1

	indexIntervalBytes = 16 << 10
	scanBlockBytes     = 256 << 10
)

// segment is one file, which holds the events in (baseSeq, lastSeq]. Its name is baseSeq, so the name of the
// next segment gives lastSeq. Bytes after the record of lastSeq are never read: they are padding, a torn tail, or
// the records of a recycled file, which have another salt.
type segment struct {
	path        string
	baseSeq     int64
	syncedBytes atomic.Int64 // Length of the durable prefix of a segment that this process writes.

	// Protected by Log.mutex.
	lastSeq    int64
	size       int64
	modifiedAt time.Time
	index      []indexEntry // One entry per indexIntervalBytes, starting with the first record.

	// A segment of an earlier process gets its salt on its first use, and its index on the first seek into it.
	loadMutex sync.Mutex
	hasSalt   bool
	hasIndex  bool
	salt      uint32
}

type indexEntry struct {
	seq    int64
	offset int64
}

func extendIndex(index []indexEntry, seq, offset int64) []indexEntry {
	if len(index) > 0 && offset-index[len(index)-1].offset < indexIntervalBytes {
		return index
	}
	return append(index, indexEntry{seq, offset})
}

// findOffset returns the offset of a record at or before the first one whose sequence number exceeds afterSeq.
func (s *segment) findOffset(afterSeq int64) int64 {
	count := sort.Search(len(s.index), func(i int) bool { return s.index[i].seq > afterSeq+1 })
	if count == 0 {
		return segmentHeaderBytes
	}
	return s.index[count-1].offset
}

// newSegment returns an empty segment that has no file yet.
func (l *Log) newSegment(baseSeq int64) *segment {
	created := &segment{
		path:       l.options.FS.PathJoin(l.options.Dir, fmt.Sprintf("%019d%s", baseSeq, segmentSuffix)),
		baseSeq:    baseSeq,
		lastSeq:    baseSeq,
		size:       segmentHeaderBytes,
		modifiedAt: time.Now(),
		hasSalt:    true,
		hasIndex:   true,
		salt:       rand.Uint32(),
	}
	created.syncedBytes.Store(segmentHeaderBytes)
	return created
}

// createFile durably creates the segment's file, replacing any with the same name, and returns it open.
// It overwrites the file at sparePath, unless that is empty.
func (s *segment) createFile(fs vfs.FS, flags uint32, sparePath string) (file vfs.File, err error) {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), s.salt)
	header = binary.LittleEndian.AppendUint64(header, uint64(s.baseSeq))
	header = binary.LittleEndian.AppendUint32(header, flags)
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, checksumTable))

	directory, sourcePath := fs.PathDir(s.path), sparePath
	if sparePath != "" {
		file, err = fs.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	} else {
		sourcePath = fs.PathJoin(directory, temporaryName)
		file, err = durable.CreateFile(fs, sourcePath, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(header, 0); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = fs.Rename(sourcePath, s.path)
	}
	if err == nil {
		err = durable.SyncDirectory(fs, directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// segmentScan describes the valid prefix of a segment file.
type segmentScan struct {
	salt       uint32
	flags      uint32
	index      []indexEntry
	lastSeq    int64
	validBytes int64
}

// readHeader returns a scan that has read no record yet.
func (s *segment) readHeader(file vfs.File) (segmentScan, error) {
	header, err := readAt(file, 0, segmentHeaderBytes)
	if err != nil {
		return segmentScan{}, err
	}
	if len(header) < segmentHeaderBytes || string(header[:4]) != segmentMagic ||
		binary.LittleEndian.Uint32(header[20:]) != crc32.Checksum(header[:20], checksumTable) ||
		int64(binary.LittleEndian.Uint64(header[8:])) != s.baseSeq {
		return segmentScan{}, s.newCorruptionError(0)
	}
	return segmentScan{
		salt:       binary.LittleEndian.Uint32(header[4:]),
		flags:      binary.LittleEndian.Uint32(header[16:]),
		lastSeq:    s.baseSeq,
		validBytes: segmentHeaderBytes,
	}, nil
}

// scan reads up to the first invalid byte. It continues after damage that precedes the event at resumedThroughSeq.
func (s *segment) scan(file vfs.File, resumedThroughSeq int64) (segmentScan, error) {
	result, err := s.readHeader(file)
	if err != nil {
		return segmentScan{}, err
	}
	for {
		block, err := readRecords(file, result.salt, result.validBytes, scanBlockBytes)
		if err != nil {
			return result, err
		}
		if len(block) == 0 {
			if isFound, err := result.skipDamage(file, resumedThroughSeq); !isFound {
				return result, err
			}
		}
		for len(block) > 0 {
			next := record(block)
			result.lastSeq = next.seq()
			result.index = extendIndex(result.index, next.seq(), result.validBytes)
			result.validBytes += int64(next.size())
			block = block[next.size():]
		}
	}
}

// loadSegment reads the salt, and builds the index if needsIndex is true, unless that has been done.
func (l *Log) loadSegment(s *segment, needsIndex bool) error {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	if s.hasIndex || s.hasSalt && !needsIndex {
		return nil
	}
	file, err := l.options.FS.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	read := s.readHeader
	if needsIndex {
		read = func(file vfs.File) (segmentScan, error) { return s.scan(file, l.limitResumption(s.lastSeq)) }
	}
	scan, err := read(file)
	if err != nil {
		return err
	}
	if !s.hasSalt { // Cursors read it without a lock.
		s.salt, s.hasSalt = scan.salt, true
	}
	s.index, s.hasIndex = scan.index, needsIndex
	return nil
}

func (s *segment) newCorruptionError(offset int64) error {
	return fmt.Errorf("%w: %s has no valid data at offset %d", ErrCorrupt, s.path, offset)
}

// readRecords returns the valid records among the blockBytes at offset, or the first one if it is larger.
// The result is empty if no valid record starts at offset.
func readRecords(file vfs.File, salt uint32, offset int64, blockBytes int) ([]byte, error) {
	block, err := readAt(file, offset, max(blockBytes, recordHeaderBytes))
	if err != nil || len(block) < recordHeaderBytes || !record(block).hasValidHeader(salt) {
		return nil, err
	}
	if size := record(block).size(); size > len(block) {
		if block, err = readAt(file, offset, size); err != nil {
			return nil, err
		}
	}
	return block[:measureValidRecords(block, salt)], nil
}

// readAt returns fewer than length bytes at the end of the file.
func readAt(file vfs.File, offset int64, length int) ([]byte, error) {
	buffer := make([]byte, length)
	count, err := file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buffer[:count], nil
}
