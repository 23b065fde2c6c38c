package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/test/simulation/simnet"
)

const (
	faultCount        = 6
	archiveOutageName = "archive outage"
	// archiveRetryTime is how long after an outage a node may take to notice that the archive is back.
	archiveRetryTime = 5 * time.Second
)

// faultKind is one way in which a service can fail.
type faultKind struct {
	name string
	// isPossible, if set, selects the services to which the fault applies.
	isPossible func(*service) bool
	// isExclusive means that no other such fault of the same service overlaps it.
	isExclusive bool
	// inject returns once the fault has ended.
	inject func(*service)
}

func (w *world) listFaultKinds() []weighted[faultKind] {
	isHonest := func(s *service) bool { return s != w.liar }
	hasArchive := func(s *service) bool { return w.archive != nil && s != w.liar }
	return append([]weighted[faultKind]{
		{10, faultKind{"power loss", isHonest, true, w.injectPowerLoss}},
		{6, faultKind{"crash", isHonest, true, w.injectCrash}},
		{3, faultKind{"rolling restart", isHonest, true, w.injectRollingRestart}},
		{8, faultKind{"isolation", nil, false, w.injectIsolation}},
		{8, faultKind{"partition", nil, false, w.injectPartition}},
		{3, faultKind{"slow disk", nil, false, w.injectSlowDisk}},
		{10, faultKind{archiveOutageName, hasArchive, false, w.injectArchiveOutage}},
		{3, faultKind{"crash without the archive", func(s *service) bool { return hasArchive(s) && s.partition == nil }, true, w.injectCrashWithoutArchive}},
		{2, faultKind{"power loss everywhere", isHonest, true, w.injectGlobalPowerLoss}},
		{40, faultKind{"lies", func(s *service) bool { return s == w.liar }, true, w.injectLies}},
	}, w.listDiskFaultKinds()...)
}

// injectFaults starts faults at random times, so that some overlap.
func (w *world) injectFaults(faults *taskGroup) {
	kinds := skewWeights(w, w.listFaultKinds())
	if w.archive != nil && w.drawChance(4) { // Only then is every failed commit, and every repair, a violation.
		kinds = slices.DeleteFunc(kinds, func(kind weighted[faultKind]) bool { return kind.value.name != archiveOutageName })
	}
	targets := slices.Concat(w.services, w.hosts, w.hosts[:1], w.hosts[:1])
	for startedCount := 0; startedCount < faultCount && len(w.result.Violations) == 0; {
		kind, s := drawWeighted(w, kinds), drawElement(w, targets...)
		if kind.isPossible != nil && !kind.isPossible(s) {
			continue
		}
		w.saveOldDisks()
		if w.sleep(w.drawDuration(5 * time.Second)); kind.isExclusive && s.isBusy {
			continue
		}
		startedCount++
		s.isBusy = s.isBusy || kind.isExclusive
		w.count("fault: " + kind.name + " of " + s.role)
		w.spawn(faults, func() {
			if kind.name != archiveOutageName {
				defer startPeriod(&w.faultPeriods, nil)()
			}
			kind.inject(s)
			w.logf("fault", "end of %s of %s", kind.name, s.name)
			w.lastFaultAt, s.isBusy = time.Now(), s.isBusy && !kind.isExclusive
		})
	}
}

func (w *world) reportFault(format string, args ...any) {
	w.lastFaultAt = time.Now()
	w.result.Faults = append(w.result.Faults, w.logf("FAULT", format, args...))
}

func formatNames(machines []*machine) string {
	var names []string
	for _, m := range machines {
		names = append(names, m.name)
	}
	return strings.Join(names, ",")
}

// drawMembers returns one member, all of them, or any other subset that is not empty.
func (w *world) drawMembers(s *service) []*machine {
	members := slices.Clone(s.members)
	w.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(drawElement(w, 1, 1, 2, 3), len(members))]
}

// drawFaultDuration prefers short durations, but also passes the system's timeouts.
func (w *world) drawFaultDuration() time.Duration {
	return w.drawDuration(drawElement(w, 500*time.Millisecond, 4*time.Second, 4*time.Second, 15*time.Second))
}

// waitForDurableWrite usually returns while one of machines is in the middle of a write to its disk or to the archive.
func (w *world) waitForDurableWrite(machines []*machine) {
	if w.drawChance(30) {
		return
	}
	w.waitForCallback(&machines[0].onDurableWrite, 2*time.Second)
	w.sleep(w.drawDuration(drawElement(w, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)))
}

