package directory

import (
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

func parsePathDID(r *http.Request) (plc.DIDHash, error) {
	hash, ok := plc.ParseDIDHash(ids.DID(r.PathValue("did")))
	if !ok {
		return hash, xrpc.InvalidRequest("%.100q is not a did:plc, which has 24 lowercase base32 characters after the prefix", r.PathValue("did"))
	}
	return hash, nil
}

func newNotRegisteredError(hash plc.DIDHash) error {
	return xrpc.NewError(http.StatusNotFound, "DidNotFound", "DID not registered: %s", hash.DID())
}

func formatETag(operation cid.CID) string {
	return strconv.Quote(operation.String())
}

// readHistory returns the newest maxCount entries of the requested DID, oldest first.
func (d *Directory) readHistory(r *http.Request, maxCount int) (entries []plc.Entry, err error) {
	hash, err := parsePathDID(r)
	if err != nil {
		return nil, err
	}
	err = d.readLatest(r.Context(), func(current state) error {
		seq, _, err := current.getIdentity(hash)
		if err != nil {
			return err
		}
		for seq != 0 && len(entries) < maxCount {
			stored, err := current.getEntry(seq)
			if err != nil {
				return err
			}
			if len(entries) == 0 && stored.PreviousSeq != 0 {
				if err := d.waitForWitnesses(r.Context(), seq); err != nil {
					return err
				}
			}
			entry, err := current.getAuditEntry(stored)
			if err != nil {
				return err
			}
			entries, seq = append(entries, entry), stored.PreviousSeq
		}
		return nil
	})
	if err == nil && len(entries) == 0 {
		err = newNotRegisteredError(hash)
	}
	slices.Reverse(entries)
	return entries, err
}

// readLastOperation returns the requested DID's operation in force, and sets the response's ETag.
func (d *Directory) readLastOperation(w http.ResponseWriter, r *http.Request) (ids.DID, *plc.Operation, error) {
	entries, err := d.readHistory(r, 1)
	if err != nil {
		return "", nil, err
	}
	operation, _, err := entries[0].Parse()
	if err != nil {
		return "", nil, err
	}
	w.Header().Set("ETag", formatETag(operation.CID))
	return entries[0].DID, operation, nil
}

func (d *Directory) readData(w http.ResponseWriter, r *http.Request) (ids.DID, plc.Data, error) {
	did, operation, err := d.readLastOperation(w, r)
	if err != nil {
		return "", plc.Data{}, err
	}
	if operation.IsTombstone() {
		return "", plc.Data{}, xrpc.NewError(http.StatusNotFound, "DidDeactivated", "DID not available: %s", did)
	}
	return did, operation.Data, nil
}

func (d *Directory) serveDocument(w http.ResponseWriter, r *http.Request) error {
	did, data, err := d.readData(w, r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/did+ld+json")
	_ = json.NewEncoder(w).Encode(data.FormatDocument(did)) // A failure means that the client has gone.
	return nil
}

func (d *Directory) serveData(w http.ResponseWriter, r *http.Request) error {
	did, data, err := d.readData(w, r)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, struct {
		DID ids.DID `json:"did"`
		plc.Data
	}{did, data})
}

func (d *Directory) serveLastOperation(w http.ResponseWriter, r *http.Request) error {
	_, operation, err := d.readLastOperation(w, r)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, operation)
}

func (d *Directory) serveLog(w http.ResponseWriter, r *http.Request) error {
	entries, err := d.readHistory(r, math.MaxInt)
	if err != nil {
		return err
	}
	var operations []json.RawMessage
	for _, entry := range entries {
		if !*entry.Nullified {
			operations = append(operations, entry.Operation)
		}
	}
	return xrpc.WriteJSON(w, operations)
}

func (d *Directory) serveAuditLog(w http.ResponseWriter, r *http.Request) error {
	entries, err := d.readHistory(r, math.MaxInt)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, entries)
}
