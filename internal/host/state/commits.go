package state

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/store"
)

// Errors of FindCommits.
var (
	ErrNotRetained = errors.New("the log does not hold the requested commits")
	// ErrNotInHistory means that the retained commits skip the requested revision.
	ErrNotInHistory   = fmt.Errorf("%w: no commit has that revision", ErrNotRetained)
	ErrTooManyCommits = errors.New("the range has too many commits")
)

// commitLink points from a #commit event to the repository's previous one. Links are keyed by seq,
// so writing one appends to the store and retention removes them with one range deletion.
type commitLink struct {
	previousSeq int64 // 0 if the previous commit has no event here.
	previousRev ids.TID
}

func (l commitLink) encode(dst []byte) []byte {
	return appendIntegers(dst, l.previousSeq, int64(l.previousRev))
}

// FindCommits returns the seqs of the #commit events after revision since up to head, oldest first.
// It calls yield before each row, and returns its error.
func (s *Store) FindCommits(head Head, since ids.TID, maxCount int, yield func() error) ([]int64, error) {
	var seqs []int64
	link := commitLink{previousSeq: head.CommitSeq, previousRev: head.Rev}
	for link.previousRev > since {
		if link.previousSeq <= s.Group.Events().TrimmedSeq() {
			return nil, ErrNotRetained
		}
		if len(seqs) == maxCount {
			return nil, ErrTooManyCommits
		}
		seqs = append(seqs, link.previousSeq)
		err := yield()
		if err != nil {
			return nil, err
		}
		if link, err = s.readCommitLink(link.previousSeq); err != nil {
			return nil, err
		}
	}
	if len(seqs) > 0 && link.previousRev != since {
		return nil, ErrNotInHistory
	}
	slices.Reverse(seqs)
	return seqs, nil
}

// FindRevBefore returns the last revision below limit in the history of head, or 0 if the retained commits do not reach one.
func (s *Store) FindRevBefore(head Head, limit ids.TID) (_ ids.TID, err error) {
	link := commitLink{previousSeq: head.CommitSeq, previousRev: head.Rev}
	for link.previousRev >= limit && err == nil {
		link, err = s.readCommitLink(link.previousSeq)
	}
	if err == ErrNotRetained {
		return 0, nil
	}
	return link.previousRev, err
}

// readCommitLink returns ErrNotRetained if seq has no link.
func (s *Store) readCommitLink(seq int64) (link commitLink, _ error) {
	found, err := store.View(s.Group.Reader(), buildIntegerKey(tableCommitLink, uint64(seq), 0), func(value []byte) error {
		reader := dagcbor.NewReader(value)
		link = commitLink{previousSeq: reader.ReadInt(), previousRev: ids.TID(reader.ReadInt())}
		return reader.Finish()
	})
	if err == nil && !found {
		err = ErrNotRetained
	}
	return link, err
}

// ReadEvent returns the event of a state that a reader has seen. The state can precede its publication.
func (s *Store) ReadEvent(ctx context.Context, seq int64) (eventlog.Event, error) {
	if err := s.Group.Events().WaitForEvent(ctx, seq-1); err != nil {
		return eventlog.Event{}, err
	}
	return s.Group.Events().Read(seq)
}

// TrimCommitLinks deletes the links of events that retention has removed.
func (s *Store) TrimCommitLinks(ctx context.Context) error {
	return s.trimTable(ctx, buildIntegerKey(tableCommitLink, uint64(s.Group.Events().TrimmedSeq())+1, 0))
}

// trimTable deletes the rows that precede end in its table.
func (s *Store) trimTable(ctx context.Context, end []byte) error {
	bounds := store.PrefixBounds(end[:1])
	bounds.UpperBound = end
	command := Command{Durability: Recoverable}
	err := store.Scan(s.Group.Reader(), bounds, func(firstKey, _ []byte) error {
		command.Rows = []Row{{Key: slices.Clone(firstKey), End: end}}
		return store.ErrStopScan
	})
	if err != nil || command.Rows == nil {
		return err
	}
	return s.Execute(ctx, &command)
}
