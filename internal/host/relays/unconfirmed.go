package relays

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"strconv"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/state"
)

// getUnconfirmedKey returns the key that is present while a relay has not been compared with this disk
// since some start. Its value is the host's last seq at the earliest such start.
func getUnconfirmedKey(relayURL string) []byte { return state.MetadataKey("unconfirmed " + relayURL) }

// markUnconfirmedRelays adds a row to command for each relay that did not respond.
func (s *Service) markUnconfirmedRelays(command *state.Command, statuses []RelayStatus, lastSeq int64) error {
	for _, status := range statuses {
		if status.Error == "" {
			continue
		}
		s.Logger.Warn("a relay has not confirmed that this disk is current, and will be compared with it when it responds",
			"relay", status.URL, "error", status.Error)
		row, err := s.Store.ReadRow(getUnconfirmedKey(status.URL))
		if err != nil {
			return err
		}
		if row == nil {
			command.Set(getUnconfirmedKey(status.URL), binary.BigEndian.AppendUint64(nil, uint64(lastSeq)))
		}
	}
	return nil
}

// CheckUnconfirmedRelays completes Recover for the relays that did not respond to it, while the host
// accepts writes. A repository that has been written since then cannot be recovered, and is reported.
func (s *Service) CheckUnconfirmedRelays(ctx context.Context) error {
	var failures []error
	for index, relayURL := range s.relayURLs {
		row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL))
		if row != nil {
			err = s.checkUnconfirmedRelay(ctx, s.fetchStatuses(ctx)[index], int64(binary.BigEndian.Uint64(row)))
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (s *Service) checkUnconfirmedRelay(ctx context.Context, status RelayStatus, seqAtStart int64) error {
	if status.Error != "" {
		return errors.New(status.Error)
	}
	// A higher cursor is either from a lost history or from events since the start. Only the heads tell which.
	if status.Seq > seqAtStart {
		r := s.newRecovery()
		if err := r.readRelay(ctx, status.URL); err != nil {
			return err
		}
		if err := r.fenceIncompleteRepos(); err != nil {
			return err
		}
	}
	var command state.Command
	command.Delete(getUnconfirmedKey(status.URL))
	return s.Store.Execute(ctx, &command)
}

// reportFork logs a relay's head that the repository's retained history has skipped.
func (s *Service) reportFork(account *state.Repo, relayHead hostapi.Head) {
	if relayHead.Rev == 0 || relayHead.Commit == account.Commit {
		return
	}
	if _, err := s.Store.FindCommits(account.Head, relayHead.Rev, hostapi.MaxCommitsPerRepo); errors.Is(err, state.ErrNotInHistory) {
		s.forkCount.Inc()
		s.Logger.Error("the account was written on an old disk, and the commits that the disk lacked are lost",
			"did", account.DID, "rev", account.Rev, "relayRev", relayHead.Rev, "relayCommit", relayHead.Commit)
	}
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
