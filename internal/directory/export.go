package directory

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/store"
)

const (
	// maxUnreservedPageBytes is about the memory of a connection.
	maxUnreservedPageBytes = 32 << 10
	// A read of up to maxUnscheduledEntries takes no turn, so barriers pay nothing. One that starts over minReplayEntries
	// before the head is bulk work.
	maxUnscheduledEntries, minReplayEntries = 16, 10_000
)

func (d *Directory) serveExport(w http.ResponseWriter, r *http.Request) error {
	if after := r.URL.Query().Get("after"); (after == "" || strings.Trim(after, "0123456789") != "") && !plc.IsChannelRequest(r) {
		return d.exportByTime(w, r)
	}
	if !plc.IsChannelRequest(r) {
		return plc.ServeExport(w, r, d.readExport)
	}
	// A channel writes to its own connection, which nothing else accounts for. After an error, its client uses HTTP.
	client, reservedBytes := ratelimit.GetClientKey(r), int64(0)
	defer func() { d.channelMemory.Release(client, reservedBytes) }()
	return plc.ServeExport(w, r, func(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
		if reservedBytes > 0 {
			d.channelMemory.Release(client, reservedBytes)
			reservedBytes = 0
		}
		page, err := d.readExport(ctx, request)
		clientlimit.ReleaseTurn(ctx)
		var sizeBytes int64
		for _, line := range page.Lines {
			sizeBytes += int64(len(line))
		}
		if sizeBytes > maxUnreservedPageBytes {
			if !d.channelMemory.TryAcquire(client, sizeBytes) {
				return plc.ExportPage{}, xrpc.Unavailable("the export channels of this client hold its share of --buffer-bytes")
			}
			reservedBytes = sizeBytes
		}
		return page, err
	})
}

func (d *Directory) readExport(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
	if request.Signed || request.AcceptsVote {
		if err := d.waitUntilCurrent(ctx, maxReplicaRecoveryWait); err != nil {
			return plc.ExportPage{}, err
		}
	}
	if request.AcceptsVote && d.CountMembers() > 1 {
		return d.readVote(ctx, request)
	}
	if err := d.waitUntilLatest(ctx); err != nil {
		return plc.ExportPage{}, err
	}
	local, err := d.readLocalPage(ctx, request)
	return local.page, err
}

// localPage is a page and the witnesses' state, from one state of this member.
type localPage struct {
	request   plc.ExportRequest
	page      plc.ExportPage
	witnessed witnessState
	applied   <-chan struct{} // That of the machine before the read.
}

// readLocalPage answers from memory while nothing has been applied since an equal request, as most barriers find.
// It returns with a turn if the page can be long.
func (d *Directory) readLocalPage(ctx context.Context, request plc.ExportRequest) (localPage, error) {
	isApplying := d.machine.isApplying.Load()
	local := localPage{request: request, applied: d.machine.getAppliedChannel()}
	if cached := d.lastPage.Load(); !isApplying && cached != nil && cached.applied == local.applied && cached.request == request {
		return *cached, nil
	}
	err := d.readLocal(func(current state) (err error) {
		if local.witnessed, err = current.getWitnessState(); err == nil {
			local.page, err = d.readExportPage(ctx, current, request)
		}
		return err
	})
	if err == nil && len(local.page.Lines) <= 1 {
		d.lastPage.Store(new(local))
	}
	return local, err
}

func (d *Directory) readExportPage(ctx context.Context, current state, request plc.ExportRequest) (plc.ExportPage, error) {
	head, err := current.getHead()
	if remainingCount := head.Seq - request.After; err == nil && remainingCount > maxUnscheduledEntries {
		err = clientlimit.TakeTurn(ctx, scheduler.SelectStreamClass(remainingCount > minReplayEntries, scheduler.Delivery))
	}
	if err == nil && request.Signed {
		_, request.Signed, err = store.Get(current.reader, keySeedKey)
	}
	if err != nil {
		return plc.ExportPage{}, err
	}
	page, lastSeq, err := current.readPage(request, head)
	page.Linearizable, page.HeadSeq = true, head.Seq
	if err == nil && request.Signed {
		page.Checkpoint, err = d.signCheckpoint(current, min(lastSeq, head.Seq), tlog.Hash{})
	}
	return page, err
}

