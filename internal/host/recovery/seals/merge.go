package seals

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// A merge orders the changes of all histories by time, and keeps these invariants, which TestMergeMatchesModel checks:
//   - A password, app password or session that any history has replaced or revoked is invalid.
//   - A password, email address, app password or activation applies only if its credential was valid at that time.
//   - Any other field has its last assigned value.
//   - A deleted account stays deleted, unless its identity has since moved to this host.
//   - A sign-up replaces an earlier account or its deletion, and keeps only its takedowns.

// returnCheck reports whether the identity has moved to this host since deletion. arrival has a step of such a move.
type returnCheck func(deletion, arrival *Seal) (bool, error)

// history is one side of a merge.
type history struct {
	*Seal
	details sealDetails
}

// sealMerge holds two histories. That of primary has the higher Base, or else the earlier last change.
type sealMerge struct {
	primary, secondary history
	joined             *Interim
}

// combineSeals returns a seal that reflects two seals of one account.
func combineSeals(a, b *Seal, hasReturned returnCheck) (*Seal, error) {
	if b.Reflects(a) {
		return b, nil
	}
	if a.Reflects(b) {
		return a, nil
	}
	aDetails, aErr := a.decodeDetails()
	bDetails, bErr := b.decodeDetails()
	if err := errors.Join(aErr, bErr); err != nil {
		return nil, err
	}
	m := sealMerge{primary: history{a, aDetails}, secondary: history{b, bDetails}}
	if cmp.Or(cmp.Compare(aDetails.Interim.Base, bDetails.Interim.Base), cmp.Compare(bDetails.Interim.GetTime(), aDetails.Interim.GetTime())) < 0 {
		m.primary, m.secondary = m.secondary, m.primary
	}
	m.joined = joinInterims(m.primary.details.Interim, m.secondary.details.Interim)
	merged, err := m.mergeAccounts(hasReturned)
	if err != nil {
		return nil, err
	}
	merged.IssuedAt, merged.Rev = max(a.IssuedAt, b.IssuedAt)+sealTimeStep, max(a.Rev, b.Rev)
	merged.Account.Takendown = m.selectHistory(FieldTakendown).Account.Takendown
	merged.details.Takedowns = mergeItems(m, fieldTakedowns, m.primary.details.Takedowns, m.secondary.details.Takedowns, getTakedownKey)
	slices.Sort(merged.details.Takedowns)
	merged.details.Interim = m.joined
	merged.Details, err = json.Marshal(merged.details)
	return merged.Seal, err
}

// getChangeTime returns the last assignment of any of fields in h, or 0 if the merged Base includes that.
func (m sealMerge) getChangeTime(h history, fields ...Field) (latest ids.TID) {
	for _, field := range fields {
		if changeTime := h.details.Interim.ChangeTimes[field]; changeTime > m.joined.Base {
			latest = max(latest, changeTime)
		}
	}
	return latest
}

// selectHistory returns the history with the last assignment of any of fields.
func (m sealMerge) selectHistory(fields ...Field) history {
	if m.getChangeTime(m.secondary, fields...) > m.getChangeTime(m.primary, fields...) {
		return m.secondary
	}
	return m.primary
}

func (h history) clone() history {
	return history{&Seal{Account: h.Account.Clone(), Extension: h.Extension}, h.details}
}

// mergeAccounts leaves out the takedowns, which outlast a deletion.
func (m sealMerge) mergeAccounts(hasReturned returnCheck) (merged history, err error) {
	if m.primary.WasCreatedAfter(m.secondary.Seal) {
		return m.primary.clone(), nil
	}
	if m.secondary.WasCreatedAfter(m.primary.Seal) {
		return m.secondary.clone(), nil
	}
	if m.primary.Account.IsDeleted() || m.secondary.Account.IsDeleted() {
		deletion, other := m.primary, m.secondary
		if !deletion.Account.IsDeleted() || other.Account.IsDeleted() && other.GetDeletionTime() > deletion.GetDeletionTime() {
			deletion, other = other, deletion
		}
		exists := !other.Account.IsDeleted() && other.details.Interim.Base == m.joined.Base && m.getChangeTime(deletion, fieldDeleted) == 0
		if !exists && !other.Account.IsDeleted() && m.getChangeTime(other, FieldArrival) > m.getChangeTime(deletion, fieldDeleted) {
			exists, err = hasReturned(deletion.Seal, other.Seal)
		}
		if !exists {
			merged = deletion.clone()
			if extension := m.mergeExtensions(); extension != nil {
				merged.Extension = &sealExtension{Incarnation: extension.Incarnation}
			}
			return merged, err
		}
		m.primary, m.secondary = other, other
	}
	merged = m.primary.clone()
	account, details, access, hosting := merged.Account, &merged.details, m.joined.replayAccess(), m.selectHistory(fieldHosting)
	account.Handle = m.selectHistory(fieldHandle).Account.Handle
	flags := hosting.Account.Flags()
	account.RevisionFloor = hosting.Account.RevisionFloor
	details.Moves, details.PendingImport = hosting.details.Moves, hosting.details.PendingImport
	account.Email, details.EmailConfirmed = access.Email, access.EmailConfirmed
	// Only an activation signs an import.
	flags.Deactivated = access.Deactivated || account.RevisionFloor != 0 && m.joined.ChangeTimes[fieldHosting] != 0
	account.State = handover.NewState(flags)
	account.PasswordHash = revokedPasswordHash
	for _, h := range []history{m.primary, m.secondary} {
		if computeShortDigest(h.Account.PasswordHash) == access.PasswordDigest {
			account.PasswordHash = h.Account.PasswordHash
		}
	}
	account.Sessions, details.AppPasswords, merged.Extension = m.mergeSessions(), m.mergeAppPasswords(account.PasswordHash), m.mergeExtensions()
	return merged, nil
}

