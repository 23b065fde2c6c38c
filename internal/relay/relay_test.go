package relay_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/stream"
)

// network is a directory, one host, and a relay that the host has asked to crawl it.
type network struct {
	t         *testing.T
	directory *identitytest.Directory
	host      *hosttest.Host
	relay     *daemontest.Instance[*relay.Relay]
}

func startNetwork(t *testing.T, accountLimit int64) *network {
	directory := identitytest.Start(t)
	n := &network{t: t, directory: directory, host: hosttest.Start(t, directory.URL)}
	n.relay = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL, DefaultAccountLimit: accountLimit})
	})
	if err := n.requestCrawl(netclient.Hostname(n.host.URL)); err != nil {
		t.Fatal(err)
	}
	n.waitForHostStatus("active")
	return n
}

func (n *network) requestCrawl(hostname string) error {
	return n.relay.Client().Procedure(n.t.Context(), "com.atproto.sync.requestCrawl", map[string]string{"hostname": hostname}, nil)
}

func (n *network) updateHost(update relay.HostUpdate) {
	n.t.Helper()
	client := n.relay.Client()
	update.Hostname = cmp.Or(update.Hostname, n.host.URL)
	if err := client.Procedure(n.t.Context(), relay.MethodUpdateHost, update, nil); !xrpc.HasErrorName(err, "AuthenticationRequired") {
		n.t.Fatalf("updateHost without a token: error = %v, expected AuthenticationRequired", err)
	}
	client.Token, _ = daemon.ReadSecretFile(filepath.Join(n.relay.Config.DataDir, daemon.AdminTokenFileName))
	if err := client.Procedure(n.t.Context(), relay.MethodUpdateHost, update, nil); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) waitForHostStatus(expected string) {
	n.t.Helper()
	daemontest.WaitUntil(n.t, "the host is "+expected, func() error {
		var status relay.HostStatus
		err := n.relay.Client().Query(n.t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {netclient.Hostname(n.host.URL)}}, &status)
		if err == nil && status.Status != expected {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	})
}

func (n *network) post(account *hosttest.Account) ids.TID {
	n.t.Helper()
	result, err := account.Post(n.t.Context(), "text")
	if err != nil {
		n.t.Fatal(err)
	}
	return result.Commit.Rev
}

func (n *network) getAPI() hostapi.Client { return hostapi.Client{XRPC: n.relay.Client()} }

func (n *network) waitForHead(did ids.DID, expected ids.TID) {
	n.t.Helper()
	daemontest.WaitUntil(n.t, "the relay has the head", func() error {
		head, err := n.getAPI().GetLatestCommit(n.t.Context(), did)
		if err == nil && head.Rev != expected {
			return fmt.Errorf("rev = %s, expected %s", head.Rev, expected)
		}
		return err
	})
}

var errReachedRevision = errors.New("reached the revision")

// readUntil returns the stream's frames after cursor, through the one with lastRev.
func readUntil(t *testing.T, serviceURL string, cursor int64, lastRev ids.TID) []firehose.Summary {
	t.Helper()
	summaries, err := tryReadUntil(t.Context(), serviceURL, cursor, lastRev)
	if err != nil {
		t.Fatal(err)
	}
	return summaries
}

func tryReadUntil(ctx context.Context, serviceURL string, cursor int64, lastRev ids.TID) (summaries []firehose.Summary, err error) {
	ctx, cancel := context.WithTimeout(ctx, daemontest.Timeout)
	defer cancel()
	err = stream.Subscribe(ctx, netclient.NewUnguarded(), stream.Request{URL: serviceURL, Cursor: &cursor}, func(frames [][]byte) error {
		for _, frame := range frames {
			summary, _ := firehose.Peek(frame)
			if summaries = append(summaries, summary); summary.Rev == lastRev {
				return errReachedRevision
			}
		}
		return nil
	})
	if !errors.Is(err, errReachedRevision) {
		return nil, fmt.Errorf("reading %s: %w, after %+v", serviceURL, err, summaries)
	}
	return summaries, nil
}

