package relay_test

import (
	"context"
	"reflect"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/stream"
)

// subscribeRevs yields the revisions of the commits that the server at url sends from now on.
func (n *network) subscribeRevs(url string, request stream.Request) <-chan ids.TID {
	ctx, cancel := context.WithTimeout(n.t.Context(), daemontest.Timeout)
	revs, connected := make(chan ids.TID, 100), make(chan struct{})
	request.URL, request.OnConnect = url, func(*stream.Window) { close(connected) }
	go func() {
		defer close(revs)
		defer cancel()
		_ = stream.Subscribe(ctx, netclient.NewUnguarded(), request, func(frames [][]byte) error {
			for _, frame := range frames {
				if summary, _ := firehose.Peek(frame); summary.Type == firehose.TypeCommit {
					revs <- summary.Rev
				}
			}
			return nil
		})
	}()
	select {
	case <-connected:
	case <-ctx.Done():
	}
	return revs
}

func TestOnlyAViewGetsACommitBeforeTheRelaysBarrier(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	checkProvisionalCommits(t, n, alice, n.relay.URL)
}

func TestMirrorForwardsProvisionalCommitsAndKeepsTheRelaysLog(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	mirror := daemontest.Start(t, "mirror", func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: n.relay.URL})
	})
	checkProvisionalCommits(t, n, alice, mirror.URL)
	lastRev := n.post(alice)
	if copied, original := readUntil(t, mirror.URL, 0, lastRev), readUntil(t, n.relay.URL, 0, lastRev); !reflect.DeepEqual(copied, original) {
		t.Errorf("the mirror has the events %+v, expected %+v", copied, original)
	}
}

// checkProvisionalCommits expects that only a view of the server at url gets commits while the directory is down.
func checkProvisionalCommits(t *testing.T, n *network, alice *hosttest.Account, url string) {
	view, standard := n.subscribeRevs(url, stream.Request{AcceptsAnnouncements: true, AcceptsProvisional: true}), n.subscribeRevs(url, stream.Request{})
	expectRev := func(name string, revs <-chan ids.TID, expected ids.TID) {
		t.Helper()
		if rev := <-revs; rev != expected {
			t.Fatalf("the %s subscriber received rev=%s, expected %s", name, rev, expected)
		}
	}
	first := n.post(alice)
	expectRev("provisional", view, first)
	expectRev("standard", standard, first)
	if err := n.directory.Stop(); err != nil {
		t.Fatal(err)
	}
	revs := []ids.TID{n.post(alice), n.post(alice)}
	for _, rev := range revs {
		expectRev("provisional", view, rev)
	}
	select {
	case rev := <-standard:
		t.Fatalf("the standard subscriber received rev=%s without a barrier", rev)
	case <-time.After(100 * time.Millisecond):
	}
	n.directory.Start()
	for _, rev := range revs {
		expectRev("standard", standard, rev)
	}
	expectRev("provisional", view, n.post(alice))
}
