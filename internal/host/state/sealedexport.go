package state

import (
	"bufio"
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// A sealed export is sealedExportPrefix and then chunks of a CAR file, each encrypted with the account's seal key and
// preceded by its length as a uvarint. The signed root detects missing chunks.
const (
	sealedExportPrefix = "\x00sealed export 1" // No CAR file has a header of length 0.
	sealedChunkBytes   = 64 << 10
	maxSealedChunkSize = sealedChunkBytes + 64 // With the nonce and the tag.
)

// ErrInvalidSealedExport reports a sealed export that is truncated, or that this host did not issue for the account.
var ErrInvalidSealedExport = errors.New("invalid sealed export")

type exportSealer struct {
	output io.Writer
	aead   cipher.AEAD
}

// WriteSealedExport encrypts what writeExport writes. Relays keep that for an inactive account, whose records they may not read.
func (s *Secrets) WriteSealedExport(output io.Writer, did ids.DID, writeExport func(io.Writer) error) error {
	aead, err := s.newSealCipher(did)
	if err == nil {
		_, err = io.WriteString(output, sealedExportPrefix)
	}
	if err != nil {
		return err
	}
	return writeExport(exportSealer{output, aead})
}

func (s exportSealer) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, sealedChunkBytes) {
		length := binary.AppendUvarint(nil, uint64(len(chunk)+s.aead.Overhead()))
		if _, err := s.output.Write(s.aead.Seal(length, nil, chunk, []byte(sealedExportPrefix))); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

type exportOpener struct {
	input *bufio.Reader
	aead  cipher.AEAD
	chunk bytes.Reader
}

// OpenExport returns the CAR file of an export that may be sealed.
func (s *Secrets) OpenExport(input io.Reader, did ids.DID) (archive io.Reader, isSealed bool, err error) {
	buffered := bufio.NewReader(input)
	prefix, err := buffered.Peek(len(sealedExportPrefix))
	if err != nil && err != io.EOF {
		return nil, false, err
	}
	if string(prefix) != sealedExportPrefix {
		return buffered, false, nil
	}
	_, _ = buffered.Discard(len(prefix)) // It is buffered.
	aead, err := s.newSealCipher(did)
	return &exportOpener{input: buffered, aead: aead}, true, err
}

func (o *exportOpener) Read(buffer []byte) (int, error) {
	for o.chunk.Len() == 0 {
		length, err := binary.ReadUvarint(o.input)
		if err == io.EOF {
			return 0, err
		}
		chunk := make([]byte, min(length, maxSealedChunkSize))
		if err == nil {
			_, err = io.ReadFull(o.input, chunk)
		}
		if err == nil {
			chunk, err = o.aead.Open(nil, nil, chunk, []byte(sealedExportPrefix))
		}
		if err != nil {
			return 0, fmt.Errorf("%w: %v", ErrInvalidSealedExport, err)
		}
		o.chunk.Reset(chunk)
	}
	return o.chunk.Read(buffer)
}
