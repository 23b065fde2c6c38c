package simulation

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
	"mumble.social/mumble/internal/view"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/test/simulation/simnet"
)

const (
	adminToken = "token of every simulated operator"
	cacheBytes = 8 << 20
)

// service is one role at one public URL. That of a group leads to any of its running members.
type service struct {
	name, role, url string
	port            int
	open            func(*daemon.Node, replication.Config) (daemon.Service, error)
	members         []*machine
	formerGroups    []*formerGroup
	partition       *service  // The indexer of a view that is only a query node.
	unprovenStartAt time.Time // When a member last started after a reboot, or on an old or empty disk.
	backups         [][]byte
	// onAcknowledgement is called when a client has learned of a change of the service.
	onAcknowledgement callback
	getsOnlyCommits   bool
	// memberFlags is --member, if it differs from the members.
	memberFlags    []string
	isBusy         bool // A fault is in progress.
	archivesInSync bool // --archive-commits sync.
}

type topology struct {
	services             []*service
	plcDirectory, liar   *service // liar may be nil.
	hosts, relays, views []*service
	machines             map[*simnet.Machine]*machine
	groupConfig          replication.Config
	faultPeriods         []*period // Of every fault but an outage of the archive.
	lastFaultAt          time.Time
}

func formatURL(port int) string { return fmt.Sprintf("http://localhost:%d", port) }

func listURLs(services []*service) (urls []string) {
	for _, s := range services {
		urls = append(urls, s.url)
	}
	return urls
}

func (w *world) addService(name, role string, port, memberCount int) *service {
	s := &service{name: name, role: role, url: formatURL(port), port: port}
	if memberCount == 1 {
		s.members = []*machine{w.addMachine(s, name, port)}
	}
	for index := 0; memberCount > 1 && index < memberCount; index++ {
		s.members = append(s.members, w.addMachine(s, fmt.Sprintf("%s%c", name, 'a'+index), port+1+index))
	}
	w.services = append(w.services, s)
	return s
}

func (w *world) addClient() (*simnet.Machine, *netclient.Client) {
	link := w.network.AddMachine()
	return link, netclient.New(netclient.Config{AllowPrivateNetwork: true, Dial: link.StartProcess(1).Dial, Resolver: netclient.LoopbackNetwork{}})
}

func (w *world) drawMemberCount(groupPercent int) int {
	if w.drawChance(groupPercent) {
		return 3
	}
	return 1
}

func (w *world) createNetwork() {
	maxLatency := drawElement(w, time.Millisecond, 4*time.Millisecond, 20*time.Millisecond)
	w.network = simnet.New(simnet.Config{Seed: w.random.Uint64(), MaxLatency: maxLatency, Route: w.findRoute})
	w.machines = make(map[*simnet.Machine]*machine)
	w.clientMachine, w.client = w.addClient()
	if w.drawChance(90) {
		w.archive = w.newArchiveServer()
	}

	w.groupConfig.CacheBytes, w.groupConfig.DeadMemberTimeout = cacheBytes, 4*time.Second
	if w.drawChance(40) { // Flushes, trimmed logs, snapshots and the archive's retention then happen within one run.
		w.groupConfig.CatchUpBytes, w.groupConfig.MaxReplayBytes, w.groupConfig.ErasureInterval = 4<<10, 16<<10, 5*time.Second
		w.groupConfig.Archive = logarchive.Options{Retention: 10 * time.Second, MinLogBytes: 256 << 10}
	}

	w.plcDirectory = w.addService("directory", "directory", 1000, w.drawMemberCount(25))
	w.hosts = []*service{w.addService("host0", "host", 2000, w.drawMemberCount(60)), w.addService("host1", "host", 2100, w.drawMemberCount(10))}
	for index := range drawElement(w, 1, 2) {
		w.relays = append(w.relays, w.addService(fmt.Sprint("relay", index), "relay", 3000+100*index, w.drawMemberCount(35)))
	}
	viewRelayURLs := listURLs(w.relays)
	if w.drawChance(25) {
		w.liar = w.addService("liar", "relay", 3900, 1)
		w.liar.open = func(node *daemon.Node, _ replication.Config) (daemon.Service, error) {
			return lyingrelay.Open(node, lyingrelay.Config{RelayURL: w.relays[0].url})
		}
		viewRelayURLs[0] = w.liar.url
	}
	for index := range drawElement(w, 1, 1, 1, 2) {
		w.addView(index, viewRelayURLs)
	}
	w.configureSources()

	var parts []string
	for _, s := range w.services {
		parts = append(parts, fmt.Sprintf("%s:%d×%d", s.name, s.port, len(s.members)))
		if s.archivesInSync {
			parts = append(parts, "(sync)")
		}
	}
	w.result.Topology = fmt.Sprintf("%s latency=%v archive=%t smallLimits=%t", strings.Join(parts, " "), maxLatency, w.archive != nil, w.groupConfig.CatchUpBytes > 0)
	w.logf("topology", "%s", w.result.Topology)
}

