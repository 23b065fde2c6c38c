package relays

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/host/state"
)

const retryInterval = 250 * time.Millisecond

// recoveryKey is present from the detection of an old state to the end of its recovery, because recovery itself
// moves the seq past the relays' cursors.
var recoveryKey = state.MetadataKey("recovering")

// getUnconfirmedKey returns the key that is present while a relay has not been compared with a state that may be old.
// Its value is the Unix time in microseconds of the earliest such start.
func getUnconfirmedKey(relayURL string) []byte { return state.MetadataKey("unconfirmed " + relayURL) }

// Recovery holds the parameters of Recover.
type Recovery struct {
	// IsRestored means that the state is known to be from a backup.
	IsRestored bool
	// Timeout, if positive, ends the wait for relays and a directory that do not respond.
	Timeout time.Duration
	// FollowDirectory fences the accounts that have moved since the state was saved.
	FollowDirectory func(context.Context) error
}

// Recover starts the term of a leader whose group's state may be old, and catches up from the relays. It must run
// before the host answers anything. A state that is known to be old waits for every relay, since each may have events
// that the others lack; any other waits for one. CheckUnconfirmedRelays compares the remaining ones later.
func (s *Service) Recover(ctx context.Context, recovery Recovery) error {
	startedAt, lastSeq := s.Committer.Clock.Now(), s.Store.Group.Events().LastSeq()
	isEmpty := !s.Store.HasSecrets()
	if err := s.beginRecovery(ctx, startedAt); err != nil || isEmpty { // New secrets can verify nothing.
		return err
	}
	defer s.recoveryError.Store(nil)
	attempts, logging := rate.NewLimiter(rate.Every(retryInterval), 1), rate.Sometimes{Interval: 10 * time.Second}
	for deadline := time.Now().Add(recovery.Timeout); attempts.Wait(ctx) == nil; {
		err := s.attemptRecovery(ctx, recovery, startedAt, lastSeq, recovery.Timeout > 0 && time.Now().After(deadline))
		if err == nil {
			return nil
		}
		s.recoveryError.Store(&err)
		logging.Do(func() { s.Logger.Warn("this host's state may be old, and it waits for its relays", "error", err) })
	}
	return ctx.Err()
}

// GetRecoveryError returns what a running Recover waits for, or nil.
func (s *Service) GetRecoveryError() error {
	if err := s.recoveryError.Load(); err != nil {
		return fmt.Errorf("the state may be old, and is not caught up (--recovery-timeout ends the wait for a peer that cannot help): %w", *err)
	}
	return nil
}

func (s *Service) beginRecovery(ctx context.Context, startedAt time.Time) error {
	// No seq that any subscriber has seen may name a second event. Microseconds outrun every earlier seq.
	begin := state.Command{MinSeq: startedAt.UnixMicro()}
	for _, relayURL := range s.relayURLs {
		row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL))
		if err != nil {
			return err
		}
		if row == nil {
			begin.Set(getUnconfirmedKey(relayURL), binary.BigEndian.AppendUint64(nil, uint64(startedAt.UnixMicro())))
		}
	}
	return s.Store.StartTerm(ctx, &begin)
}

