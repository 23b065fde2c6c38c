package host_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

// commitWithBlockedLeader fails if an election, or a command that waits for the applier, holds the commit back.
func (f *restoreFixture) commitWithBlockedLeader(leader, follower *daemontest.Instance[*host.Host]) (resumeApplier func(), _ error) {
	writeCommit := func() (hosttest.WriteResult, error) {
		return f.alice.Write(f.Context(), "applyWrites", object{"writes": []object{}})
	}
	earlier, err := writeCommit()
	if err != nil {
		return nil, err
	}
	blocked, resumed := make(chan struct{}), make(chan struct{})
	var tasks sync.WaitGroup
	resumeApplier = sync.OnceFunc(func() { close(resumed); tasks.Wait() })
	tasks.Go(func() {
		_ = leader.Service.GetGroup().ApplyLocally(f.Context(), func(*replication.Transaction) error { // It fails only if the member stops.
			close(blocked)
			<-resumed
			return nil
		})
	})
	<-blocked
	tasks.Go(func() { _, _ = writeCommit() }) // The follower's head shows the result.
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if follower.Service.GetBackend().Store.GetRepo(f.alice.DID).Rev > earlier.Commit.Rev {
			return resumeApplier, nil
		}
	}
	resumeApplier()
	return nil, errors.New("the follower has the earlier head")
}

// A follower stands in for a view that has received a commit from it.
func TestLateComparisonListsNoCommitThatTheLeaderHasYetToApply(t *testing.T) {
	f := newRestoreFixture(t, 3, withAsyncArchive, withoutRelay)
	var followerURL atomic.Pointer[url.URL]
	answered := make(chan struct{})
	noteAnswer := sync.OnceFunc(func() { close(answered) })
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if followerURL.Load() == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		httputil.NewSingleHostReverseProxy(followerURL.Load()).ServeHTTP(w, r)
		noteAnswer()
	}))
	t.Cleanup(view.Close)
	f.viewURL = view.URL
	f.cutArchive() // No shutdown is recorded.
	for _, member := range f.cluster.Members {
		f.check(member.Stop())
		member.SimulateReboot()
	}
	f.storePath.SetFault(objectstoretest.Fault{})
	f.cluster.Start()
	var leader *daemontest.Instance[*host.Host]
	var followers []*daemontest.Instance[*host.Host]
	var resumeApplier func()
	daemontest.WaitUntil(t, "only the followers have applied a commit", func() (err error) {
		leader, followers = f.cluster.WaitForLeader()
		resumeApplier, err = f.commitWithBlockedLeader(leader, followers[0])
		return err
	})
	defer resumeApplier()
	parsed, err := url.Parse(followers[0].URL)
	f.check(err)
	followerURL.Store(parsed)
	<-answered
	time.Sleep(200 * time.Millisecond) // A comparison that does not wait would draw its conclusion now.
	resumeApplier()
	f.waitForLateComparisons()
	response := httptest.NewRecorder()
	leader.Node.Router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if !strings.Contains(response.Body.String(), "host_forks_total 0\n") {
		t.Error("host_forks_total is not 0")
	}
}
