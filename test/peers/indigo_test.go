//go:build linux

package peers

import (
	"os"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// checkLogLacks fails the test if the program has logged one of the texts.
func (p *program) checkLogLacks(texts ...string) {
	p.t.Helper()
	log, err := os.ReadFile(p.LocateFile("log"))
	requireNoError(p.t, err)
	for line := range strings.Lines(string(log)) {
		if slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(line, text) }) {
			p.t.Errorf("%s logged: %s", p.Name, line)
		}
	}
}

func TestIndigoRelayBetweenHostsAndView(t *testing.T) {
	relay := newProgram(t, "indigo relay")
	n := startNetwork(t, func(plan *cluster.Plan) {
		for _, node := range plan.Nodes {
			if node.Role == cluster.RoleView {
				node.Args[slices.Index(node.Args, "--relay")+1] = relay.URL
			}
		}
	})
	startIndigoRelay(relay, n.directory.URL, n.hosts)
	output := consumeRelay(t, relay.URL)
	users := []*client.Client{n.signUp(n.hosts[0].URL, "alice"), n.signUp(n.hosts[1].URL, "bob")}
	waitForMetric(t, n.view.URL, "sync_source_connected", 1)
	for _, user := range users {
		n.checkStreamIsApplied(user, n.view)
		session := user.Session()
		daemontest.WaitUntil(t, "the relay's stream", func() error { return output.checkRevision(session.DID, session.Rev) })
	}
	if commitCount, _ := output.getCounts(); commitCount != len(users)*(1+commitsPerWriteEveryKind) {
		t.Errorf("the relay forwarded %d commits, expected each account's first and %d more", commitCount, commitsPerWriteEveryKind)
	}
	// This relay forwards some commits that fail its checks, and only logs them.
	relay.checkLogLacks("did:plc:")
}

func TestTapOnRelay(t *testing.T) {
	n := startNetwork(t)
	user := n.signUp(n.hosts[0].URL, "alice")
	writeEveryKind(t, user)
	n.waitForConvergence(user)
	tap := startTap(t, n)
	output := consumeTap(t, tap.URL)
	waitForCopy := func() {
		t.Helper()
		_, expected := fetchRecords(t, user)
		daemontest.WaitUntil(t, "tap's copy", func() error { return output.checkRecords(user.Session().DID, expected) })
	}
	waitForCopy() // From listRepos of the relay and an export of the host.
	waitForMetric(t, n.relay.URL, "mumble_stream_subscribers", 2)
	writeEveryKind(t, user)
	waitForCopy()
	if liveCount, _ := output.getCounts(); liveCount != 3+3+30+1 {
		t.Errorf("tap took %d operations from the stream, expected 37", liveCount)
	}

	requireNoError(t, user.Procedure(t.Context(), "social.mumble.server.rotateSigningKey", nil, nil))
	writeEveryKind(t, user)
	waitForCopy()
}

func TestTapFindsEarlierRecordsByItsSignalCollection(t *testing.T) {
	n := startNetwork(t)
	users := []*client.Client{n.signUp(n.hosts[0].URL, "alice"), n.signUp(n.hosts[len(n.hosts)-1].URL, "bob")}
	for _, user := range users {
		requireNoError(t, writeLikes(t.Context(), user, 3))
		n.waitForConvergence(user)
	}
	output := consumeTap(t, startTapWith(t, n, "--signal-collection=app.bsky.feed.like").URL)
	for _, user := range users {
		_, expected := fetchRecords(t, user)
		daemontest.WaitUntil(t, "tap's copy", func() error { return output.checkRecords(user.Session().DID, expected) })
	}
}
