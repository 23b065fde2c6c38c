package media

import (
	"container/list"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxIdleTime bounds how long the store keeps the media of a deleted record, because only a permitted request uses a file.
	maxIdleTime = 24 * time.Hour
	// blockBytes is what a file is assumed to be rounded up to. It also bounds the number of entries in memory.
	blockBytes = 4096
	// minCapacityBytes stays cached on a full disk, where no file could be produced again.
	minCapacityBytes  = 16 << 20
	temporaryPrefix   = "temporary-"
	checksumSeparator = "~"
)

// fileStore is a directory of files with a bounded total size, which drops those that were used least recently. It survives restarts.
type fileStore struct {
	directory     string
	capacityBytes int64

	mutex           sync.Mutex
	entries         map[string]*list.Element // By name. Each has a *storedFile.
	order           list.List                // The most recently used is at the front.
	usedBytes       int64
	checksExpiredAt time.Time
}

type storedFile struct {
	name      string
	checksum  string // In the directory, it follows the name and checksumSeparator.
	sizeBytes int64
	usedAt    time.Time
	// checkedAt is when the blob's host last had it, or was last asked.
	checkedAt time.Time
	// verifyOnce compares the checksum of a file from before the start. Its size alone says nothing, because it was read from the disk.
	verifyOnce sync.Once
	wasIntact  bool
}

// openFileStore creates the directory only when it is needed. A file counts as last used when it was written.
func openFileStore(directory string, capacityBytes int64) (*fileStore, error) {
	s := &fileStore{directory: directory, capacityBytes: capacityBytes, entries: make(map[string]*list.Element)}
	listed, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []*storedFile
	for _, entry := range listed {
		name, checksum, isFinished := strings.Cut(entry.Name(), checksumSeparator)
		if info, err := entry.Info(); err == nil && isFinished {
			files = append(files, &storedFile{name: name, checksum: checksum, sizeBytes: info.Size(), usedAt: info.ModTime()})
		} else if err := os.RemoveAll(filepath.Join(directory, entry.Name())); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(files, func(a, b *storedFile) int { return a.usedAt.Compare(b.usedAt) })
	for _, file := range files {
		s.remove(file.name)
		s.insert(file)
	}
	return s, nil
}

// createWorkspace returns a new directory, which the caller removes.
func (s *fileStore) createWorkspace() (string, error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(s.directory, temporaryPrefix)
}

// addFile moves the file at path, in a workspace, into the store. It syncs the file, so that a power failure cannot leave a part of it there.
func (s *fileStore) addFile(name, path string, checkedAt time.Time) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	checksum, readErr := computeChecksum(file)
	if err := errors.Join(err, readErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	stored := &storedFile{name: name, checksum: checksum, sizeBytes: info.Size(), usedAt: time.Now(), checkedAt: checkedAt, wasIntact: true}
	stored.verifyOnce.Do(func() {})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remove(name)
	if err := os.Rename(path, s.getPath(stored)); err != nil {
		return err
	}
	s.insert(stored)
	return nil
}

func (s *fileStore) getPath(file *storedFile) string {
	return filepath.Join(s.directory, file.name+checksumSeparator+file.checksum)
}

// computeChecksum leaves the file's offset unchanged.
func computeChecksum(file *os.File) (string, error) {
	hash := crc32.NewIEEE()
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, math.MaxInt64))
	return hex.EncodeToString(hash.Sum(nil)), err
}

// isIntact compares the size of file, and with readsContent also its checksum.
// After a start, every caller waits for the first comparison of the checksum.
func (f *storedFile) isIntact(file *os.File, readsContent bool) bool {
	f.verifyOnce.Do(func() { f.wasIntact, readsContent = f.hasChecksum(file), false })
	info, err := file.Stat()
	return f.wasIntact && err == nil && info.Size() == f.sizeBytes && (!readsContent || f.hasChecksum(file))
}

func (f *storedFile) hasChecksum(file *os.File) bool {
	checksum, err := computeChecksum(file)
	return err == nil && checksum == f.checksum
}

func (f *storedFile) measureBytes() int64 { return (f.sizeBytes/blockBytes + 1) * blockBytes }

// insert requires the mutex. It keeps the new file in any case, so that the request for it can be answered.
func (s *fileStore) insert(file *storedFile) {
	s.entries[file.name], s.usedBytes = s.order.PushFront(file), s.usedBytes+file.measureBytes()
	for s.usedBytes > s.capacityBytes && s.order.Len() > 1 {
		s.remove(s.order.Back().Value.(*storedFile).name)
	}
}

// remove requires the mutex. A file that is open stays readable.
func (s *fileStore) remove(name string) {
	if element := s.entries[name]; element != nil {
		file := s.order.Remove(element).(*storedFile)
		s.usedBytes -= file.measureBytes()
		delete(s.entries, name)
		_ = os.Remove(s.getPath(file)) // The next start would find the file again.
	}
}

func (s *fileStore) removeFile(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remove(name)
}

func (s *fileStore) getCheckTime(name string) (checkedAt time.Time, isStored bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.entries[name]; element != nil {
		return element.Value.(*storedFile).checkedAt, true
	}
	return time.Time{}, false
}

// expireChecks invalidates every check up to now.
func (s *fileStore) expireChecks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checksExpiredAt = time.Now()
}

// removeIdleFiles drops those that were last used before limit.
func (s *fileStore) removeIdleFiles(limit time.Time) {
	for isIdle := true; isIdle; {
		s.mutex.Lock()
		oldest := s.order.Back()
		if isIdle = oldest != nil && oldest.Value.(*storedFile).usedAt.Before(limit); isIdle {
			s.remove(oldest.Value.(*storedFile).name)
		}
		s.mutex.Unlock()
	}
}

// freeSpace drops the least recently used files until byteCount bytes are free, and reports whether it has dropped one.
func (s *fileStore) freeSpace(byteCount int64) (hasDropped bool) {
	targetBytes := max(s.getUsedBytes()-byteCount, minCapacityBytes)
	for isOver := byteCount > 0; isOver; {
		s.mutex.Lock()
		if isOver = s.usedBytes > targetBytes && s.order.Len() > 1; isOver {
			s.remove(s.order.Back().Value.(*storedFile).name)
			hasDropped = true
		}
		s.mutex.Unlock()
	}
	return hasDropped
}

// openFile returns nil if the store lacks the file, or finds it damaged; it is then produced again. needsCheck is true for one
// caller in each checkInterval, and for the first after a start. That call also compares the checksum.
func (s *fileStore) openFile(name string, checkInterval time.Duration) (file *os.File, needsCheck bool) {
	s.mutex.Lock()
	element := s.entries[name]
	if element == nil {
		s.mutex.Unlock()
		return nil, false
	}
	stored, now := element.Value.(*storedFile), time.Now()
	if needsCheck = now.Sub(stored.checkedAt) >= checkInterval || stored.checkedAt.Before(s.checksExpiredAt); needsCheck {
		stored.checkedAt = now
	}
	stored.usedAt = now
	s.order.MoveToFront(element)
	s.mutex.Unlock()
	file, err := os.Open(s.getPath(stored))
	if err == nil && !stored.isIntact(file, needsCheck) {
		_ = file.Close() // It was only read.
		s.removeFile(name)
		return nil, false
	}
	return file, needsCheck
}

func (s *fileStore) getUsedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedBytes
}
