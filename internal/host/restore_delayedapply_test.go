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

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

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
	earlier := f.post(f.alice)

	leader, followers := f.cluster.WaitForLeader()
	isBlocked, resume := make(chan struct{}), make(chan struct{})
	resumeApplier := sync.OnceFunc(func() { close(resume) })
	defer resumeApplier()
	var tasks errgroup.Group
	tasks.Go(func() error {
		return leader.Service.GetGroup().ApplyLocally(t.Context(), func(*replication.Transaction) error {
			close(isBlocked)
			<-resume
			return nil
		})
	})
	<-isBlocked
	var last hosttest.WriteResult
	tasks.Go(func() (err error) {
		last, err = f.alice.Write(t.Context(), "applyWrites", object{"writes": []object{}})
		return err
	})
	daemontest.WaitUntil(t, "a follower has applied the commit", func() error {
		if followers[0].Service.GetBackend().Store.GetRepo(f.alice.DID).Rev <= earlier.Commit.Rev {
			return errors.New("it has the earlier head")
		}
		return nil
	})
	parsed, err := url.Parse(followers[0].URL)
	f.check(err)
	followerURL.Store(parsed)
	<-answered
	time.Sleep(200 * time.Millisecond) // A comparison that does not wait would draw its conclusion now.
	resumeApplier()
	f.check(tasks.Wait())
	f.waitForLateComparisons()
	response := httptest.NewRecorder()
	leader.Node.Router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if !strings.Contains(response.Body.String(), "host_forks_total 0\n") {
		t.Error("host_forks_total is not 0")
	}
	f.expectHead(f.alice, last)
}
