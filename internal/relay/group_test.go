package relay_test

import (
	"errors"
	"net/url"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

type member = daemontest.Instance[*relay.Relay]

// newGroupNetwork returns a network whose relay has three stopped members. editConfig may be nil.
func newGroupNetwork(t *testing.T, editConfig func(*replication.Config)) (*network, *replicationtest.Cluster[*relay.Relay]) {
	t.Parallel()
	directory := identitytest.Start(t)
	n := &network{t: t, directory: directory, host: hosttest.Start(t, directory.URL)}
	group := replicationtest.New(t, "relay", 3, func(node *daemon.Node, config replication.Config) (*relay.Relay, error) {
		if editConfig != nil {
			editConfig(&config)
		}
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL, Replication: config})
	})
	n.relay = group.Members[0]
	return n, group
}

// callUntilKnown repeats an idempotent request that an election has interrupted.
func (n *network) callUntilKnown(nsid string, input any) {
	n.t.Helper()
	client := n.relay.Client()
	client.Token, _ = daemon.ReadSecretFile(filepath.Join(n.relay.Config.DataDir, daemon.AdminTokenFileName))
	daemontest.WaitUntil(n.t, nsid+" succeeds", func() error { return client.Procedure(n.t.Context(), nsid, input, nil) })
}

func (n *network) crawlHost() {
	n.t.Helper()
	n.callUntilKnown("com.atproto.sync.requestCrawl", map[string]string{"hostname": n.host.URL})
	n.waitForHostStatus("active")
}

// readMember is readUntil for a member that ends its subscriptions during an election.
func readMember(t *testing.T, instance *member, cursor int64, lastRev ids.TID) (summaries []firehose.Summary) {
	t.Helper()
	daemontest.WaitUntil(t, instance.URL+" has sent rev="+lastRev.String(), func() (err error) {
		summaries, err = tryReadUntil(t.Context(), instance.URL, cursor, lastRev)
		return err
	})
	return summaries
}

// requireContinuation checks that the events after cursor are the commits of revs, with consecutive numbers.
func requireContinuation(t *testing.T, instance *member, cursor int64, revs ...ids.TID) {
	t.Helper()
	var actual []ids.TID
	for index, summary := range readMember(t, instance, cursor, revs[len(revs)-1]) {
		if actual = append(actual, summary.Rev); summary.Seq != cursor+1+int64(index) {
			t.Errorf("event %d after cursor=%d is %+v", index, cursor, summary)
		}
	}
	if !slices.Equal(actual, revs) {
		t.Errorf("%s has sent %v, expected %v", instance.URL, actual, revs)
	}
}

// publishFirstPost returns the seq of a new account's first post.
func (n *network) publishFirstPost() (*hosttest.Account, int64) {
	alice := n.host.CreateAccount("alice")
	summaries := readMember(n.t, n.relay, 0, n.post(alice))
	return alice, summaries[len(summaries)-1].Seq
}

func emptyDisk(t *testing.T, instance *member) {
	t.Helper()
	if err := instance.Stop(); err != nil {
		t.Fatal(err)
	}
	instance.Config.DataDir = t.TempDir()
}

func TestGroupKeepsItsSequenceAndBansWithoutTheLeadersDisk(t *testing.T) {
	n, group := newGroupNetwork(t, nil)
	group.Start()
	n.crawlHost()
	const bannedURL = "https://spam.test"
	n.callUntilKnown(relay.MethodUpdateHost, relay.HostUpdate{Hostname: bannedURL, Banned: new(true)})
	alice, cursor := n.publishFirstPost()
	leader, followers := group.WaitForLeader()
	revs := []ids.TID{n.post(alice)}
	emptyDisk(t, leader)
	revs = append(revs, n.post(alice), n.post(alice))
	for _, n.relay = range followers {
		requireContinuation(t, n.relay, cursor, revs...)
		n.waitForHead(alice.DID, revs[2])
		daemontest.WaitUntil(t, "the ban is reported", func() error {
			var status relay.HostStatus
			err := n.relay.Client().Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {bannedURL}}, &status)
			if err == nil && status.Status != "banned" {
				t.Fatalf("status = %+v, expected banned", status)
			}
			return err
		})
	}
	leader.Start()
	requireContinuation(t, leader, cursor, append(revs, n.post(alice))...)
}

