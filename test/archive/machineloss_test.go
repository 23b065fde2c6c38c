package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/test/s3server"
)

const (
	// maxLostCommitAge bounds the age, at the kill, of a commit that only the lost disks had.
	maxLostCommitAge = 2 * time.Second
	minLoadDuration  = 2 * maxLostCommitAge
	// minChangeCount is how many changes each client has had acknowledged at the kill.
	minChangeCount  = 3
	postClientCount = 3
)

type scenario struct {
	name                                  string
	hostMemberCount, directoryMemberCount int
	isHostLost, isDirectoryLost           bool
	isSynchronous                         bool
	// commitSource is "relay", "view" or empty. With one, the host loses its archive before its machines, so that only
	// this service has the last commits.
	commitSource string
}

// TestMachineLoss kills services under load, restores each on empty disks with one command, and compares the result
// with what the clients sent and got.
func TestMachineLoss(t *testing.T) {
	binary, endpoint := clustertest.BuildBinary(t), s3server.Start(t)
	scenarios := []scenario{
		{name: "host without a relay", isHostLost: true},
		{name: "host with synchronous commits", isHostLost: true, isSynchronous: true},
		{name: "host with a relay", isHostLost: true, commitSource: "relay"},
		{name: "host with a view", isHostLost: true, commitSource: "view"},
		{name: "directory", isDirectoryLost: true},
		{name: "host and directory", isHostLost: true, isDirectoryLost: true},
	}
	var runs errgroup.Group // t.Parallel is unavailable after the t.Setenv of s3server.Start.
	runs.SetLimit(min(4, runtime.GOMAXPROCS(0)))
	for _, memberCount := range []int{3, 1} {
		for _, s := range scenarios {
			s.hostMemberCount, s.directoryMemberCount = 1, 1
			if s.isHostLost {
				s.hostMemberCount = memberCount
			}
			if s.isDirectoryLost {
				s.directoryMemberCount = memberCount
			}
			runs.Go(func() error {
				t.Run(fmt.Sprintf("%s, memberCount=%d", s.name, memberCount), func(t *testing.T) { s.run(newDeployment(t, binary, endpoint)) })
				return nil
			})
		}
	}
	requireNoError(t, runs.Wait())
}

func (s scenario) run(d *deployment) {
	t := d.t
	directory := d.newService("directory", s.directoryMemberCount, "--no-rate-limits")
	host := d.newService("host", s.hostMemberCount, "--directory", directory.url, "--handle-domain", "host.test", "--open-signup", "--no-rate-limits")
	relay := d.newService("relay", 1, "--directory", directory.url, "--host", host.url)
	view := d.newService("view", 1, "--directory", directory.url, "--relay", relay.url)
	host.flags = append(host.flags, "--view", view.url) // Mutes and read state need the flag, but no running view.
	if !s.isSynchronous {
		host.flags = append(host.flags, "--archive-commits", "async")
	}
	directory.start()
	host.start()
	if s.commitSource != "" {
		relay.start()
		view.start()
	}

	var killTime time.Time
	receivedRevs := map[ids.DID]ids.TID{}
	clients := []*client{newOperationClient(directory.newClient(1))}
	addClient := func(name string, newClient func(*service, *hosttest.Account) *client) *hosttest.Account {
		account, err := signUp(t.Context(), host.newClient(len(clients)), name)
		requireNoError(t, err)
		clients = append(clients, newClient(host, account))
		clients[len(clients)-1].name = name
		return account
	}
	for name, newClient := range hostClients {
		addClient(name, newClient)
	}
	var authors []*hosttest.Account
	for index := range postClientCount {
		authors = append(authors, addClient(fmt.Sprint("posts", index), func(_ *service, account *hosttest.Account) *client {
			return newPostClient(account, func(post acknowledgedPost) bool {
				return s.isSynchronous || !s.isHostLost || post.time.Before(killTime.Add(-maxLostCommitAge)) || post.Commit.Rev <= receivedRevs[account.DID]
			})
		}))
	}

	stopLoad := startLoad(t, clients)
	killTime = time.Now()
	if s.commitSource != "" {
		host.isStoreRefusing.Store(true)
		for _, author := range authors {
			var head struct{ Rev ids.TID }
			requireNoError(t, author.Client.Query(t.Context(), "com.atproto.sync.getLatestCommit", url.Values{"did": {string(author.DID)}}, &head))
			waitForView(view, author.DID, head.Rev)
		}
	}
	var kills sync.WaitGroup
	for lost, isLost := range map[*service]bool{host: s.isHostLost, directory: s.isDirectoryLost} {
		if isLost {
			kills.Go(lost.kill)
		}
	}
	kills.Wait()
	stopLoad()

	source, otherSource, method := view, relay, "social.mumble.view.getRepoStatus"
	if s.commitSource == "relay" {
		source, otherSource, method = relay, view, "com.atproto.sync.getLatestCommit"
		host.flags = append(host.flags, "--relay", relay.url)
	}
	if s.commitSource != "" {
		otherSource.kill()
		for _, author := range authors {
			var head struct{ Rev ids.TID }
			requireNoError(t, source.newClient(0).Query(t.Context(), method, url.Values{"did": {string(author.DID)}}, &head))
			receivedRevs[author.DID] = head.Rev
		}
	}
	if s.isDirectoryLost {
		directory.restore()
		directory.start()
	}
	if s.isHostLost {
		host.restore()
		host.start()
	}

	for _, c := range clients {
		acknowledgedCount := int(c.acknowledgedCount.Load())
		t.Logf("%s: %d changes were acknowledged", c.name, acknowledgedCount)
		if err := c.verify(t.Context(), acknowledgedCount); err != nil {
			t.Errorf("%s, after %d acknowledged changes: %v", c.name, acknowledgedCount, err)
		}
	}
	if s.commitSource != "" {
		otherSource.start()
	}
	for _, author := range authors {
		post, err := author.Post(t.Context(), "after the restore")
		requireNoError(t, err)
		if s.commitSource != "" {
			waitForView(view, author.DID, post.Commit.Rev)
		}
	}
	d.expectUnreadableStore(authors[0].DID)
}

