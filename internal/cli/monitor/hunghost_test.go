package monitor

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

// hungHostTransport serves, in virtual time, a host that hangs from hangStart to hangEnd, and a view that has not reached it since hangStart.
type hungHostTransport struct{ hangStart, hangEnd time.Time }

func (h hungHostTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	isHost, response := r.URL.Host == "member.test", httptest.NewRecorder()
	if isHost && time.Now().After(h.hangStart) {
		select {
		case <-time.After(time.Until(h.hangEnd)):
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	if r.URL.Path != "/metrics" {
		_, _ = io.WriteString(response, `{"ready": true, "did": "did:web:public.test", "availableUserDomains": []}`)
	} else if !isHost {
		fmt.Fprintf(response, "# TYPE %[1]s gauge\n%[1]s{host=\"https://public.test\"} %[2]f\n", "sync_host_staleness_seconds", time.Since(h.hangStart).Seconds())
	}
	return response.Result(), nil
}

// newHungHostPoller returns a poller of the host and the view, in that order. The hang starts now.
func newHungHostPoller(hangDuration time.Duration) *Poller {
	client := &http.Client{Transport: hungHostTransport{time.Now(), time.Now().Add(hangDuration)}}
	return NewPoller(client, []cluster.Node{
		{Name: "host-0", Role: cluster.RoleHost, URL: "http://member.test"}, {Name: "view-0", Role: cluster.RoleView, URL: "http://view.test"},
	})
}

func TestHungHostCausesStalenessOnlyAfterItsReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poller := newHungHostPoller(2*idlePollInterval + pollTimeout*3/2)
		for _, step := range []struct {
			interval                   time.Duration
			isHostReady, isViewHealthy bool
		}{{idlePollInterval, false, true}, {idlePollInterval, true, true}, {2 * maxHealthyStaleness, true, false}} {
			time.Sleep(step.interval)
			if statuses := poller.Poll(t.Context()); statuses[0].Ready != step.isHostReady || statuses[1].IsHealthy() != step.isViewHealthy {
				t.Errorf("the host is %q and the view %q, expected %+v", statuses[0].FormatState(), statuses[1].FormatState(), step)
			}
		}
	})
}

func TestStaleNodeNamesTheMembersOfItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poller := newHungHostPoller(0)
		time.Sleep(2 * maxHealthyStaleness)
		if state := poller.Poll(t.Context())[1].FormatState(); !strings.HasSuffix(state, "https://public.test (host-0)") {
			t.Errorf("state = %q, expected the host's URL and the name of its member", state)
		}
	})
}

// The only poll during the hang gets its answer before pollTimeout, so the poller never sees that the host was down.
func TestBriefHangOfAHostMakesNoOtherNodeStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollDelay = maxHealthyStaleness + time.Second/2
		poller := newHungHostPoller(pollDelay + pollTimeout/2)
		poller.Poll(t.Context())
		time.Sleep(pollDelay)
		if view := poller.Poll(t.Context())[1]; !view.IsHealthy() {
			t.Errorf("the view is %q at the moment of the host's return", view.FormatState())
		}
	})
}
