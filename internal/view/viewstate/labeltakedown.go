package viewstate

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// MaxLabelTakedowns is the largest number of LabelTakedown values in one update, and of subjects in one page.
const MaxLabelTakedowns = 200

// LabelerClaimDuration is how long a call of ClaimLabelers holds.
const LabelerClaimDuration = 3 * time.Second

// LabelState says whether a LabelTakedown is in force.
type LabelState uint8

// The values of LabelState.
const (
	LabelApplied LabelState = iota
	// LabelEnded is a negation, or a label that has expired.
	LabelEnded
	// LabelWithdrawn removes what the subject has of a labeler that is no longer a default one.
	LabelWithdrawn
)

// LabelTakedown is a default labeler's takedown of an account or, with a Path, of a record.
type LabelTakedown struct {
	DID     ids.DID `json:"did"`
	Path    string  `json:"path,omitempty"`
	Labeler ids.DID `json:"labeler"`
	Value   string  `json:"value"`
	// Version, if set, is the CID of the only version of the record that it applies to.
	Version string `json:"version,omitempty"`
	// CreatedAt follows that of each label that this one replaces. It and ExpiresAt are in Unix microseconds.
	// A partition does not act on the latter, which is zero if there is none.
	CreatedAt int64      `json:"createdAt"`
	ExpiresAt int64      `json:"expiresAt,omitempty"`
	State     LabelState `json:"state,omitempty"`
}

// supersedes reports whether t makes other redundant. Of two with the same time, an ended one holds.
func (t LabelTakedown) supersedes(other LabelTakedown) bool {
	return t.Labeler == other.Labeler && t.Value == other.Value && (t.Version == "" || t.Version == other.Version) &&
		(t.CreatedAt > other.CreatedAt || t.CreatedAt == other.CreatedAt && t.State >= other.State)
}

// MergeLabelTakedown adds update to the takedowns of its subject, which it does not modify. Apart from withdrawals, the resulting
// set is independent of the order and repetition of updates, so a query node that is behind cannot undo those of another.
func MergeLabelTakedown(stored []LabelTakedown, update LabelTakedown) (merged []LabelTakedown, isChanged bool) {
	if update.State == LabelWithdrawn {
		merged = slices.DeleteFunc(slices.Clone(stored), func(other LabelTakedown) bool { return other.Labeler == update.Labeler })
		return merged, len(merged) < len(stored)
	}
	if slices.ContainsFunc(stored, func(other LabelTakedown) bool { return other.supersedes(update) }) {
		return stored, false
	}
	return append(slices.DeleteFunc(slices.Clone(stored), update.supersedes), update), true
}

// LabelTakedownPage is a part of the takedowns of a partition.
type LabelTakedownPage struct {
	Takedowns []LabelTakedown `json:"takedowns"`
	Cursor    string          `json:"cursor,omitempty"` // Empty on the last page.
}

// LabelTakedownStore is implemented by every Partition of a view. It hides the subjects like the operator's takedowns.
type LabelTakedownStore interface {
	// UpdateLabelTakedowns returns once the updates, if there are any, are durable and in the feed.
	// Another store ID than before means that the partition may lack earlier updates.
	UpdateLabelTakedowns(ctx context.Context, updates []LabelTakedown) (storeID string, err error)
	// ClaimLabelers makes the partition refuse to withdraw the takedowns of labelers, for LabelerClaimDuration.
	ClaimLabelers(ctx context.Context, labelers []ids.DID) (storeID string, err error)
	// ListLabelTakedowns returns the page at cursor, which is empty for the first.
	ListLabelTakedowns(ctx context.Context, cursor string) (LabelTakedownPage, error)
}