func TestSingleRelayBecomesAGroupWithItsStream(t *testing.T) {
	isStandalone := true
	n, group := newGroupNetwork(t, func(config *replication.Config) {
		if isStandalone {
			*config = replication.Config{}
		}
	})
	location := archivetest.NewLocation()
	for _, instance := range group.Members {
		instance.Config.Archive = location
	}
	n.relay.Start()
	n.crawlHost()
	alice, cursor := n.publishFirstPost()
	revs := []ids.TID{n.post(alice)}
	n.waitForHead(alice.DID, revs[0])
	if err := n.relay.Stop(); err != nil {
		t.Fatal(err)
	}
	isStandalone = false
	group.Start()
	emptyDisk(t, n.relay)
	revs = append(revs, n.post(alice))
	summaries := readMember(t, group.Members[1], cursor, revs[1]) // A new group skips some numbers.
	if len(summaries) != 2 || summaries[0].Rev != revs[0] || summaries[0].Seq != cursor+1 {
		t.Errorf("the events after cursor=%d are %+v, expected %v", cursor, summaries, revs)
	}
}

func TestSpareReplacesALostMemberOfARelay(t *testing.T) {
	var spareURL string
	n, group := newGroupNetwork(t, func(config *replication.Config) {
		config.DeadMemberTimeout, config.IsSpare = 2*time.Second, config.MemberURL == spareURL
	})
	group.Start()
	n.crawlHost()
	alice, cursor := n.publishFirstPost()
	revs := []ids.TID{n.post(alice)}
	emptyDisk(t, group.Members[2])
	spare := group.NewMember()
	spareURL = spare.URL
	spare.Start()
	spare.WaitUntilReady()
	requireContinuation(t, spare, cursor, append(revs, n.post(alice))...)
}

func TestGroupThatLostAMajorityOfItsDisksReusesNoSequenceNumber(t *testing.T) {
	n, group := newGroupNetwork(t, nil)
	group.Start()
	n.crawlHost()
	alice, oldCursor := n.publishFirstPost()
	survivor, others := group.Members[0], group.Members[1:]
	if err := survivor.Stop(); err != nil {
		t.Fatal(err)
	}
	lostRev := n.post(alice)
	lostSeq := readMember(t, others[0], oldCursor, lostRev)[0].Seq
	for _, instance := range others {
		emptyDisk(t, instance)
	}
	group.Start()
	lastRev := n.post(alice)
	if first := readMember(t, survivor, lostSeq, lastRev)[0]; first.Type != firehose.TypeInfo {
		t.Errorf("the first event after the lost cursor=%d is %+v, expected OutdatedCursor", lostSeq, first)
	}
	if summaries := readMember(t, survivor, oldCursor, lastRev); summaries[0].Rev != lostRev || summaries[0].Seq <= lostSeq {
		t.Errorf("the events after cursor=%d are %+v, expected rev=%s above seq=%d", oldCursor, summaries, lostRev, lostSeq)
	}
}

func TestCursorThatADeposedLeaderHasReusedIsOutdated(t *testing.T) {
	n, group := newGroupNetwork(t, nil)
	group.Start()
	n.crawlHost()
	alice := n.host.CreateAccount("alice")
	survivor, others := group.WaitForLeader()
	summaries := readMember(t, survivor, 0, n.post(alice))
	oldCursor := summaries[len(summaries)-1].Seq
	if err := errors.Join(others[0].Stop(), others[1].Stop()); err != nil {
		t.Fatal(err)
	}
	lostRev := n.post(alice) // The survivor appends it, unless it has stepped down already.
	daemontest.WaitUntil(t, "the survivor has stepped down", func() error {
		if survivor.Service.IsLeader() {
			return errors.New("it leads")
		}
		return nil
	})
	if err := survivor.Stop(); err != nil {
		t.Fatal(err)
	}
	for _, instance := range others {
		instance.Start()
	}
	lostSeq := readMember(t, others[0], oldCursor, lostRev)[0].Seq
	for _, instance := range others {
		emptyDisk(t, instance)
	}
	group.Start()
	lastRev := n.post(alice)
	if first := readMember(t, survivor, lostSeq, lastRev)[0]; first.Type != firehose.TypeInfo {
		t.Errorf("the first event after the lost cursor=%d is %+v, expected OutdatedCursor", lostSeq, first)
	}
	if first := readMember(t, survivor, oldCursor, lastRev)[0]; first.Rev != lostRev {
		t.Errorf("the first event after cursor=%d is %+v, expected rev=%s", oldCursor, first, lostRev)
	}

	mirror := startMirror(t, survivor.URL)
	for cursor, expectedType := range map[int64]firehose.Type{lostSeq: firehose.TypeInfo, oldCursor: firehose.TypeCommit} {
		var summaries []firehose.Summary
		daemontest.WaitUntil(t, "the mirror has the last commit", func() (err error) {
			summaries, err = tryReadUntil(t.Context(), mirror.URL, cursor, lastRev)
			return err
		})
		if summaries[0].Type != expectedType {
			t.Errorf("the mirror's first event after cursor=%d is %+v, expected type %v", cursor, summaries[0], expectedType)
		}
	}
}
