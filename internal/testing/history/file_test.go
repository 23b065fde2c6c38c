package history

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func writeEvents(t *testing.T, events ...Event) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history.zst")
	writer, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		writer.Record(event)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func readEvents(path string) ([]Event, error) {
	var events []Event
	for event, err := range ReadFiles(path) {
		if err != nil {
			return events, err
		}
		events = append(events, event)
	}
	return events, nil
}

func TestMergePreservesEvents(t *testing.T) {
	header := Event{Header: &Header{Version: Version, Share: "1/2"}}
	write := Event{Write: &Write{
		Interval:   Interval{Sent: 1, Received: 2},
		Operations: []Operation{{Action: "create", Path: "a.b.c/d", Record: json.RawMessage(`{"text":"x"}`)}},
		Outcome:    Acknowledged,
		Receipt:    &Receipt{Block: []byte{0, 255}},
	}}
	merged := filepath.Join(t.TempDir(), "merged.zst")
	if err := Merge(merged, writeEvents(t, header, write), writeEvents(t, header)); err != nil {
		t.Fatal(err)
	}
	events, err := readEvents(merged)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff([]Event{header, write, header}, events); diff != "" {
		t.Fatalf("events differ (-expected +actual):\n%s", diff)
	}
}

func TestReadFilesRejectsInvalidFiles(t *testing.T) {
	truncated := writeEvents(t, Event{Header: &Header{Version: Version}})
	if err := os.Truncate(truncated, 20); err != nil {
		t.Fatal(err)
	}
	for expected, path := range map[string]string{
		"no events":      writeEvents(t),
		"not a header":   writeEvents(t, Event{End: &End{}}),
		"version is 99":  writeEvents(t, Event{Header: &Header{Version: 99}}),
		"unexpected EOF": truncated,
	} {
		if _, err := readEvents(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}
