package media

import (
	"container/list"
	"errors"
	"io/fs"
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
	blockBytes      = 4096
	temporaryPrefix = "temporary-"
)

// fileStore is a directory of files with a bounded total size, which drops those that were used least recently. It survives restarts.
type fileStore struct {
	directory     string
	capacityBytes int64

	mutex     sync.Mutex
	entries   map[string]*list.Element // By name. Each has a *storedFile.
	order     list.List                // The most recently used is at the front.
	usedBytes int64
}

type storedFile struct {
	name      string
	sizeBytes int64
	usedAt    time.Time
	// checkedAt is when the blob's host last had it, or was last asked.
	checkedAt time.Time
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
		if info, err := entry.Info(); err == nil && !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			files = append(files, &storedFile{name: entry.Name(), sizeBytes: info.Size(), usedAt: info.ModTime()})
		} else if err := os.RemoveAll(filepath.Join(directory, entry.Name())); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(files, func(a, b *storedFile) int { return a.usedAt.Compare(b.usedAt) })
	for _, file := range files {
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
func (s *fileStore) addFile(name, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remove(name)
	if err := os.Rename(path, filepath.Join(s.directory, name)); err != nil {
		return err
	}
	s.insert(&storedFile{name: name, sizeBytes: info.Size(), usedAt: time.Now(), checkedAt: time.Now()})
	return nil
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
		s.usedBytes -= s.order.Remove(element).(*storedFile).measureBytes()
		delete(s.entries, name)
		_ = os.Remove(filepath.Join(s.directory, name)) // The next start would find the file again.
	}
}

func (s *fileStore) removeFile(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remove(name)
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

// openFile returns nil if the store lacks the file. needsCheck is true for one caller in each checkInterval.
func (s *fileStore) openFile(name string, checkInterval time.Duration) (file *os.File, needsCheck bool) {
	s.mutex.Lock()
	element := s.entries[name]
	if element != nil {
		stored, now := element.Value.(*storedFile), time.Now()
		if needsCheck = now.Sub(stored.checkedAt) >= checkInterval; needsCheck {
			stored.checkedAt = now
		}
		stored.usedAt = now
		s.order.MoveToFront(element)
	}
	s.mutex.Unlock()
	if element != nil {
		file, _ = os.Open(filepath.Join(s.directory, name)) // After a failure the file is produced again.
	}
	return file, needsCheck
}

func (s *fileStore) getUsedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedBytes
}
