package handover

import (
	"fmt"

	"mumble.social/mumble/internal/atproto/signing"
)

// Phase is where an account is in its life on one host. Only Active accepts commits.
type Phase uint8

// The phases. An owner's deactivation and an operator's takedown are independent of them.
const (
	Active Phase = iota
	// RotatingKey lasts from when the next signing key is stored until the head is signed with it.
	RotatingKey
	// MigratingIn lasts from the creation of an account that another host has until its activation.
	MigratingIn
	// MigratingOut means that a signed move can end the host's authority at any time.
	MigratingOut
	// Migrated means that the identity has named another host or key since the last activation.
	Migrated
	// Desynchronized means that the head is known not to be the latest.
	Desynchronized
	// Deleted accounts keep only their DID, so that audits learn of the deletion.
	Deleted
)

func (p Phase) String() string {
	return [...]string{"Active", "RotatingKey", "MigratingIn", "MigratingOut", "Migrated", "Desynchronized", "Deleted"}[p]
}

// Flags is the stored form of a State. It is only for encoding and decoding one.
type Flags struct {
	SigningKey, PendingSigningKey                                 signing.PrivateKey
	OtherHost, OtherKey                                           string
	Deactivated, Deleted, Fenced, HasSignedMove, IsDesynchronized bool
}

// State is an account's hosting state. It is comparable, and only Transition gives another. The zero value is that of an
// account that does not exist yet.
type State struct {
	phase Phase
	flags Flags
}

// NewState returns the State that flags encode.
func NewState(flags Flags) State {
	phase := MigratingIn
	switch hasPendingKey := flags.PendingSigningKey.Defined(); {
	case flags.Deleted:
		phase = Deleted
	case !flags.Fenced && hasPendingKey:
		phase = RotatingKey
	case !flags.Fenced:
		phase = Active
	case hasPendingKey:
		phase = Migrated
	case flags.IsDesynchronized:
		phase = Desynchronized
	case flags.HasSignedMove:
		phase = MigratingOut
	}
	return State{phase, flags}
}

// Flags is the inverse of NewState.
func (s *State) Flags() Flags { return s.flags }

// Phase returns the account's phase.
func (s *State) Phase() Phase { return s.phase }

// SigningKey signs commits and service tokens. A Migrated account keeps it, because a recovery operation may restore it.
func (s *State) SigningKey() signing.PrivateKey { return s.flags.SigningKey }

// PendingSigningKey is the next key while RotatingKey, and that for a return while Migrated. It is durable before the
// directory learns of it.
func (s *State) PendingSigningKey() signing.PrivateKey { return s.flags.PendingSigningKey }

// OtherHost is what the DID document names while that is not this host. An incoming account's last commits are fetched there.
func (s *State) OtherHost() string { return s.flags.OtherHost }

// OtherKey is the did:key that belongs to OtherHost.
func (s *State) OtherKey() string { return s.flags.OtherKey }

// IsFenced reports whether the account refuses writes until an activation.
func (s *State) IsFenced() bool { return s.flags.Fenced }

// IsDeleted reports whether the phase is Deleted.
func (s *State) IsDeleted() bool { return s.phase == Deleted }

// IsRotatingKey reports whether the phase is RotatingKey.
func (s *State) IsRotatingKey() bool { return s.phase == RotatingKey }

// HasDeparted reports whether the phase is Migrated. Such a copy is never public, because its host does not learn of the
// owner's later deletions.
func (s *State) HasDeparted() bool { return s.phase == Migrated }

// IsLeaving reports whether another host may already have taken its last copy of the account.
func (s *State) IsLeaving() bool { return s.flags.HasSignedMove || s.phase == Migrated }

// IsDeactivated reports whether the owner, the operator or an import has hidden the account.
func (s *State) IsDeactivated() bool { return s.flags.Deactivated }

// HasSignedMove is true from MoveSigned until the next activation, also in a later phase.
func (s *State) HasSignedMove() bool { return s.flags.HasSignedMove }

// IsDesynchronized is true from CommitsLost until the next activation, also in a later phase.
func (s *State) IsDesynchronized() bool { return s.flags.IsDesynchronized }

// Event is the input of Transition.
type Event interface{ isEvent() }

