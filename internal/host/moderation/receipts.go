package moderation

import (
	"crypto/sha256"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// A batch with a run ID stores a receipt in the command of each change. If its response is lost, the repeated batch
// reports those changes as its own, and does not make one again that a moderator has reversed meanwhile.

const (
	receiptKind = "purge-receipt"
	// receiptRetention exceeds the time for which a client repeats a batch.
	receiptRetention = time.Hour
	// reportsReceiptName is neither a DID nor a handle.
	reportsReceiptName = "closed reports"
)

// receipt records the change of an account, or the number of reports that a run has closed.
type receipt struct {
	DID         ids.DID `json:"did,omitempty"`
	ReportCount int     `json:"reportCount,omitempty"`
}

// buildReceiptKey hashes name, so that a deleted account's handle is not stored.
func buildReceiptKey(runID, name string) []byte {
	digest := sha256.Sum256([]byte(runID + "\x00" + name))
	return state.ExpiringKey(receiptKind, string(digest[:16]))
}

// readReceipt returns the zero value if there is none.
func (s service) readReceipt(runID, name string) (stored receipt, err error) {
	if runID != "" {
		_, _, err = s.Store.ReadExpiring(buildReceiptKey(runID, name), s.Committer.Clock.Now(), &stored)
	}
	return stored, err
}

func (s service) storeReceipt(command *state.Command, runID, name string, value receipt) error {
	if runID == "" {
		return nil
	}
	return command.SetExpiring(buildReceiptKey(runID, name), s.Committer.Clock.Now().Add(receiptRetention), value)
}
