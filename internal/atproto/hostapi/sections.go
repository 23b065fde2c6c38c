package hostapi

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// The responses of getCommits and getRepos are sequences of sections, one for each requested
// repository, in the order of the request:
//
//	section = chunk(JSON SectionHeader) chunk(data)* chunk(empty)
//	chunk   = uvarint(length) bytes
//
// For getCommits each data chunk is one firehose frame. For getRepos the chunks concatenate to a CAR file.
const (
	// SectionsContentType is the media type of a sequence of sections.
	SectionsContentType = "application/vnd.mumble.sections"
	// MaxChunkBytes is the size limit of one chunk, which is that of a firehose frame.
	MaxChunkBytes = 5 << 20

	sectionBufferBytes = 64 << 10
)

// Reasons why a section has no data.
const (
	// ErrorInactive means that the repository is inactive or not found; see Head.Status.
	ErrorInactive = "Inactive"
	// ErrorNotRetained means that the log does not hold every commit after the requested one,
	// or that the requested one is not in the repository's chain.
	ErrorNotRetained = "NotRetained"
	// ErrorTooLarge means that the repository exceeds the request's maxCommits or maxRecords.
	ErrorTooLarge = "TooLarge"
)

// SectionHeader describes one repository of a batch response. The data ends exactly at its head.
type SectionHeader struct {
	SignedHead
	// RecordCount is the number of records at Head, if the server knows it.
	RecordCount int64 `json:"recordCount,omitempty"`
	// MayFollowMove means that the server is a relay that accepts a host's commits for some time after the account has left it.
	MayFollowMove bool `json:"mayFollowMove,omitempty"`
	// Error is empty if the section has all of the requested data, and otherwise it has none.
	Error string `json:"error,omitempty"`
}

// SectionWriter encodes sections. After a write error every method returns that error.
type SectionWriter struct {
	output *bufio.Writer
}

// NewSectionWriter returns a buffered writer. The caller must call Flush after the last section.
func NewSectionWriter(output io.Writer) *SectionWriter {
	return &SectionWriter{output: bufio.NewWriterSize(output, sectionBufferBytes)}
}

// BeginSection writes the header of the next section.
func (w *SectionWriter) BeginSection(header SectionHeader) error {
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	return w.writeChunk(encoded)
}

// Write writes data as one chunk, or as several if it exceeds MaxChunkBytes.
func (w *SectionWriter) Write(data []byte) (int, error) {
	for written := 0; written < len(data); written += MaxChunkBytes {
		if err := w.writeChunk(data[written:min(len(data), written+MaxChunkBytes)]); err != nil {
			return written, err
		}
	}
	return len(data), nil
}

// EndSection marks the current section as complete.
func (w *SectionWriter) EndSection() error { return w.writeChunk(nil) }

// Flush writes buffered data to the output.
func (w *SectionWriter) Flush() error { return w.output.Flush() }

func (w *SectionWriter) writeChunk(data []byte) error {
	if _, err := w.output.Write(binary.AppendUvarint(w.output.AvailableBuffer(), uint64(len(data)))); err != nil {
		return err
	}
	_, err := w.output.Write(data)
	return err
}

// SectionReader decodes sections. Input that ends inside a section gives io.ErrUnexpectedEOF.
type SectionReader struct {
	input     *bufio.Reader
	inSection bool // The current section's empty chunk has not been read.
	remaining int  // Unread bytes of the current chunk.
}

// NewSectionReader returns a reader positioned before the first section.
func NewSectionReader(input io.Reader) *SectionReader {
	return &SectionReader{input: bufio.NewReaderSize(input, sectionBufferBytes)}
}

// NextSection skips the rest of the current section and returns the next header, or io.EOF.
func (r *SectionReader) NextSection() (SectionHeader, error) {
	var header SectionHeader
	if _, err := io.Copy(io.Discard, r); err != nil {
		return header, err
	}
	if _, err := r.input.Peek(1); err != nil {
		return header, err
	}
	r.inSection = true
	encoded, err := r.NextChunk()
	if errors.Is(err, io.EOF) {
		return header, errors.New("section header is empty")
	}
	if err != nil {
		return header, err
	}
	if header, err = decodeHeader(encoded); err != nil {
		return header, fmt.Errorf("decode section header: %w", err)
	}
	return header, nil
}

// decodeHeader also decodes a SignedHead.
func decodeHeader(encoded []byte) (header SectionHeader, err error) {
	if err = json.Unmarshal(encoded, &header); err == nil && !header.Active {
		err = xrpc.RequireFields(&header, "active").UnmarshalJSON(encoded)
	}
	return header, err
}

// NextChunk returns the next chunk in a new slice, or io.EOF at the end of the section.
func (r *SectionReader) NextChunk() ([]byte, error) {
	if err := r.enterChunk(); err != nil {
		return nil, err
	}
	chunk := make([]byte, r.remaining)
	if _, err := io.ReadFull(r, chunk); err != nil {
		return nil, err
	}
	return chunk, nil
}

// Read reads the concatenated chunks of the current section, and returns io.EOF at its end.
func (r *SectionReader) Read(buffer []byte) (int, error) {
	if err := r.enterChunk(); err != nil {
		return 0, err
	}
	count, err := r.input.Read(buffer[:min(len(buffer), r.remaining)])
	r.remaining -= count
	return count, convertEOF(err)
}

// enterChunk makes remaining positive, or returns io.EOF at the end of the section.
func (r *SectionReader) enterChunk() error {
	if r.remaining > 0 {
		return nil
	}
	if !r.inSection {
		return io.EOF
	}
	length, err := binary.ReadUvarint(r.input)
	switch {
	case err != nil:
		return convertEOF(err)
	case length > MaxChunkBytes:
		return fmt.Errorf("chunk length %d exceeds the limit of %d bytes", length, MaxChunkBytes)
	case length == 0:
		r.inSection = false
		return io.EOF
	}
	r.remaining = int(length)
	return nil
}

// convertEOF reports the end of the input, where more is required, as io.ErrUnexpectedEOF.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
