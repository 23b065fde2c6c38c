package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime/pausetest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// startMembers serves handler as each member of a partition.
func startMembers(t testing.TB, handler http.HandlerFunc) *Partition {
	var memberURLs []string
	for range 3 {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		memberURLs = append(memberURLs, server.URL)
	}
	network := netclient.NewUnguarded()
	t.Cleanup(network.Close)
	return NewConnector(network, "secret", nil).NewPartition(ids.AllSlots, memberURLs)
}

// stall holds a request, as a paused process does, until its caller gives up.
func stall(r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func TestFillOvertakesAPausedMember(t *testing.T) {
	var pausedHost atomic.Pointer[string]
	partition := startMembers(t, func(w http.ResponseWriter, r *http.Request) {
		if *pausedHost.Load() == r.Host {
			stall(r)
			return
		}
		WriteBinary(w, wire.AppendFillResponse(nil, nil, &viewstate.FillResponse{Position: viewstate.FeedPosition{FeedID: 7}}))
	})
	members := *partition.members.Load()
	for _, member := range members[1:] {
		member.setCondition(conditionSlow) // The call starts with the paused member.
	}
	pausedHost.Store(new(strings.TrimPrefix(members[0].URL(), "http://")))
	if response, err := partition.Fill(t.Context(), viewstate.FeedPosition{}, nil); err != nil || response.Position.FeedID != 7 {
		t.Fatalf("Fill = %+v, %v; expected the answer of another member", response, err)
	}
	if next := partition.rankMembers(false)[0].URL(); next == "http://"+*pausedHost.Load() {
		t.Errorf("the next call would start with the paused member %s", next)
	}
	if condition := members[0].condition.Load(); condition != conditionSlow {
		t.Errorf("the paused member has condition %d, expected %d", condition, conditionSlow)
	}
}

func TestExportSkipsPausedMembersAndWaitsForTheLastOne(t *testing.T) {
	const headerTimeout = 20 * time.Millisecond
	var hosts []string
	partition := startMembers(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Host != hosts[2] {
			stall(r)
			return
		}
		time.Sleep(3 * headerTimeout)
		_, _ = io.WriteString(w, "export")
	})
	for index, member := range *partition.members.Load() {
		member.condition.Store(int32(index)) // Fixes the ranking.
		hosts = append(hosts, strings.TrimPrefix(member.URL(), "http://"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var output bytes.Buffer
	if err := partition.writeExport(ctx, "did:web:example.com", &output, headerTimeout); err != nil || output.String() != "export" {
		t.Fatalf("writeExport wrote %q, %v; expected the export of the last member", output.String(), err)
	}
}

func TestBarrierStartsAgainWhenEveryMemberWaitsForASilentLeader(t *testing.T) {
	var requestCount atomic.Int64
	partition := startMembers(t, func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) <= 3 {
			stall(r)
			return
		}
		_ = json.NewEncoder(w).Encode(viewstate.FeedPosition{FeedID: 7})
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if position, err := partition.Barrier(ctx, nil); err != nil || position.FeedID != 7 {
		t.Fatalf("Barrier = %+v, %v; expected the answer of the new leader", position, err)
	}
}

func TestFollowLeavesAPausedMemberAtItsOffset(t *testing.T) {
	// Each connection delivers one change, and then no heartbeat.
	partition := startMembers(t, func(w http.ResponseWriter, r *http.Request) {
		position, _ := ParseFollowParams(r.URL.Query())
		position.Offset++
		event := eventlog.Event{Seq: position.Offset, Payload: wire.AppendChange(nil, new(viewstate.Change))}
		_, _ = w.Write(FeedBatch{Position: position, Events: []eventlog.Event{event}}.AppendFrame(nil))
		_ = http.NewResponseController(w).Flush()
		stall(r)
	})
	errDone, expectedOffset := errors.New("done"), int64(10)
	err := partition.Follow(t.Context(), viewstate.FeedPosition{FeedID: 7, Offset: expectedOffset}, func(batch viewstate.ChangeBatch) error {
		if expectedOffset++; batch.Changes[0].Offset != expectedOffset {
			t.Errorf("offset = %d, expected %d", batch.Changes[0].Offset, expectedOffset)
		}
		if expectedOffset == 14 {
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) {
		t.Errorf("Follow error = %v, expected it to continue past each paused member", err)
	}
}

func TestFeedOutlastsAPauseOfTheMachine(t *testing.T) {
	partition := startMembers(t, func(w http.ResponseWriter, r *http.Request) {
		pausetest.PauseProcess(t, feedOpenTimeout)
		time.Sleep(viewstate.HeartbeatInterval)
		_, _ = w.Write(FeedBatch{}.AppendFrame(nil))
	})
	errDone := errors.New("done")
	var err error
	// On a slow machine, starting the pause can itself take the whole timeout.
	for attempt := 0; attempt < 10 && !errors.Is(err, errDone); attempt++ {
		err = partition.rankMembers(false)[0].follow(t.Context(), viewstate.FeedPosition{}, true, func(viewstate.ChangeBatch, time.Duration, []viewstate.IndexID) error { return errDone })
	}
	if !errors.Is(err, errDone) {
		t.Errorf("follow error = %v, expected a batch", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(FeedBatch{Events: []eventlog.Event{{Seq: 1, Payload: wire.AppendChange(nil, new(viewstate.Change))}}}.AppendFrame(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if batch, err := readFrame(bytes.NewReader(data), new(bytes.Buffer)); err == nil {
			if again, err := readFrame(bytes.NewReader(batch.AppendFrame(nil)), new(bytes.Buffer)); err != nil || again.Position != batch.Position || len(again.Events) != len(batch.Events) {
				t.Errorf("frame %+v was decoded as %+v, %v", batch, again, err)
			}
		}
	})
}
