package directory

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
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

// visitHistory calls visit with the entries of the requested DID, newest first, until it returns false.
func (d *Directory) visitHistory(r *http.Request, visit func(seq int64, entry plc.Entry) bool) error {
	hash, err := parsePathDID(r)
	if err != nil {
		return err
	}
	return d.readLatest(r.Context(), func(current state) error {
		lastSeq, _, err := current.getIdentity(hash)
		if err == nil && lastSeq == 0 {
			err = newNotRegisteredError(hash)
		}
		if err != nil {
			return err
		}
		for seq, count := lastSeq, 0; seq != 0 && r.Context().Err() == nil; count++ {
			if count >= maxUnscheduledEntries {
				if err := clientlimit.TakeTurn(r.Context(), scheduler.Read); err != nil {
					return err
				}
			}
			stored, err := current.getEntry(seq)
			if err != nil {
				return err
			}
			if seq == lastSeq && stored.PreviousSeq != 0 {
				if err := d.waitForWitnesses(r.Context(), seq); err != nil {
					return err
				}
			}
			entry, err := current.getAuditEntry(stored)
			if err != nil || !visit(seq, entry) {
				return err
			}
			seq = stored.PreviousSeq
		}
		return r.Context().Err()
	})
}

// readLastOperation returns the requested DID's operation in force, and sets the response's ETag.
func (d *Directory) readLastOperation(w http.ResponseWriter, r *http.Request) (ids.DID, *plc.Operation, error) {
	var last plc.Entry
	err := d.visitHistory(r, func(_ int64, entry plc.Entry) bool {
		last = entry
		return false
	})
	if err != nil {
		return "", nil, err
	}
	operation, _, err := last.Parse()
	if err != nil {
		return "", nil, err
	}
	w.Header().Set("ETag", formatETag(operation.CID))
	return last.DID, operation, nil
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
	return d.streamHistory(w, r, false, func(entry plc.Entry) any { return entry.Operation })
}

func (d *Directory) serveAuditLog(w http.ResponseWriter, r *http.Request) error {
	return d.streamHistory(w, r, true, func(entry plc.Entry) any { return entry })
}

// streamHistory sends a JSON array with an element for each entry of the requested DID, oldest first. While the client
// reads, it holds one entry and no snapshot. Entries are immutable, except that a later operation can nullify one.
func (d *Directory) streamHistory(w http.ResponseWriter, r *http.Request, includesNullified bool, getElement func(plc.Entry) any) error {
	type entryReference struct {
		seq         int64
		isNullified bool
	}
	var references []entryReference
	err := d.visitHistory(r, func(seq int64, entry plc.Entry) bool {
		if includesNullified || !*entry.Nullified {
			references = append(references, entryReference{seq, *entry.Nullified})
		}
		return true
	})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	separator := byte('[')
	for _, reference := range slices.Backward(references) {
		if len(references) > maxUnscheduledEntries && clientlimit.TakeTurn(r.Context(), scheduler.Read) != nil {
			xrpc.AbortResponse()
		}
		var element []byte
		err := d.readLocal(func(current state) error {
			stored, err := current.getEntry(reference.seq)
			if err != nil {
				return err
			}
			entry, err := current.getAuditEntry(stored)
			if entry.Nullified = &reference.isNullified; err == nil {
				element, err = json.Marshal(getElement(entry))
			}
			return err
		})
		if err == nil {
			_, err = w.Write(append([]byte{separator}, element...))
		}
		if separator = ','; err != nil {
			xrpc.AbortResponse()
		}
	}
	_, _ = w.Write([]byte{']'}) // A failure means that the client has gone.
	return nil
}
