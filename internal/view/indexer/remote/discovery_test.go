package remote

import (
	"log/slog"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// describedNetwork is a Discovery whose probes the test performs.
type describedNetwork struct {
	*Discovery
	t *testing.T
}

func newDescribedNetwork(t *testing.T, memberURLs ...string) describedNetwork {
	network := netclient.NewUnguarded()
	t.Cleanup(network.Close)
	discovery := NewDiscovery(NewConnector(network, "secret", nil), nil, slog.New(slog.DiscardHandler))
	for _, memberURL := range memberURLs {
		discovery.members[memberURL] = &probedMember{Member: discovery.connector.Connect(memberURL)}
	}
	return describedNetwork{discovery, t}
}

func (n describedNetwork) describeMember(memberURL string, description Description) {
	description.Slots, description.Members = ids.AllSlots, []string{memberURL}
	n.recordProbe(n.t.Context(), n.members[memberURL], description, true)
}

func (n describedNetwork) expectMembers(expected ...string) {
	n.t.Helper()
	var actual []string
	for _, partition := range n.routing.Table().Partitions() {
		for _, member := range *partition.(*Partition).members.Load() {
			actual = append(actual, member.URL())
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		n.t.Errorf("members = %v, expected %v", actual, expected)
	}
}

const firstURL, secondURL = "http://first.test", "http://second.test"

func TestFirstTableHasEveryMemberThatAnswers(t *testing.T) {
	network := newDescribedNetwork(t, firstURL, secondURL)
	network.describeMember(firstURL, Description{ID: 1, Phase: repostore.PhaseActive})
	network.expectMembers()
	network.describeMember(secondURL, Description{ID: 1, Phase: repostore.PhaseActive})
	network.expectMembers(firstURL, secondURL)
}

func TestRebuiltPartitionKeepsTheRoutingTable(t *testing.T) {
	network := newDescribedNetwork(t, firstURL)
	network.describeMember(firstURL, Description{ID: 1, Phase: repostore.PhaseActive})
	table := network.routing.Table()
	network.describeMember(firstURL, Description{NotReady: "is starting"})
	network.describeMember(firstURL, Description{ID: 2, Phase: repostore.PhaseActive, NotReady: "is being built"})
	network.describeMember(firstURL, Description{ID: 2, Phase: repostore.PhaseActive})
	if network.expectMembers(firstURL); network.routing.Table() != table {
		t.Error("the routing table was replaced, which discards every cache")
	}
}

func TestPartitionThatIsRestoredFromBeforeItsMoveIsUsed(t *testing.T) {
	network := newDescribedNetwork(t, firstURL, secondURL)
	network.describeMember(firstURL, Description{ID: 1, Phase: repostore.PhaseRetired, NotReady: "is retired", Successors: []repostore.Successor{{ID: 2}}})
	network.describeMember(secondURL, Description{ID: 2, Phase: repostore.PhaseActive})
	network.describeMember(secondURL, Description{ID: 1, Phase: repostore.PhaseActive})
	network.expectMembers(secondURL)
}
