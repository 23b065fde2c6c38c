// Package records serves the com.atproto.repo methods that write and read records.
// Handlers run concurrently; package commit orders the writes of each repository.
package records

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/store"
)

// Limits of reads.
const (
	MaxListLimit     = 100
	defaultListLimit = 50
	// maxPageBytes ends a page of large records early.
	maxPageBytes = 4 << 20
	// maxDescribedCollections bounds the list in describeRepo.
	maxDescribedCollections = 10_000
)

const deleteRecordNSID = "com.atproto.repo.deleteRecord"

type service struct {
	*backend.Backend
	budgets admission
}

// Register adds the package's routes.
func Register(b *backend.Backend) {
	s := service{b, newAdmission()}
	for nsid, handler := range map[string]backend.AccountHandler{
		"com.atproto.repo.createRecord": s.createRecord,
		"com.atproto.repo.putRecord":    s.putRecord,
		deleteRecordNSID:                s.deleteRecord,
		"com.atproto.repo.applyWrites":  s.applyWrites,
	} {
		serveWrite := b.Store.ServeWrite(s.confirmRejection(b.Authenticate(s.budgets.reserveMemory(handler))))
		if nsid == deleteRecordNSID {
			serveWrite = b.DeferConnections(nsid, serveWrite) // The deletes of a purge wait for each other.
		}
		b.Router.FrequentProcedure(nsid, serveWrite)
	}
	b.Router.Query("com.atproto.repo.getRecord", b.Store.ServeRepoRead(b.ProxyIfHostedElsewhere(backend.BufferResponse(clientlimit.InTurn(b.Scheduler, scheduler.Read, s.getRecord)))))
	b.Router.Query("com.atproto.repo.listRecords", b.ScheduleRead(s.listRecords))
	b.Router.Query("com.atproto.repo.describeRepo", b.Store.ServeRepoRead(clientlimit.WithTurns(b.Scheduler, s.describeRepo)))
}

// JoinPath returns the path of a record, or an InvalidRequest error. It admits the path of any imported record;
// repo.BuildCommit checks that of a new one.
func JoinPath(collection, recordKey string) (string, error) {
	path := collection + "/" + recordKey
	if err := ids.ValidateTreeKey(path); err != nil {
		return "", xrpc.InvalidRequest("collection=%.400q and rkey=%.600q do not name a record: %v", collection, recordKey, err)
	}
	return path, nil
}

type recordView struct {
	URI   string        `json:"uri"`
	CID   cid.CID       `json:"cid"`
	Value dagcbor.Value `json:"value"`

	path string
}

func newRecordView(did ids.DID, path string, record contents.Record) recordView {
	return recordView{path: path, URI: "at://" + string(did) + "/" + path, CID: record.CID, Value: record.Value}
}

func (s service) getRecord(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	path, err := JoinPath(query.Get("collection"), query.Get("rkey"))
	if err != nil {
		return err
	}
	return s.ViewReadableRepo(r, query.Get("repo"), func(snapshot pebble.Reader, repo *state.Repo) error {
		record, err := contents.ReadRecord(snapshot, repo.Storage, path)
		if err != nil {
			return err
		}
		if expected := query.Get("cid"); !record.CID.Defined() || expected != "" && expected != record.CID.String() {
			return xrpc.NewError(http.StatusBadRequest, "RecordNotFound", "Could not locate record: at://%s/%s", repo.DID, path)
		}
		if err := s.CheckItemNotTakendown(repo.DID, path, "RecordTakendown"); err != nil {
			return err
		}
		return xrpc.WriteJSON(w, newRecordView(repo.DID, path, record))
	})
}

type recordPage struct {
	Cursor  string       `json:"cursor,omitempty"`
	Records []recordView `json:"records"`
	// Takendown holds the URIs that the page leaves out.
	Takendown []string `json:"takendown,omitempty"`
}

func (s service) listRecords(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := xrpc.ParseLimit(query, defaultListLimit, MaxListLimit)
	if err != nil {
		return err
	}
	collection, cursor, reverse := query.Get("collection"), query.Get("cursor"), query.Get("reverse")
	if err := ids.ValidateTreeKey(collection + "/self"); err != nil {
		return xrpc.InvalidRequest("collection=%.400q: %v", collection, err)
	}
	if err := ids.ValidateTreeKey(collection + "/" + cursor); err != nil && cursor != "" {
		return xrpc.InvalidRequest("cursor=%.600q is not a cursor of listRecords", cursor)
	}
	if reverse != "" && reverse != "true" && reverse != "false" {
		return xrpc.InvalidRequest("reverse=%.40q is neither true nor false", reverse)
	}
	return s.ViewReadableRepo(r, query.Get("repo"), func(snapshot pebble.Reader, repo *state.Repo) error {
		page, err := readPage(snapshot, repo, collection, cursor, limit, reverse == "true")
		if err != nil {
			return err
		}
		details, err := s.Store.ReadDetails(repo.DID)
		if err != nil {
			return err
		}
		page.Records = slices.DeleteFunc(page.Records, func(view recordView) bool {
			isTakendown := details.IsTakendown(view.path)
			if isTakendown {
				page.Takendown = append(page.Takendown, view.URI)
			}
			return isTakendown
		})
		return xrpc.WriteJSON(w, page)
	})
}

