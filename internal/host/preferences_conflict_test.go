package host_test

import (
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// Each app reads the list, and writes it back with its own change and no swapVersion.
func TestPutPreferencesDoesNotUndoAChangeThatItsSessionHasNotRead(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	_, members := startReplicatedHost(t, f.directory.URL)
	f.host = members[0]
	phone, _ := f.signUpWithKey("alice")
	laptop, err := f.signIn(phone.Handle, testPassword)
	f.check(err)
	addItem := func(session *hosttest.Account, read object, name string) error {
		return f.writeAllPreferences(session, object{"preferences": append(read["preferences"].([]any), object{"$type": "app.bsky.actor.defs#" + name})})
	}
	for index, member := range members {
		first, second := fmt.Sprint("first", index), fmt.Sprint("second", index)
		onPhone, onLaptop := f.readAllPreferences(phone), f.readAllPreferences(redirect(laptop, member))
		f.check(addItem(phone, onPhone, first))
		f.check(addItem(phone, onPhone, first))
		for range 2 {
			f.expectError(addItem(laptop, onLaptop, second), "InvalidSwap")
		}
		onLaptop = f.readAllPreferences(redirect(laptop, member))
		f.check(addItem(phone, onPhone, first)) // It changes nothing.
		f.check(addItem(laptop, onLaptop, second))
		if stored := fmt.Sprint(f.readAllPreferences(phone)); !strings.Contains(stored, first) || !strings.Contains(stored, second) {
			t.Errorf("preferences = %s, expected %s and %s", stored, first, second)
		}
	}
	// A session that has read nothing replaces the list deliberately.
	importer, err := f.signIn(phone.Handle, testPassword)
	f.check(err)
	f.check(f.putEmptyPreferences(importer))
}

func TestDraftOfAnotherSessionDoesNotConflictWithPutPreferences(t *testing.T) {
	f := newDraftFixture(t)
	other, err := f.signIn(f.alice.Handle, testPassword)
	f.check(err)
	f.readAllPreferences(f.alice)
	f.check(f.saveDraft(other, "draft"))
	f.check(f.writeAllPreferences(f.alice, object{"preferences": []object{{"$type": "app.bsky.actor.defs#first"}}}))
	f.expectDraftText(f.alice, "draft")
}

func TestPutPreferencesDoesNotUndoAnotherSessionsRevert(t *testing.T) {
	f := newFixtureWithPassword(t)
	other, err := f.signIn(f.alice.Handle, testPassword)
	f.check(err)
	changed := object{"preferences": []object{{"$type": "app.bsky.actor.defs#first"}}}
	f.readAllPreferences(f.alice)
	f.check(f.writeAllPreferences(f.alice, changed))
	f.check(f.putEmptyPreferences(other))
	f.expectError(f.writeAllPreferences(f.alice, changed), "InvalidSwap")
}
