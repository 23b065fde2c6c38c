package independent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/repo/mst"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
)

func TestHashRecordKeepsEverySignedForm(t *testing.T) {
	const link = "bafkreibme22gw2h7y2h7tg2fhqotaqjucnbc24deqo72b6mkl2egezxhvy"
	for _, record := range []string{
		`{"image":{"cid":"` + link + `","mimeType":"image/png"}}`,
		`{"image":{"$type":"blob","ref":{"$link":"` + link + `"},"mimeType":"image/png","size":3}}`,
		`{"values":[-1,9007199254740991,null,true,[],{},{"$bytes":"AQI"},{"$bytes":""}],"a":"é"}`,
	} {
		block, err := dagcbor.FromJSON([]byte(record))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := HashRecord([]byte(record)); actual != HashBlock(block) {
			t.Errorf("HashRecord(%s) = %q, %v, expected %s", record, actual, err, HashBlock(block))
		}
	}
}

type singleBlockSource []byte

func (s singleBlockSource) Get(context.Context, cid.Cid) (blocks.Block, error) {
	return blocks.NewBlock(s), nil
}

func TestExportDecodesOnlyRecordsThatAViewInterprets(t *testing.T) {
	const fieldHeader = "\xa1\x61a" // A map with the single key "a".
	encodeNested := func(depth int) string { return fieldHeader + strings.Repeat("\x81", depth-1) + "\x00" }
	encodeSized := func(size int) string {
		const textHeaderSize = 3
		return string(dagcbor.AppendText([]byte(fieldHeader), bytes.Repeat([]byte("x"), size-len(fieldHeader)-textHeaderSize)))
	}
	for name, test := range map[string]struct {
		block           string
		expectedDecoded bool
	}{
		"deepest":        {encodeNested(dagcbor.MaxDepth), true},
		"too deep":       {encodeNested(dagcbor.MaxDepth + 1), false},
		"far too deep":   {encodeNested(60_000), false},
		"largest":        {encodeSized(bsky.MaxRecordBytes), true},
		"too large":      {encodeSized(bsky.MaxRecordBytes + 1), false},
		"float":          {fieldHeader + "\xfb\x40\x12\x00\x00\x00\x00\x00\x00", false},
		"integral float": {fieldHeader + "\xfb\x40\x10\x00\x00\x00\x00\x00\x00", false},
		"not canonical":  {fieldHeader + "\x18\x01", false},
		"not UTF-8":      {fieldHeader + "\x61\xff", false},
		"reserved key":   {fieldHeader + "\xa1\x65$link\x00", false},
		"not CBOR":       {"\xff\xff", false},
	} {
		const path = "app.bsky.feed.post/a"
		block := []byte(test.block)
		export := Export{Records: map[string]string{path: HashBlock(block)}, blocks: singleBlockSource(block)}
		if _, err := export.DecodeRecord(t.Context(), path); (err == nil) != test.expectedDecoded {
			t.Errorf("%s: error = %v, expected decoded=%t", name, err, test.expectedDecoded)
		}
	}
}

func TestRootDoesNotDependOnRecordsThatWereRemoved(t *testing.T) {
	const link = "bafkreibme22gw2h7y2h7tg2fhqotaqjucnbc24deqo72b6mkl2egezxhvy"
	fresh := mst.NewEmptyTree()
	_ = SetRecord(&fresh, "app.example.record/a", link) // GetRoot shows a failure.
	expected, _ := GetRoot(&fresh)
	for index := range 50 { // Keys of several heights.
		tree, removedPath := mst.NewEmptyTree(), fmt.Sprint("app.example.record/", index)
		err := errors.Join(SetRecord(&tree, removedPath, link), SetRecord(&tree, removedPath, ""), SetRecord(&tree, "app.example.record/a", link))
		if root, _ := GetRoot(&tree); root != expected || err != nil {
			t.Fatalf("the root after the removal of %s is %s (error: %v), expected %s", removedPath, root, err, expected)
		}
	}
}
