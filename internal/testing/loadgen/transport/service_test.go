package transport

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/history"
)

const (
	memberDown   = 0
	memberAborts = 1
	memberSilent = 2 // Answers nothing.
	memberSlow   = 3 // Answers /healthz at once, and other requests after twice the time that a silent member is given.
)

const testFileLimit = 80

// startService returns a service with one member per behavior, which is an HTTP status or one of the constants above.
// Its first request goes to the first member.
func startService(t *testing.T, behaviors ...int) *Service {
	t.Helper()
	service, descriptors := &Service{timeout: time.Minute}, newDescriptorBudget(testFileLimit)
	for _, behavior := range behaviors {
		var url string
		if behavior == memberDown {
			reservation, err := freeport.Reserve()
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(reservation.Release)
			url = "http://127.0.0.1:" + reservation.String()
		} else {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case behavior == memberAborts:
					panic(http.ErrAbortHandler)
				case behavior == memberSilent:
					<-t.Context().Done()
				case behavior == memberSlow && r.URL.Path != "/healthz":
					time.Sleep(2 * (silencePeriod + healthTimeout))
				case behavior != memberSlow:
					w.WriteHeader(behavior)
				}
			}))
			t.Cleanup(server.Close)
			url = server.URL
		}
		member, err := newMember(cluster.Node{URL: url}, service.timeout, descriptors)
		if err != nil {
			t.Fatal(err)
		}
		service.Members = append(service.Members, member)
	}
	service.next.Store(uint64(len(behaviors) - 1))
	return service
}

func TestOutcomeReflectsEveryAttempt(t *testing.T) {
	for _, test := range []struct {
		members []int
		outcome history.Outcome
		retried bool
	}{
		{[]int{200}, history.Acknowledged, false},
		{[]int{400}, history.Failed, false},
		{[]int{503}, history.Unknown, false},
		{[]int{memberDown}, history.Failed, false},
		{[]int{memberAborts}, history.Unknown, true},
		{[]int{memberDown, 200}, history.Acknowledged, false},
		{[]int{memberDown, 400}, history.Failed, false},
		{[]int{memberAborts, 503, 200}, history.Acknowledged, true},
		{[]int{503, 400}, history.Unknown, true},
		{[]int{memberSilent, 200}, history.Acknowledged, true},
		{[]int{memberSlow, 400}, history.Acknowledged, false},
	} {
		exchange := Procedure("a.b.c").SetJSON(map[string]any{})
		startService(t, test.members...).Do(exchange)
		if exchange.Outcome() != test.outcome || exchange.Retried != test.retried {
			t.Errorf("members %v: outcome %s and retried=%t, expected %s and %t", test.members, exchange.Outcome(), exchange.Retried, test.outcome, test.retried)
		}
		exchange.Release()
	}
}

func TestWriteOfAnySizeIsRetriedOnAConnectionThatTheServerClosed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	defer server.Close()
	member, err := newMember(cluster.Node{URL: server.URL}, time.Minute, newDescriptorBudget(testFileLimit))
	if err != nil {
		t.Fatal(err)
	}
	service := &Service{Members: []*Member{member}, timeout: time.Minute}
	for _, byteCount := range []int{1, 1, 20 << 10, 1 << 20} {
		exchange := Procedure("a.b.c").SetJSON(map[string]any{"text": strings.Repeat("x", byteCount)})
		if service.Do(exchange); !exchange.OK() {
			t.Errorf("a write of %d bytes failed with %q: %v", byteCount, exchange.Reason(), exchange.Failure())
		}
		exchange.Release()
		server.CloseClientConnections()
	}
}

func TestRequestsFollowTheLeaderUntilItFails(t *testing.T) {
	var leaderURL atomic.Value
	var nodes []cluster.Node
	var servers []*httptest.Server
	for _, name := range []string{"a", "b", "c"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(netclient.LeaderHeader, leaderURL.Load().(string))
		}))
		t.Cleanup(server.Close)
		servers, nodes = append(servers, server), append(nodes, cluster.Node{Name: name, Role: cluster.RoleHost, URL: server.URL})
	}
	network, err := NewNetwork(append(nodes, cluster.Node{Role: cluster.RoleDirectory, URL: nodes[0].URL}), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	network.PreferLeaders()
	for _, leaderIndex := range []int{2, 0} {
		leaderURL.Store(nodes[leaderIndex].URL)
		for requestIndex := range 4 {
			exchange := Procedure("a.b.c").SetJSON(map[string]any{})
			if network.Hosts[0].Do(exchange); !exchange.OK() || requestIndex > 0 && exchange.Member.Name != nodes[leaderIndex].Name {
				t.Errorf("request %d went to %s with status %d, expected %s and 200", requestIndex, exchange.Member.Name, exchange.Status(), nodes[leaderIndex].Name)
			}
			exchange.Release()
		}
		servers[leaderIndex].Close()
	}
}

func TestStalledMembersLeaveDescriptorsForOthers(t *testing.T) {
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	members := startService(t, http.StatusOK, memberSilent, memberSilent, memberSilent).Members
	send := func(member *Member) error {
		exchange := Get("/")
		defer exchange.Release()
		exchange.attempt(member)
		return exchange.Failure()
	}
	descriptors := members[0].descriptors
	for _, stalled := range members[1:] {
		unusedBefore := descriptors.unusedCount.Load()
		for index := range int64(testFileLimit) {
			requests.Go(func() { _ = send(stalled) })
			// Until the pool has reached half of the unused descriptors, each request takes one.
			expectedUnused := max(unusedBefore-index-1, unusedBefore/2)
			for int64(stalled.countPendingRequests()) <= index || descriptors.unusedCount.Load() > expectedUnused {
				time.Sleep(time.Millisecond)
			}
		}
	}
	if err := send(members[0]); err != nil {
		t.Errorf("a request failed beside %d stalled ones, with a limit of %d files: %v", 3*testFileLimit, testFileLimit, err)
	}
}

func TestFindStringIgnoresFieldsInsideText(t *testing.T) {
	if actual := FindString([]byte(`{"text":"\"rev\":\"x","commit":{"rev":"y"}}`), "rev"); string(actual) != "y" {
		t.Errorf("FindString = %q, expected y", actual)
	}
}
