package changestream

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/viewstate"
)

// hookedPartition is an indexer whose seeks can fail.
type hookedPartition struct {
	*indexer.Indexer
	seekErr error
}

func (p hookedPartition) SeekFeed(context.Context, int64) (viewstate.SeekResult, error) {
	return viewstate.SeekResult{}, p.seekErr
}

func TestJetstreamIsRefusedWhileAPartitionIsUnavailable(t *testing.T) {
	f := startFixture(t)
	if err := f.routing.Publish(hookedPartition{f.indexers[0].Service, viewstate.ErrUnavailable}, f.indexers[1].Service); err != nil {
		t.Fatal(err)
	}
	if _, err := f.dialJetstream(nil); !errors.Is(err, ws.StatusError(http.StatusServiceUnavailable)) {
		t.Errorf("error = %v, expected status 503", err)
	}
}

func TestJetstreamSendsDeletionsOfAnInactiveAccountAndChangesWithoutATime(t *testing.T) {
	var sent bytes.Buffer
	stream := &jetstream{connection: &connection{writer: bufio.NewWriter(&sent)}, cursor: 1000}
	stream.options.Store(new(jetstreamOptions))
	newChange := func(time int64, isActive bool, records ...viewstate.RecordChange) *viewstate.Change {
		return &viewstate.Change{Account: viewstate.Account{Active: isActive}, HasSameIdentity: true, Time: time, Records: records}
	}
	newRecord := func(key string, isDeleted bool) viewstate.RecordChange {
		return viewstate.RecordChange{Record: viewstate.Record{Path: "test.mumble.note/" + key, CID: cid.SumCBOR(nil)}, Deleted: isDeleted, IsUpdate: isDeleted}
	}
	unannounced := newRecord("unannounced", true)
	unannounced.IsUpdate = false
	stream.sendChange(newChange(0, true, newRecord("untimed", false)))
	stream.sendChange(newChange(2000, false, newRecord("removed", true), newRecord("hidden", false), unannounced))
	stream.writer.Flush()
	if text := sent.String(); !strings.Contains(text, "untimed") || !strings.Contains(text, "removed") || strings.Contains(text, "hidden") || strings.Contains(text, "unannounced") {
		t.Errorf("events = %q, expected those of the records untimed and removed", text)
	}
}

func TestJetstreamAcceptsTenThousandDIDsInItsURL(t *testing.T) {
	f := startFixture(t)
	f.WriteRecords(f.Accounts[1], 4, 16)
	f.WriteRecords(f.Accounts[0], 4, 16)
	params := url.Values{"cursor": {"1"}, "wantedDids": slices.Repeat([]string{string(f.Accounts[0].DID)}, MaxJetstreamDIDs)}
	if event := f.readEvents(params, "", func(jetstreamEvent) bool { return true })[0]; event.DID != f.Accounts[0].DID {
		t.Errorf("event = %+v, expected one of the selected account", event)
	}
	params.Add("wantedDids", string(f.Accounts[0].DID))
	if _, err := f.dialJetstream(params); !errors.Is(err, ws.StatusError(http.StatusBadRequest)) {
		t.Errorf("error = %v for one more DID, expected status 400", err)
	}
}

func TestJetstreamResumesAtACursorThatIsAheadOfTheNodesClock(t *testing.T) {
	f := startFixture(t)
	cursor := time.Now().UnixMicro()
	f.WriteRecords(f.Accounts[0], 4, 16)
	params := url.Values{"cursor": {fmt.Sprint(cursor)}}
	isCommit := func(event jetstreamEvent) bool { return event.Kind == "commit" }
	f.readEvents(params, "", isCommit)
	f.node = daemontest.Start(t, "view", func(node *daemon.Node) (idleService, error) {
		node.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		Register(node, f.routing, viewstate.Collections{}, func(context.Context, viewstate.Partition, viewstate.FeedPosition) error { return nil })
		return idleService{}, nil
	})
	f.readEvents(params, "", isCommit)
}
