package fault

import (
	"context"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/resources"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// damage knows which repositories were fetched, if proxies in front of the hosts observe that.
type damage struct {
	mutex   sync.Mutex // Protects all fields.
	fetches map[ids.DID]int
	session *session.Session // Nil until fetches are observed.
	// isExact is false if a fault can cost any repository its commits, as an outage does. A fetch of a repository
	// that no fault damaged then proves nothing, and fetches are left out of the history.
	isExact bool
}

func newDamage(faults []workload.Fault) *damage {
	hasUnknownVictims := func(fault workload.Fault) bool {
		return !slices.Contains([]string{workload.FaultReplay, workload.FaultWithhold, workload.FaultMigrate}, fault.Kind)
	}
	return &damage{isExact: !slices.ContainsFunc(faults, hasUnknownVictims), fetches: map[ids.DID]int{}}
}

// locked calls access with the mutex held.
func (d *damage) locked(access func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	access()
}

// observe starts to count fetches. Those before it belong to loading the population.
func (d *damage) observe(shared *session.Session) { d.locked(func() { d.session = shared }) }

func (d *damage) recordFetch(method string, dids []ids.DID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.session == nil {
		return
	}
	fetch := &history.Fetch{Time: history.Now(), Method: method}
	for _, did := range dids {
		d.fetches[did]++
		fetch.DIDs = append(fetch.DIDs, string(did))
	}
	if d.isExact {
		d.session.History.Record(history.Event{Fetch: fetch})
	}
}

// RecordDamage records this share's damaged repositories, and compares them with the fetched ones if those were
// observed. It is called once the views have converged.
func (i *Injector) RecordDamage() {
	event := &history.Damage{Window: history.Window{Start: history.TimeOf(i.start), End: history.Now()}}
	for id := range i.Population.Owned() {
		if i.Population.Account(id).Damaged() {
			event.DIDs = append(event.DIDs, i.Population.DID(id))
		}
	}
	i.History.Record(history.Event{Damage: event})
	i.Recorder.Add("repositories_damaged", float64(len(event.DIDs)))
	if !slices.ContainsFunc(i.nodes, func(node *node) bool { return node.host != nil }) {
		return
	}
	i.damage.locked(func() {
		undamagedCount := 0
		for did := range i.damage.fetches {
			if id, isKnown := i.Population.FindDID(string(did)); !isKnown || !i.Population.Account(id).Damaged() {
				undamagedCount++
			}
		}
		i.Recorder.Add("repositories_fetched", float64(len(i.damage.fetches)))
		i.Recorder.Add("repositories_fetched_undamaged", float64(undamagedCount))
	})
}

// sumViewCounters returns, for each view, the sum of some counters over its nodes since monitor was first scraped.
func sumViewCounters(ctx context.Context, monitor *resources.Monitor, names ...string) map[string]float64 {
	sums := map[string]float64{}
	for _, node := range monitor.Scrape(ctx) {
		for _, name := range names {
			sums[node.Service] += node.Counters[name]
		}
	}
	return sums
}

// startViewMonitor returns a monitor that counts what the nodes of all views do from now on.
func (i *Injector) startViewMonitor(ctx context.Context) *resources.Monitor {
	manifest := cluster.Manifest{Nodes: i.Network.Nodes}
	monitor := resources.NewMonitor(append(manifest.SelectRole(cluster.RoleView), manifest.SelectRole(cluster.RoleIndexer)...))
	monitor.Scrape(ctx)
	return monitor
}
