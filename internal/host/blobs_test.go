package host_test

import (
	"bytes"
	"io"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/hosttest"
)

// referenceBlob uploads content and puts a record that refers to it.
func (f *fixture) referenceBlob(account *hosttest.Account, recordKey, contentType string, content []byte) url.Values {
	f.Helper()
	var output struct{ Blob object }
	f.check(f.upload(account.Client, "com.atproto.repo.uploadBlob", contentType, bytes.NewReader(content), &output))
	if recordKey != "" {
		_, err := account.Write(f.Context(), "putRecord", object{"collection": testCollection, "rkey": recordKey, "record": object{"files": []any{output.Blob}}})
		f.check(err)
	}
	return url.Values{"did": {string(account.DID)}, "cid": {cid.SumRaw(content).String()}}
}

func TestBlobIsServedSafelyWhileReferenced(t *testing.T) {
	f := newFixture(t)
	content := bytes.Repeat([]byte("<script>"), 100_000)
	params := f.referenceBlob(f.alice, "", "text/html", content)
	_, err := f.download(f.host.API.XRPC, "com.atproto.sync.getBlob", params)
	f.expectError(err, "BlobNotFound")

	f.referenceBlob(f.alice, "key", "text/html", content)
	response, err := f.host.API.XRPC.Send(t.Context(), xrpc.Request{NSID: "com.atproto.sync.getBlob", Params: params})
	f.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || !bytes.Equal(body, content) || !strings.HasPrefix(response.Header.Get("Content-Disposition"), "attachment") ||
		!strings.Contains(response.Header.Get("Content-Security-Policy"), "sandbox") {
		t.Errorf("getBlob gave %d bytes, headers %v and error %v", len(body), response.Header, err)
	}

	_, err = f.alice.Write(t.Context(), "deleteRecord", object{"collection": testCollection, "rkey": "key"})
	f.check(err)
	_, err = f.download(f.host.API.XRPC, "com.atproto.sync.getBlob", params)
	f.expectError(err, "BlobNotFound")
}

func (f *fixture) tryReference(account *hosttest.Account, content []byte, size int) error {
	blob := object{"$type": "blob", "ref": object{"$link": cid.SumRaw(content)}, "mimeType": "text/plain", "size": size}
	_, err := account.Write(f.Context(), "createRecord", object{"collection": testCollection, "record": object{"file": blob}})
	return err
}

func TestRecordMustDescribeAnOwnBlob(t *testing.T) {
	f := newFixture(t)
	content := []byte("content")
	f.referenceBlob(f.alice, "", "text/plain", content)
	f.expectError(f.tryReference(f.host.CreateAccount("bob"), content, len(content)), "BlobNotFound")
	f.expectError(f.tryReference(f.alice, content, 1), "InvalidRequest")
	f.check(f.tryReference(f.alice, content, len(content)))
}

func TestBlobSizeLimit(t *testing.T) {
	const maxBytes = 100 << 20
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.MaxBlobBytes = maxBytes })
	content := make([]byte, maxBytes+1)
	f.check(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "", bytes.NewReader(content[1:]), nil))
	withoutLength := io.MultiReader(bytes.NewReader(content))
	f.expectError(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "", withoutLength, nil), "PayloadTooLarge")
}

func TestUnreferencedBlobsAreCollected(t *testing.T) {
	f := newFixture(t)
	kept, replaced, unused := []byte("kept"), []byte("replaced"), []byte("unused")
	f.referenceBlob(f.alice, "key", "text/plain", replaced)
	params := f.referenceBlob(f.alice, "key", "text/plain", kept)
	f.referenceBlob(f.alice, "", "text/plain", unused)
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(blobs.GracePeriod-time.Minute)))
	f.expectError(f.tryReference(f.alice, unused, 0), "InvalidRequest") // The size is wrong, so the blob was found.
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(blobs.GracePeriod+time.Minute)))
	f.expectError(f.tryReference(f.alice, unused, len(unused)), "BlobNotFound")
	f.expectError(f.tryReference(f.alice, replaced, len(replaced)), "BlobNotFound")
	if body, err := f.download(f.host.API.XRPC, "com.atproto.sync.getBlob", params); err != nil || !bytes.Equal(body, kept) {
		t.Errorf("the referenced blob gave %q, %v", body, err)
	}
}

func TestBlobsMigrate(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"a", "b", "c"} {
		f.referenceBlob(f.alice, name, "text/plain", []byte(name))
	}
	destination := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	f.check(f.importArchive(destination, f.export(f.alice)))
	for remainingCount := 3; remainingCount > 0; remainingCount-- {
		missing := f.query(destination.Client, "com.atproto.repo.listMissingBlobs", nil)["blobs"].([]any)
		if len(missing) != remainingCount {
			t.Fatalf("missing blobs = %v, expected %d", missing, remainingCount)
		}
		content, err := f.download(f.alice.Client, "com.atproto.sync.getBlob", url.Values{"did": {string(f.alice.DID)}, "cid": {missing[0].(object)["cid"].(string)}})
		f.check(err)
		f.referenceBlob(destination, "", "text/plain", content)
	}
	params := url.Values{"did": {string(f.alice.DID)}, "limit": {"2"}}
	params.Set("cursor", f.query(destination.Client, "com.atproto.sync.listBlobs", params)["cursor"].(string))
	lastPage, status := f.query(destination.Client, "com.atproto.sync.listBlobs", params), f.query(destination.Client, "com.atproto.server.checkAccountStatus", nil)
	if len(lastPage["cids"].([]any)) != 1 || status["expectedBlobs"] != 3.0 || status["importedBlobs"] != 3.0 {
		t.Errorf("last page = %v and status = %v, expected three blobs", lastPage, status)
	}
}
