package relays

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// reportFork counts and logs a relay's revision that the repository's retained history has skipped.
func (c *comparison) reportFork(account *state.Repo, relayRev ids.TID) {
	if _, isReported := c.forkedDIDs[account.DID]; isReported {
		return
	}
	if _, err := c.Store.FindCommits(account.Head, relayRev, math.MaxInt); errors.Is(err, state.ErrNotInHistory) {
		c.forkedDIDs[account.DID] = struct{}{}
		c.forkCount.Inc()
		c.Logger.Error("the account was written on an old disk, and the commits that the disk lacked are lost",
			"did", account.DID, "rev", account.Rev, "relayRev", relayRev)
	}
}

// findForks reads the stream of a relay that responds late, because its heads may by now be those of the new history.
func (c *comparison) findForks(ctx context.Context, relayURL string) error {
	lastRevs := make(map[ids.DID]ids.TID) // From before the start, of the accounts that have been written since.
	var cursor int64
	err := c.readBacklog(ctx, relayURL, &cursor, func() bool { return false }, func(summary firehose.Summary, _ []byte) error {
		if summary.Rev.Time().Before(c.startedAt) && summary.Rev > lastRevs[summary.DID] {
			if account := c.Store.GetRepo(summary.DID); account != nil && account.Rev.Time().After(c.startedAt) {
				lastRevs[summary.DID] = summary.Rev
			}
		}
		return nil
	})
	if !errors.Is(err, errEndOfBacklog) && !xrpc.HasErrorName(err, "MethodNotImplemented") {
		return fmt.Errorf("reading the stream of relay %s after seq=%d: %w", relayURL, cursor, err)
	}
	for did, rev := range lastRevs {
		c.reportFork(c.Store.GetRepo(did), rev)
	}
	return nil
}

// A view never goes back to a lower revision. If it has seen commits that no relay returned, it agrees with this host again
// only after a new one. A cursor is the only sign of that, and does not say which accounts it concerns.

// seqRange holds the seqs above After and below Before, which is a Unix time in microseconds.
type seqRange struct {
	After, Before int64
	// IsSeen is set once a consumer has sent one of them.
	IsSeen bool
	// PendingCursor is the highest one that was sent while a relay, which may return it, had not been compared.
	PendingCursor int64 `json:",omitempty"`
}

// unreturnedKey holds the seqRange that the last recovery found neither on the disk nor at a relay, until every head is later.
var unreturnedKey = state.MetadataKey("unreturned seqs")

const lostCursorPath = "/_host/lost-cursor"

func (s *Service) readUnreturnedSeqs() (seqs seqRange, err error) {
	row, err := s.Store.ReadRow(unreturnedKey)
	if row == nil {
		return seqs, err
	}
	return seqs, json.Unmarshal(row, &seqs)
}

// storeUnreturnedSeqs keeps the evidence that an earlier recovery has lost commits.
func (s *Service) storeUnreturnedSeqs(ctx context.Context, seqs seqRange) error {
	return s.updateUnreturnedSeqs(ctx, func(stored *seqRange) {
		seqs.IsSeen = stored.IsSeen || stored.isFirstEvidence(stored.PendingCursor)
		*stored = seqs
	})
}

// excludeReturnedSeqs removes the seqs that a late relay had received before the recovery, unless it may not have stored them.
func (s *Service) excludeReturnedSeqs(ctx context.Context, status RelayStatus) error {
	return s.updateUnreturnedSeqs(ctx, func(seqs *seqRange) {
		for _, seq := range []int64{status.Seq, status.SubscribedSeq} {
			if seq < seqs.Before && status.PendingBytes == 0 {
				seqs.After = max(seqs.After, seq)
			}
		}
	})
}

func (s *Service) updateUnreturnedSeqs(ctx context.Context, modify func(*seqRange)) error {
	s.unreturnedMutex.Lock()
	defer s.unreturnedMutex.Unlock()
	stored, err := s.readUnreturnedSeqs()
	if err != nil {
		return err
	}
	seqs := stored
	modify(&seqs)
	row, err := json.Marshal(seqs)
	if err != nil || seqs == stored {
		return err
	}
	var command state.Command
	command.Set(unreturnedKey, row)
	return s.Store.Execute(ctx, &command)
}

