package reposync

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

// A host's outage ends while listChangedRepos hangs, so the audit falls back to listRepos. Until it notices the host's next
// outage, the archive lacks the digest with which an old disk could serve that host's accounts.
func TestOutageRightAfterAFallbackSweepIsNoticedPromptly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newOverloadSimulation(t, 0)
		h, isSwept := s.hosts[0], make(chan struct{})
		h.update(func() { h.isDown = true })
		time.Sleep(2 * hostclient.MaxHostRetryDelay)
		h.update(func() {
			h.isDown = false
			h.beforeRequest = func(r *http.Request) {
				if strings.HasSuffix(r.URL.Path, hostapi.MethodListChangedRepos) {
					<-r.Context().Done()
				} else if strings.HasSuffix(r.URL.Path, ".listRepos") {
					h.update(func() { h.beforeRequest = nil })
					close(isSwept)
				}
			}
		})
		<-isSwept
		time.Sleep(2 * virtualRoundTrip)
		if !s.engine.ListReachableHosts()[repostate.NewHostID(h.url)] {
			t.Fatal("the host counts as unreachable after its sweep")
		}
		h.update(func() { h.isDown = true })
		time.Sleep(2 * DefaultAuditInterval)
		if s.engine.ListReachableHosts()[repostate.NewHostID(h.url)] {
			t.Errorf("the host counts as reachable %v after its failure", 2*DefaultAuditInterval)
		}
	})
}
