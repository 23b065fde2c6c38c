package directory

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/storage/replication"
)

// waitForFormerHost returns after plc.MoveDelay if the committed operation may have revoked the identity's host.
func (d *Directory) waitForFormerHost(ctx context.Context, hash plc.DIDHash, operation *plc.Operation) error {
	if !operation.Prev.Defined() || (state{d.Reader()}).keepsHost(hash, operation) {
		return nil
	}
	select {
	case <-time.After(plc.MoveDelay):
		return nil
	case <-ctx.Done():
		return replication.ErrOutcomeUnknown
	}
}

// keepsHost reports whether operation is known to be the identity's last, and to name the same host as the entry before
// it, which it may have nullified. It must also keep the signing key, unless it is the host's own rotation: that host has stopped
// its writes already, signs with the lowest rotation key, and keeps those keys.
func (s state) keepsHost(hash plc.DIDHash, operation *plc.Operation) bool {
	seq, _, err := s.getIdentity(hash)
	if err != nil {
		return false
	}
	last, previousSeq, err := s.getOperation(seq)
	if err != nil || last.CID != operation.CID {
		return false
	}
	previous, _, err := s.getOperation(previousSeq)
	if err != nil || previous.Data.Host() != operation.Data.Host() {
		return false
	}
	keys := operation.Data.RotationKeys
	return previous.Data.SigningKey() == operation.Data.SigningKey() ||
		!operation.Data.HasInterimMarker() && len(keys) > 0 && slices.Equal(keys, previous.Data.RotationKeys) && operation.FindSigner(keys[len(keys)-1:]) != ""
}

func (s state) getOperation(seq int64) (_ *plc.Operation, previousSeq int64, _ error) {
	stored, err := s.getEntry(seq)
	if err != nil {
		return nil, 0, err
	}
	var entry plc.Entry
	if err := json.Unmarshal(stored.line, &entry); err != nil {
		return nil, 0, err
	}
	operation, _, err := entry.Parse()
	return operation, stored.PreviousSeq, err
}
