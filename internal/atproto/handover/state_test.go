package handover_test

import (
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/signing"
)

var stateKeys = [...]signing.PrivateKey{signing.DerivePrivateKey(signing.K256, []byte("first")), signing.DerivePrivateKey(signing.K256, []byte("second"))}

func listEvents() []handover.Event {
	events := []handover.Event{
		handover.PreviousHostFinished{}, handover.MoveSigned{}, handover.Departed{Host: "https://other.test", HostKey: "did:key:other"},
		handover.DepartureUndone{}, handover.RotationCompleted{}, handover.RotationSuspended{}, handover.CommitsLost{},
		handover.Deactivated{}, handover.Reactivated{}, handover.Erased{},
	}
	for _, key := range stateKeys {
		events = append(events, handover.Created{Key: key}, handover.ArrivalBegun{Key: key, Host: "https://other.test", HostKey: "did:key:other"},
			handover.NextKeyChosen{Key: key}, handover.RotationFound{Key: key}, handover.Activated{Key: key}, handover.Activated{Key: key, KeepsDeactivated: true})
	}
	return events
}

func TestEveryReachableTransitionKeepsTheInvariants(t *testing.T) {
	created, err := handover.Transition(handover.State{}, handover.Created{Key: stateKeys[0]})
	if err != nil {
		t.Fatal(err)
	}
	reached, phases := []handover.State{created}, make(map[handover.Phase]bool)
	for index := 0; index < len(reached); index++ {
		before := reached[index]
		phases[before.Phase()] = true
		for _, event := range listEvents() {
			after, err := handover.Transition(before, event)
			_, isActivation := event.(handover.Activated)
			_, isReactivation := event.(handover.Reactivated)
			_, isCreation := event.(handover.Created)
			for description, isViolated := range map[string]bool{
				"a refused event changed the state":        err != nil && after != before,
				"the state differs after it is stored":     handover.NewState(after.Flags()) != after,
				"an account has no signing key":            !after.IsDeleted() && !after.SigningKey().Defined(),
				"a deleted account keeps data":             after.IsDeleted() && after.Flags() != handover.Flags{Deleted: true},
				"an existing account was created":          isCreation && err == nil && !before.IsDeleted(),
				"a signed move or a loss is without fence": (after.HasSignedMove() || after.IsDesynchronized()) && !after.IsFenced(),
				"a fence ended without an activation":      (before.HasSignedMove() || before.IsDesynchronized()) && !after.IsFenced() && !after.IsDeleted() && !isActivation,
				"a deactivation ended by itself":           before.IsDeactivated() && !after.IsDeactivated() && !after.IsDeleted() && !isActivation && !isReactivation,
				"a key was used before it was stored": !before.IsDeleted() && !after.IsDeleted() &&
					after.SigningKey() != before.SigningKey() && after.SigningKey() != before.PendingSigningKey(),
			} {
				if isViolated {
					t.Fatalf("%T in the phase %s: %s", event, before.Phase(), description)
				}
			}
			if !slices.Contains(reached, after) {
				reached = append(reached, after)
			}
		}
	}
	if expected := int(handover.Deleted) + 1; len(phases) != expected {
		t.Errorf("reached the phases %v, expected all %d", phases, expected)
	}
}

func TestEventsLeadThroughThePhases(t *testing.T) {
	var state handover.State
	for _, step := range []struct {
		event    handover.Event
		expected handover.Phase
	}{
		{handover.ArrivalBegun{Key: stateKeys[0], Host: "https://other.test"}, handover.MigratingIn},
		{handover.Activated{Key: stateKeys[0]}, handover.Active},
		{handover.NextKeyChosen{Key: stateKeys[1]}, handover.RotatingKey},
		{handover.RotationCompleted{}, handover.Active},
		{handover.CommitsLost{}, handover.Desynchronized},
		{handover.Activated{Key: stateKeys[1]}, handover.Active},
		{handover.MoveSigned{}, handover.MigratingOut},
		{handover.NextKeyChosen{Key: stateKeys[0]}, handover.Migrated},
		{handover.ArrivalBegun{Host: "https://other.test"}, handover.MigratingIn},
		{handover.Activated{Key: stateKeys[0]}, handover.Active},
		{handover.Erased{}, handover.Deleted},
	} {
		var err error
		if state, err = handover.Transition(state, step.event); err != nil || state.Phase() != step.expected {
			t.Fatalf("after %T: phase = %s, error = %v, expected %s", step.event, state.Phase(), err, step.expected)
		}
	}
}
