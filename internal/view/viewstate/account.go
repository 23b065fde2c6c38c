package viewstate

import (
	"encoding/json"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

// SyncState says whether a repository is known to be behind its host.
type SyncState uint8

// The values of SyncState.
const (
	// Synchronized means that no commit is known to be missing.
	Synchronized SyncState = iota
	// Repairing means that the stored revision is valid, and that later commits are being fetched.
	Repairing
	// AwaitingHost means that no head has been verified in the current identity epoch.
	AwaitingHost
)

// String returns the name that social.mumble.view.getRepoStatus reports.
func (s SyncState) String() string {
	switch s {
	case Synchronized:
		return "synchronized"
	case Repairing:
		return "repairing"
	default:
		return "awaitingHost"
	}
}

// Account is the identity, head and status of one repository.
//
// The entries of an account that is inactive or AwaitingHost leave all lists and counts, as removals in
// the change feed, and return afterwards. A partition answers queries about accounts that are not
// Visible like any other; hiding their records and entries is the reader's job.
type Account struct {
	DID        ids.DID
	Handle     string // Verified in both directions, else empty.
	Host       string // Normalized URL.
	SigningKey signing.PublicKey
	Epoch      cid.CID
	Rev        ids.TID // Zero if no head has been verified yet.
	Commit     cid.CID
	Data       cid.CID // MST root.
	Active     bool
	Status     string // Why the account is inactive: "deactivated", "takendown", "deleted", ...
	// IsActiveOnHost means that the account is inactive only because the view's operator has taken it down.
	IsActiveOnHost bool
	SyncState      SyncState
	// LostRevs are the revisions of former epochs whose writes the current one may lack.
	LostRevs RevSet
	// Withheld means that the stored records and entries must not be shown, and that Rev satisfies
	// no minimum revision. It is set while SyncState is AwaitingHost, and while a change that is
	// too large for one batch (a large snapshot, a reactivation) is applied in several.
	Withheld bool
}

// Visible reports whether the account's records and entries may be shown, at revision Rev.
func (a *Account) Visible() bool { return a.Active && !a.Withheld }

// IsUnknown reports whether the account is hidden although it may be active, and have any records.
func (a *Account) IsUnknown() bool { return a.Withheld && a.Active }

// WithIdentityOf returns the account with the Handle, Host, SigningKey and Epoch of other.
func (a Account) WithIdentityOf(other *Account) Account {
	a.Handle, a.Host, a.SigningKey, a.Epoch = other.Handle, other.Host, other.SigningKey, other.Epoch
	return a
}

// RepoStatus is an account together with what the ingestion knows about it, for tracing.
type RepoStatus struct {
	Found   bool
	Account Account
	// HasIdentity means that the directory has the DID, whether or not its repository is Found.
	HasIdentity bool
	// UntrackedKey is the signing key of such an account that a view of selected collections has not stored.
	UntrackedKey signing.PublicKey `json:",omitzero"`
	// Reason says why the repository is not synchronized, or why its last input was rejected.
	Reason string
	// Ingestion is a JSON object with the details: the repair in progress, and the last rejection.
	Ingestion json.RawMessage
	// IdentityAge is the time since the start of the last completed identity barrier.
	IdentityAge time.Duration
}
