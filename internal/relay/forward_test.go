package relay_test

import (
	"context"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

// subscribeRevs yields the revisions of the commits that the relay sends from now on.
func (n *network) subscribeRevs(request stream.Request) <-chan ids.TID {
	ctx, cancel := context.WithTimeout(n.t.Context(), daemontest.Timeout)
	revs, connected := make(chan ids.TID, 100), make(chan struct{})
	request.URL, request.OnConnect = n.relay.URL, func(*stream.Window) { close(connected) }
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
	view, standard := n.subscribeRevs(stream.Request{AcceptsAnnouncements: true, AcceptsProvisional: true}), n.subscribeRevs(stream.Request{})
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
