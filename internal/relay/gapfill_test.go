package relay

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/reposync"
)

// copyTestExport passes one gap through the queue, and stores an export of 64 KiB for it.
func copyTestExport(t *testing.T, r *Relay, did ids.DID, isBackfill bool) {
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", hostapi.SectionsContentType)
		var header hostapi.SectionHeader
		header.DID, header.Rev = did, 1
		output := hostapi.NewSectionWriter(w)
		_ = output.BeginSection(header)
		_, _ = output.Write(make([]byte, 64<<10))
		_, _ = output.EndSection(), output.Flush()
	}))
	defer host.Close()
	queue, head := r.storage.gaps, reposync.Head{Rev: 1, Commit: cid.SumCBOR(nil), Host: reposync.NewHostID(host.URL)}
	queue.addGap(did, gap{head: head, needsExport: true, isBackfill: isBackfill})
	queue.deferBackfills(queue.selectBatch(head.Host))
	batch := queue.selectBatch(head.Host)
	queue.deferBackfills(batch)
	if err := r.copyExports(t.Context(), hostapi.NewClient(netclient.NewUnguarded().HTTP(), host.URL), batch, nil); err != nil {
		t.Fatal(err)
	}
}

func TestBackfillExportsEvictNoOtherRecoveryData(t *testing.T) {
	r := &Relay{node: &daemon.Node{FS: vfs.NewMem(), DataDir: "/data", Logger: slog.New(slog.DiscardHandler), Now: time.Now}}
	reopenStorage := func() {
		var err error
		if r.storage, err = openStorage(r.node, Config{Retention: Retention{Bytes: 2 << 20}}); err != nil {
			t.Fatal(err)
		}
	}
	reopenStorage()
	copyTestExport(t, r, testDID, false)
	for index := range 32 {
		copyTestExport(t, r, ids.DID("did:web:a"+strconv.Itoa(index)+".test"), true)
	}
	if err := r.storage.close(); err != nil {
		t.Fatal(err)
	}
	reopenStorage()
	defer r.storage.close()
	for did, isExpected := range map[ids.DID]bool{testDID: true, "did:web:a0.test": false, "did:web:a31.test": true} {
		export, _, err := r.storage.recovery.findData(hostapi.RecoveryRange{DID: did})
		if err == nil {
			err = r.storage.recovery.writeSection(hostapi.NewSectionWriter(io.Discard), hostapi.SectionHeader{}, export.Seqs)
		}
		if isRetained := export.Seqs != nil; err != nil || isRetained != isExpected {
			t.Errorf("the export of %s: retained = %t and error = %v, expected retained = %t", did, isRetained, err, isExpected)
		}
	}
}
