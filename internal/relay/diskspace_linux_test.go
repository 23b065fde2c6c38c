package relay_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

func TestRelayOnAFullDiskTrimsItsLogAndThenWaits(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	rev := n.post(alice)
	seq := readLastSeq(t, n.relay, rev)
	disk := diskspacetest.NewDisk(n.relay.Config.DataDir, 128<<20)
	n.relay.Config.FS = disk
	n.relay.Restart() // It seals a segment.
	n.waitForHead(alice.DID, rev)
	disk.Fill(0)
	daemontest.WaitUntil(t, "the log is trimmed", func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var window stream.Window
		request := stream.Request{URL: n.relay.URL, OnConnect: func(actual *stream.Window) { window = *actual; cancel() }}
		if err := stream.Subscribe(ctx, netclient.NewUnguarded(), request, func([][]byte) error { return nil }); window.TrimmedSeq < seq {
			return fmt.Errorf("window = %+v, expected seq=%d to be trimmed: %w", window, seq, err)
		}
		return nil
	})

	// These exceed the reserve.
	lastRev := rev
	for range 50 {
		record := map[string]any{"$type": "com.example.item", "text": strings.Repeat("x", 900_000)}
		result, err := alice.Write(t.Context(), "createRecord", map[string]any{"collection": "com.example.item", "record": record})
		if err != nil {
			t.Fatal(err)
		}
		lastRev = result.Commit.Rev
	}
	n.waitForHead(alice.DID, rev)
	disk.Clear()
	n.waitForHead(alice.DID, lastRev)
}
