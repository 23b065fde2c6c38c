//go:build linux

package peers

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

const (
	comparisonRounds = 3
	recordsPerUser   = 1000
	maxWriteCount    = 200 // Of one applyWrites call.
	writerCount      = 32
)

func skipUnlessComparing(t *testing.T) {
	if os.Getenv("COMPARE_PEERS") == "" {
		t.Skip("set COMPARE_PEERS=1 to measure CPU time beside the peers; see journal/measurements/peer-comparison.md")
	}
}

// measureCPU returns the user and system time that a process spends while action runs.
func measureCPU(t *testing.T, pid int, action func()) time.Duration {
	process, err := procfs.NewProc(pid)
	requireNoError(t, err)
	before, beforeErr := process.Stat()
	action()
	after, afterErr := process.Stat()
	requireNoError(t, errors.Join(beforeErr, afterErr))
	return time.Duration((after.CPUTime() - before.CPUTime()) * float64(time.Second))
}

// createUsers spreads users over the hosts, each with recordsPerUser likes.
func (n *network) createUsers(count int, hostURLs ...string) (users []*client.Client) {
	for index := range count {
		user := n.signUp(hostURLs[index%len(hostURLs)], fmt.Sprint("user", index))
		for range recordsPerUser / maxWriteCount {
			requireNoError(n.t, writeLikes(n.t.Context(), user, maxWriteCount))
		}
		users = append(users, user)
	}
	return users
}

// writeCommits makes commits of one like each, with the users in turn.
func writeCommits(t *testing.T, users []*client.Client, count int) {
	var group errgroup.Group
	group.SetLimit(min(writerCount, len(users)))
	for index := range count {
		group.Go(func() error {
			_, err := users[index%len(users)].CreateRecord(t.Context(), "app.bsky.feed.like", newLike(int(likeCounter.Add(1))))
			return err
		})
	}
	requireNoError(t, group.Wait())
}

func TestCompareHosts(t *testing.T) {
	skipUnlessComparing(t)
	const userCount, commitCount = 16, 1000
	n := startNetwork(t)
	reference := startReferenceHost(t, n)
	referenceUsers, ourUsers := n.createUsers(userCount, reference.URL), n.createUsers(userCount, n.hosts[0].URL)
	n.requestCrawl(reference.URL) // Each host now has one subscriber.
	for _, user := range slices.Concat(referenceUsers, ourUsers) {
		n.waitForHead(user)
	}
	for round := range comparisonRounds {
		ours := measureCPU(t, n.hosts[0].PID, func() { writeCommits(t, ourUsers, commitCount) })
		theirs := measureCPU(t, reference.Command.Process.Pid, func() { writeCommits(t, referenceUsers, commitCount) })
		t.Logf("round %d, CPU per createRecord: Mumble host %v, reference PDS %v", round, ours/commitCount, theirs/commitCount)
	}
}

func (n *network) checkViewRevision(did, expected string) error {
	var status struct{ Rev string }
	view := xrpc.Client{HTTP: http.DefaultClient, BaseURL: n.view.URL}
	if err := view.Query(n.t.Context(), "social.mumble.view.getRepoStatus", url.Values{"did": {did}}, &status); err != nil || status.Rev != expected {
		return fmt.Errorf("%s is at revision %q with error %v, expected %s", did, status.Rev, err, expected)
	}
	return nil
}

func (n *network) waitForHead(user *client.Client) {
	head, _ := fetchRecords(n.t, user)
	daemontest.WaitUntil(n.t, "the view", func() error { return n.checkViewRevision(user.Session().DID, head.Commit.Rev.String()) })
}

// measuredProcess is a process that consumes a stream.
type measuredProcess struct {
	name          string
	pid           int
	checkRevision func(did, expected string) error
}

func (c measuredProcess) waitForUsers(t *testing.T, users []*client.Client) {
	for _, user := range users {
		session := user.Session()
		daemontest.WaitUntil(t, c.name, func() error { return c.checkRevision(session.DID, session.Rev) })
	}
}

// TestCompareConsumers pauses the four consumers, writes a backlog, and lets
// each in turn work through it, so that each is measured at saturation on the same commits.
func TestCompareConsumers(t *testing.T) {
	skipUnlessComparing(t)
	const userCount, commitCount = 100, 10_000
	n := startNetwork(t)
	indigoRelay := newProgram(t, "indigo relay")
	startIndigoRelay(indigoRelay, n.directory.URL, n.hosts)
	users := n.createUsers(userCount, n.hosts[0].URL, n.hosts[1].URL)
	tap := startTap(t, n)
	ourOutput, indigoOutput, tapOutput := consumeRelay(t, n.relay.URL), consumeRelay(t, indigoRelay.URL), consumeTap(t, tap.URL)
	for _, user := range users {
		_, records := fetchRecords(t, user)
		daemontest.WaitUntil(t, "tap's backfill", func() error { return tapOutput.checkRecords(user.Session().DID, records) })
	}
	processes := []measuredProcess{
		{"Mumble relay", n.relay.PID, ourOutput.checkRevision}, {"indigo relay", indigoRelay.Command.Process.Pid, indigoOutput.checkRevision},
		{"Mumble view", n.view.PID, n.checkViewRevision}, {"tap", tap.Command.Process.Pid, tapOutput.checkRevision},
	}
	writeCommits(t, users, userCount) // Fills the identity caches.
	for round := range comparisonRounds {
		for _, next := range processes {
			next.waitForUsers(t, users)
			requireNoError(t, syscall.Kill(next.pid, syscall.SIGSTOP))
			defer syscall.Kill(next.pid, syscall.SIGCONT) // Lets a failed test stop it.
		}
		countBefore, bytesBefore := ourOutput.getCounts()
		writeCommits(t, users, commitCount)
		for _, next := range processes {
			cpuTime := measureCPU(t, next.pid, func() {
				requireNoError(t, syscall.Kill(next.pid, syscall.SIGCONT))
				next.waitForUsers(t, users)
			})
			t.Logf("round %d, CPU per commit: %s %v", round, next.name, cpuTime/commitCount)
		}
		count, frameBytes := ourOutput.getCounts()
		if count-countBefore != commitCount {
			t.Fatalf("the relay published %d commits, expected %d", count-countBefore, commitCount)
		}
		t.Logf("round %d, mean frame: %d bytes", round, (frameBytes-bytesBefore)/commitCount)
	}
}
