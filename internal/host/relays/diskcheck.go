package relays

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/state"
)

// A single host that restarts may have run on another machine since. See journal/witness-of-former-machine.md.

// diskCheck holds the relays that have not reported their cursor since the start at startedAt.
type diskCheck struct {
	startedAt   time.Time
	pendingURLs []string
}

// hasLaterRelay reports whether a relay has received an event that this state has not issued.
func (s *Service) hasLaterRelay(ctx context.Context) bool {
	return s.runDiskCheck(ctx, diskCheck{startedAt: s.Committer.Clock.Now(), pendingURLs: s.relayURLs})
}

// runDiskCheck is hasLaterRelay for check.pendingURLs. If the result is false, it updates incompleteDiskCheck.
func (s *Service) runDiskCheck(ctx context.Context, check diskCheck) bool {
	remaining := &diskCheck{startedAt: check.startedAt}
	statuses := s.fetchStatuses(ctx, nil)
	lastSeq := max(s.Store.Group.GetNextSeq()-1, s.Store.Group.Events().LastSeq()) // An event is published before GetNextSeq passes it.
	var inconclusiveURLs []string
	for _, status := range statuses {
		switch {
		case !slices.Contains(check.pendingURLs, status.URL):
		case status.Error != "":
			remaining.pendingURLs = append(remaining.pendingURLs, status.URL)
		case max(status.Seq, status.SubscribedSeq) > lastSeq: // FutureCursor lowers Seq.
			return true
		case status.Status == statusUnknown:
		case status.InitialSeq == nil:
			inconclusiveURLs = append(inconclusiveURLs, status.URL)
		case *status.InitialSeq > lastSeq:
			return true
		}
	}
	for _, relayURL := range inconclusiveURLs {
		if isLater, err := s.hasLaterContents(ctx, relayURL); isLater {
			return true
		} else if err != nil && !hostapi.IsUnsupported(err) {
			remaining.pendingURLs = append(remaining.pendingURLs, relayURL)
		}
	}
	if len(remaining.pendingURLs) == 0 {
		remaining = nil
	}
	s.incompleteDiskCheck.Store(remaining)
	return false
}

// repeatDiskCheck makes every relay unconfirmed, as after Recovery.Timeout, if one that hasLaterRelay did not reach is ahead.
func (s *Service) repeatDiskCheck(ctx context.Context) error {
	check := s.incompleteDiskCheck.Load()
	if check == nil || !s.runDiskCheck(ctx, *check) {
		return nil
	}
	s.Logger.Error("a relay that did not respond at the start has later events than this disk, and will be compared with it")
	return s.FailDiskCheck(ctx)
}

// FailDiskCheck ends an incomplete disk check as if a relay were ahead. It does nothing once every relay has responded.
func (s *Service) FailDiskCheck(ctx context.Context) error {
	check := s.incompleteDiskCheck.Load()
	if check == nil {
		return nil
	}
	err := s.beginLateRecovery(ctx, new(state.Command), check.startedAt)
	if err == nil {
		s.incompleteDiskCheck.Store(nil)
	}
	return err
}
