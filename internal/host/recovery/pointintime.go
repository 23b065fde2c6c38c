package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// A restore to a point in time gives up later changes, which are still in the archive. Before the host serves, it reads them
// once: a credential that they have replaced must not work again, and subscribers have their statuses and commits.

// revokedPointInTimeKey holds the incarnation for which completePointInTime has run.
var revokedPointInTimeKey = state.MetadataKey("revoked point in time")

// readCompletedPointInTime also reports whether a later restore to a point in time awaits completePointInTime. That may
// never have been started, and be followed by ordinary restores.
func (s *Service) readCompletedPointInTime() (incarnation uint64, isPending bool, err error) {
	row, err := s.Store.ReadRow(revokedPointInTimeKey)
	incarnation, _ = strconv.ParseUint(string(row), 10, 64) // An absent row gives 0.
	return incarnation, incarnation < s.Store.Group.GetPointInTimeIncarnation(), err
}

// buildGivenUpKey returns the key that lists an account with givenUpChanges.isAbsent.
func buildGivenUpKey(did ids.DID) []byte { return state.MetadataKey("given up account " + string(did)) }

// isGivenUpAccount reports whether account is the tombstone of giveUpAccount. Any other has replaced an account.
func isGivenUpAccount(account *state.Repo) bool { return account.IsDeleted() && account.Version == 1 }

// absentAppPasswordsKey is written by a restore to a point in time for its successors, which read it in the log. It has the digests of the
// given-up app passwords of the command's account. A later row of that timeline lacks them, although nobody has revoked them.
var absentAppPasswordsKey = state.MetadataKey("absent app passwords")

type appPasswordDigest = [sha256.Size]byte

// givenUpChanges is what the given-up commands have done to one account.
type givenUpChanges struct {
	hasCommits, hasOtherStatus, hasOtherPassword bool
	revokedAppPasswordIDs                        []int
	endedSessionIDs                              []int64
	// laterAppPasswords are those that the restored state lacks.
	laterAppPasswords []appPasswordDigest
	// absentAppPasswords holds the value of absentAppPasswordsKey by the incarnation of each given-up restore to a point in time.
	absentAppPasswords map[uint64][]byte
	// isDisabledByRestore means that a given-up restore to a point in time has disabled the password of its own state.
	isDisabledByRestore bool
	// isAbsent means that the restored state lacks the account.
	isAbsent bool
	// isUnknown stands for every possible change.
	isUnknown bool
}

