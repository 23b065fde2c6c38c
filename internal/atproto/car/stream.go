package car

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"mumble.social/mumble/internal/atproto/cid"
)

// StreamBufferSize is the size of the buffer of a Reader or Writer. A *bufio.Reader of that size is used as it is.
const StreamBufferSize = 32 << 10

// Reader reads an archive block by block.
type Reader struct {
	input *bufio.Reader
	root  cid.CID
}

// NewReader reads the header.
func NewReader(input io.Reader) (*Reader, error) {
	reader := &Reader{input: bufio.NewReaderSize(input, StreamBufferSize)}
	section, err := reader.readSection()
	if err == io.EOF {
		return nil, fmt.Errorf("%w: the input is empty", ErrTruncated)
	}
	if err != nil {
		return nil, err
	}
	if reader.root, err = parseHeader(section); err != nil {
		return nil, err
	}
	return reader, nil
}

// Root returns the first root in the header.
func (r *Reader) Root() cid.CID { return r.root }

// Next returns the next block, which the caller owns, or io.EOF after the last one.
func (r *Reader) Next() (Block, error) {
	section, err := r.readSection()
	if err != nil {
		return Block{}, err
	}
	return parseBlock(section)
}

func (r *Reader) readSection() ([]byte, error) {
	prefix, err := r.input.Peek(maxLengthPrefix)
	if err != nil && (err != io.EOF || len(prefix) == 0) {
		return nil, err
	}
	length, prefixLength, err := parseSectionLength(prefix)
	if err != nil {
		return nil, err
	}
	r.input.Discard(prefixLength) // Cannot fail: the bytes are buffered.
	section := make([]byte, length)
	count, err := io.ReadFull(r.input, section)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: a section of %d bytes has only %d", ErrTruncated, length, count)
	}
	return section, err
}

// Writer writes an archive through a buffer. After a write error, every call returns that error.
type Writer struct {
	output *bufio.Writer
}

// NewWriter buffers the header of an archive with one root. The caller must call Flush.
func NewWriter(output io.Writer, root cid.CID) *Writer {
	buffered := bufio.NewWriterSize(output, StreamBufferSize)
	buffered.Write(AppendHeader(buffered.AvailableBuffer(), root)) // An error is returned by the next call.
	return &Writer{output: buffered}
}

// WriteBlock writes one block. It does not check that data hashes to id.
func (w *Writer) WriteBlock(id cid.CID, data []byte) error {
	w.output.Write(appendBlockPrefix(w.output.AvailableBuffer(), id, len(data)))
	_, err := w.output.Write(data)
	return err
}

// Flush writes the buffered data.
func (w *Writer) Flush() error { return w.output.Flush() }
