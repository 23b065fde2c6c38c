package state

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"strconv"
	"strings"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Interim records the changes of an account while MayLackSeal, so that CombineSeals can merge them with the missing seals.
// See journal/concurrent-seals.md.
type Interim struct {
	firehose.SealVersion
	// ChangeTimes holds the time of the last assignment of each field since Base.
	ChangeTimes map[Field]ids.TID `json:"changeTimes,omitempty"`
	// BaseAccess is the state at Base, and AccessLog its changes in the order of their times.
	BaseAccess accessState    `json:"baseAccess"`
	AccessLog  []accessChange `json:"accessLog,omitempty"`
}

// Field names a part of a seal that CombineSeals takes from one side.
type Field string

// Fields that a request assigns even if it leaves their value unchanged.
const (
	FieldDeactivated Field = "deactivated"
	FieldTakendown   Field = "takendown"
	FieldEmail       Field = "email"
	// FieldAppPasswords revokes every earlier app password.
	FieldAppPasswords Field = "app"
	// FieldArrival records a step of a move from another host.
	FieldArrival Field = "arrival"
)

const (
	fieldCreated     Field = "created"
	fieldDeleted     Field = "deleted"
	fieldHandle      Field = "handle"
	fieldPassword    Field = "password"
	fieldHosting     Field = "hosting" // See copyHosting.
	fieldSessions    Field = "session"
	fieldTakedowns   Field = "item"
	fieldPreferences Field = "pref"

	// maxInterimSealBytes leaves room for the changes that RecordChange never refuses, and for the other seal of a merge.
	maxInterimSealBytes = firehose.MaxSealSize/2 - 20<<10
	maxAccessLogLength  = 128
	// firstInterimStep is a quarter of a microsecond. See RecordChange.
	firstInterimStep = 128 * SealTimeStep
)

// Intent is what the difference between two seals does not show of a request.
type Intent struct {
	// Authority is the credential with which it has changed the password or activated the account.
	Authority Authority
	// AssignedFields are set even if their stored value stays the same, since a missing seal can have another.
	AssignedFields []Field
	// IsDerived marks a change that follows from an identity. Its seal is deferred while Store.MayLackSeal.
	IsDerived bool
	// IsDeactivation overtakes an earlier activation, even if the status stays the same.
	IsDeactivation bool
	// IsCreation marks the sign-up of an existing identity, of which a missing seal can have takedowns.
	IsCreation bool
}

// decodeDetails returns the Details of s, with an Interim even if s has no change since its Base.
func (s *Seal) decodeDetails() (Details, error) {
	details, err := DecodeDetails(s.Details)
	if details.Interim == nil {
		details.Interim = &Interim{SealVersion: firehose.SealVersion{Base: s.IssuedAt}, BaseAccess: newAccessState(s.Account, details)}
	}
	interim := details.Interim
	if interim.Branches == nil {
		interim.Branches = make(map[ids.TID]ids.TID)
	}
	if interim.ChangeTimes == nil {
		interim.ChangeTimes = make(map[Field]ids.TID)
	}
	if details.LegacyInterim != nil {
		details.LegacyInterim.addTo(interim, newAccessState(s.Account, details))
		details.LegacyInterim = nil
	}
	return details, err
}

// GetVersion returns the changes that s includes.
func (s *Seal) GetVersion() firehose.SealVersion {
	details, _ := s.decodeDetails() // The host has encoded them.
	return details.Interim.SealVersion
}

// GetTime returns when the last change in s was made.
func (s *Seal) GetTime() ids.TID { return s.GetVersion().GetTime() }

// IsInterim reports whether s has a change that was made while MayLackSeal.
func (s *Seal) IsInterim() bool { return len(s.GetVersion().Branches) > 0 }

// GetArrivalTime returns the time of the last FieldArrival, or 0.
func (s *Seal) GetArrivalTime() ids.TID {
	details, _ := s.decodeDetails() // The host has encoded them.
	return details.Interim.ChangeTimes[FieldArrival]
}

// Reflects is firehose.SupersedesSeal for decrypted seals.
func (s *Seal) Reflects(other *Seal) bool {
	version, otherVersion := s.GetVersion(), other.GetVersion()
	return version.Includes(otherVersion) && (other.IssuedAt <= s.IssuedAt || !otherVersion.Includes(version))
}