// completePointInTime can be repeated after a failure at any point.
func (s *Service) completePointInTime(ctx context.Context, stored record) error {
	completed, isPending, err := s.readCompletedPointInTime()
	if err != nil || !isPending {
		return err
	}
	changes := make(map[ids.DID]givenUpChanges)
	lastCompleted := completed
	err = s.Store.VisitGivenUpCommands(ctx, completed, func(command *state.Command, pointInTimeIncarnation uint64) error {
		if _, isWritten := command.FindRow(revokedPointInTimeKey); isWritten {
			lastCompleted = pointInTimeIncarnation
		}
		return s.noteGivenUpCommand(changes, command, pointInTimeIncarnation, pointInTimeIncarnation > lastCompleted)
	})
	isUnknown := errors.Is(err, logarchive.ErrUnknownChanges)
	if isUnknown {
		s.Logger.Error("any credential may have been replaced after the restored time, so every password, app password and session is disabled; "+
			"owners reset their password by email, or the operator runs `mumble admin reset-password`", "reason", err)
	} else if err != nil {
		return err
	}
	for accounts, err := range s.Store.IterateRepoPages(pageSize) {
		var updates errgroup.Group
		updates.SetLimit(maxConcurrentRevocations)
		for _, account := range accounts {
			if changed, isChanged := changes[account.DID]; isChanged || isUnknown {
				changed.isUnknown = isUnknown
				updates.Go(func() error {
					_, err := s.Committer.Update(account.DID, func(change *commit.Change) error { return s.applyGivenUpChanges(change, changed, stored) })
					return err
				})
			}
		}
		if err := cmp.Or(err, updates.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentRevocations)
	for did, changed := range changes {
		if changed.isAbsent {
			deletions.Go(func() error { return s.giveUpAccount(did) })
		}
	}
	if err := deletions.Wait(); err != nil {
		return err
	}
	// This waits for the archive, because a restore that lacks it gives up every commit that only a relay has.
	var command state.Command
	ownership.RevokeCodes(&command)
	command.SetGivenUpAt(s.Now())
	command.Delete(absentAppPasswordsKey)
	command.Set(revokedPointInTimeKey, strconv.AppendUint(nil, s.Store.Group.GetPointInTimeIncarnation(), 10))
	return s.Store.Execute(ctx, &command)
}

// noteGivenUpCommand takes isRestoring for a command between an earlier restore to a point in time and its completion. No client
// has sent that, and its credentials are those of another time. The changes that it has reacted to are visited too, if they are given up.
func (s *Service) noteGivenUpCommand(changes map[ids.DID]givenUpChanges, command *state.Command, incarnation uint64, isRestoring bool) error {
	changed, later := changes[command.DID], command.Account
	if later == nil && (command.Head == nil || changed.hasCommits) {
		return nil
	}
	account := s.Store.GetRepo(command.DID)
	if account == nil {
		if later != nil { // A restore deletes only an account that it gives up.
			changes[command.DID] = givenUpChanges{isAbsent: !later.IsDeleted() || isRestoring && changed.isAbsent}
		}
		return nil
	}
	changed.hasOtherStatus = changed.hasOtherStatus || later != nil && later.Status() != account.Status()
	if later != nil && later.IsDeleted() { // A deletion that is undone replaces no credential.
		changes[command.DID] = changed
		return nil
	}
	changed.hasCommits = changed.hasCommits || command.Head != nil
	isDisabled := later != nil && bytes.Equal(later.PasswordHash, disabledPasswordHash)
	if isRestoring {
		changed.isDisabledByRestore = changed.isDisabledByRestore || isDisabled
		if row, isWritten := command.FindRow(absentAppPasswordsKey); isWritten {
			if changed.absentAppPasswords == nil {
				changed.absentAppPasswords = make(map[uint64][]byte)
			}
			changed.absentAppPasswords[incarnation] = bytes.Clone(row)
		}
		changes[command.DID] = changed
		return nil
	}
	if later != nil {
		isReplaced := !bytes.Equal(later.PasswordHash, account.PasswordHash) && (!isDisabled || !changed.isDisabledByRestore)
		changed.hasOtherPassword = changed.hasOtherPassword || isReplaced
		for _, session := range account.Sessions {
			if later.FindSession(session.ID) < 0 && !slices.Contains(changed.endedSessionIDs, session.ID) {
				changed.endedSessionIDs = append(changed.endedSessionIDs, session.ID)
			}
		}
	}
	if row, isWritten := command.FindRow(state.DetailsKey(command.DID)); isWritten {
		laterDetails, decodeErr := state.DecodeDetails(row)
		details, err := s.Store.ReadDetails(command.DID)
		if err := cmp.Or(decodeErr, err); err != nil {
			return err
		}
		changed.compareAppPasswords(details.AppPasswords, laterDetails.AppPasswords, changed.absentAppPasswords[incarnation])
	}
	changes[command.DID] = changed
	return nil
}

// compareAppPasswords takes those of the restored state and of a given-up row, whose timeline has never had absentDigests.
func (c *givenUpChanges) compareAppPasswords(restored, later []state.AppPassword, absentDigests []byte) {
	containsHash := func(passwords []state.AppPassword, hash []byte) bool {
		return slices.ContainsFunc(passwords, func(other state.AppPassword) bool { return bytes.Equal(other.Hash, hash) })
	}
	for _, password := range restored {
		digest := sha256.Sum256(password.Hash)
		if !containsHash(later, password.Hash) && !bytes.Contains(absentDigests, digest[:]) && !slices.Contains(c.revokedAppPasswordIDs, password.ID) {
			c.revokedAppPasswordIDs = append(c.revokedAppPasswordIDs, password.ID)
		}
	}
	for _, password := range later {
		if digest := sha256.Sum256(password.Hash); !containsHash(restored, password.Hash) && !slices.Contains(c.laterAppPasswords, digest) {
			c.laterAppPasswords = append(c.laterAppPasswords, digest)
		}
	}
}

// giveUpAccount stores a tombstone, whose #account event reaches the subscribers that do not compare their accounts with the host's.
func (s *Service) giveUpAccount(did ids.DID) error {
	s.Logger.Error("the account was created, or moved here, after the restored time, and is given up; a restore with a later --at brings it back", "did", did)
	_, err := s.Committer.Update(did, func(change *commit.Change) error {
		change.IsRecovery, change.Head = true, new(state.Head)
		change.Set(buildGivenUpKey(did), []byte{1})
		return change.Account.Apply(handover.Erased{})
	})
	return err
}

// applyGivenUpChanges disables a replaced password instead of taking its successor, which may be the reason for the restore.
func (s *Service) applyGivenUpChanges(change *commit.Change, changed givenUpChanges, stored record) error {
	change.IsRecovery, change.AnnounceStatus = true, changed.hasOtherStatus || changed.isUnknown
	if current := change.Current; (changed.hasCommits || changed.isUnknown) && current.Rev != 0 && current.Rev < stored.getLastLostRev() {
		ranges, err := s.Store.ReadLostRevs(change.DID)
		if err != nil {
			return err
		}
		if lost := (hostapi.RevRange{First: current.Rev + 1, Last: stored.getLastLostRev()}); !slices.Contains(ranges, lost) {
			change.SetLostRevs(append(ranges, lost))
		}
	}
	if len(changed.laterAppPasswords) > 0 {
		var digests []byte
		for _, digest := range changed.laterAppPasswords {
			digests = append(digests, digest[:]...)
		}
		change.Set(absentAppPasswordsKey, digests)
	}
	if changed.isUnknown {
		return s.disableAccountCredentials(change)
	}
	if changed.hasOtherPassword && len(change.Account.PasswordHash) > 0 {
		s.Logger.Warn("the account's password was replaced after the restored time, and is disabled", "did", change.DID)
		change.Account.PasswordHash = disabledPasswordHash
	}
	change.Account.EndSessions(func(id int64) bool {
		return slices.Contains(changed.endedSessionIDs, id) || slices.Contains(changed.revokedAppPasswordIDs, auth.GetAppPasswordID(id))
	})
	if len(changed.revokedAppPasswordIDs) == 0 {
		return nil
	}
	details, err := s.Store.ReadDetails(change.DID)
	details.AppPasswords = slices.DeleteFunc(details.AppPasswords, func(password state.AppPassword) bool {
		return slices.Contains(changed.revokedAppPasswordIDs, password.ID)
	})
	return cmp.Or(err, change.SetDetails(details))
}

// isGivenUp reports whether a commit with rev, which the state lacks, precedes a restore to a point in time. A peer can
// keep such a commit, and it extends the head of an account that has not been signed again.
func (r record) isGivenUp(rev ids.TID) bool {
	return !r.GivenUpBefore.IsZero() && rev < ids.NewTID(r.GivenUpBefore, 0)
}

// keepPointInTime returns r with the part of a restore to a point in time that later recoveries need.
func (r record) keepPointInTime() record {
	if r.IsPointInTime {
		r.GivenUpBefore = r.StartedAt
	}
	return r
}
