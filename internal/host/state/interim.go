package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// Interim lists the changes of an account while MayLackSeal, so that CombineSeals can apply them to the missing seal.
// The IssuedAt of their seals stays below that seal's, which its relay would otherwise discard.
// See journal/account-change-supersedes-late-seal.md.
type Interim struct {
	// The account lacks any seal whose time is above BaseTime and below FirstChangeTime.
	BaseTime        ids.TID `json:"baseTime,omitzero"`
	FirstChangeTime ids.TID `json:"firstChangeTime"`
	LastChangeTime  ids.TID `json:"lastChangeTime"`
	// PasswordDigest identifies the password at BaseTime.
	PasswordDigest string `json:"passwordDigest"`
	// Fields is sorted. It holds field names, and results of formatItemField.
	Fields []Field `json:"fields,omitempty"`
}

// Field names a part of a seal that CombineSeals takes from one side.
type Field string

// Fields that record a replacement of the password without the previous one.
const (
	FieldResetByEmail         Field = "resetByEmail"
	FieldResetByAdministrator Field = "resetByAdministrator"
)

// FieldDeactivated is also recorded for a deactivation of an inactive account.
const FieldDeactivated Field = "deactivated"

const (
	fieldTakendown    Field = "takendown"
	fieldHandle       Field = "handle"
	fieldEmail        Field = "email"
	fieldPassword     Field = "password"
	fieldHosting      Field = "hosting" // See copyHosting.
	fieldAppPasswords Field = "app"
	fieldTakedowns    Field = "item"
	fieldPreferences  Field = "pref"

	// maxItemFields bounds a seal's size. Beyond it, a change of an item counts as one of its whole list.
	maxItemFields = 256
)

// GetTime returns when the last change in s was made.
func (s *Seal) GetTime() ids.TID {
	if interim := s.GetInterim(); interim != nil {
		return interim.LastChangeTime
	}
	return s.IssuedAt
}

// GetInterim returns Details.Interim.
func (s *Seal) GetInterim() *Interim {
	details, _ := DecodeDetails(s.Details) // The host has encoded them.
	return details.Interim
}

// Reflects reports whether other adds nothing to s.
func (s *Seal) Reflects(other *Seal) bool {
	interim, otherTime := s.GetInterim(), other.GetTime()
	if otherTime == s.GetTime() { // A merge raises only IssuedAt.
		return other.IssuedAt <= s.IssuedAt
	}
	return otherTime < s.GetTime() && (interim == nil || otherTime <= interim.BaseTime || otherTime >= interim.FirstChangeTime)
}

// NewInterim returns the Interim of a change at changeTime that follows previous.
func NewInterim(previous *Seal, changeTime ids.TID) *Interim {
	interim := previous.GetInterim()
	if interim == nil {
		interim = &Interim{BaseTime: previous.IssuedAt, FirstChangeTime: changeTime, PasswordDigest: computeShortDigest(previous.Account.PasswordHash)}
	}
	interim.LastChangeTime = changeTime
	return interim
}

// AddField ignores an empty field.
func (i *Interim) AddField(field Field) {
	if index, isPresent := slices.BinarySearch(i.Fields, field); !isPresent && field != "" {
		i.Fields = slices.Insert(i.Fields, index, field)
	}
}

func (i *Interim) hasField(field Field) bool {
	_, isPresent := slices.BinarySearch(i.Fields, field)
	return isPresent
}

func (i *Interim) hasItem(list Field, key string) bool {
	return i.hasField(list) || i.hasField(formatItemField(list, key))
}

func formatItemField(list Field, key string) Field {
	return list + " " + Field(computeShortDigest([]byte(key)))
}

func computeShortDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}

// AddDifferences adds the fields in which two seals differ.
func (i *Interim) AddDifferences(before, after *Seal) error {
	beforeDetails, beforeErr := DecodeDetails(before.Details)
	afterDetails, afterErr := DecodeDetails(after.Details)
	var beforeHosting, afterHosting Account
	copyHosting(&beforeHosting, before.Account)
	copyHosting(&afterHosting, after.Account)
	for field, isChanged := range map[Field]bool{
		FieldDeactivated: before.Account.Deactivated != after.Account.Deactivated,
		fieldTakendown:   before.Account.Takendown != after.Account.Takendown,
		fieldHandle:      before.Account.Handle != after.Account.Handle,
		fieldEmail:       before.Account.Email != after.Account.Email || beforeDetails.EmailConfirmed != afterDetails.EmailConfirmed,
		fieldPassword:    !bytes.Equal(before.Account.PasswordHash, after.Account.PasswordHash),
		fieldHosting:     afterHosting.NeedsNewSeal(&beforeHosting) || !reflect.DeepEqual(beforeDetails.Moves, afterDetails.Moves),
	} {
		if isChanged {
			i.AddField(field)
		}
	}
	addChangedItems(i, fieldAppPasswords, beforeDetails.AppPasswords, afterDetails.AppPasswords, getAppPasswordKey)
	addChangedItems(i, fieldTakedowns, beforeDetails.Takedowns, afterDetails.Takedowns, getTakedownKey)
	addChangedItems(i, fieldPreferences, splitPreferences(before.Extension), splitPreferences(after.Extension), preferencePart.getKey)
	return errors.Join(beforeErr, afterErr)
}

// copyHosting copies the fields that a move or a key rotation changes together.
func copyHosting(destination, source *Account) {
	destination.SigningKey, destination.PendingSigningKey = source.SigningKey, source.PendingSigningKey
	destination.OtherHost, destination.OtherKey, destination.RevisionFloor = source.OtherHost, source.OtherKey, source.RevisionFloor
	destination.Fenced, destination.IsDesynchronized, destination.HasSignedMove = source.Fenced, source.IsDesynchronized, source.HasSignedMove
}

func getAppPasswordKey(password AppPassword) string { return string(password.Hash) }
func getTakedownKey(item string) string             { return item }

func addChangedItems[Item any](interim *Interim, list Field, before, after []Item, getKey func(Item) string) {
	versions := make(map[string][2][]Item)
	for side, items := range [][]Item{before, after} {
		for _, item := range items {
			pair := versions[getKey(item)]
			pair[side] = append(pair[side], item)
			versions[getKey(item)] = pair
		}
	}
	var changed []Field
	for key, pair := range versions {
		if !reflect.DeepEqual(pair[0], pair[1]) && !interim.hasItem(list, key) {
			changed = append(changed, formatItemField(list, key))
		}
	}
	start, _ := slices.BinarySearch(interim.Fields, list+" ")
	end, _ := slices.BinarySearch(interim.Fields, list+"!")
	if end-start+len(changed) > maxItemFields {
		changed = []Field{list}
	}
	for _, field := range changed {
		interim.AddField(field)
	}
}
