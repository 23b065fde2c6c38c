package host_test

import (
	"strings"
	"testing"

	"mumble.social/mumble/internal/host/preferences"
)

func TestPutPreferencesReplacesDraftsOnlyInAnImport(t *testing.T) {
	f := newFixture(t)
	const put, get = "app.bsky.actor.putPreferences", "app.bsky.actor.getPreferences"
	putDrafts := func(items ...object) {
		f.check(f.call(f.alice.Client, put, object{"preferences": []object{{"$type": "app.bsky.actor.defs#mumbleDraftsPref", "items": items}}}))
	}
	expectDraftCount := func(expected int) {
		t.Helper()
		stored := f.query(f.alice.Client, get, nil)["preferences"].([]any)
		if len(stored) != 1 || len(stored[0].(object)["items"].([]any)) != expected {
			t.Fatalf("the preferences are %v, expected %d drafts", stored, expected)
		}
	}
	putDrafts(object{"id": "a"}, object{"id": "b"})
	putDrafts(object{"id": "a"})
	expectDraftCount(2)
	f.check(f.call(f.alice.Client, put, object{"preferences": []object{}}))
	expectDraftCount(2)
	f.check(f.call(f.alice.Client, "com.atproto.server.deactivateAccount", object{}))
	f.check(f.importArchive(f.alice, f.export(f.alice)))
	putDrafts(object{"id": "a"})
	expectDraftCount(1)
}

func TestPutPreferencesWithAnOutdatedSwapVersionHasNoEffect(t *testing.T) {
	f := newFixture(t)
	version := f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)["version"]
	putPreference := func(name string) error {
		return f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"swapVersion": version, "preferences": []object{{"$type": name}}})
	}
	f.check(putPreference("app.bsky.actor.defs#first"))
	f.expectError(putPreference("app.bsky.actor.defs#second"), "InvalidSwap")
	version = f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)["version"]
	f.check(putPreference("app.bsky.actor.defs#second"))
}

func TestLargestPreferencesCanBeWrittenBackWithTheirVersion(t *testing.T) {
	f := newFixture(t)
	const overheadBytes = len(`{"preferences":[{"$type":"a","text":""}]}`)
	f.check(f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"preferences": []object{{"$type": "a", "text": strings.Repeat("x", preferences.MaxBytes-overheadBytes)}}}))
	stored := f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)
	f.check(f.call(f.alice.Client, "app.bsky.actor.putPreferences", stored))
	f.check(f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"preferences": stored["preferences"], "swapVersion": stored["version"]}))
}
