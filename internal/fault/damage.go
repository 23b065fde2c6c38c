package fault

import (
	"maps"
	"slices"
	"sync"

	"mumble.social/mumble/internal/firehose"
	"mumble.social/mumble/internal/history"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/session"
	"mumble.social/mumble/internal/loadgen/workload"
)

// operationKey identifies an operation within its repository.
type operationKey struct {
	path     string
	isDelete bool
}

// damage knows what every relay withholds, which repositories faults have damaged, and which ones were fetched.
type damage struct {
	mutex sync.Mutex // Protects all fields.
	// withheld maps each operation whose commit no relay publishes to whether a relay has dropped it yet.
	withheld       map[ids.DID]map[operationKey]bool
	hiddenIdentity map[ids.DID]int // The number of dropped #identity events of each migrating account.
	damaged        map[ids.DID]history.Time
	fetches        map[ids.DID]int
	session        *session.Session // Nil until fetches are observed.
	// isExact is false if a fault can cost any repository its commits, as an outage does. A fetch of a repository
	// outside damaged then proves nothing, and fetches are left out of the history.
	isExact bool
}

func newDamage(faults []workload.Fault) *damage {
	hasUnknownVictims := func(fault workload.Fault) bool {
		return !slices.Contains([]string{workload.FaultReplay, workload.FaultWithhold, workload.FaultMigrate}, fault.Kind)
	}
	return &damage{
		isExact:  !slices.ContainsFunc(faults, hasUnknownVictims),
		withheld: map[ids.DID]map[operationKey]bool{}, hiddenIdentity: map[ids.DID]int{},
		damaged: map[ids.DID]history.Time{}, fetches: map[ids.DID]int{},
	}
}

// locked calls access with the mutex held.
func (d *damage) locked(access func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	access()
}

// observe starts to count fetches. Those before it belong to loading the population.
func (d *damage) observe(shared *session.Session) { d.locked(func() { d.session = shared }) }

func (d *damage) markDamaged(did ids.DID) {
	d.locked(func() {
		if d.damaged[did] == 0 {
			d.damaged[did] = history.Now()
		}
	})
}

// withholdOperation makes every relay drop the commit that will contain operation.
func (d *damage) withholdOperation(did ids.DID, operation population.Operation) {
	d.markDamaged(did)
	d.locked(func() {
		if d.withheld[did] == nil {
			d.withheld[did] = map[operationKey]bool{}
		}
		d.withheld[did][operationKey{operation.Key.String(), operation.Delete}] = false
	})
}

// countDropped returns how many of the repositories have lost a commit.
func (d *damage) countDropped(dids []ids.DID) (count int) {
	d.locked(func() {
		for _, did := range dids {
			if slices.Contains(slices.Collect(maps.Values(d.withheld[did])), true) {
				count++
			}
		}
	})
	return count
}

func (d *damage) withholdEvent(summary firehose.Summary, frame []byte) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isHidden := d.hiddenIdentity[summary.DID]; isHidden && summary.Type == firehose.TypeIdentity {
		d.hiddenIdentity[summary.DID]++
		return true
	}
	operations := d.withheld[summary.DID]
	if operations == nil {
		return false
	}
	event, _ := firehose.Decode(frame) // The real relay has verified it.
	commit, isCommit := event.(*firehose.Commit)
	if !isCommit || len(commit.Ops) == 0 {
		return false
	}
	key := operationKey{commit.Ops[0].Path, commit.Ops[0].Action == firehose.ActionDelete}
	_, isWithheld := operations[key]
	if isWithheld {
		operations[key] = true
	}
	return isWithheld
}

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

// RecordDamage compares the fetched repositories with the damaged ones. It is called once the views have converged.
func (i *Injector) RecordDamage() {
	if !slices.ContainsFunc(i.nodes, func(node *node) bool { return node.host != nil }) {
		return
	}
	i.damage.locked(func() {
		event := &history.Damage{Window: history.Window{Start: history.Now(), End: history.Now()}}
		for did, since := range i.damage.damaged {
			event.Start, event.DIDs = min(event.Start, since), append(event.DIDs, string(did))
		}
		i.History.Record(history.Event{Damage: event})
		undamagedCount := 0
		for did := range i.damage.fetches {
			if i.damage.damaged[did] == 0 {
				undamagedCount++
			}
		}
		i.Recorder.Add("repositories_damaged", float64(len(i.damage.damaged)))
		i.Recorder.Add("repositories_fetched", float64(len(i.damage.fetches)))
		i.Recorder.Add("repositories_fetched_undamaged", float64(undamagedCount))
	})
}