// configureSources configures the directory, the hosts and the relays.
func (w *world) configureSources() {
	w.plcDirectory.open = func(node *daemon.Node, group replication.Config) (daemon.Service, error) {
		return directory.Open(node, directory.Config{DisableRateLimits: true, RelayURLs: listURLs(w.relays), Replication: group})
	}
	for _, s := range w.hosts {
		s.archivesInSync = w.archive != nil && w.drawChance(60)
		s.open = func(node *daemon.Node, group replication.Config) (daemon.Service, error) {
			return host.Open(node, host.Config{
				DirectoryURL: w.plcDirectory.url, RelayURLs: listURLs(w.relays), ViewURL: w.views[0].url, Replication: group,
				OpenSignup: true, DisableRateLimits: true, UsesWeakPasswordHash: true, CacheBytes: cacheBytes, ArchivesCommitsAsync: !s.archivesInSync,
			})
		}
	}
	for _, s := range w.relays {
		s.open = func(node *daemon.Node, group replication.Config) (daemon.Service, error) {
			return relay.Open(node, relay.Config{DirectoryURL: w.plcDirectory.url, HostURLs: listURLs(w.hosts), CacheBytes: cacheBytes, Replication: group})
		}
	}
}

// addView adds both tiers in one process, or a query node and a replicated indexer.
func (w *world) addView(index int, relayURLs []string) {
	config := view.Config{DirectoryURL: w.plcDirectory.url, Relays: relayURLs, CacheBytes: 2 * cacheBytes}
	var partition *service
	if w.drawChance(15) {
		partition = w.addService(fmt.Sprint("indexer", index), "indexer", 5000+100*index, 3)
		partition.open = func(node *daemon.Node, group replication.Config) (daemon.Service, error) {
			return indexer.Open(node, indexer.Config{
				DirectoryURL: w.plcDirectory.url, Relays: relayURLs, Slots: ids.AllSlots, Indexes: bsky.Indexes(), CacheBytes: 2 * cacheBytes, Replication: group,
			})
		}
		config = view.Config{IndexerURLs: partition.listMemberURLs(), Secret: partition.getSecret(), CacheBytes: cacheBytes}
	}
	s := w.addService(fmt.Sprint("view", index), "view", 4000+100*index, 1)
	s.open = func(node *daemon.Node, _ replication.Config) (daemon.Service, error) { return view.Open(node, config) }
	s.partition, w.views = partition, append(w.views, s)
}

// getStorage returns the service that has the disks of s.
func (s *service) getStorage() *service { return cmp.Or(s.partition, s) }

// getSecret differs between services, because partitions with one secret and one archive share their policies.
func (s *service) getSecret() string { return "the secret of the group " + s.name }

func (s *service) listMemberURLs() (urls []string) {
	for _, m := range s.members {
		urls = append(urls, formatURL(m.port))
	}
	return urls
}

// findRoute implements simnet.Config.Route.
func (w *world) findRoute(source *simnet.Machine, port int) *simnet.Machine {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, s := range w.services {
		members := s.members
		for _, former := range s.formerGroups {
			if source == former.clientMachine || slices.Contains(former.members, w.machines[source]) {
				members = former.members
			}
		}
		var running []*machine
		for _, m := range members {
			if m.port == port {
				return m.link
			}
			if m.process != nil {
				running = append(running, m)
			}
		}
		if s.port == port && len(running) > 0 {
			return drawElement(w, running...).link
		}
	}
	return nil
}

func (w *world) startServices() bool {
	if err := os.WriteFile(filepath.Join(w.directory, daemon.AdminTokenFileName), []byte(adminToken), 0o600); err != nil {
		panic(err)
	}
	for _, s := range w.services {
		w.startMachines(s.members)
	}
	return w.waitUntilReady(w.services...)
}

func (w *world) waitUntilReady(services ...*service) bool {
	for _, s := range services {
		for index := range s.members { // A concurrent fault can replace the machine at index.
			isReady := w.waitUntil(s.name+" is ready", func() error {
				return w.send(request{node: s.members[index], method: http.MethodGet, path: "/readyz", isSilent: true}).decode(nil)
			})
			if !isReady {
				return false
			}
		}
	}
	return true
}
