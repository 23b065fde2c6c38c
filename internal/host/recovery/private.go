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

// maxConcurrentRevocations lets the accounts share log entries and uploads.
const maxConcurrentRevocations = 256

// revokeAccess ends the sessions of a state that is known to be old. If that can lack any change, it also disables every
// password, app password and code.
func (s *Service) revokeAccess(ctx context.Context) error {
	stored, err := s.readRecord()
	if err != nil || !stored.needsRevocation() {
		return err
	}
	for accounts, err := range s.Store.IterateRepoPages(pageSize) {
		var updates errgroup.Group
		updates.SetLimit(maxConcurrentRevocations)
		for _, account := range accounts {
			updates.Go(func() error { return s.revokeAccount(account, stored.Cause) })
		}
		if err := cmp.Or(err, updates.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	var command state.Command
	command.DeletePrefix(state.ExpiringKey(auth.ApprovalKind, ""))
	if stored.Cause != CauseArchive {
		ownership.RevokeCodes(&command)
	}
	if stored.Cause.lacksPrivateState() {
		s.Logger.Error("the state may lack changes of credentials, so every password, app password, session and invite code is disabled; " +
			"owners reset their password by email, or the operator sets it")
	} else {
		s.Logger.Warn("the state has been restored, so every session has ended")
	}
	_, err = s.updateRecord(ctx, &command, func(r record) record {
		r.RevokedCause = stored.Cause
		return r
	})
	return err
}

func (s *Service) revokeAccount(account *state.Repo, cause Cause) error {
	// The sessions of an account without a password are its only credential, and their changes are archived like one.
	if !cause.lacksPrivateState() && (len(account.Sessions) == 0 || len(account.PasswordHash) == 0) {
		return nil
	}
	_, err := s.Committer.Update(account.DID, func(change *commit.Change) error {
		if change.IsRecovery, change.Account.Sessions = true, nil; !cause.lacksPrivateState() || change.Current.IsDeleted() {
			return nil
		}
		change.Account.PasswordHash = disabledPasswordHash
		details, err := s.Store.ReadDetails(change.DID)
		if err != nil || len(details.AppPasswords) == 0 {
			return err
		}
		details.AppPasswords = nil
		return change.SetDetails(details)
	})
	return err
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
		isHosted, err := c.isHostedHere(ctx, report.head.DID)
		if isHosted {
			c.Logger.Warn("a relay reports a later status, so the account is inactive", "did", report.head.DID, "status", report.head.Status)
			_, err = c.Committer.Update(report.head.DID, func(change *commit.Change) error {
				if change.IsRecovery = true; report.head.Status != hostapi.StatusTakendown {
					return change.Account.Apply(handover.Deactivated{})
				}
				change.Account.Takendown = true
				return nil
			})
		}
		if err != nil {
			return err
		}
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
