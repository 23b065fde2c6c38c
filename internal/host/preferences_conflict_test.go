package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
	f.readAllPreferences(other)
	f.check(f.putEmptyPreferences(other))
	f.expectError(f.writeAllPreferences(f.alice, changed), "InvalidSwap")
}

func TestRestartDoesNotLetASessionUndoAnUnreadChange(t *testing.T) {
	f := newFixtureWithPassword(t)
	other, err := f.signIn(f.alice.Handle, testPassword)
	f.check(err)
	first, second := object{"$type": "app.bsky.actor.defs#first"}, object{"$type": "app.bsky.actor.defs#second"}
	f.readAllPreferences(other)
	f.check(f.writeAllPreferences(f.alice, object{"preferences": []object{first}}))
	f.host.Restart()
	f.expectError(f.writeAllPreferences(other, object{"preferences": []object{second}}), "InvalidSwap")
	f.readAllPreferences(other)
	f.check(f.writeAllPreferences(other, object{"preferences": []object{first, second}}))
	f.host.Restart()
	f.check(f.writeAllPreferences(other, object{"preferences": []object{second}})) // It replaces its own change.
	f.expectError(f.writeAllPreferences(f.alice, object{"preferences": []object{first}}), "InvalidSwap")
}

// Two tabs of one session send the same requests as one tab that replaces its own change.
func TestSessionReplacesItsOwnPreferencesUnlessItSendsSwapVersion(t *testing.T) {
	f := newFixture(t)
	version := f.readAllPreferences(f.alice)["version"]
	for _, name := range []string{"first", "second"} {
		f.check(f.writeAllPreferences(f.alice, object{"preferences": []object{{"$type": "app.bsky.actor.defs#" + name}}}))
	}
	f.expectError(f.writeAllPreferences(f.alice, object{"preferences": []object{}, "swapVersion": version}), "InvalidSwap")
	if stored := fmt.Sprint(f.readAllPreferences(f.alice)); strings.Contains(stored, "#first") || !strings.Contains(stored, "#second") {
		t.Errorf("preferences = %s, expected only the second change", stored)
	}
}

func TestIncomingCopyAcceptsPreferencesOnlyFromTheMovingSession(t *testing.T) {
	f := newFixture(t)
	newHost := hosttest.Start(t, f.directory.URL)
	creator := f.createIncomingAccount(f.alice, newHost)
	app, err := newHost.OpenSession(t.Context(), createSession, "", object{"identifier": f.alice.DID, "password": testPassword})
	f.check(err)
	preferences := object{"preferences": []object{{"$type": "app.bsky.actor.defs#adultContentPref", "enabled": true}}}
	f.check(f.importArchive(creator, f.export(f.alice)))
	f.expectError(f.writeAllPreferences(app, preferences), "AccountMigrated")
	f.check(f.writeAllPreferences(creator, preferences))
	f.check(f.importArchive(app, f.export(f.alice))) // A tool resumes the move in a new session.
	f.check(f.putEmptyPreferences(app))
}

func TestAppPasswordGetsOnlyTheDeclaredAge(t *testing.T) {
	f := newFixtureWithPassword(t)
	birthDate := time.Now().UTC().AddDate(-17, 0, 0).Format(time.RFC3339)
	details := object{"$type": "app.bsky.actor.defs#personalDetailsPref", "birthDate": birthDate}
	f.check(f.writeAllPreferences(f.alice, object{"preferences": []object{details}}))
	var created struct{ Password string }
	f.check(f.alice.Client.Procedure(t.Context(), "com.atproto.server.createAppPassword", object{"name": "app"}, &created))
	app, err := f.signIn(f.alice.Handle, created.Password)
	f.check(err)

	read := f.readAllPreferences(app)["preferences"].([]any)
	const expectedAge = "map[$type:app.bsky.actor.defs#declaredAgePref isOverAge13:true isOverAge16:true isOverAge18:false]"
	if len(read) != 1 || fmt.Sprint(read[0]) != expectedAge {
		t.Fatalf("the app reads %v, expected only %s", read, expectedAge)
	}
	details["birthDate"] = "1990-01-01T00:00:00Z"
	f.expectError(f.writeAllPreferences(app, object{"preferences": []object{details}}), "InvalidRequest")
	read[0].(object)["isOverAge18"] = true
	f.check(f.writeAllPreferences(app, object{"preferences": append(read, object{"$type": "app.bsky.actor.defs#first"})}))
	stored := fmt.Sprint(f.readAllPreferences(f.alice))
	if !strings.Contains(stored, birthDate) || !strings.Contains(stored, "#first") || !strings.Contains(stored, expectedAge) || strings.Contains(stored, "isOverAge18:true") {
		t.Errorf("the owner reads %s, expected birthDate=%s, its age and the app's item", stored, birthDate)
	}
}