func (r seqRange) isFirstEvidence(seq int64) bool {
	return !r.IsSeen && r.After < seq && seq < r.Before
}

func (s *Service) serveStream(w http.ResponseWriter, r *http.Request) error {
	if cursor, err := strconv.ParseInt(r.URL.Query().Get("cursor"), 10, 64); err == nil && s.Store.Ready() == nil {
		s.CheckCursor(r.Context(), cursor)
	}
	return s.server.Serve(w, r)
}

// CheckCursor tells the leader of a seq from a lost history. Anyone can send one, so its only effect is harmless.
func (s *Service) CheckCursor(ctx context.Context, seq int64) {
	seqs, err := s.readUnreturnedSeqs()
	if err == nil && seqs.isFirstEvidence(seq) {
		var request *http.Request
		if request, err = http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s?seq=%d", s.PublicURL, lostCursorPath, seq), http.NoBody); err == nil {
			err = s.reportCursor(xrpc.HeaderRecorder{}, request)
		}
	}
	if err != nil {
		s.Logger.Warn("a cursor from a lost history was not recorded", "seq", seq, "error", err)
	}
}

func (s *Service) recordLostCursor(_ http.ResponseWriter, r *http.Request) error {
	seq, _ := strconv.ParseInt(r.URL.Query().Get("seq"), 10, 64) // No range contains 0.
	return s.recordCursor(r.Context(), seq)
}

func (s *Service) recordCursor(ctx context.Context, seq int64) error {
	isUnconfirmed, err := s.hasUnconfirmedRelay()
	if err != nil {
		return err
	}
	return s.updateUnreturnedSeqs(ctx, func(seqs *seqRange) {
		switch {
		case !seqs.isFirstEvidence(seq):
		case isUnconfirmed:
			seqs.PendingCursor = max(seqs.PendingCursor, seq)
		default:
			s.Logger.Error("a consumer's cursor is from events that neither this disk nor a relay has, so acknowledged writes may be lost; "+
				"every repository will be signed again", "cursor", seq, "lastKnownSeq", seqs.After)
			seqs.IsSeen = true
		}
	})
}

// SupersedeLostCommits signs each head from before the last recovery again, if a consumer has seen more than that returned.
func (s *Service) SupersedeLostCommits(ctx context.Context) error {
	const pageSize, commitsPerSecond = 1000, 500
	seqs, err := s.readUnreturnedSeqs()
	if seqs.isFirstEvidence(seqs.PendingCursor) {
		return s.recordCursor(ctx, seqs.PendingCursor)
	}
	if !seqs.IsSeen {
		return err
	}
	if isUnconfirmed, err := s.hasUnconfirmedRelay(); isUnconfirmed {
		return err
	}
	isOutdated := func(account *state.Repo) bool {
		return !account.Fenced && account.RevisionFloor == 0 && !account.PendingSigningKey.Defined() && account.Rev.Time().Before(time.UnixMicro(seqs.Before))
	}
	limiter := rate.NewLimiter(commitsPerSecond, 1)
	for after := ""; ; {
		accounts, err := s.Store.ListRepos(after, pageSize)
		if err != nil {
			return err
		}
		if len(accounts) == 0 {
			var command state.Command
			command.Delete(unreturnedKey)
			return s.Store.Execute(ctx, &command)
		}
		for _, account := range accounts {
			if after = string(account.DID); !isOutdated(account) {
				continue
			}
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			_, err := s.Committer.Update(account.DID, func(change *commit.Change) error {
				change.SignHead = !change.Current.Deleted && isOutdated(change.Current)
				if change.SignHead && change.Current.Status() != "" {
					details, err := s.Store.ReadDetails(change.DID)
					return errors.Join(err, change.DeferSignature(details))
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
}
