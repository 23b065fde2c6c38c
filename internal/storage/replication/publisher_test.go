package replication

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func encodeTestPublication(firstSeq int64, command []byte, contents [][]byte) []byte {
	encoded := appendCommandPrefix(binary.AppendUvarint(nil, uint64(firstSeq)), command)
	encoded, _ = appendEvents(encoded, command, firstSeq, len(contents), func(buffer []byte, index int, seq int64) ([]byte, uint16, error) {
		return append(buffer, contents[index]...), uint16(seq), nil
	})
	return encoded
}

func TestPublicationRoundTrips(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	drawBytes := func(minLength uint64) []byte {
		drawn := make([]byte, minLength+random.Uint64()%300)
		_, _ = random.Read(drawn)
		return drawn
	}
	for range 200 {
		firstSeq, command, contents := int64(random.Uint64()>>11), drawBytes(1), make([][]byte, random.Uint64()%5)
		for index := range contents {
			contents[index] = drawBytes(0)
		}
		decoded, err := decodePublication(encodeTestPublication(firstSeq, command, contents))
		if err != nil || decoded.firstSeq != firstSeq || !bytes.Equal(decoded.command, command) || len(decoded.events) != len(contents) {
			t.Fatalf("decoded %+v, error = %v; expected firstSeq=%d and %d events", decoded, err, firstSeq, len(contents))
		}
		for index, event := range decoded.events {
			isIntact := event.Seq == firstSeq+int64(index) && event.Tag == uint16(event.Seq) && bytes.Equal(ExtractContent(event.Payload), contents[index])
			if !isIntact || HasCommand(event) != (index == len(contents)-1) {
				t.Fatalf("event %d of %d is %+v, expected the content %x", index, len(contents), event, contents[index])
			}
		}
	}
}

func FuzzDecodePublication(f *testing.F) {
	f.Add(encodeTestPublication(7, []byte("command"), [][]byte{[]byte("first"), nil}))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		decoded, _ := decodePublication(encoded)
		for _, event := range decoded.events {
			ExtractContent(event.Payload)
		}
	})
}
