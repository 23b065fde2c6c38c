package hostapi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"
)

func encodeSection(t testing.TB, chunks ...[]byte) []byte {
	t.Helper()
	var output bytes.Buffer
	writer := NewSectionWriter(&output)
	err := writer.BeginSection(SectionHeader{RecordCount: 1})
	for _, chunk := range chunks {
		_, writeError := writer.Write(chunk)
		err = errors.Join(err, writeError)
	}
	if err := errors.Join(err, writer.EndSection(), writer.Flush()); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func readSection(reader *SectionReader) ([]byte, error) {
	if _, err := reader.NextSection(); err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func TestSectionReaderSkipsUnreadData(t *testing.T) {
	encoded := append(encodeSection(t, []byte("a"), []byte("b")), encodeSection(t, []byte("c"), []byte("d"))...)
	reader := NewSectionReader(bytes.NewReader(encoded))
	if _, err := reader.NextSection(); err != nil {
		t.Fatal(err)
	}
	if chunk, err := reader.NextChunk(); string(chunk) != "a" || err != nil {
		t.Fatalf("NextChunk() = %q, %v, expected \"a\"", chunk, err)
	}
	if data, err := readSection(reader); string(data) != "cd" || err != nil {
		t.Fatalf("second section = %q, %v, expected \"cd\"", data, err)
	}
	if _, err := reader.NextSection(); err != io.EOF {
		t.Fatalf("NextSection() error = %v, expected io.EOF", err)
	}
}

func TestSectionReaderDetectsTruncation(t *testing.T) {
	encoded := encodeSection(t, []byte("first"), []byte("second"))
	for length := 1; length < len(encoded); length++ {
		_, err := readSection(NewSectionReader(bytes.NewReader(encoded[:length])))
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("length %d: error = %v, expected io.ErrUnexpectedEOF", length, err)
		}
	}
}

func TestChunkSizeLimit(t *testing.T) {
	data, err := readSection(NewSectionReader(bytes.NewReader(encodeSection(t, make([]byte, MaxChunkBytes+1)))))
	if len(data) != MaxChunkBytes+1 || err != nil {
		t.Fatalf("read %d bytes, error %v, expected %d bytes", len(data), err, MaxChunkBytes+1)
	}
	empty := encodeSection(t)
	oversized := binary.AppendUvarint(empty[:len(empty)-1], MaxChunkBytes+1)
	oversized = append(oversized, make([]byte, MaxChunkBytes+2)...)
	if _, err := readSection(NewSectionReader(bytes.NewReader(oversized))); err == nil {
		t.Fatal("a chunk above MaxChunkBytes was accepted")
	}
}

func FuzzSectionReader(f *testing.F) {
	f.Add(encodeSection(f, []byte("data")))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewSectionReader(bytes.NewReader(input))
		for {
			data, err := readSection(reader)
			if len(data) > len(input) {
				t.Fatalf("read %d bytes from an input of %d bytes", len(data), len(input))
			}
			if err != nil {
				return
			}
		}
	})
}
