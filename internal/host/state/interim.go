package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"strings"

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
	// Previous lists the changes up to BaseTime, which precede a start of the host. That start may have been from a backup.
	Previous *Interim `json:"previous,omitempty"`
}

// Field names a part of a seal that CombineSeals takes from one side.
type Field string

// Fields that record a replacement of the password without the previous one.
const (
	FieldResetByEmail         Field = "resetByEmail"
	FieldResetByAdministrator Field = "resetByAdministrator"
)

// Fields that a request records even if it leaves their value unchanged.
const (
	FieldDeactivated Field = "deactivated"
	FieldTakendown   Field = "takendown"
)

// FieldArrival records a step of a move from another host.
const FieldArrival Field = "arrival"

const (
	fieldEmailAfterReset Field = "emailAfter" // Its items are the fields of the resets that preceded a change of the address.
	fieldHandle          Field = "handle"
	fieldEmail           Field = "email"
	fieldPassword        Field = "password"
	fieldHosting         Field = "hosting" // See copyHosting.
	fieldAppPasswords    Field = "app"
	fieldTakedowns       Field = "item"
	fieldPreferences     Field = "pref"

	// maxItemFields bounds a seal's size. Beyond it, a change of an item counts as one of its whole list.
	maxItemFields = 256
	// maxInterimCount bounds the chain of Interim.Previous.
	maxInterimCount = 8
	// firstInterimStep is a quarter of a microsecond. See GetSealTimeStep.
	firstInterimStep = 128 * SealTimeStep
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
	return otherTime < s.GetTime() && !slices.ContainsFunc(interim.listChain(), func(element *Interim) bool {
		return element.BaseTime < otherTime && otherTime < element.FirstChangeTime
	})
}

// NewInterim returns the Interim of a change at changeTime that follows previous, on a host that runs since startTime.
func NewInterim(previous *Seal, startTime, changeTime ids.TID) *Interim {
	interim := previous.GetInterim()
	if interim == nil || interim.LastChangeTime < startTime {
		if len(interim.listChain()) >= maxInterimCount {
			interim = interim.flattenAfter(0)
		}
		interim = &Interim{BaseTime: previous.GetTime(), FirstChangeTime: changeTime, PasswordDigest: computeShortDigest(previous.Account.PasswordHash), Previous: interim}
	}
	interim.LastChangeTime = changeTime
	return interim
}

// GetSealTimeStep returns the increment of IssuedAt. It is smaller after another start, so that the seals of a host whose
// backup has an Interim stay below the lost ones that continued it.
func (i *Interim) GetSealTimeStep() ids.TID {
	if i.Previous == nil {
		return firstInterimStep
	}
	return SealTimeStep
}

// listChain returns i and its predecessors, latest first. It accepts nil.
func (i *Interim) listChain() (chain []*Interim) {
	for element := i; element != nil; element = element.Previous {
		chain = append(chain, element)
	}
	return chain
}

// flattenAfter returns one Interim with the changes of i and of its predecessors that begin after sealTime.
func (i *Interim) flattenAfter(sealTime ids.TID) *Interim {
	flat := &Interim{LastChangeTime: i.LastChangeTime}
	for _, element := range i.listChain() {
		if element.FirstChangeTime > sealTime {
			flat.BaseTime, flat.FirstChangeTime, flat.PasswordDigest = element.BaseTime, element.FirstChangeTime, element.PasswordDigest
			flat.Fields = append(flat.Fields, element.Fields...)
		}
	}
	slices.Sort(flat.Fields)
	flat.Fields = slices.Compact(flat.Fields)
	return flat
}

// FormatAppPasswordField names every app password with name.
func FormatAppPasswordField(name string) Field {
	return formatItemField(fieldAppPasswords, "name "+name)
}

// FormatTakedownField names an element of Details.Takedowns.
func FormatTakedownField(item string) Field { return formatItemField(fieldTakedowns, item) }

// FormatPreferenceField names an element of an array in a private preference. elementID is its URI, its ID, or else its JSON.
func FormatPreferenceField(itemType, member, elementID string) Field {
	return formatItemField(fieldPreferences, preferencePart{itemType: itemType, member: member, elementID: elementID}.getKey())
}

// AddAssignedField is AddField, but applies maxItemFields.
func (i *Interim) AddAssignedField(field Field) {
	if list, _, isItem := strings.Cut(string(field), " "); isItem && !i.hasField(field) && i.countItems(Field(list)) >= maxItemFields {
		field = Field(list)
	}
	i.AddField(field)
}

func (i *Interim) countItems(list Field) int {
	start, _ := slices.BinarySearch(i.Fields, list+" ")
	end, _ := slices.BinarySearch(i.Fields, list+"!")
	return end - start
}

// AddPasswordReset ignores an empty reset. email is the account's address at that time.
func (i *Interim) AddPasswordReset(reset Field, email string) {
	if i.AddField(reset); reset == FieldResetByEmail && !i.hasField(fieldEmail) {
		i.AddField(formatItemField(reset, email))
	}
}

// addEmailAfterResets records which resets precede a change of previousEmail.
func (i *Interim) addEmailAfterResets(previousEmail string) {
	for _, reset := range listResetFields(previousEmail) {
		if i.flattenAfter(0).hasField(reset) {
			i.AddField(formatItemField(fieldEmailAfterReset, string(reset)))
		}
	}
}

// hasEmailAfterReset reports whether the address was changed after a reset by the administrator or through validEmail.
func (i *Interim) hasEmailAfterReset(validEmail string) bool {
	return slices.ContainsFunc(listResetFields(validEmail), func(reset Field) bool {
		return i.hasField(reset) && i.hasItem(fieldEmailAfterReset, string(reset))
	})
}

func listResetFields(email string) []Field {
	return []Field{FieldResetByAdministrator, formatItemField(FieldResetByEmail, email)}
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
		FieldTakendown:   before.Account.Takendown != after.Account.Takendown,
		fieldHandle:      before.Account.Handle != after.Account.Handle,
		fieldEmail:       before.Account.Email != after.Account.Email || beforeDetails.EmailConfirmed != afterDetails.EmailConfirmed,
		fieldPassword:    !bytes.Equal(before.Account.PasswordHash, after.Account.PasswordHash),
		fieldHosting: afterHosting.NeedsNewSeal(&beforeHosting) || !reflect.DeepEqual(beforeDetails.Moves, afterDetails.Moves) ||
			beforeDetails.PendingImport != afterDetails.PendingImport,
	} {
		if isChanged {
			i.AddField(field)
		}
	}
	if before.Account.Email != after.Account.Email {
		i.addEmailAfterResets(before.Account.Email)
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
	if interim.countItems(list)+len(changed) > maxItemFields {
		changed = []Field{list}
	}
	for _, field := range changed {
		interim.AddField(field)
	}
}
