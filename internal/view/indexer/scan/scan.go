// Package scan copies a partition and then keeps the copy current, through viewstate.Partition
// alone. It merges pages of stored records with the change feed into one ordered, resumable
// sequence of steps. It serves partition moves and the public change stream.
//
// A page read at offset Q is delivered after the changes up to Q and before all later ones.
// Changes to a repository that the copy has not reached are omitted, because its pages will
// include them. So the copy of a repository is exact from its last page on, and a long copy needs
// no feed retention. Run owns one goroutine, which reads the feed.
package scan

import (
	"context"
	"errors"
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
	// Cursor resumes after this step.
	Cursor Cursor
}

// Scope selects repositories.
type Scope struct {
	Slots ids.SlotRange
	// DIDs, if not nil, is the sorted list of the only repositories to include.
	DIDs []ids.DID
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
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &scanner{partition: partition, scope: scope, cursor: cursor, deliver: deliver, batches: make(chan viewstate.ChangeBatch, 1), pageCount: 1}
	reader.Go(func() {
		defer close(s.batches)
		s.feedErr = partition.Follow(ctx, cursor.Position, func(batch viewstate.ChangeBatch) error {
			select {
			case s.batches <- batch:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	for {
		var err error
		if s.cursor.IsCopying && s.hasFeed {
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

	batches chan viewstate.ChangeBatch
	feedErr error // Set before batches is closed.
	hasFeed bool  // A batch has arrived, so cursor.Position is valid.
	// remainder is the part of a batch that follows the last page.
	remainder *viewstate.ChangeBatch

	// upcoming are the repositories that are expected to follow the cursor. The next fill reads
	// the pages of the first pageCount of them.
	upcoming  []ids.DID
	pageCount int
}

// deliverChanges delivers the next batch of the feed, or its part up to offsetLimit.
func (s *scanner) deliverChanges(offsetLimit int64) error {
	batch := s.remainder
	if s.remainder = nil; batch == nil {
		received, isOpen := <-s.batches
		if !isOpen {
			return s.feedErr
		}
		batch, s.hasFeed = &received, true
	}
	var steps []Step
	s.cursor.Position.FeedID = batch.Position.FeedID
	for ; len(batch.Changes) > 0 && batch.Changes[0].Offset <= offsetLimit; batch.Changes = batch.Changes[1:] {
		change := &batch.Changes[0]
		s.cursor.Position.Offset = change.Offset
		if did := change.Account.DID; s.scope.contains(did) && (!s.cursor.IsCopying || did <= s.cursor.DID) {
			steps = append(steps, Step{Change: change, Cursor: s.cursor})
		}
	}
	if batch.Position.Offset > offsetLimit {
		s.remainder = batch
	}
	s.cursor.Position.Offset = min(batch.Position.Offset, offsetLimit)
	return s.deliver(append(steps, Step{Cursor: s.cursor}))
}

// copyPages reads and delivers the pages of one fill.
func (s *scanner) copyPages(ctx context.Context) error {
	plan := s.planFill()
	response, err := s.partition.Fill(ctx, s.cursor.Position, plan.queries)
	if errors.Is(err, viewstate.ErrResponseTooLarge) && s.pageCount > 1 {
		s.pageCount = 1
		return nil
	}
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
	steps := s.collectPages(plan, response.Results)
	return s.deliver(append(steps, Step{Cursor: s.cursor}))
}