// PreserveBaseAccess stores Interim.BaseAccess, so that a change of the stored account by c does not affect a later merge.
func (c *Command) PreserveBaseAccess(stored *Seal) error {
	details, err := stored.decodeDetails()
	return errors.Join(err, c.SetDetails(details))
}

// RecordChange makes s, which follows previous, a seal of the branch that began at startTime. It lowers IssuedAt to just
// above that of previous, because a relay of an earlier release keeps only the highest, and may have a missing seal.
func (s *Seal) RecordChange(previous *Seal, startTime ids.TID, intent Intent) error {
	before, beforeErr := previous.decodeDetails()
	after, afterErr := DecodeDetails(s.Details)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	interim, changeTime := before.Interim, s.IssuedAt
	if s.Account.Deleted {
		return s.recordDeletion(after, interim, startTime)
	}
	if intent.IsCreation {
		return s.recordCreation(after, interim, startTime)
	}
	previousLogLength := len(interim.AccessLog)
	interim.Branches[startTime], s.IssuedAt = changeTime, previous.IssuedAt+SealTimeStep
	if len(interim.Branches) == 1 { // Later branches stay below the lost seals that continued this one.
		s.IssuedAt = previous.IssuedAt + firstInterimStep
	}
	var fields []Field
	if !intent.IsDerived {
		interim.recordAccess(newAccessState(previous.Account, before), newAccessState(s.Account, after), changeTime, intent)
		fields = append(listChangedFields(previous, s, before, after, startTime), intent.AssignedFields...)
	}
	isLimited := false
	for _, field := range fields {
		if field != FieldDeactivated && field != FieldEmail { // recordAccess has dealt with those.
			interim.ChangeTimes[field] = changeTime
		}
		isLimited = isLimited || field.isItemOf(fieldPreferences) || field.isItemOf(FieldAppPasswords) && len(after.AppPasswords) >= len(before.AppPasswords)
	}
	after.Interim, after.LegacyInterim = interim, nil
	var err error
	s.Details, err = json.Marshal(after)
	// Takedowns, deactivations, sign-outs, password resets and revocations of stored app passwords are never refused.
	if isLimited && s.estimateSize() > max(maxInterimSealBytes, previous.estimateSize()) ||
		intent.Authority == AuthorityPassword && len(interim.AccessLog) > max(maxAccessLogLength, previousLogLength) {
		return xrpc.Unavailable("this host has not reached one of its relays since its start, and %s has as many changes as it can merge with that relay's copy", s.Account.DID)
	}
	return err
}

// recordDeletion keeps only the times of takedowns. IssuedAt stays high, so that a relay of an earlier release keeps s.
func (s *Seal) recordDeletion(details Details, previous *Interim, startTime ids.TID) (err error) {
	interim := &Interim{SealVersion: previous.SealVersion, ChangeTimes: previous.ChangeTimes, BaseAccess: newAccessState(s.Account, details)}
	maps.DeleteFunc(interim.ChangeTimes, func(field Field, _ ids.TID) bool {
		return field != FieldTakendown && field != fieldTakedowns && !field.isItemOf(fieldTakedowns)
	})
	interim.Branches[startTime], interim.ChangeTimes[fieldDeleted] = s.IssuedAt, s.IssuedAt
	s.Details, err = json.Marshal(Details{Takedowns: details.Takedowns, WasHosted: details.WasHosted, Interim: interim})
	return err
}

// recordCreation assigns every field except the takedowns. IssuedAt stays high, as in recordDeletion.
func (s *Seal) recordCreation(details Details, interim *Interim, startTime ids.TID) (err error) {
	interim.Branches[startTime] = s.IssuedAt
	for _, field := range []Field{fieldCreated, fieldHandle, fieldHosting, fieldPreferences, FieldAppPasswords, FieldDeactivated} {
		interim.ChangeTimes[field] = s.IssuedAt
	}
	interim.AccessLog = append(interim.AccessLog,
		accessChange{Time: s.IssuedAt, Field: FieldEmail, Value: s.Account.Email},
		accessChange{Time: s.IssuedAt, Field: fieldPassword, Value: computeShortDigest(s.Account.PasswordHash)})
	details.Interim, details.LegacyInterim = interim, nil
	s.Details, err = json.Marshal(details)
	return err
}

// WasCreatedAfter reports whether the account in s exists, and is from an interim sign-up after the last change or the
// deletion of that in other.
func (s *Seal) WasCreatedAfter(other *Seal) bool {
	details, _ := s.decodeDetails() // The host has encoded them.
	otherTime := other.GetTime()
	if other.Account.Deleted {
		otherTime = other.GetDeletionTime()
	}
	return !s.Account.Deleted && details.Interim.ChangeTimes[fieldCreated] > otherTime
}

