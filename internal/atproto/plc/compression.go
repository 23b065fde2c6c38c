package plc

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	contentEncoding = "zstd"
	// minCompressedBytes leaves the page of an ordinary identity barrier alone.
	minCompressedBytes = 4 << 10
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxResponseBytes))
		return decoder
	})
)

// encodeBody compresses a large body if the request allows it, and sets the headers that say so.
func encodeBody(header http.Header, r *http.Request, body []byte) []byte {
	header.Add("Vary", "Accept-Encoding")
	isAccepted := slices.ContainsFunc(strings.Split(r.Header.Get("Accept-Encoding"), ","), func(coding string) bool {
		return strings.TrimSpace(coding) == contentEncoding
	})
	if !isAccepted || len(body) < minCompressedBytes {
		return body
	}
	header.Set("Content-Encoding", contentEncoding)
	return Compress(body)
}

// Compress returns export lines in the compressed form that Decompress reads.
func Compress(content []byte) []byte {
	return getEncoder().EncodeAll(content, make([]byte, 0, len(content)/2))
}

// decodeBody reverses encodeBody.
func decodeBody(header http.Header, body []byte) ([]byte, error) {
	if header.Get("Content-Encoding") != contentEncoding {
		return body, nil
	}
	return Decompress(body)
}

// Decompress fails if the result exceeds the size limit of a page.
func Decompress(compressed []byte) ([]byte, error) {
	decoded, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress export lines: %w", err)
	}
	return decoded, nil
}
