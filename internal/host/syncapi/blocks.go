package syncapi

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

func (s service) getBlocks(w http.ResponseWriter, r *http.Request) error {
	texts := r.URL.Query()["cids"]
	if len(texts) == 0 || len(texts) > MaxBlocksPerRequest {
		return xrpc.InvalidRequest("cids has %d items, expected from 1 to %d", len(texts), MaxBlocksPerRequest)
	}
	missing := make(map[cid.CID]bool)
	for _, text := range texts {
		id, err := cid.Parse(text)
		if err != nil {
			return xrpc.InvalidRequest("cids: %v", err)
		}
		missing[id] = true
	}
	return s.viewContents(r, func(snapshot pebble.Reader, reader *contents.Reader, head state.Head) error {
		archive, err := s.collectBlocks(r, snapshot, reader, head, missing)
		if err != nil {
			return err
		}
		return s.writeArchive(w, archive)
	})
}

// maxBlocksResponseBytes bounds the memory of one getBlocks request.
const maxBlocksResponseBytes = 8 << 20

// collectBlocks walks the repository until it has found the missing blocks, because no index has their CIDs.
// It runs in the scheduler's lowest class.
func (s service) collectBlocks(r *http.Request, snapshot pebble.Reader, reader *contents.Reader, head state.Head, missing map[cid.CID]bool) ([]byte, error) {
	client, recordCount := ratelimit.GetClientKey(r), 0
	ticket, err := s.Scheduler.Acquire(r.Context(), scheduler.Key{Class: scheduler.Repair, Tenant: client})
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	archive, errComplete := car.AppendHeader(nil, head.Commit), errors.New("every block has been found")
	collect := func(id cid.CID, block []byte) error {
		if missing[id] {
			archive = car.AppendBlock(archive, id, block)
			delete(missing, id)
		}
		if len(archive) > maxBlocksResponseBytes {
			return xrpc.InvalidRequest("the requested blocks exceed %d bytes; request fewer", maxBlocksResponseBytes)
		}
		if len(missing) == 0 {
			return errComplete
		}
		return ticket.Yield(r.Context())
	}
	err = collect(head.Commit, head.Block)
	if err == nil {
		err = reader.Walk(head, mst.Visitor{Node: collect, Entry: func(path string, id cid.CID) error {
			const chargedRecordCount = 1000
			if recordCount++; recordCount%chargedRecordCount == 0 {
				if err := s.searchedRecords.Take(client, chargedRecordCount); err != nil {
					return err
				}
			}
			if !missing[id] {
				return nil
			}
			record, err := contents.ReadRecord(snapshot, head.Storage, path)
			if err != nil {
				return err
			}
			return collect(id, record.Value)
		}})
	}
	switch err {
	case errComplete:
		return archive, nil
	case nil:
		return nil, xrpc.NewError(http.StatusBadRequest, "BlockNotFound", "the repository has none of the blocks %v", slices.Collect(maps.Keys(missing)))
	}
	return nil, err
}
