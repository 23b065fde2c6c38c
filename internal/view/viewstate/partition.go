package viewstate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// Errors of Partition. Any other error is transient: the partition is unreachable or overloaded.
var (
	// ErrFeedReset means that a position belongs to another feed or is no longer retained. The
	// caller discards what it derived from the feed and follows again from the zero position.
	ErrFeedReset = errors.New("change feed position is not retained")
	// ErrUnavailable means that the partition cannot answer now: it has no leader, is being
	// rebuilt, or no longer owns its slots. The caller retries with the current routing table.
	ErrUnavailable = errors.New("partition is unavailable")
	// ErrOverloaded is the ErrUnavailable of a partition that has too many fills. The caller repeats its call after a pause.
	ErrOverloaded = fmt.Errorf("%w: it has too many fills", ErrUnavailable)
	// ErrInvalidQuery means that a query is malformed or above a limit.
	ErrInvalidQuery = errors.New("invalid query")
	// ErrResponseTooLarge means that the results of a fill exceed the size limit of a response.
	// The caller repeats it with fewer queries; a single query always fits.
	ErrResponseTooLarge = errors.New("fill response is too large")
)

// HeartbeatInterval is the longest time between two batches of a healthy change feed.
const HeartbeatInterval = 100 * time.Millisecond

// FeedPosition names the state of a partition after every change up to and including Offset.
// Offsets increase, may skip, and are the same on every member.
type FeedPosition struct {
	// FeedID is never zero. It changes when the partition is rebuilt, split, moved or reindexed,
	// which resets the feed, and when all of its members restart, which Follow continues through.
	FeedID uint64
	Offset int64
}

// IsZero reports whether p names no state.
func (p FeedPosition) IsZero() bool { return p.FeedID == 0 }

// SeekResult is where a reader of a feed resumes at a time.
type SeekResult struct {
	FeedPosition
	// FeedStart is the partition's horizon, in Unix microseconds: the feed has every change from then on. It is the end of
	// the first backfill, or the last start on a disk that was known to be old. It is zero if the feed lacks nothing.
	FeedStart int64 `json:",omitempty"`
	// GapEnd is FeedStart, unless the changes of that time would no longer be retained.
	GapEnd int64 `json:",omitempty"`
	// IsLost means that the time is ahead of the partition's clock, and belongs to the history before FeedStart.
	IsLost bool `json:",omitempty"`
	// Rollbacks are the starts on an unverified disk after that time, unless its changes would no longer be retained.
	Rollbacks []Rollback `json:",omitempty"`
	// Bursts are those that end after that time.
	Bursts []Burst `json:",omitempty"`
	// IsTrimmed means that changes from that time on may no longer be retained.
	IsTrimmed bool `json:",omitempty"`
}

// A partition's backlog, in microseconds, bounds how far it makes Jetstream times run ahead of the clock. It decreases
// as time passes. Each event increases it by BacklogPerEvent, divided by the partition's fraction of all slots.
const (
	BacklogPerEvent        = 7
	MaxBacklogOutsideBurst = 1_000_000
)

// Burst is the time, in Unix microseconds, from when a partition's backlog exceeded MaxBacklogOutsideBurst until it is zero.
type Burst struct{ Start, End int64 }

// GetBacklog returns an upper bound of the backlog at unixMicroseconds, or zero if that is outside b.
func (b Burst) GetBacklog(unixMicroseconds int64) int64 {
	if unixMicroseconds < b.Start {
		return 0
	}
	return max(0, b.End-unixMicroseconds)
}

// Rollback is the time, in Unix microseconds, from the last command on a disk that may be old until a partition
// started on that disk. Readers may have received changes in between that the feed now lacks.
type Rollback struct {
	Start, End int64
	IsRestore  bool `json:",omitempty"` // The disk is known to be old. Otherwise its machine may only have rebooted.
}

// RecordChange is the new state of one path. For a deletion, only DID and Path are set. A record
// that IsTakenDown is Deleted for readers, and has all its fields.
type RecordChange struct {
	Record
	Deleted  bool
	IsUpdate bool // Readers had a record at the path.
	// Stored, if set, is Value as the indexer stores it, from which its encoding is cheaper. A decoded change has none.
	Stored []byte
}

// GetVisibleRecord returns the record as readers may see it: without its content if it is Deleted.
func (c *RecordChange) GetVisibleRecord() *Record {
	if c.Deleted {
		return &Record{DID: c.DID, Path: c.Path}
	}
	return &c.Record
}

