// Package scan copies a partition and then keeps the copy current, through viewstate.Partition
// alone. It merges pages of stored records with the change feed into one ordered, resumable
// sequence of steps. It serves partition moves and the public change stream.
//
// A page read at offset Q is delivered after the changes up to Q and before all later ones.
// Changes to a repository that the copy has not reached are omitted, because its pages will
// include them. So the copy of a repository is exact from its last page on, and a long copy needs
// no feed retention. Run holds one batch of the feed and one fill at a time.
package scan

import (
	"context"
	"iter"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Cursor is the progress of a copy. Repositories are copied in DID order.
type Cursor struct {
	// Position is the offset through which changes were delivered. Zero starts at the current state.
	Position viewstate.FeedPosition
	// IsCopying means that the repositories after DID remain to be copied, and, if Path is not
	// empty, also the records of DID after Path.
	IsCopying bool
	DID       ids.DID
	Path      string
	// RevealOffset, unless it is zero, is the first change that made a repository visible whose copy is
	// incomplete. RevealPath is the last path of that repository that was copied. See Scope.OmitsHidden.
	RevealOffset int64
	RevealPath   string
}

// Page is a run of one repository's records, in path order.
type Page struct {
	Account viewstate.Account
	Records []viewstate.Record
	// IsFirst means that any earlier copy of the repository is obsolete.
	IsFirst bool
	IsLast  bool
}

// Step has a page, or a change, or neither if only the cursor has advanced.
type Step struct {
	Page   *Page
	Change *viewstate.Change
	// CopiedPath is set if Change falls between two pages of its repository. It is the last path of
	// the earlier page; later pages include the changes to later paths.
	CopiedPath string
	// Cursor resumes after this step.
	Cursor Cursor
}

// Scope selects repositories.
type Scope struct {
	Slots ids.SlotRange
	// DIDs, if not nil, is the sorted list of the only repositories to include.
	DIDs []ids.DID
	// OmitsHidden is for a consumer that deletes its copy of a hidden repository. The page of one has no
	// records, and pages replace the changes from the one that makes it visible again.
	OmitsHidden bool
	// FillLock, if set, is held from each fill until its pages are delivered. Runs that share it hold one fill in all.
	FillLock sync.Locker
}

func (s Scope) contains(did ids.DID) bool {
	if s.DIDs != nil {
		if _, isListed := slices.BinarySearch(s.DIDs, did); !isListed {
			return false
		}
	}
	return s.Slots.Contains(did.Slot())
}

// Run calls deliver with successive runs of steps after cursor, each of which ends with the latest
// cursor. It returns the first error of partition, of deliver or of ctx, and never nil. Changes
// that were read before partition failed are delivered first.
func Run(ctx context.Context, partition viewstate.Partition, scope Scope, cursor Cursor, deliver func([]Step) error) error {
	s := &scanner{partition: partition, scope: scope, cursor: cursor, deliver: deliver, pageCount: 1, revealed: revealQueue{offsets: make(map[ids.DID]int64)}}
	start := cursor.Position
	if cursor.RevealOffset > 0 {
		// Follow checks only the earlier position, which can precede the point at which a restored feed diverges.
		if _, err := partition.Fill(ctx, cursor.Position, nil); err != nil {
			return err
		}
		start.Offset = cursor.RevealOffset - 1
	}
	var stopFeed func()
	s.readBatch, stopFeed = iter.Pull(func(yield func(viewstate.ChangeBatch) bool) {
		s.feedErr = partition.Follow(ctx, start, func(batch viewstate.ChangeBatch) error {
			if !yield(batch) {
				return context.Canceled
			}
			return nil
		})
	})
	defer stopFeed()
	for {
		var err error
		if s.hasFeed && (s.cursor.IsCopying || s.cursor.RevealOffset > 0) {
			err = s.copyPages(ctx)
		} else {
			err = s.deliverChanges(noOffsetLimit)
		}
		if err != nil {
			return err
		}
	}
}

const noOffsetLimit = 1<<63 - 1

type scanner struct {
	partition viewstate.Partition
	scope     Scope
	cursor    Cursor
	deliver   func([]Step) error

	readBatch func() (_ viewstate.ChangeBatch, isOpen bool)
	feedErr   error // Why the feed is not open.
	hasFeed   bool  // The feed has reached cursor.Position, so revealed is complete.
	// remainder is the part of a batch that follows the last page.
	remainder *viewstate.ChangeBatch
	revealed  revealQueue

	// upcoming are the repositories that are expected to follow the cursor. The next fill reads
	// the pages of the first pageCount of them.
	upcoming  []ids.DID
	pageCount int
}

// deliverChanges delivers the next batch of the feed, or its part up to offsetLimit.
func (s *scanner) deliverChanges(offsetLimit int64) error {
	batch := s.remainder
	if s.remainder = nil; batch == nil {
		received, isOpen := s.readBatch()
		if !isOpen {
			return s.feedErr
		}
		batch = &received
	}
	var steps []Step
	s.cursor.Position.FeedID = batch.Position.FeedID
	for ; len(batch.Changes) > 0 && batch.Changes[0].Offset <= offsetLimit; batch.Changes = batch.Changes[1:] {
		if change := &batch.Changes[0]; s.scope.contains(change.Account.DID) {
			steps = s.appendChange(steps, change)
		}
	}
	if batch.Position.Offset > offsetLimit {
		s.remainder = batch
	}
	if s.hasFeed = batch.Position.Offset >= s.cursor.Position.Offset; s.hasFeed {
		s.cursor.Position.Offset = min(batch.Position.Offset, offsetLimit)
	}
	return s.deliver(append(steps, Step{Cursor: s.cursor}))
}

func (s *scanner) hasReached(did ids.DID) bool { return !s.cursor.IsCopying || did <= s.cursor.DID }

// appendChange advances the cursor over change, and appends its step unless a later page includes it.
func (s *scanner) appendChange(steps []Step, change *viewstate.Change) []Step {
	if s.scope.OmitsHidden {
		s.revealed.applyChange(change)
	}
	if change.Offset <= s.cursor.Position.Offset {
		return steps // It was read again only for the queue.
	}
	s.cursor.Position.Offset = change.Offset
	s.updateRevealCursor()
	var copiedPath string
	switch did := change.Account.DID; {
	case did == s.revealed.getFirst().did && s.cursor.RevealPath != "":
		copiedPath = s.cursor.RevealPath
	case !s.hasReached(did) || s.revealed.contains(did):
		return steps
	case did == s.cursor.DID && s.scope.OmitsHidden && !change.Account.Visible():
		s.cursor.Path = ""
	case did == s.cursor.DID:
		copiedPath = s.cursor.Path
	}
	return append(steps, Step{Change: change, CopiedPath: copiedPath, Cursor: s.cursor})
}

// copyPages reads and delivers the pages of one fill.
func (s *scanner) copyPages(ctx context.Context) error {
	if lock := s.scope.FillLock; lock != nil {
		lock.Lock()
		defer lock.Unlock()
	}
	plan := s.planFill()
	response, err := s.partition.Fill(ctx, s.cursor.Position, plan.queries)
	if err != nil {
		return err
	}
	for s.cursor.Position.Offset < response.Position.Offset {
		if err := s.deliverChanges(response.Position.Offset); err != nil {
			return err
		}
	}
	if response.Position.FeedID != s.cursor.Position.FeedID {
		return s.deliverChanges(noOffsetLimit) // The feed will continue with the new ID, or fail.
	}
	steps := plan.collect(plan, response.Results)
	return s.deliver(append(steps, Step{Cursor: s.cursor}))
}
