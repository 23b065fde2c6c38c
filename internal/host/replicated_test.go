package host_test

import (
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/forward"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func startReplicatedHost(t *testing.T, directoryURL string) (*replicationtest.Cluster[*host.Host], []*hosttest.Host) {
	cluster := replicationtest.Start(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		node.IsNewService = true // Some tests hide the directory's log.
		return host.Open(node, host.Config{DirectoryURL: directoryURL, OpenSignup: true, DisableRateLimits: true, CacheBytes: 16 << 20, Replication: config})
	})
	var members []*hosttest.Host
	for _, instance := range cluster.Members {
		members = append(members, hosttest.Wrap(t, instance))
	}
	return cluster, members
}

// redirect returns the same session at another member.
func redirect(account *hosttest.Account, member *hosttest.Host) *hosttest.Account {
	redirected := *account
	redirected.Client.BaseURL = member.URL
	return &redirected
}

func TestEveryMemberServesEveryRequest(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	_, members := startReplicatedHost(t, f.directory.URL)
	for index, member := range members {
		account, reader := member.CreateAccount(fmt.Sprint("user", index)), members[(index+1)%len(members)]
		content := bytes.Repeat([]byte{byte(index)}, 3<<20)
		params := f.referenceBlob(account, "key", "text/plain", content)
		if body, err := f.download(reader.API.XRPC, "com.atproto.sync.getBlob", params); err != nil || !bytes.Equal(body, content) {
			t.Errorf("another member served %d bytes of the blob, with error %v", len(body), err)
		}
		f.createItems(account, 0, 6000)
		f.check(f.call(account.Client, deactivateAccount, object{}))
		f.check(f.importArchive(account, f.export(account)))
		f.check(f.call(account.Client, activateAccount, nil))
		f.check(f.call(account.Client, hostapi.MethodRotateSigningKey, nil))
		admin := f.newAdminClient(member)
		f.check(f.call(admin, "com.atproto.server.createInviteCode", object{"useCount": 1}))
		written := f.post(account)
		if head, _ := f.verifyExport(redirect(account, reader)); head.CID != written.Commit.CID {
			t.Errorf("another member has the head %s, expected %s", head.CID, written.Commit.CID)
		}
	}
}

func TestFailoverAndEmptyDiskLoseNothing(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	cluster, members := startReplicatedHost(t, f.directory.URL)
	f.host, f.alice = members[0], members[0].CreateAccount("alice")
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	var writers []*hosttest.Account
	for _, member := range slices.Repeat(members, 4) {
		writers = append(writers, redirect(f.alice, member))
	}
	var seen commitLog
	stopWriters := startWriters(t, &seen, writers...)
	for range 3 {
		leader, _ := cluster.WaitForLeader()
		f.check(leader.Stop())
		seen.waitForCount(t, len(seen.copyCommits())+100)
		leader.Config.DataDir = t.TempDir()
		leader.Start()
		leader.WaitUntilReady()
	}
	stopWriters()
	seen.add(f.post(f.alice).Commit.CID)
	var pages []hostapi.ChangedRepos
	for _, member := range members {
		f.host, f.alice = member, redirect(f.alice, member)
		f.expectCommits(seen.copyCommits())
		pages = append(pages, f.listChanges(cursor, 0, ids.AllSlots))
	}
	if pages[0].Reset || !reflect.DeepEqual(pages[0], pages[1]) || !reflect.DeepEqual(pages[0], pages[2]) {
		t.Errorf("the members list the changes %+v, expected the same page without a reset", pages)
	}
}

func TestSignInIsRepeatedIfItsResponseFromTheLeaderIsLost(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	var losesResponse atomic.Bool
	cluster := replicationtest.Start(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		node.Router.AddGuard(func(r *http.Request) error {
			if forward.IsForwarded(r) && strings.HasSuffix(r.URL.Path, ".createSession") && losesResponse.Swap(false) {
				xrpc.AbortResponse()
			}
			return nil
		})
		return host.Open(node, host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, CacheBytes: 16 << 20, Replication: config})
	})
	_, followers := cluster.WaitForLeader()
	f.host = hosttest.Wrap(t, followers[0])
	alice, err := f.signUp(object{"handle": f.host.FormatHandle("alice"), "password": testPassword})
	f.check(err)
	losesResponse.Store(true)
	_, err = f.signIn(alice.Handle, testPassword)
	f.check(err)
}
