package identity

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	gatewayPathPrefix = "/identity-gateway"
	// A tail keeps maxTailEntries, three seconds of a burst of sign-ups, for readerTimeout after its
	// last read, and otherwise minTailEntries.
	minTailEntries = 256
	maxTailEntries = 32 << 10
	readerTimeout  = 10 * time.Second
)

// logTail holds the newest entries of all slots, as the directory sent them.
type logTail struct {
	mutex    sync.Mutex
	afterSeq int64 // entries holds every merged entry whose sequence number is higher.
	entries  []tailEntry
	readAt   time.Time
}

type tailEntry struct {
	seq        int64
	slot       int
	line       []byte
	checkpoint *plc.Checkpoint // Set if a page ended here. It is the zero value if the page was not signed.
}

// extend adds the new entries of a page that has been merged.
func (t *logTail) extend(page logPage) {
	if len(page.entries) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	capacity := minTailEntries
	if time.Since(t.readAt) < readerTimeout {
		capacity = maxTailEntries
	}
	usable := page.entries[max(0, len(page.entries)-capacity):]
	if page.isFiltered {
		usable = usable[len(usable)-1:]
	}
	if len(t.entries) == 0 || t.entries[len(t.entries)-1].seq < usable[0].Seq {
		t.entries, t.afterSeq = nil, usable[0].Seq-1
	}
	for _, entry := range usable {
		if len(t.entries) == 0 || entry.Seq > t.entries[len(t.entries)-1].seq {
			t.entries = append(t.entries, tailEntry{entry.Seq, entry.DID.Slot(), bytes.Clone(entry.line), nil})
		}
	}
	t.entries[len(t.entries)-1].checkpoint = new(page.checkpoint)
	if excess := len(t.entries) - capacity; excess > 0 {
		t.entries, t.afterSeq = t.entries[excess:], t.entries[excess-1].seq
	}
}

// hasReaders reports whether another replica has used this one as its gateway recently.
func (t *logTail) hasReaders() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.readAt) < readerTimeout
}

// read returns a page, or false if the tail does not reach back to request.After or has no checkpoint within request.Count.
func (t *logTail) read(request plc.ExportRequest) (page plc.ExportPage, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readAt = time.Now(); request.After < t.afterSeq {
		return page, false
	}
	start, _ := slices.BinarySearchFunc(t.entries, request.After+1, func(entry tailEntry, seq int64) int {
		return cmp.Compare(entry.seq, seq)
	})
	if len(t.entries) == 0 {
		return page, true
	}
	last := t.findLastIndex(start, request)
	if last < 0 {
		return page, false
	}
	for index := start; index <= last; index++ {
		if entry := t.entries[index]; index == start || index == last || request.Slots == nil || request.Slots.Contains(entry.slot) {
			page.Lines = append(page.Lines, entry.line)
		} else if request.Signed {
			page.OmittedLeaves = append(page.OmittedLeaves, plc.NewLeaf(entry.slot, entry.line))
		}
	}
	page.HeadSeq, page.Checkpoint = t.entries[len(t.entries)-1].seq, *t.entries[last].checkpoint
	return page, true
}

// findLastIndex returns where the longest page from start ends that has a checkpoint, or -1. It requires mutex.
func (t *logTail) findLastIndex(start int, request plc.ExportRequest) int {
	if start == len(t.entries) {
		return start - 1
	}
	last := -1
	for index, lineCount := start, 0; index < len(t.entries) && lineCount < request.Count; index++ {
		entry := t.entries[index]
		if entry.checkpoint != nil {
			last = index
		}
		if index == start || request.Slots == nil || request.Slots.Contains(entry.slot) {
			lineCount++
		}
	}
	return last
}

// ServeGateway lets the replicas that name this node as their GatewayURL share
// this replica's reads of the directory. Each request waits for a barrier of
// this replica, so it is as fresh as a read of the directory, and the caller
// still validates every entry. This replica must have no GatewayURL itself.
func (m *Replica) ServeGateway(router *xrpc.Router) {
	router.HandleFunc("GET "+gatewayPathPrefix+"/export", func(w http.ResponseWriter, r *http.Request) error {
		return plc.ServeExport(w, r, m.readGatewayPage)
	})
}

func (m *Replica) readGatewayPage(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
	if err := m.Ready(); err != nil {
		return plc.ExportPage{}, xrpc.Unavailable("%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	isLinearizable, err := m.StartBarrier().waitForRead(ctx)
	if err != nil {
		return plc.ExportPage{}, xrpc.Unavailable("%v", err)
	}
	page, ok := m.tail.read(request)
	if !ok {
		return page, xrpc.NewError(http.StatusGone, "OutdatedCursor", "after=%d precedes the gateway's entries; read the directory", request.After)
	}
	page.Linearizable = isLinearizable
	return page, nil
}