// serveExportByTime serves the legacy format, whose cursor is a timestamp. It runs on the leader.
func (d *Directory) serveExportByTime(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	var after time.Time
	if text := query.Get("after"); text != "" {
		var err error
		if after, err = time.Parse(time.RFC3339, text); err != nil {
			return xrpc.InvalidRequest("after is %.100q, expected a sequence number or a timestamp", text)
		}
	}
	request, err := plc.ParseExportRequest(url.Values{"count": query["count"]})
	if err != nil {
		return err
	}
	closedMs, err := d.closeMillisecond(r.Context())
	if err != nil {
		return err
	}
	if err := clientlimit.TakeTurn(r.Context(), scheduler.Bulk); err != nil {
		return err
	}
	var page plc.ExportPage
	err = d.readLocal(func(current state) (err error) {
		page.Lines, err = current.readPageByTime(after.UnixMilli(), closedMs, request.Count)
		return err
	})
	if err == nil {
		page.Write(w, r)
	}
	return err
}

// readPageByTime returns whole milliseconds in (afterMs, closedMs], because the next page's cursor would skip the rest of
// one. The page exceeds count only if its first millisecond does.
func (s state) readPageByTime(afterMs, closedMs int64, count int) ([][]byte, error) {
	head, err := s.getHead()
	if err != nil {
		return nil, err
	}
	firstSeq, err := s.findFirstEntryAfter(afterMs, head)
	if err != nil {
		return nil, err
	}
	var lines [][]byte
	var millisecondStart int // Index of the first line with the current timestamp.
	for seq, previousMs := firstSeq, afterMs; seq <= head.Seq; seq++ {
		stored, err := s.getEntry(seq)
		if err != nil {
			return nil, err
		}
		if stored.CreatedAtMs != previousMs {
			millisecondStart, previousMs = len(lines), stored.CreatedAtMs
		}
		if stored.CreatedAtMs > closedMs || len(lines) >= count && millisecondStart > 0 {
			return lines[:millisecondStart], nil
		}
		if len(lines) == plc.MaxSlotExportCount { // Only an earlier release whose clock was behind can have written so many.
			break
		}
		entry, err := s.getAuditEntry(stored)
		if err != nil {
			return nil, err
		}
		line, err := json.Marshal(entry)
		if err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

// findFirstEntryAfter returns head.Seq+1 if no entry is later than afterMs.
func (s state) findFirstEntryAfter(afterMs int64, head logHead) (int64, error) {
	low, high := int64(1), head.Seq+1
	for low < high {
		middle, err := s.getEntry(low + (high-low)/2)
		if err != nil {
			return 0, err
		}
		if middle.CreatedAtMs > afterMs {
			high = middle.seq
		} else {
			low = middle.seq + 1
		}
	}
	return low, nil
}

// serveUpdates serves a plc.UpdatePage. A cursor beyond the log is moved back to its end.
func (d *Directory) serveUpdates(w http.ResponseWriter, r *http.Request) error {
	afterSeq, err := xrpc.ParseInteger("after", r.URL.Query().Get("after"), 0, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	page := plc.UpdatePage{DIDs: []ids.DID{}}
	err = d.readLatest(r.Context(), func(current state) error {
		head, err := current.getHead()
		if err != nil {
			return err
		}
		if page.Seq = head.Seq; head.Seq-afterSeq > maxUnscheduledEntries {
			if err := clientlimit.TakeTurn(r.Context(), scheduler.Delivery); err != nil {
				return err
			}
		}
		err = store.Scan(current.reader, makeBoundsAfter(prefixUpdate, afterSeq), func(key, value []byte) error {
			var hash plc.DIDHash
			copy(hash[:], value)
			if page.DIDs = append(page.DIDs, hash.DID()); len(page.DIDs) == plc.MaxExportCount {
				page.Seq = int64(binary.BigEndian.Uint64(key[1:]))
				return store.ErrStopScan
			}
			return nil
		})
		if err == nil {
			page.AfterDigest, err = current.digestEntry(afterSeq, head)
		}
		if err == nil {
			page.Digest, err = current.digestEntry(page.Seq, head)
		}
		return err
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, page)
}

// digestEntry returns "" if the log has no entry at seq.
func (s state) digestEntry(seq int64, head logHead) (string, error) {
	if seq == 0 || seq > head.Seq {
		return "", nil
	}
	entry, err := s.getEntry(seq)
	return fmt.Sprintf("%.12x", sha256.Sum256(entry.line)), err
}
