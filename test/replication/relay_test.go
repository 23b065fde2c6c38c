package replication_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// standardSubscriber uses no extension, and knows only the proxy's URL. It follows one account.
type standardSubscriber struct {
	t      *testing.T
	proxy  xrpc.Client
	cursor int64
	rev    ids.TID // Of the last commit.
}

// readThrough resumes from the cursor until the commit with lastRev has arrived.
func (s *standardSubscriber) readThrough(lastRev ids.TID) {
	daemontest.WaitUntil(s.t, "the subscriber has rev="+lastRev.String(), func() error { return s.readConnection(lastRev) })
}

func (s *standardSubscriber) readConnection(lastRev ids.TID) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), daemontest.Timeout)
	defer cancel()
	tlsConfig := s.proxy.HTTP.Transport.(*http.Transport).TLSClientConfig
	address := fmt.Sprint(strings.Replace(s.proxy.BaseURL, "https", "wss", 1), "/xrpc/com.atproto.sync.subscribeRepos?cursor=", s.cursor)
	conn, buffered, _, err := ws.Dialer{TLSConfig: tlsConfig}.Dial(ctx, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if buffered != nil {
		stream.Reader = buffered
	}
	for s.rev < lastRev {
		frame, err := wsutil.ReadServerBinary(stream)
		if err != nil {
			return err
		}
		s.checkFrame(frame)
	}
	return nil
}

func (s *standardSubscriber) checkFrame(frame []byte) {
	summary, err := firehose.Peek(frame)
	requireNoError(s.t, err)
	if summary.Seq == 0 || s.cursor != 0 && summary.Seq != s.cursor+1 {
		s.t.Fatalf("the frame after cursor=%d is %.200q", s.cursor, frame)
	}
	event, _ := firehose.Decode(frame)
	if commit, isCommit := event.(*firehose.Commit); isCommit && s.rev != 0 && commit.Since != s.rev {
		s.t.Fatalf("seq=%d has since=%s, expected %s", summary.Seq, commit.Since, s.rev)
	}
	s.cursor, s.rev = summary.Seq, max(s.rev, summary.Rev)
}

func TestSubscriberBehindTheSuppliedProxyOutlastsTheRelaysLeaderAndItsDisk(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.RelayReplicas, topology.Views = 1, 1, 3, 0
	network := clustertest.Start(t, topology)
	relay := &service{Network: network, t: t, members: network.Manifest().SelectRole(cluster.RoleRelay), client: newNetworkClient(t)}
	account := createAccount(t, network.Manifest().SelectRole(cluster.RoleHost)[0].URL, "alice")
	subscriber := &standardSubscriber{t: t, proxy: startProxy(t, relay.members)}
	createPosts := func(count int) (lastRev ids.TID, _ error) {
		for range count {
			post, err := account.Post(t.Context(), "post")
			if err != nil {
				return 0, err
			}
			lastRev = post.Commit.Rev
		}
		return lastRev, nil
	}
	readToPresent := func() {
		lastRev, err := createPosts(1)
		requireNoError(t, err)
		subscriber.readThrough(lastRev)
	}
	for range 2 {
		readToPresent()
		leader := relay.findLeader()
		var writers errgroup.Group // A fixed number of posts, so that a slow machine builds no backlog.
		for range 4 {
			writers.Go(func() error { _, err := createPosts(25); return err })
		}
		readToPresent()
		requireNoError(t, errors.Join(relay.Kill(leader.Name), os.RemoveAll(leader.DataDir), writers.Wait()))
		readToPresent()
		requireNoError(t, relay.Start(leader.Name))
		relay.waitUntilReady()
	}
	readToPresent()
}
