//go:build linux

package limits

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	importRecordCount  = 4299
	importPayloadBytes = 999_000
)

// largeRepository has importRecordCount different records, which it generates on demand.
type largeRepository struct {
	head             repo.Head
	nodes            mst.BlockMap
	lastPayloadBytes int
}

func (r *largeRepository) encodeRecord(index int) []byte {
	payload := make([]byte, importPayloadBytes)
	if index == importRecordCount-1 {
		payload = payload[:r.lastPayloadBytes]
	}
	binary.BigEndian.PutUint32(payload, uint32(index))
	return repotest.EncodeRecord(formatImportPath(index), object{"payload": payload})
}

func formatImportPath(index int) string { return fmt.Sprintf("%s/%04d", testCollection, index) }

func (r *largeRepository) writeExport(output io.Writer) error {
	return repo.WriteExport(output, r.head, r.nodes, func(recordPath string, _ cid.CID) ([]byte, error) {
		index, err := strconv.Atoi(path.Base(recordPath))
		return r.encodeRecord(index), err
	})
}

func (n *network) buildLargeRepository(did string, lastPayloadBytes int) *largeRepository {
	r := &largeRepository{nodes: mst.BlockMap{}, lastPayloadBytes: lastPayloadBytes}
	builder := mst.Builder{EmitNode: func(id cid.CID, block []byte) error {
		r.nodes[id] = bytes.Clone(block)
		return nil
	}}
	for index := range importRecordCount {
		n.check(builder.Add(formatImportPath(index), cid.SumCBOR(r.encodeRecord(index))))
	}
	root, err := builder.Finish()
	n.check(err)
	commit := repo.Commit{DID: ids.DID(did), Data: root, Rev: ids.NewTID(time.Now(), 0)}
	r.head, err = repo.SignHead(commit, signing.DerivePrivateKey(signing.K256, []byte("key")))
	n.check(err)
	return r
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// The body has no Content-Length, so the host has to count its bytes. TestBodyLimits covers that header.
func TestImportSizeLimit(t *testing.T) {
	skipUnlessLargeTestsEnabled(t, "uploads 8 GiB")
	n := startNetwork(t, 0)
	alice := n.createAccount("alice")
	n.check(n.call(alice.client, "com.atproto.server.deactivateAccount", object{}))
	uploader := alice.client
	uploader.HTTP = &http.Client{Timeout: 8 * time.Minute, Transport: alice.client.HTTP.Transport}
	var fullBytes byteCounter
	n.check(n.buildLargeRepository(alice.DID, importPayloadBytes).writeExport(&fullBytes))

	checkBoundaries(t, []boundary{{"import bytes", 4 << 30, tooLarge, func(size int) error {
		repository := n.buildLargeRepository(alice.DID, importPayloadBytes-(int(fullBytes)-size))
		reader, writer := io.Pipe()
		var export errgroup.Group
		export.Go(func() error { return writer.CloseWithError(repository.writeExport(writer)) })
		importErr := n.sendStream(uploader, http.MethodPost, xrpc.PathPrefix+"com.atproto.repo.importRepo", http.Header{}, reader)
		n.check(reader.Close())
		n.check(export.Wait())
		lastRecord := url.Values{"repo": {alice.DID}, "collection": {testCollection}, "rkey": {path.Base(formatImportPath(importRecordCount - 1))}}
		if err := n.query(alice.client, "com.atproto.repo.getRecord", lastRecord); (err == nil) != (importErr == nil) {
			t.Errorf("import of %d bytes: error = %v, but reading its last record gave %v", size, importErr, err)
		}
		return importErr
	}}})
}
