package repo

import (
	"bufio"
	"encoding/binary"
	"hash/maphash"
	"io"
	"os"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
)

// spoolIndexEntryBytes approximates the memory of an entry of recordSpool.offsets.
const spoolIndexEntryBytes = 32

// recordSpool keeps records in a temporary file without a name. Each is an 8-byte key, a 4-byte length and its bytes.
// After any failure it is disabled, and finds nothing.
type recordSpool struct {
	directory  string
	isDisabled bool

	file        *os.File
	output      *bufio.Writer
	sizeBytes   int64
	recordCount int
	isIndexed   bool
	offsets     map[uint64]int64 // By key.
}

const spoolHeaderBytes = 12

var spoolSeed = maphash.MakeSeed()

func (s *recordSpool) addRecord(id cid.CID, record []byte) {
	if s.file == nil && !s.isDisabled {
		file, err := os.CreateTemp(s.directory, "export-*")
		if s.isDisabled = err != nil; err == nil {
			_ = os.Remove(file.Name()) // The content stays until the file is closed.
			s.file, s.output = file, bufio.NewWriterSize(file, 64<<10)
		}
	}
	if s.isDisabled {
		return
	}
	key := maphash.Comparable(spoolSeed, id)
	_, _ = s.output.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(s.output.AvailableBuffer(), key), uint32(len(record))))
	if _, err := s.output.Write(record); err != nil { // It repeats an earlier error.
		s.close()
	} else if s.offsets != nil {
		s.offsets[key] = s.sizeBytes
	}
	s.sizeBytes, s.recordCount = s.sizeBytes+int64(spoolHeaderBytes+len(record)), s.recordCount+1
}

// requestIndex reports whether the caller must call buildIndex, whose memory measureIndex then includes.
func (s *recordSpool) requestIndex() bool {
	isDue := s.file != nil && !s.isIndexed
	s.isIndexed = s.isIndexed || isDue
	return isDue
}

func (s *recordSpool) measureIndex() int {
	if !s.isIndexed {
		return 0
	}
	return s.recordCount * spoolIndexEntryBytes
}

func (s *recordSpool) buildIndex() {
	s.offsets = make(map[uint64]int64, s.recordCount)
	input, err := bufio.NewReader(io.NewSectionReader(s.file, 0, s.sizeBytes)), s.output.Flush()
	var header [spoolHeaderBytes]byte
	for offset := int64(0); offset < s.sizeBytes && err == nil; {
		if _, err = io.ReadFull(input, header[:]); err == nil {
			length := int(binary.BigEndian.Uint32(header[8:]))
			s.offsets[binary.BigEndian.Uint64(header[:])], offset = offset, offset+int64(spoolHeaderBytes+length)
			_, err = input.Discard(length)
		}
	}
	if err != nil {
		s.close()
	}
}

// findRecord returns nil unless the spool is indexed and has the record.
func (s *recordSpool) findRecord(id cid.CID) []byte {
	if s.offsets == nil {
		return nil
	}
	offset, found := s.offsets[maphash.Comparable(spoolSeed, id)]
	if !found || s.output.Flush() != nil {
		return nil
	}
	var header [spoolHeaderBytes]byte
	_, _ = s.file.ReadAt(header[:], offset) // The record's hash reveals any failure.
	record := make([]byte, min(binary.BigEndian.Uint32(header[8:]), car.MaxBlockSize))
	if _, _ = s.file.ReadAt(record, offset+spoolHeaderBytes); !id.Matches(record) {
		return nil
	}
	return record
}

func (s *recordSpool) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing is kept.
	}
	*s = recordSpool{isDisabled: true}
}