func TestStreamHasEachCommitOnceAcrossRestarts(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	var expected []ids.TID
	for range 3 {
		expected = append(expected, n.post(alice), n.post(alice))
		n.waitForHead(alice.DID, expected[len(expected)-1])
		n.relay.Restart() // The crawled host is remembered.
	}
	var actual []ids.TID
	var previousSeq int64
	for _, summary := range readUntil(t, n.relay.URL, 0, expected[len(expected)-1]) {
		if summary.Seq <= previousSeq {
			t.Errorf("seq %d follows %d", summary.Seq, previousSeq)
		}
		if previousSeq = summary.Seq; summary.Type == firehose.TypeCommit && summary.Rev >= expected[0] {
			actual = append(actual, summary.Rev)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("commits = %v, expected %v", actual, expected)
	}
}

func TestRepositoryEndpoints(t *testing.T) {
	n := startNetwork(t, 0)
	alice, bob := n.host.CreateAccount("alice"), n.host.CreateAccount("bob")
	first, second, third := n.post(alice), n.post(alice), n.post(alice)
	n.waitForHead(alice.DID, third)
	n.waitForHead(bob.DID, n.post(bob))
	api := n.getAPI()

	firstPage, _ := api.ListRepos(t.Context(), "", 1)
	secondPage, err := api.ListRepos(t.Context(), firstPage.Cursor, 1)
	if err != nil || len(secondPage.Repos) != 1 || secondPage.Cursor != "" || firstPage.Repos[0].DID >= secondPage.Repos[0].DID {
		t.Errorf("listRepos = %+v then %+v, %v; expected one repository on each page", firstPage, secondPage, err)
	}
	if status, err := api.GetRepoStatus(t.Context(), alice.DID); !status.Active || status.Rev != third {
		t.Errorf("getRepoStatus = %+v, %v", status, err)
	}
	if _, err := api.GetRepoStatus(t.Context(), "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"); !xrpc.HasErrorName(err, "RepoNotFound") {
		t.Errorf("getRepoStatus of an unknown DID: error = %v", err)
	}
	export, err := api.GetRepo(t.Context(), alice.DID)
	if err != nil {
		t.Fatalf("getRepo through the redirect: %v", err)
	}
	export.Close()

	var revisions []ids.TID
	var sectionErrors []string
	batch := hostapi.CommitBatch{Repos: []hostapi.CommitRange{{DID: alice.DID, Since: first}, {DID: bob.DID, Since: 1}}}
	err = api.GetCommits(t.Context(), batch, func(header hostapi.SectionHeader, data *hostapi.SectionReader) error {
		sectionErrors = append(sectionErrors, header.Error)
		for frame, err := data.NextChunk(); !errors.Is(err, io.EOF); frame, err = data.NextChunk() {
			summary, _ := firehose.Peek(frame)
			if revisions = append(revisions, summary.Rev); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || !slices.Equal(revisions, []ids.TID{second, third}) || !slices.Equal(sectionErrors, []string{"", hostapi.ErrorNotRetained}) {
		t.Errorf("getCommits = %v with errors %q, %v", revisions, sectionErrors, err)
	}
}

func TestRequestCrawlRefusesWhatIsNotAHost(t *testing.T) {
	n := startNetwork(t, 0)
	for _, hostname := range []string{"", "not a name", netclient.Hostname(n.relay.URL)} {
		if err := n.requestCrawl(hostname); !xrpc.HasErrorName(err, "InvalidRequest") {
			t.Errorf("requestCrawl(%q): error = %v, expected InvalidRequest", hostname, err)
		}
	}
	var listing relay.HostList
	if err := n.relay.Client().Query(t.Context(), "com.atproto.sync.listHosts", nil, &listing); len(listing.Hosts) != 1 {
		t.Errorf("listHosts = %+v, %v; expected one host", listing, err)
	}
}

func TestQuotaAndBanLoseNothingOnceLifted(t *testing.T) {
	n := startNetwork(t, 2)
	alice, bob := n.host.CreateAccount("alice"), n.host.CreateAccount("bob")
	n.waitForHead(alice.DID, n.post(alice))
	n.waitForHead(bob.DID, n.post(bob))
	carol := n.host.CreateAccount("carol")
	throttledRev := n.post(carol)
	n.waitForHostStatus("throttled")
	if _, err := n.getAPI().GetLatestCommit(t.Context(), carol.DID); !xrpc.HasErrorName(err, "RepoNotFound") {
		t.Fatalf("the third account: error = %v, expected RepoNotFound", err)
	}
	n.updateHost(relay.HostUpdate{AccountLimit: new(int64(3))})
	n.waitForHead(carol.DID, throttledRev)

	n.updateHost(relay.HostUpdate{Banned: new(true)})
	n.relay.Restart()
	bannedRev := n.post(alice)
	if err := n.requestCrawl(n.host.URL); !xrpc.HasErrorName(err, "HostBanned") {
		t.Fatalf("requestCrawl of a banned host: error = %v", err)
	}
	n.updateHost(relay.HostUpdate{Banned: new(false)})
	n.waitForHead(alice.DID, bannedRev)
}

func TestCommitsBeyondAHostsRateArePublishedOnceItIsRaised(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	n.updateHost(relay.HostUpdate{HostQuota: &hostpolicy.ByteQuota{BurstBytes: 1, BytesPerSecond: 1}})
	admittedRev := n.post(alice) // It uses the quota of over 1,000 s.
	n.waitForHead(alice.DID, admittedRev)
	delayedRevs := []ids.TID{n.post(alice), n.post(alice), n.post(alice)}
	daemontest.WaitUntil(t, "the relay has refused a commit", func() error {
		metrics, err := scrape.Fetch(t.Context(), n.relay.Client().HTTP, n.relay.URL)
		if count := metrics.SumByLabel("sync_rejections_total", "reason")[hostpolicy.RestrictionHostQuota]; count == 0 {
			return fmt.Errorf("it has refused %v, with error %v", count, err)
		}
		return nil
	})
	n.waitForHead(alice.DID, admittedRev)
	n.updateHost(relay.HostUpdate{HostQuota: new(hostpolicy.ByteQuota)})
	var publishedRevs []ids.TID
	for _, summary := range readUntil(t, n.relay.URL, 0, delayedRevs[2]) {
		if summary.Type == firehose.TypeCommit && summary.Rev > admittedRev {
			publishedRevs = append(publishedRevs, summary.Rev)
		}
	}
	if !slices.Equal(publishedRevs, delayedRevs) {
		t.Errorf("the relay has published %v, expected %v", publishedRevs, delayedRevs)
	}
}

func TestMirrorHasTheRelaysSequenceNumbers(t *testing.T) {
	n := startNetwork(t, 0)
	openMirror := func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: n.relay.URL})
	}
	early := daemontest.Start(t, "mirror", openMirror) // It is ready although the relay has no event yet.
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	early.Restart()
	lastRev := n.post(alice)
	expected := readUntil(t, n.relay.URL, 0, lastRev)
	late := daemontest.Start(t, "mirror", openMirror)
	for _, mirror := range []string{early.URL, late.URL} {
		if actual := readUntil(t, mirror, expected[0].Seq, lastRev); !slices.Equal(actual, expected[1:]) {
			t.Errorf("%s has %+v, expected %+v", mirror, actual, expected[1:])
		}
	}

	// The relay loses its disk, and a cursor from before is outdated on the mirror too.
	if err := errors.Join(n.relay.Stop(), os.RemoveAll(n.relay.Config.DataDir)); err != nil {
		t.Fatal(err)
	}
	n.relay.Start()
	if err := n.requestCrawl(n.host.URL); err != nil {
		t.Fatal(err)
	}
	lastRev = n.post(alice)
	n.waitForHead(alice.DID, lastRev)
	early.WaitUntilReady()
	if actual := readUntil(t, early.URL, expected[len(expected)-1].Seq, lastRev); actual[0].Type != firehose.TypeInfo {
		t.Errorf("first frame = %+v, expected OutdatedCursor", actual[0])
	}
}

func TestRelayAnswersForAnUnreachableHostOnlyFromACurrentDisk(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	rev := n.post(alice)
	n.waitForHead(alice.DID, rev)
	if err := n.host.Stop(); err != nil {
		t.Fatal(err)
	}
	n.relay.Restart()
	n.waitForHead(alice.DID, rev)

	if err := n.relay.Stop(); err != nil {
		t.Fatal(err)
	}
	n.relay.SimulateReboot()
	for range 2 { // A restart of the process confirms nothing.
		n.relay.Restart()
		if head, err := n.getAPI().GetLatestCommit(t.Context(), alice.DID); !xrpc.HasErrorName(err, "ServiceUnavailable") {
			t.Fatalf("GetLatestCommit() = %+v, %v, expected ServiceUnavailable", head, err)
		}
	}
	n.host.Start()
	n.waitForHead(alice.DID, rev)
}

func TestBareHostnameNamesTheCrawledHostOfEitherScheme(t *testing.T) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	admin := n.relay.Client()
	admin.Token, _ = daemon.ReadSecretFile(filepath.Join(n.relay.Config.DataDir, daemon.AdminTokenFileName))
	hostname := netclient.Hostname(n.host.URL)
	secureURL := "https://" + strings.Replace(hostname, "127.0.0.1", "localhost", 1)
	for _, hostURL := range []string{secureURL, "https://" + hostname} { // The second has no accounts.
		if err := admin.Procedure(t.Context(), relay.MethodUpdateHost, relay.HostUpdate{Hostname: hostURL, Banned: new(true)}, nil); err != nil {
			t.Fatal(err)
		}
	}
	for name, expected := range map[string]string{
		netclient.Hostname(secureURL): secureURL, secureURL: secureURL, hostname: n.host.URL, "https://" + hostname: "https://" + hostname,
	} {
		var status relay.HostStatus
		if err := admin.Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {name}}, &status); status.URL != expected {
			t.Errorf("hostname=%s: url = %q, error = %v; expected %s", name, status.URL, err, expected)
		}
	}
}
