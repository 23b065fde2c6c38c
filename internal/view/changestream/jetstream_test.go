package changestream

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/klauspost/compress/zstd"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

type jetstreamEvent struct {
	DID    ids.DID
	Time   int64 `json:"time_us"`
	Kind   string
	Commit struct {
		Operation, Collection, RKey string
		CID                         cid.CID
	}
	sizeBytes int
}

func (f *fixture) dialJetstream(params url.Values) (*consumer, error) {
	c := &consumer{fixture: f, params: params}
	return c, c.dial(JetstreamPath)
}

// readEvents reads a new subscription, after sending hello unless that is empty, until isLast returns true.
func (f *fixture) readEvents(params url.Values, hello string, isLast func(jetstreamEvent) bool) (events []jetstreamEvent) {
	f.t.Helper()
	decompressor, _ := zstd.NewReader(nil)
	defer decompressor.Close()
	c, err := f.dialJetstream(params)
	if err == nil && hello != "" {
		err = wsutil.WriteClientText(c.conn, []byte(hello))
	}
	for err == nil {
		payload, opCode, readErr := wsutil.ReadServerData(c.reader)
		if isCompressed := params.Has("compress"); readErr != nil || isCompressed != (opCode == ws.OpBinary) {
			f.t.Fatalf("opCode=%d and error = %v for %v", opCode, readErr, params)
		} else if isCompressed {
			payload, err = decompressor.DecodeAll(payload, nil)
		}
		event := jetstreamEvent{sizeBytes: len(payload)}
		if err = errors.Join(err, json.Unmarshal(payload, &event)); err == nil && isLast(event) {
			c.conn.Close()
			return append(events, event)
		}
		events = append(events, event)
	}
	f.t.Fatal(err)
	return nil
}

// readAllEvents checks the operations of a replay from the start, and returns it once it equals the model.
func (f *fixture) readAllEvents(initial map[ids.DID]map[string]viewstate.Record) []jetstreamEvent {
	var lastTime int64
	return f.readEvents(url.Values{"cursor": {"1"}}, "", func(event jetstreamEvent) bool {
		records, commit := initial[event.DID], event.Commit
		path := commit.Collection + "/" + commit.RKey
		if _, exists := records[path]; event.Time <= lastTime || event.Kind == "commit" && exists == (commit.Operation == "create") {
			f.t.Fatalf("event %+v follows time_us=%d, and its record has exists=%t", event, lastTime, exists)
		}
		if lastTime, records[path] = event.Time, (viewstate.Record{CID: commit.CID}); !commit.CID.Defined() {
			delete(records, path)
		}
		return !slices.ContainsFunc(slices.Collect(maps.Keys(initial)), func(did ids.DID) bool {
			return !maps.EqualFunc(initial[did], f.Repositories[did].Records, func(a, b viewstate.Record) bool { return a.CID == b.CID })
		})
	})
}

func TestJetstreamCursorsAndOptionsSelectPartsOfOneSequence(t *testing.T) {
	f := startFixture(t)
	initial := make(map[ids.DID]map[string]viewstate.Record)
	for did, repository := range f.Repositories {
		initial[did] = maps.Clone(repository.Records)
	}
	f.WriteCommits(60)
	events := f.readAllEvents(initial)
	expectEvents := func(params url.Values, hello string, isExpected func(jetstreamEvent) bool) {
		t.Helper()
		expected := slices.DeleteFunc(slices.Clone(events), func(event jetstreamEvent) bool { return !isExpected(event) })
		actual := f.readEvents(params, hello, func(event jetstreamEvent) bool { return event.Time >= expected[len(expected)-1].Time })
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%v %s gives %d events, which differ from the %d expected", params, hello, len(actual), len(expected))
		}
	}
	for range 8 {
		cursor := events[f.Random.IntN(len(events))].Time
		expectEvents(url.Values{"cursor": {fmt.Sprint(cursor)}}, "", func(event jetstreamEvent) bool { return event.Time >= cursor })
	}
	did := events[0].DID
	expectEvents(url.Values{"cursor": {"1"}, "compress": {"true"}}, "", func(jetstreamEvent) bool { return true })
	expectEvents(url.Values{"cursor": {"1"}, "maxMessageSizeBytes": {"300"}}, "", func(event jetstreamEvent) bool { return event.sizeBytes <= 300 })
	expectEvents(url.Values{"cursor": {"1"}, "wantedDids": {string(did)}}, "", func(event jetstreamEvent) bool { return event.DID == did })
	expectEvents(url.Values{"cursor": {"1"}, "requireHello": {"true"}}, `{"type":"options_update","payload":{"wantedCollections":["test.mumble.vote"]}}`,
		func(event jetstreamEvent) bool {
			return event.Kind != "commit" || event.Commit.Collection == "test.mumble.vote"
		})
	for _, params := range []url.Values{{"cursor": {"yesterday"}}, {"wantedDids": {"alice.test"}}, {"wantedCollections": {"app.bsky*"}}} {
		if _, err := f.dialJetstream(params); !errors.Is(err, ws.StatusError(http.StatusBadRequest)) {
			t.Errorf("%v: error = %v, expected status 400", params, err)
		}
	}
}

func TestJetstreamAcceptsTenThousandDIDs(t *testing.T) {
	f := startFixture(t)
	f.WriteRecords(f.Accounts[0], 1, 16)
	for _, didCount := range []int{MaxJetstreamDIDs, MaxJetstreamDIDs + 1} {
		c, err := f.dialJetstream(url.Values{"cursor": {"1"}, "requireHello": {"true"}})
		if err != nil {
			t.Fatal(err)
		}
		options := jetstreamOptions{DIDs: slices.Repeat([]string{string(f.Accounts[0].DID)}, didCount)}
		hello, _ := json.Marshal(map[string]any{"type": "options_update", "payload": options})
		if err = wsutil.WriteClientText(c.conn, hello); err == nil {
			_, err = wsutil.ReadServerText(c.reader)
		}
		closure, _ := errors.AsType[wsutil.ClosedError](err)
		if isAccepted := didCount == MaxJetstreamDIDs; (err == nil) != isAccepted || !isAccepted && !strings.Contains(closure.Reason, "10000") {
			t.Errorf("didCount=%d: error = %v, expected an event or a close frame that names the limit", didCount, err)
		}
	}
}