// The events.
type (
	// Created begins an account whose identity names this host.
	Created struct{ Key signing.PrivateKey }
	// ArrivalBegun begins an account that Host has, under HostKey. A Migrated one uses its pending key instead of Key.
	ArrivalBegun struct {
		Key           signing.PrivateKey
		Host, HostKey string
	}
	// PreviousHostFinished means that the previous host has no further commits.
	PreviousHostFinished struct{}
	// MoveSigned means that someone holds an operation that would end this host's authority.
	MoveSigned struct{}
	// Departed means that the identity names Host and HostKey, and not this host with one of its keys.
	Departed struct{ Host, HostKey string }
	// DepartureUndone means that Departed came from an outdated identity.
	DepartureUndone struct{}
	// NextKeyChosen stores a key that the directory may be told of. It does nothing if there is one.
	NextKeyChosen struct{ Key signing.PrivateKey }
	// RotationFound means that the identity names this host with Key, which the stored state lacks.
	RotationFound struct{ Key signing.PrivateKey }
	// RotationCompleted means that the identity names the pending key.
	RotationCompleted struct{}
	// RotationSuspended means that the directory has not accepted the pending key.
	RotationSuspended struct{}
	// CommitsLost means that a restore has left the account without its last commits.
	CommitsLost struct{}
	// Activated ends every fence. The identity names Key, which is the account's current or pending one.
	Activated struct {
		Key              signing.PrivateKey
		KeepsDeactivated bool
	}
	// Deactivated hides the account.
	Deactivated struct{}
	// Reactivated undoes Deactivated for an account that has no fence.
	Reactivated struct{}
	// Erased deletes the account.
	Erased struct{}
)

func (Created) isEvent()              {}
func (ArrivalBegun) isEvent()         {}
func (PreviousHostFinished) isEvent() {}
func (MoveSigned) isEvent()           {}
func (Departed) isEvent()             {}
func (DepartureUndone) isEvent()      {}
func (NextKeyChosen) isEvent()        {}
func (RotationFound) isEvent()        {}
func (RotationCompleted) isEvent()    {}
func (RotationSuspended) isEvent()    {}
func (CommitsLost) isEvent()          {}
func (Activated) isEvent()            {}
func (Deactivated) isEvent()          {}
func (Reactivated) isEvent()          {}
func (Erased) isEvent()               {}

// Transition returns the state after event, or s and an error if event cannot occur in s.
// Invariant: after MoveSigned or CommitsLost, only Activated lets the account commit again.
func Transition(s State, event Event) (State, error) {
	next, noKey := s.flags, signing.PrivateKey{}
	isAbsent, needsActivation := s == State{} || s.phase == Deleted, next.HasSignedMove || next.IsDesynchronized
	isValid := s.phase != Deleted
	switch event := event.(type) {
	case Created:
		next, isValid = Flags{SigningKey: event.Key}, isAbsent
	case ArrivalBegun:
		if isValid = isAbsent || s.phase == Migrated; s.phase == Migrated {
			event.Key = next.PendingSigningKey // The host may have recommended it.
		}
		next = Flags{SigningKey: event.Key, OtherHost: event.Host, OtherKey: event.HostKey, Fenced: true, Deactivated: true}
	case PreviousHostFinished:
		next.OtherHost, next.OtherKey = "", ""
	case MoveSigned:
		next.Fenced, next.HasSignedMove = true, true
	case Departed:
		next.Fenced, next.OtherHost, next.OtherKey = true, event.Host, event.HostKey
	case DepartureUndone:
		next, isValid = Flags{SigningKey: next.SigningKey, Deactivated: next.Deactivated}, s.phase == Migrated && !needsActivation
	case NextKeyChosen:
		if !next.PendingSigningKey.Defined() {
			next.PendingSigningKey = event.Key
		}
	case RotationFound:
		next = Flags{SigningKey: next.SigningKey, PendingSigningKey: event.Key, Deactivated: next.Deactivated}
		isValid = isValid && !needsActivation
	case RotationCompleted:
		next.SigningKey, next.PendingSigningKey, isValid = next.PendingSigningKey, noKey, s.phase == RotatingKey
	case RotationSuspended:
		next.PendingSigningKey, isValid = noKey, s.phase == RotatingKey
	case CommitsLost:
		next.Fenced, next.IsDesynchronized = true, true
	case Activated:
		isValid = isValid && (event.Key == next.SigningKey || event.Key.Defined() && event.Key == next.PendingSigningKey)
		next = Flags{SigningKey: event.Key, Deactivated: next.Deactivated && event.KeepsDeactivated}
	case Deactivated:
		next.Deactivated = true
	case Reactivated:
		next.Deactivated, isValid = false, isValid && !next.Fenced
	case Erased:
		next, isValid = Flags{Deleted: true}, true
	}
	if !isValid {
		return s, fmt.Errorf("the event %T cannot occur in the phase %s", event, s.phase)
	}
	return NewState(next), nil
}
