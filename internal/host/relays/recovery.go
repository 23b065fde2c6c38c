package relays

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/transfer"
)

const (
	retryInterval = 100 * time.Millisecond
	batchTimeout  = 5 * time.Minute
)

// recoveryKey is present from the detection of an old disk to the end of recovery, because
// recovery itself moves the seq past the relays' cursors.
var recoveryKey = state.MetadataKey("recovering")

// Recover compares this member's log with what the relays have received from it. If a relay is ahead,
// the disk is old: Recover then applies the missing commits, which it verifies with the accounts' own
// keys. It must run before the host accepts writes or subscriptions. It waits up to timeout for one
// relay, and leaves those that have not responded to CheckUnconfirmedRelays.
func (s *Service) Recover(ctx context.Context, timeout time.Duration) error {
	if len(s.relayURLs) == 0 || s.Store.CountRepos() == 0 {
		return nil
	}
	marker, err := s.Store.ReadRow(recoveryKey)
	if err != nil {
		return err
	}
	statuses, lastSeq := s.waitForStatuses(ctx, timeout), s.Store.Group.Events().LastSeq()
	isOld := marker != nil || slices.ContainsFunc(statuses, func(status RelayStatus) bool { return status.Seq > lastSeq })
	if ctx.Err() != nil || !isOld && !slices.ContainsFunc(statuses, func(status RelayStatus) bool { return status.Error != "" }) {
		return ctx.Err()
	}
	// No seq that any relay has seen may name a second event. Microseconds outrun every earlier seq.
	begin := state.Command{MinSeq: s.Committer.Clock.Now().UnixMicro()}
	if err := s.markUnconfirmedRelays(&begin, statuses, lastSeq); err != nil {
		return err
	}
	if !isOld {
		s.skippedSeqs.Store(&seqRange{after: lastSeq, before: begin.MinSeq})
		return s.Store.StartTerm(ctx, &begin)
	}
	s.Logger.Warn("this disk is older than the relays' copy of the stream; recovering commits from them", "seq", lastSeq)
	begin.Set(recoveryKey, []byte{1})
	if err := s.Store.StartTerm(ctx, &begin); err != nil {
		return err
	}
	for err := s.recoverFromRelays(ctx); err != nil; err = s.recoverFromRelays(ctx) {
		s.Logger.Warn("recovery is incomplete; retrying", "error", err)
		if !sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	var end state.Command
	end.Delete(recoveryKey)
	return s.Store.Execute(ctx, &end)
}

// waitForStatuses returns once any relay has responded, or after timeout.
func (s *Service) waitForStatuses(ctx context.Context, timeout time.Duration) []RelayStatus {
	for deadline := time.Now().Add(timeout); ; {
		statuses := s.fetchStatuses(ctx)
		if slices.ContainsFunc(statuses, func(status RelayStatus) bool { return status.Error == "" }) {
			return statuses
		}
		if time.Now().After(deadline) || !sleep(ctx, retryInterval) {
			return statuses
		}
	}
}

// sleep reports whether the duration passed before ctx was canceled.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// recoverFromRelays reads every relay that responds, since each may have commits that the others lack.
func (s *Service) recoverFromRelays(ctx context.Context) error {
	r := s.newRecovery()
	r.isDiskOld = true
	err := errors.New("no relay responded")
	for _, status := range s.fetchStatuses(ctx) {
		if status.Error != "" {
			continue
		}
		if err = r.readRelay(ctx, status.URL); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return r.fenceIncompleteRepos()
}

// recovery is one pass over the relays.
type recovery struct {
	*Service
	// isDiskOld is false if that is not known.
	isDiskOld bool
	// missingRevs holds the highest revision that a relay reported and did not supply.
	missingRevs map[ids.DID]ids.TID
}

func (s *Service) newRecovery() recovery {
	return recovery{Service: s, missingRevs: make(map[ids.DID]ids.TID)}
}

func (r recovery) readRelay(ctx context.Context, relayURL string) error {
	relay := hostapi.NewClient(r.Network.HTTP(), relayURL)
	for after := ""; ; {
		repos, err := r.Store.ListRepos(after, hostapi.MaxBatchSize)
		if err != nil || len(repos) == 0 {
			return err
		}
		after = string(repos[len(repos)-1].DID)
		var batch hostapi.CommitBatch
		for _, account := range repos {
			batch.Repos = append(batch.Repos, hostapi.CommitRange{DID: account.DID, Since: account.Rev})
		}
		batchContext, cancel := context.WithTimeout(ctx, batchTimeout)
		err = relay.GetCommits(batchContext, batch, r.replaySection)
		cancel()
		if hostapi.IsUnsupported(err) {
			r.Logger.Error("the relay cannot return commits, so any that only it has are lost", "relay", relayURL, "error", err)
			return nil
		}
		if err != nil {
			return fmt.Errorf("relay %s: %w", relayURL, err)
		}
	}
}

// replaySection fails only if a retry may succeed.
func (r recovery) replaySection(header hostapi.SectionHeader, frames *hostapi.SectionReader) error {
	var rejection error
	err := transfer.ReplayFrames(frames, func(frame []byte) error {
		if rejection == nil {
			rejection = r.Committer.Replay(frame, true, r.acceptOwnCommit)
		}
		if _, isStoreError := errors.AsType[*xrpc.Error](rejection); isStoreError {
			return rejection
		}
		return nil
	})
	switch account := r.Store.GetRepo(header.DID); {
	case !r.isRecoverable(account):
	case header.Rev > account.Rev:
		r.missingRevs[header.DID] = max(header.Rev, r.missingRevs[header.DID])
	default:
		r.reportFork(account, header.Head)
	}
	return err
}

// fenceIncompleteRepos keeps a repository whose later commits are lost from forking. Its owner can
// import an export that has them, or give them up, and then activate the account.
func (r recovery) fenceIncompleteRepos() error {
	for did, rev := range r.missingRevs {
		account := r.Store.GetRepo(did)
		if account.Rev >= rev || account.Fenced {
			continue
		}
		r.Logger.Error("no relay supplied the account's last commits; its writes are refused until it is activated",
			"did", did, "rev", account.Rev, "relayRev", rev)
		_, err := r.UpdateAccount(did, func(change *commit.Change) error {
			change.Account.Fenced = true
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isRecoverable excludes a repository that its owner may have replaced with an older export on purpose.
func (r recovery) isRecoverable(account *state.Repo) bool {
	return account != nil && !account.Deleted && (r.isDiskOld || account.RevisionFloor == 0)
}

var errForeignCommit = errors.New("the commit is not signed with the account's key on this disk")

func (r recovery) acceptOwnCommit(current *state.Repo, checked repo.Checked) error {
	if !r.isRecoverable(current) || !current.SigningKey.Defined() || checked.Commit.Verify(current.SigningKey.Public()) != nil {
		return errForeignCommit
	}
	return nil
}