func (s *Service) attemptRecovery(ctx context.Context, recovery Recovery, startedAt time.Time, lastSeq int64, hasTimedOut bool) error {
	marker, err := s.Store.ReadRow(recoveryKey)
	if err != nil {
		return err
	}
	statuses := s.fetchStatuses(ctx)
	isOld := recovery.IsRestored || marker != nil || slices.ContainsFunc(statuses, func(status RelayStatus) bool { return status.Seq > lastSeq })
	var readableURLs []string
	var unreadable error
	for _, status := range statuses {
		if err := status.checkReadable(); err != nil {
			unreadable = errors.Join(unreadable, err)
		} else {
			readableURLs = append(readableURLs, status.URL)
		}
	}
	if isOld && marker == nil {
		var mark state.Command
		mark.Set(recoveryKey, []byte{1})
		if err := s.Store.Execute(ctx, &mark); err != nil {
			return err
		}
	}
	followsHost := func(status RelayStatus) bool { return status.Status != "banned" && status.Status != "throttled" }
	if isOld && !hasTimedOut && len(statuses) > 0 && !slices.ContainsFunc(statuses, followsHost) {
		return errors.New("every relay has banned or throttled this host, so none has all of its events; add a --relay that has")
	}
	for {
		if unreadable != nil && !hasTimedOut && (isOld || len(readableURLs) == 0) {
			return unreadable
		}
		err := s.catchUp(ctx, readableURLs, startedAt)
		if err == nil {
			break
		}
		failure, isOfRelay := errors.AsType[relayError](err)
		if !isOfRelay || isOld { // A relay that responds to an old state has what it lacks, so no timeout applies.
			return err
		}
		unreadable = errors.Join(unreadable, err)
		readableURLs = slices.DeleteFunc(readableURLs, func(relayURL string) bool { return relayURL == failure.url })
	}
	// A current host also writes while the directory is down.
	if err := recovery.FollowDirectory(ctx); err != nil && isOld && !hasTimedOut {
		return fmt.Errorf("following the directory: %w", err)
	}
	if unreadable != nil {
		s.skippedSeqs.Store(&seqRange{after: lastSeq, before: startedAt.UnixMicro()})
		s.Logger.Warn("starting without some relays, which will be compared with this host when they respond", "error", unreadable)
	}
	return s.confirmRelays(ctx, readableURLs...)
}

// checkReadable returns nil if the relay's copy has all that the relay has received.
func (status RelayStatus) checkReadable() error {
	if status.Error != "" {
		return errors.New(status.Error)
	}
	if status.PendingBytes > 0 {
		return fmt.Errorf("relay %s has not verified %d bytes of this host's events yet", status.URL, status.PendingBytes)
	}
	return nil
}

func (s *Service) confirmRelays(ctx context.Context, relayURLs ...string) error {
	var command state.Command
	command.Delete(recoveryKey)
	for _, relayURL := range relayURLs {
		command.Delete(getUnconfirmedKey(relayURL))
	}
	return s.Store.Execute(ctx, &command)
}

// CheckUnconfirmedRelays completes Recover for the relays that it did not wait for, while the host
// accepts writes. A repository that has been written since then cannot be recovered, and is reported.
func (s *Service) CheckUnconfirmedRelays(ctx context.Context) error {
	var failures []error
	for index, relayURL := range s.relayURLs {
		row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL))
		if row != nil {
			err = s.checkUnconfirmedRelay(ctx, s.fetchStatuses(ctx)[index], time.UnixMicro(int64(binary.BigEndian.Uint64(row))))
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// checkUnconfirmedRelay ignores the relay's cursor and backlog, which by now may be those of new events.
func (s *Service) checkUnconfirmedRelay(ctx context.Context, status RelayStatus, startedAt time.Time) error {
	if status.Error != "" {
		return errors.New(status.Error)
	}
	if err := s.catchUp(ctx, []string{status.URL}, startedAt); err != nil {
		return err
	}
	return s.confirmRelays(ctx, status.URL)
}

// seqRange holds the seqs above after and below before.
type seqRange struct{ after, before int64 }

// serveStream reports a cursor that this disk never issued, which is the only evidence of a fork
// if the relay repairs its copy before it is compared. Anyone can send a cursor, so nothing depends on it.
func (s *Service) serveStream(w http.ResponseWriter, r *http.Request) error {
	cursor, _ := strconv.ParseInt(r.URL.Query().Get("cursor"), 10, 64) // The server rejects a malformed cursor.
	if skipped := s.skippedSeqs.Load(); skipped != nil && skipped.after < cursor && cursor < skipped.before {
		s.cursorLogging.Do(func() {
			s.Logger.Error("a subscriber's cursor is from events that this disk lacks; the disk may be old",
				"address", r.RemoteAddr, "cursor", cursor, "seqAtStart", skipped.after)
		})
	}
	return s.server.Serve(w, r)
}
