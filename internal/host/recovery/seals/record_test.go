package seals

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// This file records changes as 68e91c97 did, so that the model test can produce the seals of that release.

const firstInterimStep = 128 * sealTimeStep

// Intent is what the difference between two seals does not show of a request.
type Intent struct {
	Authority      Authority
	AssignedFields []Field
}

// RecordChange makes s, which follows previous, a seal of the branch that began at startTime. It lowers IssuedAt to just
// above that of previous, because a relay of an earlier release keeps only the highest, and may have a missing seal.
func (s *Seal) RecordChange(previous *Seal, startTime ids.TID, intent Intent) error {
	before, beforeErr := previous.decodeDetails()
	after, afterErr := parseDetails(s.Details)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	interim, changeTime := before.Interim, s.IssuedAt
	interim.Branches[startTime], s.IssuedAt = changeTime, previous.IssuedAt+sealTimeStep
	if len(interim.Branches) == 1 { // Later branches stay below the lost seals that continued this one.
		s.IssuedAt = previous.IssuedAt + firstInterimStep
	}
	interim.recordAccess(newAccessState(previous.Account, before), newAccessState(s.Account, after), changeTime, intent)
	fields := append(listChangedFields(previous, s, before, after, startTime), intent.AssignedFields...)
	for _, field := range fields {
		if field != FieldDeactivated && field != FieldEmail { // recordAccess has dealt with those.
			interim.ChangeTimes[field] = changeTime
		}
	}
	after.Interim = interim
	var err error
	s.Details, err = json.Marshal(after)
	return err
}

// listChangedFields omits the fields of accessState.
func listChangedFields(previous, next *Seal, before, after sealDetails, startTime ids.TID) (fields []Field) {
	selectHosting := func(account *state.Account) state.Account {
		flags := account.Flags()
		flags.Deactivated, flags.Deleted = false, false
		return state.Account{State: handover.NewState(flags), RevisionFloor: account.RevisionFloor}
	}
	beforeHosting, afterHosting := selectHosting(previous.Account), selectHosting(next.Account)
	for field, isChanged := range map[Field]bool{
		FieldTakendown: previous.Account.Takendown != next.Account.Takendown,
		fieldHandle:    previous.Account.Handle != next.Account.Handle,
		fieldHosting:   afterHosting.HasChangedSince(&beforeHosting) || !reflect.DeepEqual(before.Moves, after.Moves) || before.PendingImport != after.PendingImport,
	} {
		if isChanged {
			fields = append(fields, field)
		}
	}
	for _, session := range previous.Account.Sessions {
		// No other branch has a session that began in this one.
		if session.RefreshedAt <= startTime.Time().Unix() && next.Account.FindSession(session.ID) < 0 {
			fields = append(fields, formatSessionField(session.ID))
		}
	}
	fields = appendChangedItems(fields, FieldAppPasswords, before.AppPasswords, after.AppPasswords, getAppPasswordKey)
	fields = appendChangedItems(fields, fieldTakedowns, before.Takedowns, after.Takedowns, getTakedownKey)
	return appendChangedItems(fields, fieldPreferences, splitPreferences(previous.Extension), splitPreferences(next.Extension), preferencePart.getKey)
}

func appendChangedItems[Item any](fields []Field, list Field, before, after []Item, getKey func(Item) string) []Field {
	versions := make(map[string][2][]Item)
	for side, items := range [][]Item{before, after} {
		for _, item := range items {
			pair := versions[getKey(item)]
			pair[side] = append(pair[side], item)
			versions[getKey(item)] = pair
		}
	}
	for key, pair := range versions {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			fields = append(fields, formatItemField(list, key))
		}
	}
	return fields
}

// FormatTakedownField names an element of Details.Takedowns.
func FormatTakedownField(item string) Field { return formatItemField(fieldTakedowns, item) }

// FormatPreferenceField names an element of an array in a private preference. elementID is its URI, its ID, or else its JSON.
func FormatPreferenceField(itemType, member, elementID string) Field {
	return formatItemField(fieldPreferences, preferencePart{itemType: itemType, member: member, elementID: elementID}.getKey())
}

// recordAccess logs one request. A deactivation needs no valid credential, so only its time is kept.
func (i *Interim) recordAccess(before, after accessState, changeTime ids.TID, intent Intent) {
	addChange := func(authority Authority, change accessChange) {
		change.Time, change.Credential = changeTime, before.getCredential(authority)
		i.AccessLog = append(i.AccessLog, change)
	}
	if before.PasswordDigest != after.PasswordDigest {
		addChange(intent.Authority, accessChange{Field: fieldPassword, Value: after.PasswordDigest, Replaced: before.PasswordDigest})
	}
	emailChange := accessChange{Field: FieldEmail, Value: after.Email, IsConfirmed: after.EmailConfirmed}
	if before.Email != after.Email || slices.Contains(intent.AssignedFields, FieldEmail) {
		addChange(intent.Authority, emailChange)
	} else if before.EmailConfirmed != after.EmailConfirmed {
		addChange(AuthorityEmail, emailChange)
	}
	switch isAssigned := before.Deactivated != after.Deactivated || slices.Contains(intent.AssignedFields, FieldDeactivated); {
	case isAssigned && after.Deactivated:
		i.ChangeTimes[FieldDeactivated] = changeTime
	case isAssigned:
		addChange(intent.Authority, accessChange{Field: FieldDeactivated})
	}
}
