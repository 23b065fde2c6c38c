package sharedgzip

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestSharedAndUniqueSegmentsDecodeToTheBody(t *testing.T) {
	const commonCount = 8
	encoder, random := NewEncoder(1<<20), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var body []byte
		var ends []int
		for range random.IntN(6) {
			if number := random.IntN(2 * commonCount); number < commonCount {
				body = append(body, strings.Repeat(fmt.Sprint("common ", number), number*number*300)...) // From 0 to 117 KB.
			} else {
				body = fmt.Append(body, []string{"unique ", "единственный "}[number%2], random.Uint64())
			}
			ends = append(ends, len(body))
		}
		reader, err := gzip.NewReader(bytes.NewReader(encoder.CompressInPlace(bytes.Clone(body), ends)))
		if err != nil {
			t.Fatal(err)
		}
		reader.Multistream(false) // Browsers decode only the first member.
		if decoded, err := io.ReadAll(reader); err != nil || !bytes.Equal(decoded, body) {
			t.Fatalf("segmentEnds=%v: decoded %d bytes with error %v, expected the body", ends, len(decoded), err)
		}
	}
	if count := encoder.segments.EstimatedSize(); count != commonCount {
		t.Errorf("%d segments are cached, expected the %d that were repeated", count, commonCount)
	}
}
