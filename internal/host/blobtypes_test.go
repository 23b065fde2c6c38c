package host_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/signing"
)

func (f *fixture) uploadContent(mimeType string, content []byte) object {
	f.Helper()
	var output struct{ Blob object }
	f.check(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", mimeType, bytes.NewReader(content), &output))
	return output.Blob
}

func TestLegacyBlobReferenceHasTheSameSizeLimit(t *testing.T) {
	f := newFixture(t)
	for size, expectedError := range map[int]string{1000: "", 5_000_000: "InvalidRequest"} {
		content := make([]byte, size)
		f.uploadContent("image/png", content)
		avatar := object{"cid": cid.SumRaw(content), "mimeType": "image/png"}
		_, err := f.alice.Write(t.Context(), "putRecord", object{"collection": "app.bsky.actor.profile", "rkey": "self", "record": object{"avatar": avatar, "banner": avatar}})
		if expectedError == "" {
			f.check(err)
		} else {
			f.expectError(err, expectedError)
		}
	}
}

func TestImportedRecordKeepsTheTypeOfItsBlob(t *testing.T) {
	f := newFixture(t)
	content := []byte("\x00\x00\x00\x1cftypM4A \x00\x00\x00\x00M4A mp42isom")
	reference := object{"$type": "blob", "ref": cid.SumRaw(content), "mimeType": "audio/mp4", "size": len(content)}
	record := repotest.EncodeRecord(testCollection, object{"audio": reference})
	built, err := repo.BuildCommit(repo.CommitRequest{
		DID: f.alice.DID, Rev: ids.NewTID(time.Now(), 0), Key: signing.GenerateK256(), Nodes: mst.BlockMap{},
		Writes: []repo.Write{{Path: testCollection + "/self", Record: record}},
	})
	f.check(err)
	blocks := mst.BlockMap{cid.SumCBOR(record): record, built.Nodes.Added[0].CID: built.Nodes.Added[0].Data}
	var archive bytes.Buffer
	f.check(repo.WriteExport(&archive, built.Head, blocks, func(_ string, id cid.CID) ([]byte, error) { return blocks[id], nil }))
	f.uploadContent("audio/mp4", content)
	f.check(f.call(f.alice.Client, deactivateAccount, nil))
	f.check(f.importArchive(f.alice, archive.Bytes()))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	reference["ref"] = object{"$link": reference["ref"]}
	_, err = f.alice.Write(t.Context(), "putRecord", object{"collection": testCollection, "rkey": "self", "record": object{"audio": reference, "title": "new"}})
	f.check(err)
	if stored := f.uploadContent("audio/mp4", content); stored["mimeType"] != "audio/mp4" {
		t.Errorf("the blob is stored as %v, expected the type in its record", stored)
	}
}

func TestDirectoryClockDoesNotShortenTheGracePeriodOfABlob(t *testing.T) {
	f := newFixture(t)
	gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Date", time.Now().Add(-7*time.Hour).UTC().Format(http.TimeFormat))
		return false
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	blob := f.uploadContent("text/plain", []byte("content"))
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now()))
	_, err := f.alice.Write(t.Context(), "createRecord", object{"collection": testCollection, "record": object{"file": blob}})
	f.check(err)
}

func TestCompressedUploadIsStoredDecoded(t *testing.T) {
	f := newFixture(t)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte("content"))
	f.check(errors.Join(err, writer.Close()))
	f.alice.Client.Header = http.Header{"Content-Encoding": {"gzip"}}
	if blob := f.uploadContent("text/plain", compressed.Bytes()); blob["size"] != 7.0 {
		t.Errorf("blob = %v, expected the 7 decoded bytes", blob)
	}
	f.expectError(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "text/plain", bytes.NewReader(compressed.Bytes()[:15]), nil), "InvalidRequest")
	f.alice.Client.Header.Set("Content-Encoding", "br")
	f.expectError(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "text/plain", &compressed, nil), "InvalidRequest")
}
