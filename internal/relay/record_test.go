package relay_test

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/stream"
)

// startArchivedNetwork gives a relay its archive at a restart, as an upgrade does.
func startArchivedNetwork(t *testing.T) (*network, *objectstoretest.Faulty) {
	n := startNetwork(t, 0)
	location, store := archivetest.NewFaultyLocation()
	n.relay.Config.Archive = location
	n.relay.Restart()
	return n, store
}

func (n *network) startRelayOnEmptyDisk(whileStopped func()) {
	n.t.Helper()
	if err := n.relay.Stop(); err != nil {
		n.t.Fatal(err)
	}
	whileStopped()
	n.relay.Config.DataDir = n.t.TempDir()
	n.relay.Start()
}

func readLastSeq(t *testing.T, instance *daemontest.Instance[*relay.Relay], lastRev ids.TID) int64 {
	summaries := readUntil(t, instance.URL, 0, lastRev)
	return summaries[len(summaries)-1].Seq
}

func TestEmptyRelayKeepsBansAndLiftedBans(t *testing.T) {
	n := startNetwork(t, 0)
	n.updateHost(relay.HostUpdate{Banned: new(true)})
	n.relay.Config.Archive = archivetest.NewLocation()
	n.relay.Restart()
	oldDisk := n.relay.Config.DataDir
	n.startRelayOnEmptyDisk(func() {})
	n.waitForHostStatus("banned")

	n.updateHost(relay.HostUpdate{Banned: new(false)})
	n.relay.Config.DataDir = oldDisk
	n.relay.Restart()
	n.waitForHostStatus("active")
}

func TestPolicyFromAStartWithoutTheArchiveIsKeptAndArchived(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	location := n.relay.Config.Archive
	n.updateHost(relay.HostUpdate{Banned: new(false)})
	for _, step := range []struct {
		update      relay.HostUpdate
		isDiskEmpty bool
		expected    string
	}{
		{relay.HostUpdate{Banned: new(true)}, false, "banned"},
		{relay.HostUpdate{AccountLimit: new(int64(5))}, true, "banned"}, // That disk does not know of the ban.
		{relay.HostUpdate{Banned: new(false)}, false, "active"},
	} {
		if n.relay.Config.Archive = nil; step.isDiskEmpty {
			n.relay.Config.DataDir = t.TempDir()
		}
		n.relay.Restart()
		n.updateHost(step.update)
		n.relay.Config.Archive = location
		n.relay.Restart()
		n.waitForHostStatus(step.expected)
		n.startRelayOnEmptyDisk(func() {})
		n.waitForHostStatus(step.expected)
	}
}

func TestEmptyRelayWhoseClockWentBackRaisesItsSequenceNumbers(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	alice := n.host.CreateAccount("alice")
	// The directory's clock, which an empty relay also reads, is then behind the numbers too.
	n.relay.Config.Now = func() time.Time { return time.Now().Add(time.Minute) }
	n.startRelayOnEmptyDisk(func() {})
	n.relay.WaitUntilReady()
	publishedSeq := readLastSeq(t, n.relay, n.post(alice))
	n.relay.Config.Now = nil
	n.startRelayOnEmptyDisk(func() {})
	n.relay.WaitUntilReady()
	if seq := readLastSeq(t, n.relay, n.post(alice)); seq <= publishedSeq {
		t.Errorf("seq = %d, expected above %d", seq, publishedSeq)
	}
}

func TestReplacedRelayPublishesOnlyWhatItMissed(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	alice, bob := n.host.CreateAccount("alice"), n.host.CreateAccount("bob")
	bobRev := n.post(bob)
	n.waitForHead(bob.DID, bobRev)
	cursor := readLastSeq(t, n.relay, n.post(alice))
	var missed []ids.TID
	n.startRelayOnEmptyDisk(func() { missed = []ids.TID{n.post(alice), n.post(alice)} })
	n.waitForHead(bob.DID, bobRev)
	n.waitForHead(alice.DID, missed[1])
	missed = append(missed, n.post(bob))
	var published []ids.TID
	for _, summary := range readUntil(t, n.relay.URL, cursor, missed[2]) {
		if summary.Type != firehose.TypeInfo {
			published = append(published, summary.Rev)
		}
	}
	if !slices.Equal(published, missed) {
		t.Errorf("published %v, expected %v", published, missed)
	}
}

func TestRelayWithoutItsArchiveStartsOnlyFromACurrentDisk(t *testing.T) {
	n, store := startArchivedNetwork(t)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	n.relay.Restart()
	n.waitForHead(alice.DID, n.post(alice))

	client := n.relay.Client()
	client.Token, _ = daemon.ReadSecretFile(filepath.Join(n.relay.Config.DataDir, daemon.AdminTokenFileName))
	for _, isBanned := range []bool{true, false} {
		err := client.Procedure(t.Context(), relay.MethodUpdateHost, relay.HostUpdate{Hostname: n.host.URL, Banned: &isBanned}, nil)
		if err == nil || xrpc.ToError(err).Status != 503 {
			t.Fatalf("banned=%t: got %v, expected 503", isBanned, err)
		}
		n.waitForHostStatus("banned")
	}
	n.startRelayOnEmptyDisk(func() {})
	daemontest.WaitUntil(t, "the relay names its archive", func() error {
		if err := n.relay.Service.Ready(); !strings.Contains(fmt.Sprint(err), "waits for its record") {
			return fmt.Errorf("readiness is %v", err)
		}
		return nil
	})
	store.SetFault(objectstoretest.Fault{})
	n.relay.WaitUntilReady()
}

func TestEmptyRelayReportsNoPolicyBeforeItHasReadItsArchive(t *testing.T) {
	n, store := startArchivedNetwork(t)
	n.updateHost(relay.HostUpdate{Banned: new(true)})
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	n.startRelayOnEmptyDisk(func() {})
	for method, err := range map[string]error{
		"getHostStatus": n.relay.Client().Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {n.host.URL}}, nil),
		"listHosts":     n.relay.Client().Query(t.Context(), "com.atproto.sync.listHosts", nil, nil),
		"requestCrawl":  n.requestCrawl(n.host.URL),
	} {
		if err == nil || xrpc.ToError(err).Status != 503 {
			t.Errorf("%s returned %v, expected 503", method, err)
		}
	}
	store.SetFault(objectstoretest.Fault{})
	n.waitForHostStatus("banned")
}

func TestRelayRefusesAnotherRelaysCursor(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	// Both start in the same microsecond.
	startTime := time.Now().Add(time.Minute)
	relays := []*daemontest.Instance[*relay.Relay]{daemontest.New(t, "relay", n.relay.Open), daemontest.New(t, "relay", n.relay.Open)}
	for _, n.relay = range relays {
		n.relay.Config.Now = func() time.Time { return startTime }
		n.relay.Start()
		n.relay.WaitUntilReady()
		if err := n.requestCrawl(n.host.URL); err != nil {
			t.Fatal(err)
		}
	}
	rev := n.post(alice)
	cursors := []int64{readLastSeq(t, relays[0], rev), readLastSeq(t, relays[1], rev)}
	n.post(alice)
	for index, instance := range relays {
		errFirstFrame := errors.New("read the first frame")
		_ = stream.Subscribe(t.Context(), netclient.NewUnguarded(), stream.Request{URL: instance.URL, Cursor: &cursors[1-index]}, func(frames [][]byte) error {
			if summary, _ := firehose.Peek(frames[0]); summary.Type != firehose.TypeInfo && summary.Type != firehose.TypeError {
				t.Errorf("relay %d answered the other's cursor with %+v", index, summary)
			}
			return errFirstFrame
		})
	}
}
