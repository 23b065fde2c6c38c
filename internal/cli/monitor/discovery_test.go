package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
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
