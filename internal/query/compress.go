package query

import (
	"bytes"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// minCompressedBytes is the size below which a response fits in a few packets either way.
const minCompressedBytes = 4096

type compressor struct {
	writer *gzip.Writer
	output bytes.Buffer
}

var compressorPool = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an invalid level.
	return &compressor{writer: writer}
}}

// compressInPlace replaces the contents of body with their gzip encoding.
func compressInPlace(body []byte) []byte {
	c := compressorPool.Get().(*compressor)
	defer compressorPool.Put(c)
	c.output.Reset()
	c.writer.Reset(&c.output)
	// Writing to a bytes.Buffer cannot fail.
	_, _ = c.writer.Write(body)
	_ = c.writer.Close()
	return append(body[:0], c.output.Bytes()...)
}

// acceptsGzip reports whether an Accept-Encoding header lists gzip without a weight of zero.
func acceptsGzip(header string) bool {
	for element := range strings.SplitSeq(header, ",") {
		if coding, weight, hasWeight := strings.Cut(element, ";"); strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			return !hasWeight || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}
