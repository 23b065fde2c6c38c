package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
)

// CombineSeals returns the later of two seals of one account. If that has an Interim which lacks the earlier one, it returns
// a new seal with the changes of both.
func CombineSeals(earlier, later *Seal) (*Seal, error) {
	if earlier.GetTime() > later.GetTime() || earlier.GetTime() == later.GetTime() && earlier.IssuedAt > later.IssuedAt {
		earlier, later = later, earlier
	}
	if later.Reflects(earlier) {
		return later, nil
	}
	details, earlierErr := DecodeDetails(earlier.Details)
	laterDetails, laterErr := DecodeDetails(later.Details)
	if err := errors.Join(earlierErr, laterErr); err != nil {
		return nil, err
	}
	interim := laterDetails.Interim.flattenAfter(earlier.GetTime())
	laterDetails.Interim = interim
	merged := &Seal{IssuedAt: max(earlier.IssuedAt, later.IssuedAt) + SealTimeStep, Rev: max(earlier.Rev, later.Rev), Account: earlier.Account.Clone()}
	switch {
	case !earlier.Account.Deleted:
		isAuthorized := mergeCredentials(merged.Account, &details, later.Account, laterDetails)
		mergeHosting(merged.Account, &details, later.Account, laterDetails, isAuthorized)
		merged.Extension = mergeExtensions(interim, earlier.Extension, later.Extension)
	case interim.hasField(FieldArrival): // The account has returned to a copy that the lost history had erased.
		merged.Account, merged.Extension, details = later.Account.Clone(), later.Extension, laterDetails
	case later.Extension != nil:
		merged.Extension = &SealExtension{Generation: later.Extension.Generation}
	}
	if interim.hasField(FieldTakendown) {
		merged.Account.Takendown = later.Account.Takendown
	}
	details.Takedowns = mergeItems(interim, fieldTakedowns, details.Takedowns, laterDetails.Takedowns, getTakedownKey)
	slices.Sort(details.Takedowns)
	interim.BaseTime, interim.PasswordDigest, interim.Previous = earlier.GetTime(), computeShortDigest(earlier.Account.PasswordHash), earlier.GetInterim()
	details.Interim = interim
	var err error
	merged.Details, err = json.Marshal(details)
	return merged, err
}

// mergeHosting applies a later activation only if isAuthorized.
func mergeHosting(account *Account, details *Details, later *Account, laterDetails Details, isAuthorized bool) {
	if laterDetails.Interim.hasField(FieldDeactivated) && (isAuthorized || later.Deactivated) {
		account.Deactivated = later.Deactivated
	}
	if laterDetails.Interim.hasField(fieldHandle) {
		account.Handle = later.Handle
	}
	if laterDetails.Interim.hasField(fieldHosting) {
		copyHosting(account, later)
		details.Moves, details.PendingImport = laterDetails.Moves, laterDetails.PendingImport
		account.Deactivated = account.Deactivated || later.RevisionFloor != 0 // Only an activation signs an import.
	}
}

// mergeCredentials discards the later credentials that were set with a password which the earlier seal had replaced.
// It reports whether the later password is authorized.
func mergeCredentials(account *Account, details *Details, later *Account, laterDetails Details) bool {
	interim := laterDetails.Interim
	isAuthorized := computeShortDigest(account.PasswordHash) == interim.PasswordDigest
	keepsLaterEmail := isAuthorized && interim.hasField(fieldEmail) || interim.hasEmailAfterReset(account.Email)
	if keepsLaterEmail {
		account.Email, details.EmailConfirmed = later.Email, laterDetails.EmailConfirmed
	}
	if interim.hasField(FieldResetByEmail) {
		// Recovery clears a discarded later.Email and merges again, so two empty addresses authorize nothing.
		isAuthorized = keepsLaterEmail || account.Email != "" && account.Email == later.Email
	}
	isAuthorized = isAuthorized || interim.hasField(FieldResetByAdministrator)
	account.Sessions = slices.DeleteFunc(slices.Clone(later.Sessions), func(session Session) bool { return account.FindSession(session.ID) < 0 })
	details.AppPasswords = slices.DeleteFunc(details.AppPasswords, func(password AppPassword) bool { return interim.hasField(FormatAppPasswordField(password.Name)) })
	switch {
	case !isAuthorized:
		details.AppPasswords = mergeItems(interim, fieldAppPasswords, details.AppPasswords, nil, getAppPasswordKey)
	case interim.hasField(fieldPassword):
		account.PasswordHash, details.AppPasswords = later.PasswordHash, laterDetails.AppPasswords
	default:
		details.AppPasswords = resolveAppPasswordConflicts(mergeItems(interim, fieldAppPasswords, details.AppPasswords, laterDetails.AppPasswords, getAppPasswordKey))
	}
	return isAuthorized
}

// resolveAppPasswordConflicts changes each ID and name that a preceding element has.
func resolveAppPasswordConflicts(passwords []AppPassword) []AppPassword {
	for index := range passwords {
		password := &passwords[index]
		for id := 1; slices.ContainsFunc(passwords[:index], func(other AppPassword) bool { return other.ID == password.ID }); id++ {
			password.ID = id
		}
		for slices.ContainsFunc(passwords[:index], func(other AppPassword) bool { return other.Name == password.Name }) {
			password.Name += " 2"
		}
	}
	slices.SortFunc(passwords, func(a, b AppPassword) int { return cmp.Compare(a.ID, b.ID) })
	return passwords
}

// mergeItems returns the items of earlier that interim has not changed, and then those of later that it has.
func mergeItems[Item any](interim *Interim, list Field, earlier, later []Item, getKey func(Item) string) []Item {
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(earlier), func(item Item) bool { return interim.hasItem(list, getKey(item)) }),
		slices.DeleteFunc(slices.Clone(later), func(item Item) bool { return !interim.hasItem(list, getKey(item)) }),
	)
}
