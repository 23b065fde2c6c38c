package server

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const (
	maxSubmissionBytes = 16 << 10
	// maxUnfilteredEntries keeps a barrier cheap. A mirror that is behind repeats it until one succeeds, and signing
	// full pages for many mirrors would take longer than their timeouts.
	maxUnfilteredEntries = 4
	maxFilteredEntries   = 2000
)

// Directory serves the genesis operation of every account, followed by the operations that were submitted to it.
type Directory struct {
	passive
	node          *daemon.Node
	data          *dataset.Dataset
	redirectCount atomic.Int64

	mutex   sync.Mutex
	updates []plc.Entry // Only appended to.
}

// OpenDirectory registers the routes of the directory. The DID table of data must be complete.
func OpenDirectory(node *daemon.Node, data *dataset.Dataset) *Directory {
	directory := &Directory{node: node, data: data}
	node.Router.HandleFunc("GET /export", directory.serveExport)
	node.Router.HandleFunc("POST /{did}", directory.serveSubmission)
	return directory
}

// serveExport redirects the pages of a catch-up to the hosts, because signing all operations again is too slow for
// one machine. Those pages end before the last genesis operation, so no barrier ends with one.
func (d *Directory) serveExport(w http.ResponseWriter, r *http.Request) error {
	request, err := plc.ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	d.mutex.Lock()
	updates := d.updates
	d.mutex.Unlock()
	indexes := selectEntries(d.data, d.data.Accounts+len(updates), request)
	if len(indexes) > maxUnfilteredEntries && indexes[len(indexes)-1] < d.data.Accounts-1 {
		hostURL := d.data.HostURLs[d.redirectCount.Add(1)%int64(len(d.data.HostURLs))]
		http.Redirect(w, r, hostURL+r.URL.RequestURI(), http.StatusTemporaryRedirect)
		return nil
	}
	return writeExportPage(w, r, d.data, updates, indexes)
}

// selectEntries returns the indexes of a page's entries in a log of headSeq entries. The slot filter spares the first
// and the last, and every update.
func selectEntries(data *dataset.Dataset, headSeq int, request plc.ExportRequest) (indexes []int) {
	count := min(request.Count, maxFilteredEntries)
	if request.Slots == nil {
		count = min(count, maxUnfilteredEntries)
	}
	for index := int(min(request.After, int64(headSeq))); index < headSeq && len(indexes) < count; index++ {
		isOptional := request.Slots != nil && len(indexes) > 0 && index < data.Accounts && index < headSeq-1
		if !isOptional || request.Slots.Contains(data.GetSlot(dataset.Account(index))) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// writeExportPage writes entries of the log that consists of the genesis operations and then updates.
func writeExportPage(w http.ResponseWriter, r *http.Request, data *dataset.Dataset, updates []plc.Entry, indexes []int) error {
	page := plc.ExportPage{Linearizable: true, HeadSeq: int64(data.Accounts + len(updates)), Lines: make([][]byte, len(indexes))}
	err := dataset.ForEachIndex(len(indexes), func(line int) (err error) {
		if r.Context().Err() != nil {
			return r.Context().Err()
		}
		var entry plc.Entry
		if index := indexes[line]; index >= data.Accounts {
			entry = updates[index-data.Accounts]
		} else if entry, err = data.BuildGenesisEntry(dataset.Account(index)); err != nil {
			return err
		}
		page.Lines[line], err = json.Marshal(entry)
		return err
	})
	if err == nil {
		page.Write(w, r)
	}
	return err
}

// serveSubmission appends an operation that validly extends an account's history. It finds the account by the handle.
func (d *Directory) serveSubmission(w http.ResponseWriter, r *http.Request) error {
	var operation plc.Operation
	if err := xrpc.ReadJSON(r, maxSubmissionBytes, &operation); err != nil {
		return err
	}
	did := ids.DID(r.PathValue("did"))
	account, found := d.data.ParseHandle(operation.Data.Handle())
	if !found || d.data.GetDID(account) != did {
		return xrpc.InvalidRequest("handle %.100q is not that of %.100q in the dataset", operation.Data.Handle(), did)
	}
	genesis, err := d.data.BuildGenesisEntry(account)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, err := dataset.NewEntry(int64(d.data.Accounts+len(d.updates)+1), did, &operation, d.node.Now())
	if err != nil {
		return err
	}
	w.Header().Set("ETag", strconv.Quote(entry.CID)) // With status 200, it tells the client that the log has the operation.
	earlier := slices.DeleteFunc(slices.Clone(d.updates), func(update plc.Entry) bool { return update.DID != did })
	if len(earlier) > 0 && earlier[len(earlier)-1].CID == entry.CID {
		return nil // A client repeats a submission whose response was lost.
	}
	if _, err := plc.ValidateLog(did, slices.Concat([]plc.Entry{genesis}, earlier, []plc.Entry{entry})); err != nil {
		return xrpc.InvalidRequest("%v", err)
	}
	d.updates = append(d.updates, entry)
	return nil
}
