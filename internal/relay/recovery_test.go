package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/stream"
)

func TestGetCommitsReturnsTheSignedHead(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	rev := n.post(alice)
	n.waitForHead(alice.DID, rev)
	if err := alice.Client.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil); err != nil {
		t.Fatal(err)
	}
	batch := hostapi.CommitBatch{Repos: []hostapi.CommitRange{{DID: alice.DID, HeadOnly: true}}}
	daemontest.WaitUntil(t, "the relay has the signed head of the inactive account", func() error {
		return n.getAPI().GetCommits(t.Context(), batch, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
			if head, err := repo.DecodeHead(header.Block); err != nil || head.Commit.Rev != rev || header.Active {
				return fmt.Errorf("header = %+v, error = %v", header, err)
			}
			return nil
		})
	})
}

func TestRelayWithAnOldDiskAcceptsACursorThatItMayHaveIssued(t *testing.T) {
	n := startNetwork(t, 0)
	cursor := time.Now().UnixMicro()
	n.relay.Restart()
	var event firehose.Event
	_ = stream.Subscribe(t.Context(), netclient.NewUnguarded(), stream.Request{URL: n.relay.URL, Cursor: &cursor}, func(frames [][]byte) error {
		event, _ = firehose.Decode(frames[0])
		return io.EOF
	})
	if info, isInfo := event.(*firehose.Info); !isInfo || info.Name != "OutdatedCursor" {
		t.Errorf("the first event is %+v, expected OutdatedCursor", event)
	}
}

func TestEmptyRelayDoesNotDenyTheAccountsOfAHostThatItDoesNotCrawlYet(t *testing.T) {
	directory := identitytest.Start(t)
	account := directory.CreateAccount("alice.test", "http://localhost:1")
	instance := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL})
	})
	for range 2 {
		if _, err := (hostapi.Client{XRPC: instance.Client()}).GetRepoStatus(t.Context(), account.DID); !xrpc.HasErrorName(err, "ServiceUnavailable") {
			t.Errorf("getRepoStatus: error = %v, expected ServiceUnavailable", err)
		}
		instance.Restart()
	}
}

func TestRequestCrawlRefusesALargeDescription(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"availableUserDomains": [""`+strings.Repeat(`,""`, 1<<20)+"]}")
	}))
	defer server.Close()
	if err := startNetwork(t, 0).requestCrawl(server.URL); !xrpc.HasErrorName(err, "InvalidRequest") {
		t.Errorf("error = %v, expected InvalidRequest", err)
	}
}

func TestMirrorAcceptsACursorThatItsRelayMayHaveIssued(t *testing.T) {
	n := startNetwork(t, 0)
	cursor := time.Now().UnixMicro()
	n.relay.Restart()
	mirror := daemontest.Start(t, "mirror", func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: n.relay.URL})
	})
	var event firehose.Event
	_ = stream.Subscribe(t.Context(), netclient.NewUnguarded(), stream.Request{URL: mirror.URL, Cursor: &cursor}, func(frames [][]byte) error {
		event, _ = firehose.Decode(frames[0])
		return io.EOF
	})
	if info, isInfo := event.(*firehose.Info); !isInfo || info.Name != "OutdatedCursor" {
		t.Errorf("the first event is %+v, expected OutdatedCursor", event)
	}
}

func TestMirrorOfARelayOnAnOldDiskOmitsNoCommit(t *testing.T) {
	n := startNetwork(t, 0)
	mirror := daemontest.Start(t, "mirror", func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: n.relay.URL})
	})
	alice := n.host.CreateAccount("alice")
	cursor := readLastSeq(t, n.relay, n.post(alice))
	oldDisk := t.TempDir()
	if err := errors.Join(n.relay.Stop(), os.CopyFS(oldDisk, os.DirFS(n.relay.Config.DataDir))); err != nil {
		t.Fatal(err)
	}
	n.relay.Start()
	expected := []ids.TID{n.post(alice), n.post(alice)}
	mirror.WaitUntilReady()
	readUntil(t, mirror.URL, cursor, expected[1])
	if err := n.relay.Stop(); err != nil {
		t.Fatal(err)
	}
	expected = append(expected, n.post(alice))
	n.relay.Config.DataDir = oldDisk
	n.relay.Start()
	daemontest.WaitUntil(t, "the mirror has the last commit", func() error {
		var actual []ids.TID
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := stream.Subscribe(ctx, netclient.NewUnguarded(), stream.Request{URL: mirror.URL, Cursor: &cursor}, func(frames [][]byte) error {
			for _, frame := range frames {
				if summary, _ := firehose.Peek(frame); summary.Type == firehose.TypeCommit && !slices.Contains(actual, summary.Rev) {
					actual = append(actual, summary.Rev)
				}
			}
			if slices.Equal(actual, expected) {
				return errReachedRevision
			}
			return nil
		})
		if !errors.Is(err, errReachedRevision) {
			return fmt.Errorf("commits = %v, expected %v: %w", actual, expected, err)
		}
		return nil
	})
}
