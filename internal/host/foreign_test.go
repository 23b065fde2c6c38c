package host_test

import (
	"bytes"
	"maps"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

// importForeignRecords replaces alice's repository by one with these blocks, under a commit of version.
func (f *fixture) importForeignRecords(version int, records map[string]car.Block) {
	f.Helper()
	tree, expected := mst.NewTree(nil, cid.CID{}), map[string]cid.CID{}
	var blocks []car.Block
	for path, record := range records {
		_, err := tree.Put(path, record.CID)
		f.check(err)
		blocks, expected[path] = append(blocks, record), record.CID
	}
	root, err := tree.Root()
	f.check(err)
	fields := object{"did": string(f.alice.DID), "version": version, "data": root, "prev": nil, "sig": make([]byte, 64)}
	if version == 3 {
		fields["rev"] = "3jzfcijpj2z2a"
	}
	commit, err := dagcbor.Marshal(fields)
	f.check(err)
	blocks = append(append(blocks, tree.Changes().Added...), car.Block{CID: cid.SumCBOR(commit), Data: commit})
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.check(f.importArchive(f.alice, car.Encode(cid.SumCBOR(commit), blocks...)))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	if _, actual := f.verifyExport(f.alice); !maps.Equal(actual, expected) {
		f.Errorf("the export has %v, expected %v", actual, expected)
	}
}

func newCBORBlock[T string | []byte](data T) car.Block {
	return car.Block{CID: cid.SumCBOR([]byte(data)), Data: []byte(data)}
}

func TestImportKeepsRecordsOutsideTheDataModel(t *testing.T) {
	f := newFixture(t)
	f.importForeignRecords(3, map[string]car.Block{
		testCollection + "/5-float":      newCBORBlock("\xa2\x61a\xfb\x00\x00\x00\x00\x00\x00\x00\x00\x61b\xfb\x40\x12\x00\x00\x00\x00\x00\x00"),
		testCollection + "/4-indefinite": newCBORBlock("\xbf\xff"),
		testCollection + "/3-deep":       newCBORBlock(strings.Repeat("\xa1\x68mimeType", 50_000) + "\x00"),
		testCollection + "/2-empty":      newCBORBlock(""),
		testCollection + "/1-raw":        {CID: cid.SumRaw([]byte("raw")), Data: []byte("raw")},
		"com.example.with-hyphen/key":    newCBORBlock("\xa0"),
	})
	f.post(f.alice)
	params := url.Values{"repo": {string(f.alice.DID)}, "collection": {testCollection}}
	records := f.query(f.alice.Client, "com.atproto.repo.listRecords", params)["records"].([]any)
	if len(records) != 5 {
		t.Fatalf("listRecords returned %d records, expected 5", len(records))
	}
	for index, expected := range []object{{"a": 0.0, "b": 4.5}, {"opaque": object{"$bytes": "v/8"}}} {
		if actual := records[index].(object)["value"]; !reflect.DeepEqual(actual, expected) {
			t.Errorf("record %d = %v, expected %v", index, actual, expected)
		}
	}
}

func TestImportAcceptsAnArchiveOfVersion2(t *testing.T) {
	f := newFixture(t)
	f.importForeignRecords(2, map[string]car.Block{testCollection + "/key": newCBORBlock("\xa0")})
	f.post(f.alice)
}

func TestLegacyBlobReferenceIsListedAndServed(t *testing.T) {
	const path = "app.bsky.actor.profile/self"
	f, content := newFixture(t), []byte("image")
	profile := object{"avatar": object{"cid": cid.SumRaw(content).String(), "mimeType": "image/png"}}
	f.importForeignRecords(3, map[string]car.Block{path: newCBORBlock(repotest.EncodeRecord(path, profile))})
	if missing := f.query(f.alice.Client, "com.atproto.repo.listMissingBlobs", nil)["blobs"].([]any); len(missing) != 1 {
		t.Errorf("listMissingBlobs = %v, expected the avatar", missing)
	}
	params := f.referenceBlob(f.alice, "", "image/png", content)
	profile["displayName"] = "Alice"
	_, err := f.alice.Write(t.Context(), "putRecord", object{"collection": "app.bsky.actor.profile", "rkey": "self", "record": profile})
	f.check(err)
	if actual, err := f.download(f.host.API.XRPC, "com.atproto.sync.getBlob", params); !bytes.Equal(actual, content) {
		t.Errorf("getBlob = %q, %v; expected %q", actual, err, content)
	}
}
