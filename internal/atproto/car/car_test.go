package car

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"mumble.social/mumble/internal/atproto/cid"
)

func newBlock(size int) Block {
	data := bytes.Repeat([]byte{7}, size)
	return Block{CID: cid.SumCBOR(data), Data: data}
}

// readBothWays checks that the in-memory and the streaming parser agree, and returns their result.
func readBothWays(t *testing.T, archive []byte) ([]Block, error) {
	t.Helper()
	root, parsed, parseErr := Parse(nil, archive)
	var streamed []Block
	reader, err := NewReader(iotest.HalfReader(bytes.NewReader(archive)))
	for err == nil {
		var block Block
		if block, err = reader.Next(); err == nil {
			streamed = append(streamed, block)
		}
	}
	if parseErr == nil && (err != io.EOF || reader.Root() != root || !reflect.DeepEqual(parsed, streamed)) ||
		parseErr != nil && errors.Unwrap(parseErr) != errors.Unwrap(err) {
		t.Fatalf("Parse gives %d blocks, %v; Reader gives %d blocks, %v", len(parsed), parseErr, len(streamed), err)
	}
	return parsed, parseErr
}

func TestRoundTrip(t *testing.T) {
	blocks := []Block{newBlock(0), newBlock(91), newBlock(92), newBlock(MaxBlockSize)}
	var written bytes.Buffer
	writer := NewWriter(&written, blocks[0].CID)
	for _, block := range blocks {
		if err := writer.WriteBlock(block.CID, block.Data); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Flush(); err != nil || !bytes.Equal(written.Bytes(), Encode(blocks[0].CID, blocks...)) {
		t.Fatalf("Writer and Encode differ, error = %v", err)
	}
	if actual, err := readBothWays(t, written.Bytes()); err != nil || !reflect.DeepEqual(actual, blocks) {
		t.Errorf("read %d of %d blocks, error = %v", len(actual), len(blocks), err)
	}
}

func TestRejections(t *testing.T) {
	block := newBlock(200)
	valid := Encode(block.CID, block)
	for name, test := range map[string]struct {
		archive  []byte
		expected error
	}{
		"wrong hash":         {Encode(block.CID, Block{CID: block.CID}), ErrHashMismatch},
		"oversized block":    {Encode(block.CID, newBlock(MaxBlockSize+1)), ErrMalformed},
		"huge length":        {append(Encode(block.CID), 0xff, 0xff, 0xff, 0x7f), ErrMalformed},
		"zero length":        {append(Encode(block.CID), 0), ErrMalformed},
		"non-minimal length": {append(Encode(block.CID), 0x81, 0, 0), ErrMalformed},
		"short CID":          {append(Encode(block.CID), 1, 1), ErrMalformed},
		"version 2":          {bytes.Replace(valid, []byte("version\x01"), []byte("version\x02"), 1), ErrMalformed},
		"no root":            {[]byte("\x11\xa2\x65roots\x80\x67version\x01"), ErrMalformed},
	} {
		if _, err := readBothWays(t, test.archive); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
	for length := range len(valid) {
		if _, err := readBothWays(t, valid[:length]); length != 1+headerLength && !errors.Is(err, ErrTruncated) {
			t.Errorf("first %d bytes: error = %v, expected ErrTruncated", length, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Encode(newBlock(1).CID, newBlock(1), newBlock(100)))
	f.Fuzz(func(t *testing.T, archive []byte) {
		blocks, _ := readBothWays(t, archive)
		for _, block := range blocks {
			if !block.CID.Matches(block.Data) {
				t.Errorf("block %s is not verified", block.CID)
			}
		}
	})
}
