package remote

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	probeInterval = 250 * time.Millisecond
	// handoverProbeInterval applies to a partition that is about to take over slots.
	handoverProbeInterval = 20 * time.Millisecond
	probeTimeout          = time.Second
	// maxKnownMembers bounds the addresses that a Discovery probes.
	maxKnownMembers = 8192
)

// Discovery probes indexers and publishes their partitions in a routing table. From one member of
// a partition it learns the others, and from a retired partition its successors.
type Discovery struct {
	connector Connector
	logger    *slog.Logger
	seedURLs  []string
	routing   *viewstate.Routing
	startTime time.Time
	probes    sync.WaitGroup

	mutex     sync.Mutex
	members   map[string]*probedMember
	published map[uint64]*Partition // By partition ID. Nil before the first publication.
}

type probedMember struct {
	Member
	health
	// These fields are guarded by Discovery.mutex. A failed probe keeps the last description.
	description Description
	isReachable bool
	isProbed    bool
	// currentTime is when the partition was current, according to the member's last Staleness.
	currentTime time.Time
}

// NewDiscovery returns a Discovery that starts from the given normalized URLs, with an empty table.
func NewDiscovery(connector Connector, seedURLs []string, logger *slog.Logger) *Discovery {
	routing, _ := viewstate.NewRouting() // An empty table is valid.
	return &Discovery{
		connector: connector, logger: logger, seedURLs: seedURLs, routing: routing, startTime: time.Now(),
		members: make(map[string]*probedMember),
	}
}

// Routing returns the table that Run keeps current.
func (d *Discovery) Routing() *viewstate.Routing { return d.routing }

// Run probes until ctx is canceled, and returns nil.
func (d *Discovery) Run(ctx context.Context) error { return d.RunFrom(ctx, d.seedURLs) }

// RunFrom is Run for other seeds than those of NewDiscovery.
func (d *Discovery) RunFrom(ctx context.Context, seedURLs []string) error {
	d.mutex.Lock()
	d.addMembers(ctx, seedURLs)
	d.mutex.Unlock()
	<-ctx.Done()
	d.probes.Wait()
	return nil
}

// Ready returns nil if every slot has a known owner. With Run and Close, it implements daemon.Service.
func (d *Discovery) Ready() error { return d.routing.Table().CheckComplete() }

// Close does nothing, because a Discovery has no storage.
func (d *Discovery) Close() error { return nil }

// addMembers starts probing the URLs that are new. The caller holds the mutex.
func (d *Discovery) addMembers(ctx context.Context, memberURLs []string) {
	for _, memberURL := range memberURLs {
		if d.members[memberURL] == nil && len(d.members) < maxKnownMembers {
			member := &probedMember{Member: d.connector.Connect(memberURL)}
			d.members[memberURL] = member
			d.probes.Go(func() { d.probeRepeatedly(ctx, member) })
		}
	}
}

func (d *Discovery) probeRepeatedly(ctx context.Context, member *probedMember) {
	for wasReachable := true; ; {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		description, err := member.Describe(probeCtx)
		cancel()
		if err != nil && wasReachable && ctx.Err() == nil {
			d.logger.Warn("indexer does not answer", "url", member.URL(), "error", err)
		}
		wasReachable = err == nil
		member.recordDescription(description, err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(d.recordProbe(ctx, member, description, err == nil)):
		}
	}
}

// recordProbe updates the routing table, and returns the delay before the member's next probe.
func (d *Discovery) recordProbe(ctx context.Context, member *probedMember, description Description, isReachable bool) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := member.getRole()
	member.isProbed = true
	if member.isReachable = isReachable; isReachable {
		if member.description = description; description.Staleness != nil {
			member.currentTime = time.Now().Add(-description.Staleness.Age)
			if partition := d.published[description.ID]; partition != nil {
				partition.feedLag.recordLeaderOffset(description.Offset)
			}
		}
		d.addMembers(ctx, description.Members)
		for _, successor := range description.Successors {

			d.addMembers(ctx, successor.Members)
		}
	}
	// The first table waits for a probe of each member, so that the first feed can come from one that has every index.
	if d.published == nil && !d.hasUnprobedMember() || d.published != nil && member.getRole() != previous {
		d.publishPartitions()
	}
	if description.Phase == repostore.PhaseImporting && d.routing.Table().CheckComplete() != nil {
		return handoverProbeInterval
	}
	return probeInterval
}

