package host_test

import (
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
)

func newDraftFixture(t *testing.T) *fixture {
	viewURL := startEchoView(t)
	return newFixtureWithPassword(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = viewURL })
}

func (f *fixture) saveDraft(account *hosttest.Account, text string) error {
	return f.call(account.Client, "app.bsky.draft.createDraft", object{"draft": object{"posts": []object{{"text": text}}}})
}

func (f *fixture) readAllPreferences(account *hosttest.Account) object {
	return f.query(account.Client, "app.bsky.actor.getPreferences", nil)
}

func (f *fixture) writeAllPreferences(account *hosttest.Account, preferences object) error {
	return f.call(account.Client, "app.bsky.actor.putPreferences", preferences)
}

func (f *fixture) expectDraftText(account *hosttest.Account, text string) {
	f.Helper()
	if stored := fmt.Sprint(f.readAllPreferences(account)); !strings.Contains(stored, text) {
		f.Errorf("preferences = %s, expected the draft %q", stored, text)
	}
}

func TestOnlyTheDestinationOfAMoveAcceptsPreferences(t *testing.T) {
	f := newDraftFixture(t)
	other := hosttest.Start(t, f.directory.URL, func(h *hosttest.Host) { h.HostConfig.ViewURL = f.host.HostConfig.ViewURL })
	source, destination := f.alice, f.createIncomingAccount(f.alice, other)
	for _, text := range []string{"before the move", "before the return"} {
		f.check(f.saveDraft(source, text))
		f.check(f.importArchive(destination, f.export(source)))
		signed, preferences := f.signMove(source, destination), f.readAllPreferences(source)
		f.expectError(f.saveDraft(source, "lost"), "AccountMigrated")
		f.expectError(f.saveDraft(destination, "lost"), "AccountMigrated")
		f.expectError(f.writeAllPreferences(source, preferences), "AccountMigrated")
		f.check(f.writeAllPreferences(destination, preferences))
		f.check(f.submitMove(destination, signed))
		f.check(f.call(destination.Client, activateAccount, nil))
		f.check(f.call(source.Client, deactivateAccount, object{}))
		f.expectError(f.writeAllPreferences(source, preferences), "AccountMigrated")
		f.expectDraftText(destination, text)
		source, destination = destination, source
	}
}

func TestStalePreferencesKeepThePrivateStateOfADeactivatedAccount(t *testing.T) {
	f := newDraftFixture(t)
	f.check(f.saveDraft(f.alice, "first"))
	stale := f.readAllPreferences(f.alice)
	f.check(f.saveDraft(f.alice, "second"))
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.check(f.writeAllPreferences(f.alice, stale))
	f.expectDraftText(f.alice, "second")
}

func TestFormerHostRefusesUpdateSeen(t *testing.T) {
	f := newFixtureWithPassword(t)
	updateSeen := func(account *hosttest.Account) error {
		return f.call(account.Client, "app.bsky.notification.updateSeen", object{"seenAt": "2020-01-01T00:00:00Z"})
	}
	source, destination := f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	for range 2 {
		f.check(f.importArchive(destination, f.export(source)))
		f.check(updateSeen(source))
		signed := f.signMove(source, destination)
		f.expectError(updateSeen(source), "AccountMigrated")
		f.expectError(updateSeen(destination), "AccountMigrated") // The move may still be abandoned.
		f.check(f.submitMove(destination, signed))
		f.check(f.call(destination.Client, activateAccount, nil))
		f.check(updateSeen(destination))
		f.check(f.call(source.Client, deactivateAccount, object{}))
		f.expectError(updateSeen(source), "AccountMigrated")
		source, destination = destination, source
	}
}

func TestReturnDoesNotRevivePrivateStateThatTheMovedPreferencesLack(t *testing.T) {
	f := newDraftFixture(t)
	f.check(f.saveDraft(f.alice, "obsolete"))
	source, destination := f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	for range 2 {
		f.check(f.importArchive(destination, f.export(source)))
		signed := f.signMove(source, destination)
		f.check(f.writeAllPreferences(destination, object{"preferences": []object{}}))
		f.check(f.submitMove(destination, signed))
		f.check(f.call(destination.Client, activateAccount, nil))
		f.check(f.call(source.Client, deactivateAccount, object{"onlyIfMoved": true}))
		source, destination = destination, source
	}
	if stored := f.readAllPreferences(f.alice)["preferences"].([]any); len(stored) != 0 {
		t.Errorf("preferences = %v, expected none", stored)
	}
}
