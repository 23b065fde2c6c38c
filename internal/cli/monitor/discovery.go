package monitor

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scrape"
)

// maxDiscoveredNodes bounds what nodes can make the caller poll.
const maxDiscoveredNodes = 1000

// DiscoverNodes returns nodes, with the other members of their groups and the indexers of their views. It asks only the
// given nodes, which therefore must be trusted.
func DiscoverNodes(ctx context.Context, client *http.Client, nodes []cluster.Node) []cluster.Node {
	all := slices.Clone(nodes)
	add := func(text, role, service string, partition *int) {
		url, err := netclient.NormalizeURL(text)
		if err == nil && len(all) < len(nodes)+maxDiscoveredNodes && !slices.ContainsFunc(all, func(node cluster.Node) bool { return node.URL == url }) {
			all = append(all, cluster.Node{Name: netclient.Hostname(url), Service: service, Role: role, URL: url, Partition: partition})
		}
	}
	for _, node := range nodes {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		if node.Role != cluster.RoleView {
			memberURLs := fetchMemberURLs(ctx, client, node.URL)
			for _, url := range memberURLs {
				add(url, node.Role, node.Service, nil)
			}
			if isRedundantAlias(ctx, client, node.URL, memberURLs) {
				all = slices.DeleteFunc(all, func(other cluster.Node) bool { return other.URL == node.URL })
			}
		} else if metrics, err := scrape.Fetch(ctx, client, node.URL); err == nil { // Polling the node reports an error.
			const metric = "query_indexer_first_slot"
			firstSlots := metrics.SumByLabel(metric, "indexer")
			partitions := slices.Compact(slices.Sorted(maps.Values(firstSlots)))
			for _, url := range slices.Sorted(maps.Keys(firstSlots)) {
				add(url, cluster.RoleIndexer, node.Service, new(slices.Index(partitions, firstSlots[url])))
			}
		}
		cancel()
	}
	slices.SortStableFunc(all, func(a, b cluster.Node) int {
		return slices.Index(cluster.Roles, a.Role) - slices.Index(cluster.Roles, b.Role)
	})
	return all
}

// isRedundantAlias reports whether nodeURL, such as a proxy's, only leads to one of memberURLs. It is not redundant if it
// is the only way to the metrics, as a member's own address behind a proxy is.
func isRedundantAlias(ctx context.Context, client *http.Client, nodeURL string, memberURLs []string) bool {
	hasMetrics := func(url string) bool {
		_, err := scrape.Fetch(ctx, client, url)
		return err == nil
	}
	return len(memberURLs) > 0 && !slices.Contains(memberURLs, nodeURL) && (!hasMetrics(nodeURL) || slices.ContainsFunc(memberURLs, hasMetrics))
}

// fetchMemberURLs returns nothing for a node that is down or is no member of a group.
func fetchMemberURLs(ctx context.Context, client *http.Client, nodeURL string) []string {
	response, err := xrpc.Client{HTTP: client, BaseURL: nodeURL}.Send(ctx, xrpc.Request{NSID: "_health"})
	if err != nil {
		return nil
	}
	xrpc.DiscardBody(response)
	return strings.FieldsFunc(response.Header.Get(netclient.MembersHeader), func(character rune) bool { return character == ',' })
}
