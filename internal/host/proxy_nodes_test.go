package host_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
)

func TestHostKeepsEachReaderOnOneQueryNodeWhileItResponds(t *testing.T) {
	const nodeCount, readerCount = 3, 60
	var nodes []*httptest.Server
	f := newFixture(t, func(h *hosttest.Host) {
		h.HostConfig.ViewURL = startEchoView(t)
		for index := range nodeCount {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, object{"index": index}) }))
			t.Cleanup(node.Close)
			nodes, h.HostConfig.ViewNodeURLs = append(nodes, node), append(h.HostConfig.ViewNodeURLs, node.URL)
		}
	})
	findNode := func(reader *hosttest.Account, nsid string) int {
		return int(f.query(reader.Client, nsid, nil)["index"].(float64))
	}
	nodeByReader, usedNodes := make(map[*hosttest.Account]int), make(map[int]bool)
	for index := range readerCount {
		reader := f.host.CreateAccount(fmt.Sprint("reader", index))
		nodeByReader[reader] = findNode(reader, "app.bsky.feed.getTimeline")
		usedNodes[nodeByReader[reader]] = true
	}
	if len(usedNodes) != nodeCount {
		t.Errorf("the readers use the nodes %v, expected all %d", usedNodes, nodeCount)
	}
	nodes[0].Close()
	for reader, before := range nodeByReader {
		if actual := findNode(reader, "app.bsky.actor.getProfile"); before != 0 && actual != before {
			t.Errorf("%s moved from node %d to %d after node 0 stopped", reader.Handle, before, actual)
		}
	}
}