// mergeSessions keeps those of both histories. Sign-ins are in no seal, so one that a history lacks may have been ended.
func (m sealMerge) mergeSessions() (sessions []state.Session) {
	for _, session := range m.secondary.Account.Sessions {
		if index := m.primary.Account.FindSession(session.ID); index >= 0 {
			if other := m.primary.Account.Sessions[index]; other.RefreshedAt > session.RefreshedAt {
				session = other
			}
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// mergeAppPasswords takes none from a history with another password than passwordHash, since a new password revokes all.
func (m sealMerge) mergeAppPasswords(passwordHash []byte) (passwords []appPassword) {
	for _, pair := range [][2]history{{m.primary, m.secondary}, {m.secondary, m.primary}} {
		own, other := pair[0], pair[1]
		for _, password := range own.details.AppPasswords {
			if bytes.Equal(own.Account.PasswordHash, passwordHash) && !hasAppPassword(passwords, password) && !m.isRevoked(password, own, other) {
				passwords = append(passwords, password)
			}
		}
	}
	return resolveAppPasswordConflicts(passwords)
}

func hasAppPassword(passwords []appPassword, password appPassword) bool {
	return slices.ContainsFunc(passwords, func(other appPassword) bool { return bytes.Equal(other.Hash, password.Hash) })
}

// isRevoked reports whether other has revoked an app password of own, its name, or the session that created it.
func (m sealMerge) isRevoked(password appPassword, own, other history) bool {
	field := formatItemField(FieldAppPasswords, getAppPasswordKey(password))
	creationTime, ownBase, otherBase := m.getChangeTime(own, field), own.details.Interim.Base, other.details.Interim.Base
	switch {
	case m.getChangeTime(other, FieldAppPasswords, FormatAppPasswordField(password.Name), FormatAppPasswordField(cmp.Or(password.OriginalName, password.Name))) > creationTime:
		return true
	case hasAppPassword(other.details.AppPasswords, password):
		return false
	case m.getChangeTime(other, field) != 0 || creationTime == 0 && otherBase >= ownBase: // other has had it.
		return true
	case creationTime == 0 || password.Creator == nil || other.Account.FindSession(password.Creator.ID) >= 0:
		return false
	}
	return m.getChangeTime(other, formatSessionField(password.Creator.ID)) != 0 || otherBase > ownBase && password.Creator.RefreshedAt < otherBase.Time().Unix()
}

// resolveAppPasswordConflicts changes each ID and name that a preceding element has.
func resolveAppPasswordConflicts(passwords []appPassword) []appPassword {
	for index := range passwords {
		password := &passwords[index]
		for id := 1; slices.ContainsFunc(passwords[:index], func(other appPassword) bool { return other.ID == password.ID }); id++ {
			password.ID = id
		}
		for slices.ContainsFunc(passwords[:index], func(other appPassword) bool { return other.Name == password.Name }) {
			password.Name, password.OriginalName = password.Name+" 2", cmp.Or(password.OriginalName, password.Name)
		}
	}
	slices.SortFunc(passwords, func(a, b appPassword) int { return cmp.Compare(a.ID, b.ID) })
	return passwords
}

// mergeItems takes each item from the history that has assigned it last.
func mergeItems[Item any](m sealMerge, list Field, primary, secondary []Item, getKey func(Item) string) []Item {
	isFromPrimary := func(item Item) bool {
		return m.selectHistory(list, formatItemField(list, getKey(item))).Seal == m.primary.Seal
	}
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(primary), func(item Item) bool { return !isFromPrimary(item) }),
		slices.DeleteFunc(slices.Clone(secondary), isFromPrimary),
	)
}
