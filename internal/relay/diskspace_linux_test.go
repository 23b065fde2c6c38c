package relay_test

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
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

func TestMirrorOnAFullDiskBuffersNoMoreThanItCanWrite(t *testing.T) {
	n := startNetwork(t, 0)
	alice, mirror := n.host.CreateAccount("alice"), startMirror(t, n.relay.URL)
	if err := mirror.Stop(); err != nil {
		t.Fatal(err)
	}
	var lastRev ids.TID
	for range 50 { // These exceed the reserve.
		record := map[string]any{"$type": "com.example.item", "text": strings.Repeat("x", 900_000)}
		result, err := alice.Write(t.Context(), "createRecord", map[string]any{"collection": "com.example.item", "record": record})
		if err != nil {
			t.Fatal(err)
		}
		lastRev = result.Commit.Rev
	}
	n.waitForHead(alice.DID, lastRev)
	disk := diskspacetest.NewDisk(mirror.Config.DataDir, 128<<20)
	disk.Fill(1 << 20)
	mirror.Config.FS = disk
	mirror.Start()
	daemontest.WaitUntil(t, "the mirror has used a part of its reserve", func() error {
		if availableBytes := mirror.Node.Disk.GetAvailableBytes(); availableBytes > 3*diskspace.ReserveBytes/4 {
			return fmt.Errorf("availableBytes=%d", availableBytes)
		}
		return nil
	})
	if err := mirror.Stop(); err != nil { // It writes the rest of its buffer.
		t.Fatal(err)
	}
	disk.Clear()
	mirror.Start()
	mirror.WaitUntilReady()
	copied, original := readUntil(t, mirror.URL, 0, lastRev), readUntil(t, n.relay.URL, 0, lastRev)
	if len(copied) > len(original) || !reflect.DeepEqual(copied, original[len(original)-len(copied):]) { // It may have trimmed its oldest events.
		t.Errorf("the mirror's %d events are not the last ones of the relay's %d", len(copied), len(original))
	}
}

func TestRelayRestartsOnAFullDiskWithABacklog(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	rev := n.post(alice)
	n.waitForHead(alice.DID, rev)
	if err := n.relay.Stop(); err != nil {
		t.Fatal(err)
	}
	lastRev, disk, open := n.post(alice), diskspacetest.NewDisk(n.relay.Config.DataDir, 1<<30), n.relay.Open
	disk.Fill(100 << 20)
	n.relay.Open = func(node *daemon.Node) (*relay.Relay, error) {
		node.FS = disk // Config.FS would disable the witness.
		return open(node)
	}
	n.relay.Start()
	n.relay.WaitUntilReady()
	n.waitForHead(alice.DID, rev)
	disk.Clear()
	n.waitForHead(alice.DID, lastRev)
}
