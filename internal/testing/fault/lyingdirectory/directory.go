// Package lyingdirectory is a test tool in front of a directory. On request it exports invalid operations, exports
// an old state, or conceals every further change of one identity. It renumbers the log, and so exports it
// without checkpoints, as a standard directory does. A Directory is safe for concurrent use.
package lyingdirectory

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// seqScale multiplies the real sequence numbers, which leaves room for invented entries between them.
const seqScale = 1000

// Directory forwards every request to the real directory, except as it was told to lie.
type Directory struct {
	http.Handler
	client   plc.Client
	upstream http.Handler

	mutex     sync.Mutex // Protects the fields below.
	invented  []plc.Entry
	maxSeq    int64 // Later entries are not exported.
	concealed map[ids.DID]bool
	frozen    map[string]*httptest.ResponseRecorder // By path.
	lieCount  int
}

// New returns a truthful Directory. client and upstream both reach the real one.
func New(client plc.Client, upstream http.Handler) *Directory {
	d := &Directory{
		client: client, upstream: upstream, maxSeq: math.MaxInt64,
		concealed: map[ids.DID]bool{}, frozen: map[string]*httptest.ResponseRecorder{},
	}
	mux := http.NewServeMux()
	for pattern, serve := range map[string]xrpc.HandlerFunc{"GET /export": d.serveExport, "GET /export/updates": d.serveUpdates} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := serve(w, r); err != nil {
				xrpc.WriteError(w, err)
			}
		})
	}
	mux.HandleFunc("/", d.serveResource)
	d.Handler = mux
	return d
}

// CountLies returns the number of responses so far that differed from the truth.
func (d *Directory) CountLies() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lieCount
}

// InventOperation appends to the export an operation that replaces an identity's keys, signed by an unauthorized key.
func (d *Directory) InventOperation(ctx context.Context, did ids.DID) error {
	key := signing.DerivePrivateKey(signing.K256, []byte("lying directory"))
	last, err := d.client.FetchLastOperation(ctx, did)
	if err != nil {
		return err
	}
	operation, err := plc.NewUpdate(last.CID, last.Data.WithSigningKey(key.Public()).WithRotationKeys(key.Public()), key)
	if err != nil {
		return err
	}
	encoded, err := operation.MarshalJSON()
	if err != nil {
		return err
	}
	headSeq, err := d.client.FetchHeadSeq(ctx)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.invented = append(d.invented, plc.Entry{
		Type: plc.SequencedEntryType, Seq: headSeq*seqScale + 1 + int64(len(d.invented))%(seqScale-1), DID: did,
		Operation: encoded, CID: operation.CID.String(), CreatedAt: time.Now().UTC().Format(plc.TimeLayout),
	})
	return nil
}

// RollBack exports only the first half of the log, as after a restore from an old backup, until restore is called.
func (d *Directory) RollBack(ctx context.Context) (restore func(), err error) {
	headSeq, err := d.client.FetchHeadSeq(ctx)
	if err != nil {
		return nil, err
	}
	setMaxSeq := func(seq int64) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.maxSeq = seq
	}
	setMaxSeq(headSeq / 2 * seqScale)
	return func() { setMaxSeq(math.MaxInt64) }, nil
}

// Conceal freezes the responses about an identity, and omits it from the list of updates.
func (d *Directory) Conceal(ctx context.Context, did ids.DID) {
	frozen := map[string]*httptest.ResponseRecorder{}
	for _, suffix := range []string{"", "/data", "/log", "/log/last", "/log/audit"} {
		path := "/" + string(did) + suffix
		frozen[path] = httptest.NewRecorder()
		d.upstream.ServeHTTP(frozen[path], httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.Copy(d.frozen, frozen)
	d.concealed[did] = true
}

func (d *Directory) serveResource(w http.ResponseWriter, r *http.Request) {
	d.mutex.Lock()
	response := d.frozen[r.URL.Path]
	d.mutex.Unlock()
	if response == nil || r.Method != http.MethodGet {
		d.upstream.ServeHTTP(w, r)
		return
	}
	w.Header().Set("Content-Type", response.Header().Get("Content-Type"))
	w.WriteHeader(response.Code)
	_, _ = w.Write(response.Body.Bytes()) // A failure means that the client has gone.
}

func (d *Directory) serveUpdates(w http.ResponseWriter, r *http.Request) error {
	after, err := xrpc.ParseInteger("after", r.URL.Query().Get("after"), 0, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	page, err := d.client.ListUpdatedDIDs(r.Context(), after/seqScale)
	if err != nil {
		return xrpc.Unavailable("%v", err)
	}
	page.Seq *= seqScale
	d.mutex.Lock()
	page.DIDs = slices.DeleteFunc(page.DIDs, func(did ids.DID) bool { return d.concealed[did] })
	d.mutex.Unlock()
	return xrpc.WriteJSON(w, page)
}

func (d *Directory) serveExport(w http.ResponseWriter, r *http.Request) error {
	request, err := plc.ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	page, err := d.client.Export(r.Context(), plc.ExportRequest{After: request.After / seqScale, Count: min(request.Count, plc.MaxExportCount)})
	if err != nil {
		return xrpc.Unavailable("%v", err)
	}
	entries := make([]plc.Entry, len(page.Lines))
	for index, line := range page.Lines {
		if err := json.Unmarshal(line, &entries[index]); err != nil {
			return err
		}
		entries[index].Seq *= seqScale
	}
	entries, page.HeadSeq = d.falsify(entries, request.After, page.HeadSeq*seqScale)
	page.Lines = nil
	for _, entry := range entries[:min(len(entries), request.Count)] {
		line, err := json.Marshal(entry)
		if err != nil {
			return err
		}
		page.Lines = append(page.Lines, line)
	}
	page.Write(w, r)
	return nil
}

// falsify adds the invented entries that belong in a page, and removes those that a rollback hides.
func (d *Directory) falsify(entries []plc.Entry, after, headSeq int64) (_ []plc.Entry, reportedHeadSeq int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	realCount, lastSeq := len(entries), after/seqScale*seqScale
	if realCount > 0 {
		lastSeq = entries[realCount-1].Seq
	}
	reportedHeadSeq = headSeq
	for _, entry := range d.invented {
		if entry.Seq > after && entry.Seq < lastSeq+seqScale {
			entries = append(entries, entry)
		}
		if entry.Seq < headSeq+seqScale {
			reportedHeadSeq = max(reportedHeadSeq, entry.Seq)
		}
	}
	if len(entries) > realCount || d.maxSeq < headSeq {
		d.lieCount++
	}
	slices.SortFunc(entries, func(a, b plc.Entry) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.DeleteFunc(entries, func(entry plc.Entry) bool { return entry.Seq > d.maxSeq }), min(reportedHeadSeq, d.maxSeq)
}
