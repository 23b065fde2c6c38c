package identity

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"mumble.social/mumble/internal/plc"
	"mumble.social/mumble/internal/xrpc"
)

const (
	gatewayPathPrefix = "/identity-gateway"
	maxTailEntries    = 4096
)

// logTail holds the newest entries of all slots, as the directory sent them.
type logTail struct {
	mutex    sync.Mutex
	afterSeq int64 // entries holds every merged entry whose sequence number is higher.
	entries  []tailEntry
}

type tailEntry struct {
	seq  int64
	line []byte
}

// extend adds the new entries of a page that has been merged.
func (t *logTail) extend(page logPage) {
	if len(page.entries) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usable := page.entries[max(0, len(page.entries)-maxTailEntries):]
	if page.isFiltered {
		usable = usable[len(usable)-1:]
	}
	if len(t.entries) == 0 || t.entries[len(t.entries)-1].seq < usable[0].Seq {
		t.entries, t.afterSeq = nil, usable[0].Seq-1
	}
	for _, entry := range usable {
		if len(t.entries) == 0 || entry.Seq > t.entries[len(t.entries)-1].seq {
			t.entries = append(t.entries, tailEntry{entry.Seq, bytes.Clone(entry.line)})
		}
	}
	if excess := len(t.entries) - maxTailEntries; excess > 0 {
		t.entries, t.afterSeq = t.entries[excess:], t.entries[excess-1].seq
	}
}

// read returns a page, or false if the tail does not reach back to request.After.
func (t *logTail) read(request plc.ExportRequest) (page plc.ExportPage, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if request.After < t.afterSeq {
		return page, false
	}
	start, _ := slices.BinarySearchFunc(t.entries, request.After+1, func(entry tailEntry, seq int64) int {
		return cmp.Compare(entry.seq, seq)
	})
	for _, entry := range t.entries[start:min(len(t.entries), start+request.Count)] {
		page.Lines = append(page.Lines, entry.line)
	}
	if len(t.entries) > 0 {
		page.HeadSeq = t.entries[len(t.entries)-1].seq
	}
	return page, true
}

// ServeGateway lets the mirrors that name this node as their GatewayURL share
// this mirror's reads of the directory. Each request waits for a barrier of
// this mirror, so it is as fresh as a read of the directory, and the caller
// still validates every entry. This mirror must have no GatewayURL itself.
func (m *Mirror) ServeGateway(router *xrpc.Router) {
	router.HandleFunc("GET "+gatewayPathPrefix+"/export", m.serveGatewayExport)
}

func (m *Mirror) serveGatewayExport(w http.ResponseWriter, r *http.Request) error {
	request, err := plc.ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	if err := m.Ready(); err != nil {
		return xrpc.Unavailable("%v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), maxBarrierTimeout)
	defer cancel()
	isLinearizable, err := m.StartBarrier().waitForRead(ctx)
	if err != nil {
		return xrpc.Unavailable("%v", err)
	}
	page, ok := m.tail.read(request)
	if !ok {
		return xrpc.NewError(http.StatusGone, "OutdatedCursor", "after=%d precedes the gateway's entries; read the directory", request.After)
	}
	page.Linearizable = isLinearizable
	page.Write(w)
	return nil
}
