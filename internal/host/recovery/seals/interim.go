package seals

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// Interim records the changes that a host made after it had started without a relay, so that combineSeals can merge them with the missing seals.
type Interim struct {
	sealVersion
	// ChangeTimes holds the time of the last assignment of each field since Base.
	ChangeTimes map[Field]ids.TID `json:"changeTimes,omitempty"`
	// BaseAccess is the state at Base, and AccessLog its changes in the order of their times.
	BaseAccess accessState    `json:"baseAccess"`
	AccessLog  []accessChange `json:"accessLog,omitempty"`
}

// Field names a part of a seal that combineSeals takes from one side.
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
)

// sealDetails is state.Details with the fields that only a merge needs.
type sealDetails struct {
	state.Details
	AppPasswords []appPassword `json:"appPasswords,omitempty"`
	// Interim is nil unless the seal was issued by a host that had started without a relay.
	Interim *Interim `json:"changes,omitempty"`
	// WasHosted marks a deleted did:web account that accepted writes until then, as opposed to a former or an incoming copy.
	WasHosted bool `json:"wasHosted,omitempty"`
}

type appPassword struct {
	state.AppPassword
	// Creator is the session that has created it, if that is recorded in an Interim.
	Creator *state.Session `json:"creator,omitempty"`
	// OriginalName is set if combineSeals has changed Name.
	OriginalName string `json:"originalName,omitempty"`
}

func parseDetails(row []byte) (details sealDetails, err error) {
	if len(row) > 0 {
		err = json.Unmarshal(row, &details)
	}
	return details, err
}

// decodeDetails returns the Details of s, with an Interim even if s has no change since its Base.
func (s *Seal) decodeDetails() (sealDetails, error) {
	details, err := parseDetails(s.Details)
	if details.Interim == nil {
		details.Interim = &Interim{sealVersion: sealVersion{Base: s.IssuedAt}, BaseAccess: newAccessState(s.Account, details)}
	}
	interim := details.Interim
	if interim.Branches == nil {
		interim.Branches = make(map[ids.TID]ids.TID)
	}
	if interim.ChangeTimes == nil {
		interim.ChangeTimes = make(map[Field]ids.TID)
	}
	return details, err
}

// GetVersion returns the changes that s includes.
func (s *Seal) GetVersion() sealVersion {
	details, _ := s.decodeDetails() // The host has encoded them.
	return details.Interim.sealVersion
}

// GetTime returns when the last change in s was made.
func (s *Seal) GetTime() ids.TID { return s.GetVersion().GetTime() }

// GetArrivalTime returns the time of the last FieldArrival, or 0.
func (s *Seal) GetArrivalTime() ids.TID {
	details, _ := s.decodeDetails() // The host has encoded them.
	return details.Interim.ChangeTimes[FieldArrival]
}

// Reflects reports whether other adds nothing to s.
func (s *Seal) Reflects(other *Seal) bool {
	version, otherVersion := s.GetVersion(), other.GetVersion()
	return version.Includes(otherVersion) && (other.IssuedAt <= s.IssuedAt || !otherVersion.Includes(version))
}

// WasCreatedAfter reports whether the account in s exists, and is from an interim sign-up after the last change or the
// deletion of that in other.
func (s *Seal) WasCreatedAfter(other *Seal) bool {
	details, _ := s.decodeDetails() // The host has encoded them.
	otherTime := other.GetTime()
	if other.Account.IsDeleted() {
		otherTime = other.GetDeletionTime()
	}
	return !s.Account.IsDeleted() && details.Interim.ChangeTimes[fieldCreated] > otherTime
}

// GetDeletionTime requires that the account of s is deleted.
func (s *Seal) GetDeletionTime() ids.TID {
	details, _ := s.decodeDetails() // The host has encoded them.
	return max(details.Interim.Base, details.Interim.ChangeTimes[fieldDeleted])
}

// joinInterims returns the changes of both that follow the Base of primary, which must not be the lower one.
func joinInterims(primary, secondary *Interim) *Interim {
	return &Interim{
		sealVersion: sealVersion{Base: primary.Base, Branches: joinTimes(primary.Base, primary.Branches, secondary.Branches)},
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

func formatSessionField(id int64) Field {
	return formatItemField(fieldSessions, strconv.FormatInt(id, 10))
}

func formatItemField(list Field, key string) Field {
	return list + " " + Field(computeShortDigest([]byte(key)))
}

func computeShortDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}

func getAppPasswordKey(password appPassword) string { return string(password.Hash) }
func getTakedownKey(item string) string             { return item }