// readPage returns the records of collection that follow the record key cursor.
func readPage(snapshot pebble.Reader, repo *state.Repo, collection, cursor string, limit int, ascending bool) (recordPage, error) {
	prefix := repo.Storage.RecordKey(collection + "/")
	bounds := store.PrefixBounds(prefix)
	if cursorKey := repo.Storage.RecordKey(collection + "/" + cursor); ascending {
		bounds.LowerBound = append(cursorKey, 0)
	} else if cursor != "" {
		bounds.UpperBound = cursorKey
	}
	iterator, err := snapshot.NewIter(bounds)
	if err != nil {
		return recordPage{}, err
	}
	defer iterator.Close()
	start, advance := iterator.Last, iterator.Prev
	if ascending {
		start, advance = iterator.First, iterator.Next
	}
	page, byteCount := recordPage{Records: []recordView{}}, 0
	for valid := start(); valid; valid = advance() {
		if len(page.Records) == limit || byteCount >= maxPageBytes {
			return page, nil
		}
		record, err := contents.DecodeRecord(bytes.Clone(iterator.Value()))
		if err != nil {
			return page, err
		}
		page.Cursor = string(iterator.Key()[len(prefix):])
		page.Records = append(page.Records, newRecordView(repo.DID, collection+"/"+page.Cursor, record))
		byteCount += len(record.Value)
	}
	page.Cursor = ""
	return page, iterator.Error()
}

func (s service) describeRepo(w http.ResponseWriter, r *http.Request) error {
	var output struct {
		DID             ids.DID         `json:"did"`
		Handle          string          `json:"handle"`
		Document        json.RawMessage `json:"didDoc"`
		Collections     []string        `json:"collections"`
		HandleIsCorrect bool            `json:"handleIsCorrect"`
	}
	err := s.ViewReadableRepo(r, r.URL.Query().Get("repo"), func(_ pebble.Reader, repo *state.Repo) error {
		output.DID, output.Handle = repo.DID, cmp.Or(repo.Handle, syntax.HandleInvalid.String())
		return nil
	})
	if err != nil {
		return err
	}
	// The document comes first, because its server decides how long that takes, and the collections can have megabytes.
	if output.Document, err = s.FetchDocument(r.Context(), output.DID); err != nil {
		return err
	}
	if err := clientlimit.TakeTurn(r.Context(), scheduler.Read); err != nil {
		return err
	}
	err = s.ViewReadableRepo(r, string(output.DID), func(snapshot pebble.Reader, repo *state.Repo) (err error) {
		output.Collections, err = listCollections(r.Context(), snapshot, repo.Storage)
		return err
	})
	if err != nil {
		return err
	}
	if len(output.Collections) > maxDescribedCollections {
		output.Collections = output.Collections[:maxDescribedCollections]
		w.Header().Set("Mumble-Incomplete", "records")
	}
	var document struct{ AlsoKnownAs []string }
	output.HandleIsCorrect = json.Unmarshal(output.Document, &document) == nil &&
		len(document.AlsoKnownAs) > 0 && strings.EqualFold(document.AlsoKnownAs[0], "at://"+output.Handle)
	return xrpc.WriteJSON(w, output)
}

// listCollections seeks once for each collection, and stops at one more than maxDescribedCollections.
func listCollections(ctx context.Context, snapshot pebble.Reader, storage state.StorageID) ([]string, error) {
	prefix := storage.RecordKey("")
	iterator, err := snapshot.NewIter(store.PrefixBounds(prefix))
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	collections := []string{}
	for iterator.First(); iterator.Valid() && len(collections) <= maxDescribedCollections; {
		if err := clientlimit.TakeTurn(ctx, scheduler.Read); err != nil {
			return nil, err
		}
		collection, _, _ := strings.Cut(string(iterator.Key()[len(prefix):]), "/")
		collections = append(collections, collection)
		iterator.SeekGE(store.PrefixEnd(storage.RecordKey(collection + "/")))
	}
	return collections, iterator.Error()
}