func (d *Discovery) hasUnprobedMember() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(d.members)), func(member *probedMember) bool { return !member.isProbed })
}

// memberRole is the part of a member's state that the routing table depends on.
type memberRole struct {
	id          uint64
	phase       repostore.Phase
	isReady     bool
	isReachable bool
}

func (m *probedMember) getRole() memberRole {
	return memberRole{m.description.ID, m.description.Phase, m.isReachable && m.description.NotReady == "", m.isReachable}
}

// candidate is an active partition.
type candidate struct {
	id      uint64
	slots   ids.SlotRange
	members []groupMember
	// priority decides between partitions whose slots overlap, such as a lost one and its
	// replacement: first one that is ready, then the one in use.
	priority int
}

// listRetiredMembers returns the members whose last description is that of a retired partition.
func (d *Discovery) listRetiredMembers() []*probedMember {
	return slices.DeleteFunc(slices.Collect(maps.Values(d.members)), func(member *probedMember) bool { return member.description.Phase != repostore.PhaseRetired })
}

// hasMissedRetirement reports whether another member of its group knows that member's partition is retired.
// A partition that is restored from before its retirement has the same ID, and counts once it is ready.
func (m *probedMember) hasMissedRetirement(retired []*probedMember) bool {
	return slices.ContainsFunc(retired, func(other *probedMember) bool {
		return other.description.ID == m.description.ID && (!m.getRole().isReady || other.isReachable && slices.Contains(other.description.Members, m.URL()))
	})
}

func (d *Discovery) listCandidates() []*candidate {
	retired := d.listRetiredMembers()
	byID := make(map[uint64]*candidate)
	for _, member := range d.members {
		role := member.getRole()
		if role.phase != repostore.PhaseActive || member.hasMissedRetirement(retired) {
			continue
		}
		if byID[role.id] == nil {
			byID[role.id] = &candidate{id: role.id, slots: member.description.Slots}
		}
		group := byID[role.id]
		group.members = append(group.members, groupMember{member.expectSlots(group.slots), &member.health})
		if role.isReady {
			group.priority |= 2
		}
		if d.published[role.id] != nil {
			group.priority |= 1
		}
	}
	// A partition whose members have lost their disks stays until another is ready, so that caches keep serving.
	for id, partition := range d.published {
		if byID[id] == nil && !slices.ContainsFunc(retired, func(member *probedMember) bool { return member.description.ID == id }) {
			byID[id] = &candidate{id: id, slots: partition.slots, priority: 1}
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *candidate) int {
		return cmp.Or(b.priority-a.priority, cmp.Compare(a.id, b.id))
	})
}

func (d *Discovery) publishPartitions() {
	selected := make(map[uint64]*Partition)
	var partitions []viewstate.Partition
	for _, group := range d.listCandidates() {
		overlaps := func(other viewstate.Partition) bool { return viewstate.HaveCommonSlot(group.slots, other.Slots()) }
		if slices.ContainsFunc(partitions, overlaps) {
			continue
		}
		// A replacement with the same slots only resets the feed, and the other partitions' cached data stays.
		partition := d.connector.newEmptyPartition(group.slots)
		for _, existing := range d.published {
			if existing.slots == group.slots {
				partition = existing
			}
		}
		partition.members.Store(&group.members)
		selected[group.id], partitions = partition, append(partitions, partition)
	}
	previous := d.routing.Table().Partitions()
	isDropped := func(partition viewstate.Partition) bool { return !slices.Contains(partitions, partition) }
	if d.published = selected; len(previous) == len(partitions) && !slices.ContainsFunc(previous, isDropped) {
		return
	}
	for _, partition := range previous {
		if isDropped(partition) {
			partition.(*Partition).members.Store(new([]groupMember))
		}
	}
	_ = d.routing.Publish(partitions...) // The selected slot ranges do not overlap.
}
