package labels

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/storage/store"
)

const testSubject = "did:web:subject.test"

func newLabel(t *testing.T, value string, isNegation bool) label {
	encoded, err := dagcbor.Marshal(map[string]any{"uri": testSubject, "val": value, "neg": isNegation, "cts": "2026-01-01T00:00:00Z"})
	if err != nil {
		t.Fatal(err)
	}
	return label{encoded}
}

func openTestTable(t *testing.T, files vfs.FS, maxBytes int64) *table {
	opened, err := openTable(store.Options{FS: files, Dir: "/labels"}, maxBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.db.Close() })
	return opened
}

func expectTakedown(t *testing.T, stored *table) {
	t.Helper()
	if labels, err := stored.loadSubject(testSubject, 0); err != nil || len(labels) != 1 || !labels[0].isTakedown {
		t.Errorf("labels = %+v, error = %v; expected one takedown", labels, err)
	}
}

func TestAppliedLabelsSurviveACrash(t *testing.T) {
	files, state := vfs.NewCrashableMem(), streamState{Cursor: 1, HasCaughtUp: true}
	if err := openTestTable(t, files, DefaultMaxBytes).applyLabels([]label{newLabel(t, "!takedown", false)}, state); err != nil {
		t.Fatal(err)
	}
	recovered := openTestTable(t, files.CrashClone(vfs.CrashCloneCfg{}), DefaultMaxBytes)
	if expectTakedown(t, recovered); recovered.progress.Load().streamState != state {
		t.Errorf("state = %+v, expected %+v", recovered.progress.Load().streamState, state)
	}
}

func TestFullTableIsIncompleteAfterARestart(t *testing.T) {
	files, state := vfs.NewCrashableMem(), streamState{Cursor: 1, HasCaughtUp: true}
	full := openTestTable(t, files, 1)
	if err := errors.Join(full.applyLabels(nil, state), full.db.Flush()); err != nil {
		t.Fatal(err)
	}
	if err := full.applyLabels([]label{newLabel(t, "spam", false)}, streamState{Cursor: 2, HasCaughtUp: true}); !errors.Is(err, errTableFull) {
		t.Fatalf("error = %v, expected errTableFull", err)
	}
	recovered := &labeler{table: openTestTable(t, files.CrashClone(vfs.CrashCloneCfg{}), 1)}
	if cursor := recovered.progress.Load().Cursor; recovered.isComplete() || cursor != 1 {
		t.Errorf("isComplete=%t and cursor=%d, expected false and 1", recovered.isComplete(), cursor)
	}
}

func TestTakedownAppliesAfterAnyNumberOfOtherValues(t *testing.T) {
	stored, labels := openTestTable(t, vfs.NewMem(), DefaultMaxBytes), []label{newLabel(t, "!takedown", false)}
	for index := range maxValuesPerURI {
		labels = append(labels, newLabel(t, fmt.Sprint("!a", index), true))
	}
	if err := stored.applyLabels(labels, streamState{}); err != nil {
		t.Fatal(err)
	}
	expectTakedown(t, stored)
}