// startLoad runs the clients, and returns once each has had minChangeCount changes acknowledged and minLoadDuration has passed.
func startLoad(t *testing.T, clients []*client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	stopped := make(chan *client, len(clients))
	for _, c := range clients {
		group.Go(func() {
			c.run(ctx)
			stopped <- c
		})
	}
	time.Sleep(minLoadDuration)
	for _, c := range clients {
		daemontest.WaitUntil(t, c.name+" makes progress", func() error {
			if len(stopped) > 0 {
				failed := <-stopped
				t.Fatalf("%s failed before the fault: %v", failed.name, failed.err)
			}
			if count := c.acknowledgedCount.Load(); count < minChangeCount {
				return fmt.Errorf("%d changes are acknowledged, expected %d", count, minChangeCount)
			}
			return nil
		})
	}
	return stop
}

func waitForView(view *service, did ids.DID, minRev ids.TID) {
	view.t.Helper()
	daemontest.WaitUntil(view.t, "the view has the commit", func() error {
		var status struct{ Rev ids.TID }
		if err := view.newClient(0).Query(view.t.Context(), "social.mumble.view.getRepoStatus", url.Values{"did": {string(did)}}, &status); err != nil || status.Rev < minRev {
			return fmt.Errorf("%s has the revision %q and the error %v, expected %s", did, status.Rev, err, minRev)
		}
		return nil
	})
}

// expectUnreadableStore also requires that each object is an age file, because compression alone would hide a marker.
func (d *deployment) expectUnreadableStore(did ids.DID) {
	t := d.t
	store := openStore(t, d.prefix)
	objectCount := 0
	for info, err := range store.List(t.Context(), "", "") {
		requireNoError(t, err)
		content, _, err := store.Read(t.Context(), info.Key)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue // A running service has deleted it since the listing.
		}
		requireNoError(t, err)
		objectCount++
		if !bytes.HasPrefix(content, []byte("age-encryption.org/v1\n")) {
			t.Errorf("%s starts with %.40q, expected an age file", info.Key, content)
		}
		for _, secret := range []string{privateMarker, d.key, strings.TrimPrefix(string(did), "did:plc:")} {
			if bytes.Contains(content, []byte(secret)) || strings.Contains(info.Key, secret) {
				t.Errorf("%s reveals %q", info.Key, secret)
			}
		}
	}
	if objectCount < minChangeCount {
		t.Errorf("the store has %d objects, expected at least the %d blobs", objectCount, minChangeCount)
	}
}