// GetDeletionTime requires that the account of s is deleted.
func (s *Seal) GetDeletionTime() ids.TID {
	details, _ := s.decodeDetails() // The host has encoded them.
	return max(details.Interim.Base, details.Interim.ChangeTimes[fieldDeleted])
}

// deriveSmallDetails returns s.Details without the ChangeTimes of preferences, and with a version that directly precedes
// that of s. No merge of the small seal then supersedes a seal that has those preferences.
func (s *Seal) deriveSmallDetails() []byte {
	details, err := DecodeDetails(s.Details)
	if err != nil || details.Interim == nil {
		return s.Details
	}
	maps.DeleteFunc(details.Interim.ChangeTimes, func(field Field, _ ids.TID) bool { return field.isItemOf(fieldPreferences) })
	details.Interim.Base = max(details.Interim.Base, 1) - 1
	for branch := range details.Interim.Branches {
		details.Interim.Branches[branch]--
	}
	row, err := json.Marshal(details)
	if err != nil {
		return s.Details
	}
	return row
}

// listChangedFields omits the fields of accessState.
func listChangedFields(previous, next *Seal, before, after Details, startTime ids.TID) (fields []Field) {
	var beforeHosting, afterHosting Account
	copyHosting(&beforeHosting, previous.Account)
	copyHosting(&afterHosting, next.Account)
	for field, isChanged := range map[Field]bool{
		FieldTakendown: previous.Account.Takendown != next.Account.Takendown,
		fieldHandle:    previous.Account.Handle != next.Account.Handle,
		fieldHosting:   afterHosting.NeedsNewSeal(&beforeHosting) || !reflect.DeepEqual(before.Moves, after.Moves) || before.PendingImport != after.PendingImport,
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

// joinInterims returns the changes of both that follow the Base of primary, which must not be the lower one.
func joinInterims(primary, secondary *Interim) *Interim {
	return &Interim{
		SealVersion: firehose.SealVersion{Base: primary.Base, Branches: joinTimes(primary.Base, primary.Branches, secondary.Branches)},
		ChangeTimes: joinTimes(primary.Base, primary.ChangeTimes, secondary.ChangeTimes),
		BaseAccess:  primary.BaseAccess,
		AccessLog:   joinAccessLogs(primary.Base, primary.AccessLog, secondary.AccessLog),
	}
}

func joinTimes[Key comparable](base ids.TID, primary, secondary map[Key]ids.TID) map[Key]ids.TID {
	joined := maps.Clone(primary)
	for key, changeTime := range secondary {
		if changeTime > max(base, joined[key]) {
			joined[key] = changeTime
		}
	}
	return joined
}

// FormatAppPasswordField names every app password with name.
func FormatAppPasswordField(name string) Field {
	return formatItemField(FieldAppPasswords, "name "+name)
}

// FormatTakedownField names an element of Details.Takedowns.
func FormatTakedownField(item string) Field { return formatItemField(fieldTakedowns, item) }

// FormatPreferenceField names an element of an array in a private preference. elementID is its URI, its ID, or else its JSON.
func FormatPreferenceField(itemType, member, elementID string) Field {
	return formatItemField(fieldPreferences, preferencePart{itemType: itemType, member: member, elementID: elementID}.getKey())
}

func formatSessionField(id int64) Field {
	return formatItemField(fieldSessions, strconv.FormatInt(id, 10))
}

func formatItemField(list Field, key string) Field {
	return list + " " + Field(computeShortDigest([]byte(key)))
}

func (f Field) isItemOf(list Field) bool { return strings.HasPrefix(string(f), string(list)+" ") }

func computeShortDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}

// copyHosting copies the fields that a move or a key rotation changes together.
func copyHosting(destination, source *Account) {
	destination.SigningKey, destination.PendingSigningKey = source.SigningKey, source.PendingSigningKey
	destination.OtherHost, destination.OtherKey, destination.RevisionFloor = source.OtherHost, source.OtherKey, source.RevisionFloor
	destination.Fenced, destination.IsDesynchronized, destination.HasSignedMove = source.Fenced, source.IsDesynchronized, source.HasSignedMove
}

func getAppPasswordKey(password AppPassword) string { return string(password.Hash) }
func getTakedownKey(item string) string             { return item }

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