// callback wakes a fault that waits for its moment. It is nil while none does.
type callback func()

func (c callback) call() {
	if c != nil {
		c()
	}
}

func (w *world) waitForCallback(target *callback, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	*target = callback(cancel)
	w.block(func() { <-ctx.Done() })
	*target = nil
}

// interruptMembers stops some members with stop, and starts them again. Sometimes it does so again while they start.
func (w *world) interruptMembers(s *service, description string, stop func(*machine)) {
	for isRepeated := true; isRepeated; isRepeated = w.drawChance(20) {
		members := w.drawMembers(s)
		defer w.startMemberOutage(members...)()
		w.waitForDurableWrite(members)
		duration := w.drawFaultDuration()
		w.reportFault("%s of %s for %v", description, formatNames(members), duration)
		for _, m := range members {
			stop(m)
		}
		w.sleep(duration)
		w.startMachines(members)
	}
	w.waitUntilReady(s)
}

func (w *world) injectPowerLoss(s *service) { w.interruptMembers(s, "power loss", w.cutPower) }
func (w *world) injectCrash(s *service)     { w.interruptMembers(s, "crash", w.killProcess) }

// injectGlobalPowerLoss spares the services that another fault has stopped.
func (w *world) injectGlobalPowerLoss(first *service) {
	var outages taskGroup
	for _, s := range w.services {
		if s == w.liar || s.isBusy && s != first {
			continue
		}
		s.isBusy = true
		w.spawn(&outages, func() {
			defer startPeriod(&w.outages, s)()
			duration := w.drawDuration(4 * time.Second)
			w.reportFault("power loss of %s for %v", formatNames(s.members), duration)
			for _, m := range s.members {
				w.cutPower(m)
			}
			w.sleep(duration)
			w.startMachines(s.members)
			w.waitUntilReady(s)
			s.isBusy = s == first
		})
	}
	w.join(&outages)
}

// injectCrashWithoutArchive checks that members whose witnesses prove their disks current do not need the archive (A6).
func (w *world) injectCrashWithoutArchive(s *service) {
	defer startPeriod(&w.outages, s)()
	w.reportFault("crash of %s, which the archive refuses until it is ready", s.name)
	for _, m := range s.members {
		w.killProcess(m)
		m.isCutOffFromArchive = true
	}
	w.startMachines(s.members)
	w.waitUntilReady(s)
	for _, m := range s.members {
		m.isCutOffFromArchive = false
	}
	w.sleep(archiveRetryTime)
}

func (w *world) injectRollingRestart(s *service) {
	defer startPeriod(&w.outages, s)()
	w.reportFault("rolling restart of %s", s.name)
	for _, m := range s.members {
		w.stopProcess(m)
		w.startMachines([]*machine{m})
		w.waitUntilReady(s)
	}
}

