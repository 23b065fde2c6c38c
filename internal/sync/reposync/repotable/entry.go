package repotable

import (
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Entry is a repository with work in progress. It exists until that work is done and the sink
// has acknowledged all of its changes, so the sink's head is current for any DID without an entry.
// The engine's mutex guards every field but DID.
type Entry struct {
	repostate.Machine
	IsLoaded bool // Head is valid. No change is made before then.
	PinCount int  // Its backlog, and goroutines that use it without the engine's mutex.

	Deferred      any                    // The state of package backlog, or nil.
	Inputs        syncutil.Queue[*Input] // In order of arrival, which is the order of delivery.
	HasWebBarrier bool
	WebBytes      int // The memory budget of a did:web's inputs.
	// RetainedSpans keeps the cursors of buffered commits from advancing until they are applied or the
	// repair is in the resume state.
	RetainedSpans []*resumestate.Span
	chargedBytes  int // The part of Table.BufferedBytes.

	QueuedOutputs     int // Not yet in a batch.
	BulkOutputs       int // Those of QueuedOutputs that are in the bulk queue.
	UnackedOutputs    int
	UnackedIdentities int // Those of UnackedOutputs that change the identity.

	// IsMarked says that the resume state has, or will have, a repair marker under MarkedHost.
	IsMarked   bool
	MarkedHost repostate.HostID

	NamedView NamedView

	IsPrioritized     bool
	IsLarge           bool // The host refused to export it in a batch.
	IsDocumentMissing bool // The last barrier of this did:web failed.
	Usage             hostpolicy.Usage
	// BehindSince is, during a repair, a time before which the host had nothing that the entry lacks, as far as this node knows.
	BehindSince time.Time
	// ListedRev is the highest revision in a listing, if only listings have made the repair required. Otherwise it is zero.
	ListedRev ids.TID
	// HasProvisionalGap says that a provisional commit has opened the gap. An honest relay will still send those that it has overtaken.
	HasProvisionalGap bool
	// CancelSnapshot ends the request that has locked the records.
	CancelSnapshot func()
}

// NamedView is a view that answers the steps of one repair in place of the account's host.
type NamedView struct {
	Host              *peer.Host // Nil while the repair asks the account's host.
	Epoch             cid.CID    // It answers for no other.
	IsHeadUnconfirmed bool       // That of repostate.HostHead.
	NeedsHostCheck    bool       // No listing will compare the result with the host.
	HeaderTimeout     time.Duration
	AnswerCount       int
	HasFailed         bool
	StartCount        int // How often the repair has been given to a view.
}

// IsKnownDamaged reports whether the repair is required, for a reason that the streams have not removed since. A new
// account's listed commit, for example, may only have waited for the host's report that the account exists.
func (entry *Entry) IsKnownDamaged() bool {
	return entry.IsRepairRequired() && (entry.ListedRev == 0 || entry.ListedRev > entry.Head.Rev)
}

// SetStoredHead takes a head that was read while the entry existed.
func (entry *Entry) SetStoredHead(head repostate.Head) {
	if !entry.IsLoaded {
		entry.Head, entry.IsLoaded = head, true
		entry.IsMarked, entry.MarkedHost = entry.HasUnfinishedRepair(), head.Host
	}
}

// RetainSpan takes over the token's reservation of its cursor. The oldest reservation of each cursor is enough.
func (entry *Entry) RetainSpan(r *resumestate.Token) {
	for _, span := range entry.RetainedSpans {
		if span.Window == r.Span.Window {
			return
		}
	}
	r.Span.InputBytes -= r.ByteCount
	entry.RetainedSpans, r.Span = append(entry.RetainedSpans, r.Span), nil
}

// ChargeQuotas counts a commit or an export of the account against the quotas for h, which may be nil. A relay has none by default.
func (entry *Entry) ChargeQuotas(h *peer.Host, byteCount int64, now time.Time) {
	if h != nil && (entry.StoresRecords() || h.Policy.HostQuota.BytesPerSecond > 0) {
		h.Policy.Charge(&h.Usage, &entry.Usage, byteCount, now)
	}
}
