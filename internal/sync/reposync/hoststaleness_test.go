package reposync

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

func TestHostThatIsListedButFailsRepairsIsStale(t *testing.T) {
	n, account := startWithAccount(t)
	n.waitUntilIdle()
	e, h := n.engine(), account.host
	waitForStaleness := func(isExpected bool) {
		n.waitUntil(fmt.Sprintf("the host is stale: %t", isExpected), func() error {
			if age := e.measureFailingHosts()[h.url]; age > 0 != isExpected {
				return fmt.Errorf("its staleness is %v", age)
			}
			return nil
		})
	}
	h.update(func() {
		h.refusalStatus, h.refuseRequest = http.StatusBadGateway, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "getHeads") }
	})
	_ = e.repos.Update([]ids.DID{account.DID}, func(_ int, entry *repotable.Entry, now time.Time) { entry.RequestCheck(now, true) })
	waitForStaleness(true)
	h.update(func() { h.refuseRequest = func(*http.Request) bool { return false } })
	waitForStaleness(false)
}

func TestStalenessOfAFailingHostIncludesTheLagOfItsStream(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	n.waitUntilIdle()
	e := n.engine()
	e.env.WithLock(func() {
		h, now := e.peers.ByURL[account.host.url], time.Now()
		e.env.StartedAt, h.Audit.CompletedAt, h.Audit.LastError = now.Add(-time.Hour), now.Add(-time.Hour), errors.New("injected failure")
		for src := range e.peers.ListStreams(h) {
			delete(src.Watermarks, h.ID)
			e.peers.RecordPosition(src, h.ID, ids.NewTID(now.Add(-time.Minute), 0), now, now)
		}
	})
	if age := e.measureFailingHosts()[account.host.url]; age < time.Minute || age >= time.Hour {
		t.Errorf("staleness = %v, expected the age of the last commit, one minute", age)
	}
}

// The stream omits a commit, and its fetch fails: with status 500 for one account, or with 502 for the whole host.
func TestStalenessOfAFailingFetchCountsFromTheMissingCommit(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusBadGateway} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			n, account := startWithAccount(t, withoutAudit)
			n.waitUntilIdle()
			e, h := n.engine(), account.host
			h.update(func() {
				h.isStandard, h.refusalStatus = true, status
				h.refuseRequest = func(r *http.Request) bool { return r.FormValue("did") == string(account.DID) }
			})
			account.commit(newPost())
			committedAt := time.Now()
			time.Sleep(time.Second) // Until a listing reveals the commit.
			_ = e.repos.Update([]ids.DID{account.DID}, func(_ int, entry *repotable.Entry, now time.Time) { entry.RequestCheck(now, true) })
			n.waitForRejections(verify.ReasonHostFailure, 3)
			if age, lag := e.measureFailingHosts()[h.url], time.Since(committedAt); age < lag-time.Second/2 {
				t.Errorf("staleness = %v, expected about %v", age, lag)
			}
		})
	}
}

func TestRevisionsThatAreNotTimesCauseNoStaleness(t *testing.T) {
	for name, origin := range map[string]time.Time{"counter": time.Unix(1, 0), "clock a day early": time.Now().Add(-24 * time.Hour)} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			id := n.directory.CreateAccount("counter.test", n.hosts[0].url)
			account := &testAccount{n.hosts[0].addRepo(repotest.New(id.DID, id.SigningKey)), id}
			account.Now = func() time.Time { return origin }
			account.commit(newPost())
			n.start()
			for range 3 {
				n.publish(account.commit(newPost()))
				n.waitUntilSynchronized(account)
				if staleness := n.engine().GetStaleness(); staleness.Age > time.Minute {
					t.Fatalf("staleness = %+v, expected none", staleness)
				}
				for _, status := range n.engine().ListSources() {
					if status.LagMs > time.Minute.Milliseconds() {
						t.Fatalf("source=%s has lagMs=%d, expected none", status.URL, status.LagMs)
					}
				}
			}
		})
	}
}
