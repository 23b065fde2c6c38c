package recovery

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
)

// No peer has an account's private state. Where the state may lack a change of it, the host takes the side that grants less.

// disabledPasswordHash matches no password. Unlike an empty hash, it does not make the account's sessions its credential.
var disabledPasswordHash = []byte("revoked")

// maxConcurrentRevocations lets the accounts share log entries.
const maxConcurrentRevocations = 256

// revokeAccess ends the refresh tokens of a state that is known to be old. Its access tokens stay valid until they expire,
// since the end of a session is archived before it is acknowledged. A state that can lack any change loses every credential.
func (s *Service) revokeAccess(ctx context.Context) error {
	stored, err := s.readRecord()
	if err != nil || !stored.needsRevocation() {
		return err
	}
	if stored.Cause.lacksPrivateState() {
		if err := s.disableCredentials(ctx); err != nil {
			return err
		}
	}
	var command state.Command
	auth.RevokeRefreshTokens(&command)
	command.DeletePrefix(state.ExpiringKey(auth.ApprovalKind, ""))
	if stored.Cause != CauseArchive {
		ownership.RevokeCodes(&command)
	}
	s.Logger.Warn("the state is from an earlier time, so every refresh token is revoked")
	_, err = s.updateRecord(ctx, &command, func(r record) record {
		r.RevokedCause = stored.Cause
		return r
	})
	return err
}

func (s *Service) disableCredentials(ctx context.Context) error {
	for accounts, err := range s.Store.IterateRepoPages(pageSize) {
		var updates errgroup.Group
		updates.SetLimit(maxConcurrentRevocations)
		for _, account := range accounts {
			updates.Go(func() error {
				_, err := s.Committer.Update(account.DID, s.disableAccountCredentials)
				return err
			})
		}
		if err := cmp.Or(err, updates.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	s.Logger.Error("the state may lack changes of credentials, so every password, app password, session and invite code is disabled; " +
		"owners reset their password by email, or the operator runs `mumble admin reset-password`")
	return nil
}

func (s *Service) disableAccountCredentials(change *commit.Change) error {
	if change.IsRecovery = true; change.Current.IsDeleted() {
		return nil
	}
	change.Account.PasswordHash, change.Account.Sessions = disabledPasswordHash, nil
	details, err := s.Store.ReadDetails(change.DID)
	if err != nil || len(details.AppPasswords) == 0 {
		return err
	}
	details.AppPasswords = nil
	return change.SetDetails(details)
}

// statusReport is a relay's claim of another status than an account has, as of the host's event at relaySeq.
type statusReport struct {
	head     hostapi.Head
	relaySeq int64
}

// hasOtherStatus ignores a status that a peer assigns itself, and an account that the state has seen leave.
func hasOtherStatus(peerHead hostapi.Head, account *state.Repo) bool {
	isActive := peerHead.Status == "" && peerHead.Rev != 0
	return (isActive || isInactive(peerHead)) && peerHead.Status != account.Status() && account.OtherKey() == ""
}

func isInactive(head hostapi.Head) bool {
	return slices.Contains([]string{hostapi.StatusDeactivated, hostapi.StatusTakendown, hostapi.StatusDeleted}, head.Status)
}

// acceptsStatus reports whether a relay that has read the host's stream up to relaySeq can know a status that the state lacks.
// A relay that has read none of it has listed the accounts instead.
func (r record) acceptsStatus(relaySeq int64) bool {
	if r.Phase != PhaseRecovering || r.Cause == CauseUpgrade || r.Cause == CauseArchive {
		return false
	}
	return relaySeq > r.LastSeq || relaySeq == 0 && r.Cause.lacksPrivateState()
}

// reconcileStatuses applies the inactive statuses that the record accepts. It only deactivates an account that is reported as
// deleted, because nothing signs a report, and an erasure is final. For any other report it announces the stored status,
// since consumers may have one from the lost history, such as a takedown that was never acknowledged.
func (c *comparison) reconcileStatuses(ctx context.Context, reports []statusReport) error {
	for _, report := range reports {
		if !isInactive(report.head) || !c.record.acceptsStatus(report.relaySeq) {
			if err := c.announceStatus(report.head.DID); err != nil {
				return err
			}
			continue
		}
		if err := c.hideAccount(ctx, "relay", report.head); err != nil {
			return err
		}
	}
	return nil
}

// hideAccount applies the inactive status that a peer reports, unless that can be another host's.
func (c *comparison) hideAccount(ctx context.Context, peerRole string, peerHead hostapi.Head) error {
	if isHosted, err := c.isHostedHere(ctx, peerHead.DID); !isHosted {
		return err
	}
	c.Logger.Warn("a "+peerRole+" reports a later status, so the account is inactive", "did", peerHead.DID, "status", peerHead.Status)
	_, err := c.Committer.Update(peerHead.DID, func(change *commit.Change) error {
		change.IsRecovery = true
		return applyReportedStatus(change.Account, peerHead)
	})
	return err
}

// applyReportedStatus hides account if peerHead is inactive.
func applyReportedStatus(account *state.Account, peerHead hostapi.Head) error {
	if peerHead.Status == hostapi.StatusTakendown {
		account.Takendown = true
	} else if isInactive(peerHead) {
		return account.Apply(handover.Deactivated{})
	}
	return nil
}

func (c *comparison) announceStatus(did ids.DID) error {
	if !c.record.Cause.isKnownOld() {
		return nil
	}
	_, err := c.Committer.Update(did, func(change *commit.Change) error {
		change.IsRecovery, change.AnnounceStatus = true, true
		return nil
	})
	return err
}
