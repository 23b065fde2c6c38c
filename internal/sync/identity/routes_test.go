package identity_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// waitForReads waits until the replica has completed count more reads of one source with one result.
func waitForReads(t *testing.T, node *daemon.Node, source, result string, count float64) {
	t.Helper()
	expected := sumCounter(t, node, "mumble_identity_reads_total", source, result) + count
	daemontest.WaitUntil(t, "reads of the source "+source, func() error {
		if actual := sumCounter(t, node, "mumble_identity_reads_total", source, result); actual < expected {
			return fmt.Errorf("%v reads have the result %s, expected %v", actual, result, expected)
		}
		return nil
	})
}

func requireRotationsBehindBarriers(t *testing.T, server *identitytest.Directory, account *identitytest.Account, replica *identity.Replica) {
	t.Helper()
	for range 10 {
		server.RotateKey(account)
		if current := lookupAfterBarrier(t, replica, account.DID); current.Epoch != account.Head {
			t.Fatalf("epoch = %s, expected %s", current.Epoch, account.Head)
		}
	}
}

// slowConn delays each write.
type slowConn struct{ net.Conn }

func (c slowConn) Write(data []byte) (int, error) {
	time.Sleep(25 * time.Millisecond)
	return c.Conn.Write(data)
}

// The followers learn of each commit only after the leader has acknowledged it.
func TestQuorumOfLaggingFollowersIncludesEveryAcknowledgedChange(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.New(t, "directory", 3, func(node *daemon.Node, config replication.Config) (*directory.Directory, error) {
		config.ElectionTimeout = time.Second
		return directory.Open(node, directory.Config{Replication: config, DisableRateLimits: true})
	})
	for _, member := range cluster.Members {
		member.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return slowConn{conn}, nil
		}
	}
	cluster.Start()
	leader, followers := cluster.WaitForLeader()
	server := identitytest.Attach(t, leader)
	account := server.CreateAccount("alice.test", firstHost)
	instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: followers[0].URL}, func(config *daemon.Config) {
		config.AllowPrivateNetwork = true
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if _, port, _ := net.SplitHostPort(address); strings.HasSuffix(leader.URL, ":"+port) {
				return nil, errors.New("the leader is unreachable")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	waitForReads(t, instance.Node, "quorum", "success", 1)
	requireRotationsBehindBarriers(t, server, account, instance.Service)
}

func TestBarriersPassThroughRelayThatCanNeitherReplayNorAlter(t *testing.T) {
	t.Parallel()
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", firstHost)
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: server.URL, KeepsLog: true})
	directoryProxy, relayProxy := startProxy(t, server.URL), startProxy(t, relay.URL)
	view := identitytest.StartReplica(t, identity.Config{DirectoryURL: directoryProxy.URL, RelayURLs: []string{relayProxy.URL}})

	var recorded sync.Map // The last response of each path.
	relayProxy.setInterceptor(func(r *http.Request, response *httptest.ResponseRecorder) {
		recorded.Store(r.Method+r.URL.Path, cloneResponse(response))
	})
	directoryProxy.setInterceptor(func(_ *http.Request, response *httptest.ResponseRecorder) { response.Code = http.StatusBadGateway })
	requireRotationsBehindBarriers(t, server, account, view.Service)
	waitForBarrier(t, view.Service) // Records the page that the next read would get without the migration.

	lies := []interceptor{
		func(r *http.Request, response *httptest.ResponseRecorder) {
			if old, found := recorded.Load(r.Method + r.URL.Path); found {
				*response = *cloneResponse(old.(*httptest.ResponseRecorder))
			}
		},
		func(r *http.Request, response *httptest.ResponseRecorder) {
			if old, _ := recorded.Load(r.Method + r.URL.Path); r.URL.Path == plc.CopyPathPrefix+"/export" {
				*response = *cloneResponse(old.(*httptest.ResponseRecorder))
			}
		},
		func(_ *http.Request, response *httptest.ResponseRecorder) {
			response.Body = bytes.NewBufferString(strings.ReplaceAll(response.Body.String(), secondHost, firstHost))
		},
	}
	relayProxy.setInterceptor(lies[0])
	waitForReads(t, view.Node, "relay", "failure", 1)
	server.Migrate(account, secondHost)
	ticket := view.Service.StartBarrier()
	for index, lie := range lies {
		relayProxy.setInterceptor(lie)
		waitForReads(t, view.Node, "relay", "failure", 2)
		if err := pollBarrier(ticket); err == nil || view.Service.CheckDirectory() != nil {
			t.Fatalf("lie %d: barrier error = %v and CheckDirectory = %v, expected only the barrier to fail", index, err, view.Service.CheckDirectory())
		}
	}
	relayProxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) {})
	requireRotationsBehindBarriers(t, server, account, view.Service)
	directoryProxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) {})
	waitForReads(t, view.Node, "directory", "success", 2)
}

func cloneResponse(original *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	clone := *original
	clone.Body = bytes.NewBuffer(bytes.Clone(original.Body.Bytes()))
	return &clone
}
