package archive

import (
	"context"
	"errors"
	"io"

	"filippo.io/age"

	"mumble.social/mumble/internal/platform/objectstore"
)

const (
	// maxBufferedBytes is the size up to which OpenStream reads a whole object with its first request.
	maxBufferedBytes = 2 << 20
	// headerBytes is what it reads of a larger one.
	headerBytes = 4 << 10
)

// WriteStream creates or replaces an object of any size, atomically and in bounded memory. If content fails, it stores
// nothing and returns that error. content can be an objectstore.SizedReader.
func (a *Archive) WriteStream(ctx context.Context, name string, content io.Reader) error {
	ctx, timer := objectstore.WithStallTimer(ctx, requestTimeout)
	defer timer.Close()
	source := &errorRecorder{Reader: content, timer: timer}
	ciphertext, err := age.EncryptReader(source, labeledKey{a.location.key, a.prefix + name})
	if err != nil {
		return err
	}
	sized, _ := content.(objectstore.SizedReader)
	sized.Reader = ciphertext
	err = a.location.store.Upload(ctx, a.prefix+name, sized)
	if source.err != nil {
		return source.err
	}
	return a.convertStoreError(name, err)
}

// errorRecorder tells a failure of the caller's reader from one of the store, and excludes its time from timer.
type errorRecorder struct {
	io.Reader
	timer *objectstore.StallTimer
	err   error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	r.timer.Pause()
	defer r.timer.Restart()
	byteCount, err := r.Reader.Read(buffer)
	if err != nil && err != io.EOF {
		r.err = err
		// A consumer could take io.ErrUnexpectedEOF for the end of a last, short chunk.
		err = errors.New("the content failed")
	}
	return byteCount, err
}

// Stream reads any range of an object, and returns only authenticated bytes. Sequential reads share one request. It
// is not safe for concurrent use.
type Stream struct {
	*io.SectionReader
	source *storedRange
}

// OpenStream opens an object. ctx applies to all reads of the result, which the caller closes.
func (a *Archive) OpenStream(ctx context.Context, name string) (*Stream, error) {
	source := &storedRange{archive: a, name: name}
	source.ctx, source.timer = objectstore.WithStallTimer(ctx, requestTimeout)
	defer source.timer.Pause()
	err := source.readHead()
	var size int64
	if err == nil {
		source.plaintext, size, err = age.DecryptReaderAt(source, source.size, labeledKey{a.location.key, a.prefix + name})
	}
	if err != nil {
		source.closeBody()
		source.timer.Close()
		return nil, source.classifyError(err)
	}
	return &Stream{SectionReader: io.NewSectionReader(readerAtFunc(source.readPlaintext), 0, size), source: source}, nil
}

// Close ends the request in progress.
func (s *Stream) Close() error {
	s.source.closeBody()
	s.source.timer.Close()
	return nil
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

// storedRange is the ciphertext of an object as an io.ReaderAt.
type storedRange struct {
	ctx       context.Context
	timer     *objectstore.StallTimer // Of ctx. It runs only during calls.
	archive   *Archive
	name      string
	plaintext io.ReaderAt

	size       int64
	head       []byte // The start of the ciphertext.
	body       io.ReadCloser
	bodyOffset int64
	storeErr   error // The result of the last read from the store.
}

func (s *storedRange) openBody(offset int64) (size int64, err error) {
	s.closeBody()
	body, size, err := s.archive.location.store.Open(s.ctx, s.archive.prefix+s.name, offset)
	if err == nil {
		s.body, s.bodyOffset = body, offset
	}
	return size, err
}

func (s *storedRange) closeBody() {
	if s.body != nil {
		_ = s.body.Close() // It was only read.
		s.body = nil
	}
}

func (s *storedRange) readHead() error {
	defer s.closeBody()
	if s.size, s.storeErr = s.openBody(0); s.storeErr != nil {
		return s.storeErr
	}
	headSize := s.size
	if headSize > maxBufferedBytes {
		headSize = headerBytes
	}
	s.head = make([]byte, headSize)
	_, s.storeErr = io.ReadFull(s.body, s.head)
	return s.storeErr
}

// ReadAt gets only ranges within the ciphertext.
func (s *storedRange) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if offset < int64(len(s.head)) {
		byteCount = copy(buffer, s.head[offset:])
	}
	if byteCount == len(buffer) {
		return byteCount, nil
	}
	if next := offset + int64(byteCount); s.body == nil || s.bodyOffset != next {
		_, err = s.openBody(next)
	}
	if err == nil {
		_, err = io.ReadFull(s.body, buffer[byteCount:])
		s.bodyOffset = offset + int64(len(buffer))
	}
	if s.storeErr = err; err != nil {
		s.closeBody()
		return byteCount, err
	}
	return len(buffer), nil
}

func (s *storedRange) readPlaintext(buffer []byte, offset int64) (int, error) {
	s.timer.Restart()
	defer s.timer.Pause()
	s.storeErr = nil
	byteCount, err := s.plaintext.ReadAt(buffer, offset)
	if err != nil && err != io.EOF {
		err = s.classifyError(err)
	}
	return byteCount, err
}

func (s *storedRange) classifyError(err error) error {
	if s.storeErr == io.EOF { // No caller may take a short response for the end of the object.
		s.storeErr = io.ErrUnexpectedEOF
	}
	if s.storeErr != nil {
		return s.archive.convertStoreError(s.name, s.storeErr)
	}
	return s.archive.describeError(s.name, classifyDecryptionError(err))
}