// EntryChange adds an entry that was absent or removes one that was present, so it changes the
// count of its key and of its source by exactly one. A changed value is a removal, then an addition.
type EntryChange struct {
	Entry
	Removed bool
}

// Change is one atomic step of one repository. Its elements apply in order.
type Change struct {
	Offset  int64
	Account Account // After the change.
	// HasSameIdentity means that the account had the same Handle, Host, SigningKey and Epoch before.
	HasSameIdentity bool
	// PreviousHandle is set if the account lost that handle in this change.
	PreviousHandle string
	// IsRevealed means that the account became Visible, and may have records from earlier changes.
	IsRevealed bool
	// HasNewStatus means that the account is new, or that its Active or Status changed.
	HasNewStatus bool
	// LacksEntries means that Entries is empty because it was too large. A reader discards the entries that it has.
	LacksEntries bool
	// Time is when the partition accepted the change, in Unix microseconds. It never decreases in a feed.
	Time int64
	// HasSpacedTimes means that the Jetstream events of the change have evenly spaced times. It is set from format 5 on.
	HasSpacedTimes bool
	// HasRecordedReplays is set from format 6 on. No reader uses it.
	HasRecordedReplays bool
	// HasLaterTakedown means that the view has taken down the account since. It is not stored: only a stream sets it.
	HasLaterTakedown bool
	// SplitOrder is set if a split has copied the change. It is the first slot of the source partition, followed by
	// 48 bits of the offset there, and orders the changes with the same Time across the successors.
	SplitOrder int64
	Records    []RecordChange
	Entries    []EntryChange
}

// ChangeBatch is a run of consecutive changes. A heartbeat has none.
type ChangeBatch struct {
	// Position is the state after the batch.
	Position FeedPosition
	// IdentityAge is the time, at delivery, since the start of the last identity barrier whose
	// epoch changes are all at or before Position.
	IdentityAge time.Duration
	// Watermark is a lower bound of the Time of all later changes, unless a new leader has an earlier clock.
	Watermark int64
	// HasUnknownAccounts means that any list may lack entries of an unknown account, in a state of the batch.
	HasUnknownAccounts bool
	// WithheldKeys has the other lists that do, from the start of the batch on. It is nil if it has not changed.
	WithheldKeys *KeySet
	// HasPartialCounts means that counts at Position may include a part of the entries of an inactive account.
	HasPartialCounts bool
	// UnconfirmedDigest identifies the partition's present set of unconfirmed accounts. It is zero from an earlier release.
	UnconfirmedDigest uint32
	Changes           []Change
}

// Partition is the state of the repositories in one slot range. The indexer implements it in
// process, and its client implements it over the network with failover between members.
type Partition interface {
	// Slots is constant. A split or a move replaces the Partition in the routing table.
	Slots() ids.SlotRange

	// Fill answers queries from one state, at or after minPosition. With a zero minPosition, the
	// state includes every change that any reader could have seen before the call.
	Fill(ctx context.Context, minPosition FeedPosition, queries []Query) (FillResponse, error)

	// Follow calls apply, from one goroutine, with every change after the given position, until
	// ctx is canceled or an error occurs. It never returns nil. The zero position means the
	// current state, which includes every change that any reader could have seen before the call;
	// the first batch is then a heartbeat that carries that position.
	Follow(ctx context.Context, after FeedPosition, apply func(ChangeBatch) error) error

	// Barrier starts a new identity barrier, and returns a position by which every epoch change
	// that the directory acknowledged before the call is in the feed. The awaited repositories, at
	// most MaxAwaited, are repaired before others; Barrier does not wait for that.
	Barrier(ctx context.Context, awaited []ids.DID) (FeedPosition, error)

	// Status describes one repository.
	Status(ctx context.Context, did ids.DID) (RepoStatus, error)

	// RequestRepair schedules a comparison of the repository with its host.
	RequestRepair(ctx context.Context, did ids.DID) error
}

// BriefFollower is a Partition whose feed costs less without the identities that did not change.
type BriefFollower interface {
	// FollowBriefly is Follow, except that a change that HasSameIdentity may leave those fields zero.
	FollowBriefly(ctx context.Context, after FeedPosition, apply func(ChangeBatch) error) error
}

// MaxAwaited is the largest number of repositories in one call of Partition.Barrier.
const MaxAwaited = 1024
