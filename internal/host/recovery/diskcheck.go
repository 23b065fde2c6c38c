package recovery

import (
	"context"
	"time"

	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
)

// Without an archive, a single host cannot know that it has run on another machine since its last stop. With one, it cannot
// know that it has lost commits which the archive lacks too. So it asks its relays.

// diskCheck holds the relays that have not reported their cursor since the start at startedAt, when the state had lastSeq.
type diskCheck struct {
	startedAt   time.Time
	lastSeq     int64
	pendingURLs []string
}

// hasLaterRelay reports whether a relay has received an event that this state has not issued.
func (s *Service) hasLaterRelay(ctx context.Context) bool {
	return s.runDiskCheck(ctx, diskCheck{startedAt: s.Committer.Clock.Now(), lastSeq: s.Store.Group.Events().LastSeq(), pendingURLs: s.relayURLs})
}

// runDiskCheck is hasLaterRelay for check.pendingURLs. If the result is false, it keeps those that have not responded.
func (s *Service) runDiskCheck(ctx context.Context, check diskCheck) bool {
	statuses := relays.FetchStatuses(ctx, s.Node, check.pendingURLs, nil)
	group := s.Store.Group
	getIssuedSeq := func() int64 { return max(group.GetNextSeq()-1, group.Events().LastSeq()) } // An event is published before GetNextSeq passes it.
	check.pendingURLs = nil
	for _, status := range statuses {
		isIssued, err := hasIssuedSeq(ctx, status.GetReceivedSeq(), getIssuedSeq, group.ReadBarrier)
		if status.Error != "" || err != nil {
			check.pendingURLs = append(check.pendingURLs, status.URL)
		} else if !isIssued {
			return true
		}
	}
	if s.diskCheck.Store(nil); len(check.pendingURLs) > 0 {
		s.diskCheck.Store(&check)
	}
	return false
}

// hasIssuedSeq waits for readBarrier before it returns false, because a follower can publish an event before its leader has applied it.
func hasIssuedSeq(ctx context.Context, seq int64, getIssuedSeq func() int64, readBarrier func(context.Context) error) (bool, error) {
	if seq <= getIssuedSeq() {
		return true, nil
	}
	err := readBarrier(ctx)
	return seq <= getIssuedSeq(), err
}

// repeatDiskCheck has every relay compared in the background if one that hasLaterRelay did not reach is ahead.
func (s *Service) repeatDiskCheck(ctx context.Context) error {
	check := s.diskCheck.Load()
	if check == nil || !s.runDiskCheck(ctx, *check) {
		return nil
	}
	s.Logger.Error("a relay that did not respond at the start has later events than this disk, and will be compared with it")
	command := state.Command{MinSeq: s.Committer.Clock.Now().UnixMicro()}
	_, err := s.updateRecord(ctx, &command, func(r record) record {
		r = r.beginComparison(check.startedAt, check.lastSeq)
		r.IsArchived = s.Archive != nil && s.IsMigrated()
		r.Unreturned.After, r.Unreturned.Before = s.Store.Group.GetNextSeq()-1, command.MinSeq
		return r
	})
	if err == nil {
		s.diskCheck.Store(nil)
	}
	return err
}
