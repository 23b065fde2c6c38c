package useraccount

import (
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/cli/migration"
)

func TestAdviceForAnEndedSessionNamesTheNewHost(t *testing.T) {
	state := migration.State{Destination: client.Session{Host: "http://new.test"}}
	err := addMigrationAdvice(client.ErrSessionEnded, state, migration.Config{DID: "did:web:alice.test"})
	if expected := "`mumble account login did:web:alice.test --host http://new.test`"; !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected that it names %s", err, expected)
	}
}

func TestAdviceForAnIncompleteSourceDoesNotSuggestRepeatingTheCommand(t *testing.T) {
	state := migration.State{Client: handover.Client{Step: handover.StepCopy}}
	err := addMigrationAdvice(migration.ErrSourceIncomplete, state, migration.Config{Source: new(client.Client), BackupDirectory: t.TempDir()})
	if err.Error() != migration.ErrSourceIncomplete.Error() {
		t.Errorf("error = %v, expected no further advice without a download", err)
	}
}
