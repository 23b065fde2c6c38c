package relay_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

func startMirror(t *testing.T, relayURL string) *daemontest.Instance[*relay.Mirror] {
	return daemontest.Start(t, "mirror", func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: relayURL})
	})
}

func TestMirrorPassesOnTheOutdatedCursorOfItsRelay(t *testing.T) {
	n := startNetwork(t, 0)
	mirror, alice, oldDisk := startMirror(t, n.relay.URL), n.host.CreateAccount("alice"), t.TempDir()
	n.waitForHead(alice.DID, n.post(alice))
	if err := errors.Join(n.relay.Stop(), os.CopyFS(oldDisk, os.DirFS(n.relay.Config.DataDir))); err != nil {
		t.Fatal(err)
	}
	n.relay.Start()
	readMirror := func(cursor int64, lastRev ids.TID) (summaries []firehose.Summary) {
		daemontest.WaitUntil(t, "the mirror has the commit", func() (err error) {
			summaries, err = tryReadUntil(t.Context(), mirror.URL, cursor, lastRev)
			return err
		})
		return summaries
	}
	lost := readMirror(0, n.post(alice))
	n.relay.Config.DataDir = oldDisk
	n.relay.Restart()
	if summaries := readMirror(lost[len(lost)-1].Seq, n.post(alice)); summaries[0].Type != firehose.TypeInfo {
		t.Errorf("the events after the lost cursor are %+v, expected OutdatedCursor first", summaries)
	}
}

func TestMirrorAsksALaggingMemberToCatchUp(t *testing.T) {
	// The upstream has the event only after a read barrier, as a member that is behind its leader does.
	const issuedSeq = 7
	upstream := daemontest.Start(t, "relay", func(node *daemon.Node) (*laggingMember, error) { return openLaggingMember(node, issuedSeq) })
	mirror := startMirror(t, upstream.URL)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var window *stream.Window
	request := stream.Request{URL: mirror.URL, Cursor: new(int64(issuedSeq)), OnConnect: func(received *stream.Window) { window = received; cancel() }}
	err := stream.Subscribe(ctx, netclient.NewUnguarded(), request, func([][]byte) error { return nil })
	if window != nil && window.LastSeq < issuedSeq { // A refusal with 503 is right too.
		t.Errorf("the mirror has the window %v, error %v; expected one with seq=%d", window, err, issuedSeq)
	}
}

type laggingMember struct{ *eventlog.Log }

func openLaggingMember(node *daemon.Node, seq int64) (*laggingMember, error) {
	log, err := eventlog.Open(eventlog.Options{FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "events")})
	if err != nil {
		return nil, err
	}
	event := firehose.Identity{Seq: seq, DID: "did:web:alice.test", Time: node.Now()}
	member := &laggingMember{log}
	node.Router.Query(stream.NSID, stream.NewServer(node, stream.Config{Log: log, Ready: member.Ready, Barrier: func(context.Context) error {
		log.Publish(seq)
		return nil
	}}).Serve)
	return member, log.Append(eventlog.Event{Seq: seq, Payload: event.Append(nil)})
}

func (*laggingMember) Ready() error { return nil }

func (*laggingMember) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func TestEmptyRelayRepeatsNoCommitAfterAnotherRestart(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	alice := n.host.CreateAccount("alice")
	rev := n.post(alice)
	cursor := readLastSeq(t, n.relay, rev)
	n.startRelayOnEmptyDisk(func() {
		if err := n.host.Stop(); err != nil {
			t.Fatal(err)
		}
	})
	n.waitForHostStatus("offline")
	n.relay.Restart()
	n.host.Start()
	n.waitForHead(alice.DID, rev)
	rev = n.post(alice)
	if summaries := readMember(t, n.relay, cursor, rev); len(summaries) != 2 {
		t.Errorf("the events are %+v, expected OutdatedCursor and rev=%s", summaries, rev)
	}
}

func TestEmptyRelayPublishesAnAccountThatALimitHadExcluded(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	n.updateHost(relay.HostUpdate{AccountLimit: new(int64(1))})
	bob := n.host.CreateAccount("bob")
	excludedRev := n.post(bob)
	n.waitForHostStatus("throttled")
	cursor := readLastSeq(t, n.relay, n.post(alice))
	n.startRelayOnEmptyDisk(func() {
		if err := n.host.Stop(); err != nil { // The limit is raised before the first listing.
			t.Fatal(err)
		}
	})
	n.waitForHostStatus("offline")
	n.updateHost(relay.HostUpdate{AccountLimit: new(int64(2))})
	n.host.Start()
	n.waitForHead(bob.DID, excludedRev)
	summaries := readMember(t, n.relay, cursor, n.post(alice))
	if !slices.ContainsFunc(summaries, func(summary firehose.Summary) bool { return summary.DID == bob.DID && summary.Rev == excludedRev }) {
		t.Errorf("the events are %+v, expected the head %s of %s", summaries, excludedRev, bob.DID)
	}
}

func TestEmptyRelayAdmitsTheSameAccountsUnderALimit(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	established := n.host.CreateAccount("established")
	n.waitForHead(established.DID, n.post(established))
	n.updateHost(relay.HostUpdate{AccountLimit: new(int64(1))})
	var excludedDIDs []ids.DID
	for index := range 8 {
		excludedDIDs = append(excludedDIDs, n.host.CreateAccount(fmt.Sprint("excluded", index)).DID)
	}
	n.waitForHostStatus("throttled")
	lastRev := n.post(established) // A listing by the time of the last change ends with this account.
	n.waitForHead(established.DID, lastRev)
	daemontest.WaitUntil(t, "the archive has the admitted accounts", func() error {
		for _, err := range n.relay.Node.Archive.OpenService("relay", n.relay.Node.PublicURL, "").ListObjects(t.Context(), "admitted-", "") {
			return err
		}
		return errors.New("it has no such object")
	})
	n.startRelayOnEmptyDisk(func() {})
	n.waitForHead(established.DID, lastRev)
	n.waitForHostStatus("throttled")
	for _, did := range excludedDIDs {
		if status, err := n.getAPI().GetRepoStatus(t.Context(), did); err == nil {
			t.Errorf("the relay has admitted %+v beyond the limit", status)
		}
	}
}

func TestRelayGroupReservesItsNumbersInAReplacedArchive(t *testing.T) {
	n, group := newGroupNetwork(t, nil)
	useArchive := func() {
		location := archivetest.NewLocation()
		for _, instance := range group.Members {
			instance.Config.Archive = location
		}
	}
	useArchive()
	group.Start()
	n.crawlHost()
	_, seq := n.publishFirstPost()
	useArchive()
	for _, instance := range group.Members {
		instance.Restart()
	}
	daemontest.WaitUntil(t, "the new archive has a reservation", func() error {
		record, err := n.relay.Node.Archive.OpenService("relay", n.relay.Node.PublicURL, "").ReadRecord(t.Context())
		if err == nil && record.ReservedSeq < seq {
			err = fmt.Errorf("reservedSeq=%d, expected at least %d", record.ReservedSeq, seq)
		}
		return err
	})
}