// separate blocks the traffic from left to right and, unless isOneWay, back.
func (w *world) separate(left, right []*machine, isOneWay bool) (heal func()) {
	sides := make(map[*simnet.Machine]int)
	for side, machines := range [][]*machine{right, left} {
		for _, m := range machines {
			sides[m.link] = 2*side - 1
		}
	}
	var ends []func()
	for _, m := range listMembers(w.services...) {
		for _, other := range listMembers(w.services...) {
			if sides[m.link]*sides[other.link] < 0 {
				ends = append(ends, (&period{service: m.service, peer: other.service}).begin(&w.partitions))
			}
		}
	}
	ends = append(ends, w.network.Partition(func(from, to *simnet.Machine) bool {
		return sides[from]*sides[to] < 0 && (!isOneWay || sides[from] > 0)
	}))
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func listMembers(services ...*service) (machines []*machine) {
	for _, s := range services {
		machines = append(machines, s.members...)
	}
	return machines
}

// injectIsolation cuts members off from every other node. Clients and the archive still reach them.
func (w *world) injectIsolation(s *service) {
	members, duration, isOneWay := w.drawMembers(s), w.drawFaultDuration(), w.drawChance(20)
	if len(members) < len(s.members) {
		defer w.startMemberOutage(members...)()
		defer w.waitUntilReady(s)
	}
	w.reportFault("isolation of %s for %v, oneWay=%t", formatNames(members), duration, isOneWay)
	defer w.separate(members, listMembers(w.services...), isOneWay)()
	w.sleep(duration)
}

// injectPartition separates a service from another, from the relays, or two of its own members from each other.
func (w *world) injectPartition(s *service) {
	other, duration := drawElement(w, w.services...), w.drawFaultDuration()
	left, right := s.members, listMembers(other)
	if other == s && len(s.members) > 1 {
		index := w.random.IntN(len(s.members))
		left, right = s.members[index:index+1], []*machine{s.members[(index+1)%len(s.members)]}
		defer startPeriod(&w.outages, s)()
		defer w.waitUntilReady(s)
	} else if s.role != "relay" && (other == s || w.drawChance(30)) {
		right = listMembers(w.relays...)
	} else if other == s {
		right = listMembers(w.hosts...)
	}
	w.reportFault("partition between %s and %s for %v", formatNames(left), formatNames(right), duration)
	defer w.separate(left, right, false)()
	w.sleep(duration)
}

func (w *world) injectSlowDisk(s *service) {
	m, syncTime, duration := drawElement(w, s.members...), drawElement(w, 200*time.Millisecond, 3*time.Second), w.drawFaultDuration()
	defer w.startMemberOutage(m)()
	w.reportFault("syncs of %s take up to %v for %v", m.name, syncTime, duration)
	m.maxSyncTime = syncTime
	w.sleep(duration)
	m.maxSyncTime = defaultSyncTime
	w.sleep(syncTime)
	w.waitUntilReady(s)
}

func (w *world) injectArchiveOutage(s *service) {
	if w.drawChance(25) {
		w.disruptArchive(w.services, listMembers(w.services...), w.drawFaultDuration())
	} else {
		w.disruptArchive([]*service{s}, w.drawMembers(s), w.drawFaultDuration())
	}
}

// disruptArchive affects some members of services.
func (w *world) disruptArchive(services []*service, members []*machine, duration time.Duration) {
	condition := drawElement(w, archiveRefusing, archiveSilent, archiveSlow, archiveLossy, archiveLossy)
	// A request that started during the outage can last beyond it.
	recoveryTime := archiveRetryTime + map[archiveCondition]time.Duration{archiveSilent: silenceTimeout, archiveSlow: maxSlowLatency}[condition]
	for _, affected := range services {
		w.outages = append(w.outages, &period{service: affected, isOfArchive: true, start: history.Now(), end: history.TimeOf(time.Now().Add(duration + recoveryTime))})
	}
	w.reportFault("the archive is %s for %s for %v", condition, formatNames(members), duration)
	for _, m := range members {
		m.archiveCondition, m.archiveConditionAt = condition, history.Now()
	}
	w.sleep(duration)
	for _, m := range members {
		m.archiveCondition, m.archiveConditionAt = archiveHealthy, history.Now()
	}
}

// issuedKinds maps the lies that invent data to the kind of their history.Issued.
var issuedKinds = map[string]string{"forge": "forgedCommit", "alter": "alteredCommit", "account": "account", "sync": "sync"}

func (w *world) injectLies(s *service) {
	if w.drawChance(20) {
		w.reportFault("%s replays its stream in random order", s.name)
		w.send(w.newProcedure(s, lyingrelay.MethodReplay, lyingrelay.ReplayRequest{Age: time.Minute}).withToken(adminToken))
		return
	}
	input := lyingrelay.LiesRequest{Fraction: 0.6, Duration: w.drawDuration(requestTimeout / 2)}
	for range 2 {
		input.Names = append(input.Names, drawElement(w, "forge", "alter", "merge", "corrupt", "drop", "reorder", "account", "sync"))
	}
	w.reportFault("%s tells the lies %v for %v", s.name, input.Names, input.Duration)
	var lies []lyingrelay.Lie
	// Without this list, the checker still finds invented data, as data that the account never signed.
	_ = w.send(w.newProcedure(s, lyingrelay.MethodTellLies, input).withToken(adminToken)).decode(&lies)
	for _, lie := range lies {
		w.count(fmt.Sprint("lies: ", lie.Name))
		issued := &history.Issued{Time: history.TimeOf(lie.Time), Node: s.name, DID: string(lie.DID), Kind: issuedKinds[lie.Name], Commit: lie.Forged}
		if record, err := dagcbor.AppendJSON(nil, lie.Record); err == nil {
			issued.Operations = []history.Operation{{Action: "update", Path: lie.Path, Record: record}}
		}
		if issued.Kind != "" {
			w.record(history.Event{Issued: issued})
		}
	}
}
