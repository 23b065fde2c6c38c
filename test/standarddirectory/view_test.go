// Package standarddirectory runs a view against a rate-limited directory without extensions, and simulated standard hosts.
package standarddirectory

import (
	"flag"
	"fmt"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view"
)

var (
	directoryURL = flag.String("directory", "", "URL of an empty local directory, such as the reference server (default: Mumble's)")
	hostCount    = flag.Int("hosts", 20, "number of hosts, each with one account")
)

// waitForCommit returns the identity age of the first response that reports commit.
func waitForCommit(t *testing.T, reader xrpc.Client, commit *firehose.Commit) (identityAge time.Duration) {
	t.Helper()
	daemontest.WaitUntil(t, "the view has the commit", func() error {
		response, err := reader.Send(t.Context(), xrpc.Request{NSID: "social.mumble.view.getRepoStatus", Params: url.Values{"did": {string(commit.DID)}}})
		if err != nil {
			return err
		}
		var status struct{ Rev string }
		if err := xrpc.DecodeResponse(response, &status); err != nil || status.Rev != commit.Rev.String() {
			return fmt.Errorf("rev = %q, error = %v, expected %s", status.Rev, err, commit.Rev)
		}
		ageMs, err := strconv.Atoi(response.Header.Get("Mumble-Identity-Age-Ms"))
		identityAge = time.Duration(ageMs) * time.Millisecond
		return err
	})
	return identityAge
}

func TestViewFollowsStandardNetworkWithinTheRateLimit(t *testing.T) {
	directory := identitytest.Start(t)
	if *directoryURL != "" {
		directory.PLC.BaseURL = *directoryURL
	}
	hosts := make([]*standardHost, *hostCount)
	for index := range hosts {
		hosts[index] = startHost(t, directory, fmt.Sprintf("user%d.test", index))
	}
	proxy, relay, start := identitytest.StartStandardProxy(t, directory.PLC.BaseURL), new(standardRelay), time.Now()
	relayServer := httptest.NewServer(relay)
	t.Cleanup(relayServer.Close)
	reader := daemontest.Start(t, "view", func(node *daemon.Node) (*view.View, error) {
		options := identity.Options{Standard: &identity.StandardOptions{RequestsPerMinute: identity.DefaultRequestsPerMinute, MaxLag: daemontest.Timeout}}
		return view.Open(node, view.Config{DirectoryURL: proxy.URL, DirectoryOptions: options, Relays: []string{relayServer.URL}, CacheBytes: 256 << 20})
	}, func(config *daemon.Config) { config.AllowPrivateNetwork = true }).Client()
	publish := func(commit *firehose.Commit) *firehose.Commit {
		daemontest.WaitUntil(t, "the view subscribes", func() error { return relay.publish(commit) })
		return commit
	}

	// There are more commits than the directory allows requests.
	commitCount := max(len(hosts), 600)
	var identityAges, rotationDelays []time.Duration
	for range commitCount / len(hosts) {
		var commits []*firehose.Commit
		for _, host := range hosts {
			commits = append(commits, publish(host.createPost()))
		}
		for _, commit := range commits {
			identityAges = append(identityAges, waitForCommit(t, reader, commit))
		}
	}
	for _, host := range hosts[:(len(hosts)+29)/30] {
		directory.RotateKey(host.account)
		rotatedAt := time.Now()
		identityAges = append(identityAges, waitForCommit(t, reader, publish(host.createPost())))
		rotationDelays = append(rotationDelays, time.Since(rotatedAt))
	}
	slices.Sort(rotationDelays)
	t.Logf("%d hosts, %d commits, %d rotations in %v: %d directory requests; identity age at most %v; first commit after a rotation: median %v, maximum %v",
		len(hosts), commitCount, len(rotationDelays), time.Since(start), proxy.RequestCount.Load(), slices.Max(identityAges),
		rotationDelays[len(rotationDelays)/2], slices.Max(rotationDelays))
	if count, limit := proxy.RequestCount.Load(), int64(time.Since(start).Seconds())+1; count > limit {
		t.Errorf("%d directory requests, expected at most %d", count, limit)
	}

	proxy.RefusesAll.Store(true)
	refusedAt := time.Now()
	time.Sleep(2 * time.Second)
	if minimum, age := time.Since(refusedAt)-time.Second/2, waitForCommit(t, reader, publish(hosts[0].createPost())); age < minimum {
		t.Errorf("identity age = %v while the directory refuses requests, expected at least %v", age, minimum)
	}
}
