package peers

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
)

func TestMoveToReferenceHostKeepsASharedBlockAndReportsAForeignPreference(t *testing.T) {
	const collection, foreignType = "test.example.setting", "test.example.defs#themePref"
	n := startNetwork(t)
	reference, mover := startReferenceHost(t, n), n.signUp(n.hosts[0].URL, "mover")
	record := map[string]any{"$type": collection, "enabled": true}
	_, keptErr := mover.PutRecord(t.Context(), collection, "kept", record)
	duplicate, duplicateErr := mover.PutRecord(t.Context(), collection, "deleted", record)
	preferences := map[string]any{"preferences": []any{map[string]any{"$type": foreignType}}}
	requireNoError(t, errors.Join(keptErr, duplicateErr, mover.Procedure(t.Context(), "app.bsky.actor.putPreferences", preferences, nil)))
	deleteDuplicate := sync.OnceValue(func() error {
		_, err := mover.DeleteRecord(t.Context(), duplicate.URI)
		return err
	})
	state, err := migration.Run(t.Context(), migration.Config{
		DID: ids.DID(mover.Session().DID), Directory: plc.Client{HTTP: http.DefaultClient, BaseURL: n.directory.URL}, HTTP: http.DefaultClient,
		Source: mover, BackupDirectory: t.TempDir(), RotationKey: signing.GenerateK256(), PLCToken: password,
		Account: client.SignUpInput{Password: password, Email: "mover@mumble.test"},
		SaveState: func(state migration.State) error {
			if state.Step == handover.StepSwitch {
				return deleteDuplicate()
			}
			return nil
		},
	}, migration.NewState(reference.URL))
	requireNoError(t, err)
	moved, err := client.Resume(state.Destination, client.Options{})
	requireNoError(t, err)
	if _, records := fetchRecords(t, moved); len(records) != 1 || records[collection+"/kept"] == "" || !strings.Contains(strings.Join(state.Warnings, " "), foreignType) {
		t.Errorf("the new host has %v, with the warnings %q; expected the kept record and %s", records, state.Warnings, foreignType)
	}
}

func TestMoveToReferenceHostUploadsABlobThatItHoldsOnlyTemporarily(t *testing.T) {
	const collection, content = "test.example.attachment", "attachment content"
	n := startNetwork(t)
	reference, mover := startReferenceHost(t, n), n.signUp(n.hosts[0].URL, "mover")
	blob, err := mover.UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(content)))
	requireNoError(t, err)
	_, err = mover.PutRecord(t.Context(), collection, "first", map[string]any{"$type": collection, "blob": blob})
	requireNoError(t, err)
	state, err := migration.Run(t.Context(), migration.Config{
		DID: ids.DID(mover.Session().DID), Directory: plc.Client{HTTP: http.DefaultClient, BaseURL: n.directory.URL}, HTTP: http.DefaultClient,
		Source: mover, BackupDirectory: t.TempDir(), RotationKey: signing.GenerateK256(), PLCToken: password,
		Account: client.SignUpInput{Password: password, Email: "mover@mumble.test"},
		SaveState: func(state migration.State) error {
			if state.Step != handover.StepCopy {
				return nil
			}
			destination, err := client.Resume(state.Destination, client.Options{})
			requireNoError(t, err)
			_, err = destination.UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(content)))
			return err
		},
	}, migration.NewState(reference.URL))
	requireNoError(t, err)
	moved, err := client.Resume(state.Destination, client.Options{})
	requireNoError(t, err)
	var fields struct {
		Ref map[string]string `json:"ref"`
	}
	requireNoError(t, json.Unmarshal(blob, &fields))
	response, err := moved.Send(t.Context(), client.Request{NSID: "com.atproto.sync.getBlob", Params: url.Values{"did": {state.Destination.DID}, "cid": {fields.Ref["$link"]}}})
	requireNoError(t, err)
	defer response.Body.Close()
	if stored, err := io.ReadAll(response.Body); err != nil || string(stored) != content {
		t.Errorf("getBlob = %q, error %v, expected %q", stored, err, content)
	}
}
