package indexer

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// waitForExports waits until each active account's export equals that of the host.
func (v *testView) waitForExports(routing *viewstate.Routing) {
	v.t.Helper()
	for _, account := range v.Accounts {
		if !v.Repositories[account.DID].IsActive {
			continue
		}
		daemontest.WaitUntil(v.t, "the export equals the host's", func() error {
			body, err := hostapi.NewClient(account.Client.HTTP, v.Host.URL).GetRepo(v.t.Context(), account.DID)
			if err != nil {
				return err
			}
			defer body.Close()
			expected, _ := io.ReadAll(body)
			partition, err := routing.Table().FindPartition(account.DID)
			if err != nil {
				return err
			}
			var export bytes.Buffer
			if err := partition.(remote.Exporter).WriteExport(v.t.Context(), account.DID, &export); err != nil || !bytes.Equal(export.Bytes(), expected) {
				return fmt.Errorf("that of %s has %d bytes, error = %v; expected %d bytes", account.DID, export.Len(), err, len(expected))
			}
			return nil
		})
	}
}

func TestNodeSpoolKeepsLargeLayersInFiles(t *testing.T) {
	var spool nodeSpool
	defer spool.Close()
	var builder mst.Builder
	builder.EmitNode = func(_ cid.CID, block []byte) error { return spool.addNode(builder.EmittedHeight, block) }
	const expectedCount = 50_000
	for index := range expectedCount {
		if err := builder.Add(fmt.Sprintf("com.example.item/%08d", index), mst.EmptyRoot); err != nil {
			t.Fatal(err)
		}
	}
	root, err := builder.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for height, layer := range spool.layers {
		if layer.buffer.Len() > maxLayerMemoryBytes || height == 0 && layer.file == nil {
			t.Errorf("layer %d has %d bytes in memory, and file=%v", height, layer.buffer.Len(), layer.file)
		}
	}
	entryCount := 0
	if err = spool.startReading(); err == nil {
		err = mst.Walk(&spool, root, mst.Visitor{Entry: func(string, cid.CID) error { entryCount++; return nil }})
	}
	if err != nil || entryCount != expectedCount {
		t.Errorf("entryCount=%d, error = %v; expected %d", entryCount, err, expectedCount)
	}
}

// applyUpdates stores updates behind the back of the engine.
func applyUpdates(t *testing.T, current *session, updates ...repostore.Update) {
	current.submitMutex.Lock()
	defer current.submitMutex.Unlock()
	if _, err := current.proposeBatch(&repostore.Batch{Updates: updates})(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestExportNeedsTheSignatureAndTheSignedRoot(t *testing.T) {
	view := newTestView(t)
	group := view.startGroup(ids.AllSlots, 1, false)
	member, routing := group.Members[0], view.discover(group)
	view.CreateAccounts(1)
	view.WriteCommits(5)
	view.waitForExports(routing)
	did, current := view.Accounts[0].DID, waitForSession(t, member)
	head, err := member.Service.machine.LoadHead(member.Service.group.Store(), did)
	if err != nil {
		t.Fatal(err)
	}
	otherHead := head
	otherHead.Commit = mst.EmptyRoot
	applyUpdates(t, current, repostore.Update{DID: did, Head: otherHead}, repostore.Update{DID: did, Head: head}) // As format 6 stores it.
	if err := member.Service.WriteExport(t.Context(), did, io.Discard); !xrpc.HasErrorName(err, "ExportUnavailable") {
		t.Errorf("error = %v without a signature, expected ExportUnavailable", err)
	}
	if isComplete, err := current.fetchMissingSignatures(t.Context()); !isComplete || err != nil {
		t.Fatalf("isComplete=%t, error = %v", isComplete, err)
	}
	view.waitForExports(routing)

	for path := range view.Repositories[did].Records {
		applyUpdates(t, current, repostore.Update{DID: did, Head: head, Writes: []repostore.Write{repostore.NewDelete(path)}})
		break
	}
	var export bytes.Buffer
	if err := member.Service.WriteExport(t.Context(), did, &export); err == nil || !strings.Contains(err.Error(), "signed root") || export.Len() > 0 {
		t.Errorf("a damaged repository gave %d bytes and error = %v, expected none and an error about the signed root", export.Len(), err)
	}
}
