package independent

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

var fetchCounterPattern = regexp.MustCompile(`(?m)^\w+_fetched_repos_total\{kind="(commits|snapshot)"\} (\d+)$`)

// countFetches returns, by kind, how many repositories the indexers of each view have fetched since they started.
func countFetches(t *testing.T, r *Recorder) map[[2]string]int {
	counts := map[[2]string]int{}
	for _, node := range append(r.config.Manifest.SelectRole(cluster.RoleIndexer), r.config.Manifest.SelectRole(cluster.RoleView)...) {
		entry := r.sendRequest(node, "/metrics", &Entry{Kind: kindSession}, "", nil)
		if entry.Status != http.StatusOK {
			t.Fatalf("/metrics of %s gives %d %s", node.Name, entry.Status, entry.Error)
		}
		for _, match := range fetchCounterPattern.FindAllStringSubmatch(string(entry.Body), -1) {
			if count, _ := strconv.Atoi(match[2]); count > 0 { // The pattern admits only digits.
				counts[[2]string{node.Service, match[1]}] += count
			}
		}
	}
	return counts
}

// putPost writes one post and returns the commit's revision.
func putPost(t *testing.T, r *Recorder, random *rand.Rand, writer *account, keyIndex int) string {
	entry, input := describeSingleWrite("putRecord", r.buildOperation(random, formatPath(postCollection, keyIndex)))
	rev := r.submitWrite(writer.getState().host, writer, entry, input)
	if rev == "" {
		t.Fatalf("putRecord gives %d %s %s", entry.Status, entry.Error, entry.Body)
	}
	return rev
}

// The views miss the last commit of some accounts, and no stream or reader tells them which.
func TestRepairFetchesOnlyDamagedRepositories(t *testing.T) {
	const accountCount, damagedCount = 12, 3
	network := clustertest.Start(t, newUnreplicatedTopology(1))
	r := NewRecorder(Config{Manifest: network.Manifest(), Binary: network.Binary, WorkDirectory: t.TempDir(), AccountCount: accountCount, ConvergenceTimeout: 2 * time.Minute})
	if err := r.createAccounts(); err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 0))
	writeAndWait := func(accounts []*account, recordCount int) {
		for _, writer := range accounts {
			for keyIndex := range recordCount {
				putPost(t, r, random, writer, keyIndex)
			}
		}
		if !r.waitForViews(r.getDeadline()) {
			t.Fatal("the views did not reach the hosts' heads")
		}
	}
	writeAndWait(r.accounts, 20)
	if err := network.Supervisor.Kill(r.config.Manifest.SelectRole(cluster.RoleRelay)[0].Name); err != nil {
		t.Fatal(err)
	}
	expected := countFetches(t, r)
	expected[[2]string{"view-0", "commits"}] += damagedCount
	expected[[2]string{"view-1", "commits"}] += damagedCount
	writeAndWait(r.accounts[:damagedCount], 1)
	if actual := countFetches(t, r); !maps.Equal(actual, expected) {
		t.Errorf("fetches by view and kind = %v; expected %v", actual, expected)
	}
}
