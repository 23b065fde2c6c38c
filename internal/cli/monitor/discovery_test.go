package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestMembersAndPartitionsAreDiscovered(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(netclient.MembersHeader, "http://"+r.Host+",http://b.test,not a URL")
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "# TYPE query_indexer_first_slot gauge")
		for name, slot := range map[string]int{"p0": 0, "p1a": 512, "p1b": 512} {
			fmt.Fprintf(w, "query_indexer_first_slot{indexer=\"http://%s.test\"} %d\n", name, slot)
		}
	}))
	defer server.Close()
	for role, expected := range map[string][]string{
		cluster.RoleHost: {"host given", "host b.test"},
		cluster.RoleView: {"indexer p0.test 0", "indexer p1a.test 1", "indexer p1b.test 1", "view given"},
	} {
		var actual []string
		for _, node := range DiscoverNodes(t.Context(), server.Client(), []cluster.Node{{Name: "given", Role: role, URL: server.URL}}) {
			if actual = append(actual, node.Role+" "+node.Name); node.Partition != nil {
				actual[len(actual)-1] += fmt.Sprint(" ", *node.Partition)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the nodes are %q, expected %q", actual, expected)
		}
	}
}

func TestProxyOfAGroupIsNotListedAsAMember(t *testing.T) {
	for _, hidesMetrics := range []bool{true, false} {
		member := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		defer member.Close()
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set(netclient.MembersHeader, member.URL); hidesMetrics && r.URL.Path == "/metrics" {
				http.NotFound(w, r)
			}
		}))
		defer proxy.Close()
		if nodes := DiscoverNodes(t.Context(), proxy.Client(), []cluster.Node{{Role: cluster.RoleHost, URL: proxy.URL}}); len(nodes) != 1 || nodes[0].URL != member.URL {
			t.Errorf("hidesMetrics=%t: nodes = %+v, expected only %s", hidesMetrics, nodes, member.URL)
		}
	}
}

func TestErrorPageOfAProxyIsNotANodesState(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
		fmt.Fprint(w, "<html><body>502 Bad Gateway</body></html>")
	}))
	defer proxy.Close()
	status := NewPoller(proxy.Client(), []cluster.Node{{Role: cluster.RoleHost, URL: proxy.URL}}).Poll(t.Context())[0]
	if state := status.FormatState(); status.IsHealthy() || strings.Contains(state, "<") || !strings.Contains(state, "502 Bad Gateway") {
		t.Errorf("state = %q, expected the status without the page", state)
	}
}
