package repostate_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/repostate/statetest"
)

var (
	simulationSeed  = flag.Uint64("simulation-seed", 0, "replay only this seed, and print its trace")
	simulationCount = flag.Uint64("simulation-count", 5000, "number of fault schedules")
)

// scheduledEvent is something that happens at a simulated time.
type scheduledEvent struct {
	at  time.Time
	run func()
}

// simulation plays the Engine's part for one machine, in a world whose faults follow from a seed.
type simulation struct {
	*world
	role    repostate.Role
	machine *repostate.Machine
	stored  statetest.Repo
	// IsMarked is the repair marker in the resume state, and listedVersion the audit cursor.
	isMarked      bool
	listedVersion string
	// restoreBackup, if set, returns those three fields to an earlier state.
	restoreBackup func()

	events      []scheduledEvent // Sorted by time, then by insertion.
	faultsEndAt time.Time
	faultRate   float64 // 0 leaves only duplicates and brief reordering.
	trace       []string
	violation   error
	fetchCount  int
	faultCounts map[string]int
}

func (s *simulation) schedule(maxDelay time.Duration, run func()) {
	s.scheduleAt(s.now.Add(time.Duration(s.random.Int64N(int64(maxDelay)))), run)
}

func (s *simulation) scheduleAt(at time.Time, run func()) {
	index, _ := slices.BinarySearchFunc(s.events, at, func(event scheduledEvent, at time.Time) int {
		if event.at.After(at) {
			return 1
		}
		return -1
	})
	s.events = slices.Insert(s.events, index, scheduledEvent{at, run})
}

func (s *simulation) logf(format string, args ...any) {
	if *simulationSeed != 0 {
		s.trace = append(s.trace, s.now.Format("04:05.000 ")+fmt.Sprintf(format, args...))
	}
}

func (s *simulation) failf(format string, args ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf(format, args...)
	}
}

// injects decides whether the named fault happens now.
func (s *simulation) injects(fault string, weight float64) bool {
	if !s.now.Before(s.faultsEndAt) || s.random.Float64() >= weight*s.faultRate {
		return false
	}
	s.faultCounts[fault]++
	s.logf("fault: %s", fault)
	return true
}

// deliver gives an input to the machine after its barrier, and checks the effects.
func (s *simulation) deliver(observe func(m *repostate.Machine)) {
	m := s.machine
	m.ObserveIdentity(s.identity, s.now)
	observe(m)
	for _, step := range m.Transitions {
		s.logf("  transition: cause=%d rev=%s state=%s status=%d", step.Cause, step.Head.Rev, step.Head.State, step.Head.Status)
		s.checkTransition(step)
	}
	m.Transitions, m.Findings = nil, nil
	s.isMarked = m.IsRepairRequired() || s.isMarked && m.HasUnfinishedRepair()
	if m.HasUnfinishedRepair() && !s.isMarked {
		s.failf("state=%s is stored without a repair marker", m.Head.State)
	}
}

// checkTransition compares a transition with the promises, using only the world's truth.
func (s *simulation) checkTransition(step repostate.Transition) {
	if err := s.stored.Apply(step.Change, s.role.StoresRecords()); err != nil {
		s.failf("%w", err)
	}
	previous, head, current := step.Previous, step.Head, s.getCurrentHost()
	if head.Epoch != s.identity.Epoch {
		if step.Cause == repostate.CauseMetadata && head.Status == previous.Status && head.State == repostate.Repairing && previous.State == repostate.Synchronized {
			return // Starting a repair is no input, so it passes no barrier.
		}
		s.failf("a transition names an epoch that has ended")
	}
	if head.Status != previous.Status && !current.reportedStatuses[head.Status] {
		s.failf("status=%d never came from the current host", head.Status)
	}
	commit := s.commits[head.Commit]
	isShown := commit != nil && head.State != repostate.AwaitingHost
	switch {
	case !isShown:
	case commit.isSuperseded:
		s.failf("%s was issued after its epoch ended", commit.Block)
	case commit.keyIndex != s.keyIndex:
		s.failf("%s is shown though its key is not current", commit.Block)
	case !current.history[commit.CID]:
		s.failf("%s is shown though the current host never had it", commit.Block)
	case !head.Active() && commit.issuer == current && !slices.Contains(current.statuses[commit.statusIndex:], head.Status):
		s.failf("%s is shown with status=%d, which ended before it", commit.Block, head.Status)
	case s.role.StoresRecords() && !maps.Equal(s.stored.Records, commit.records):
		s.failf("the records differ from those of %s", commit.Block)
	case step.Cause == repostate.CauseCommit && commit.Prev.Defined() && previous.Commit.Defined() && commit.Prev != previous.Commit:
		s.failf("%s was applied after a gap", commit.Block)
	}
}

// publish sends a commit over two unreliable streams.
func (s *simulation) publish(commit *worldCommit, issuer *worldHost) {
	s.logf("issued: %s rev=%s superseded=%t", commit.Block, commit.Rev, commit.isSuperseded)
	if s.injects("commit withheld", 1) {
		return
	}
	for range 2 {
		delay, base := repostate.ReorderTimeout/2, commit.parent
		if s.injects("commit delayed", 1) {
			delay = 10 * time.Second
		}
		if s.injects("operations altered", 0.5) {
			base = s.log[s.random.IntN(len(s.log))]
		}
		isUnproven := s.injects("proof missing", 0.3)
		s.schedule(delay, func() { s.receiveCommit(commit, base, issuer, isUnproven) })
	}
}

func (s *simulation) receiveCommit(commit, base *worldCommit, issuer *worldHost, isUnproven bool) {
	m := s.machine
	if repostate.IsDuplicate(&m.Head, commit.Rev, commit.CID) { // Before the barrier, as in the Engine.
		return
	}
	s.logf("received: %s unproven=%t altered=%t", commit.Block, isUnproven, base != commit.parent)
	s.deliver(func(m *repostate.Machine) {
		proven := prove(commit, base)
		proven.IsFromHost = !s.role.StoresRecords()
		switch {
		case commit.keyIndex != s.keyIndex || proven.IsFromHost && issuer != s.getCurrentHost():
		case isUnproven:
			m.ObserveSync(&repostate.ProvenCommit{SignedCommit: proven.SignedCommit, IsFromHost: proven.IsFromHost}, true, s.now)
		default:
			m.ObserveCommit(proven, !s.injects("reorder buffer full", 0.3), s.now)
		}
	})
}

// RunHost lists the current host's head if it changed, and compares it after a grace period.
func (s *simulation) runAudit() {
	h, m := s.getCurrentHost(), s.machine
	head, status := h.head, h.status
	version := fmt.Sprint(len(s.hosts), string(head.Block), status, len(h.statuses))
	s.scheduleAt(s.now.Add(2*time.Second), func() {
		if version != s.listedVersion && m == s.machine && h == s.getCurrentHost() {
			s.listedVersion = version
			s.logf("listed: %s status=%d", head.Block, status)
			s.deliver(func(m *repostate.Machine) { m.ObserveListing(status, head.Rev, head.CID, s.now) })
		}
		s.runAudit()
	})
}

// startRepairStep executes the machine's step, if one is due. The host answers at one random time,
// and the answer arrives at a later one.
func (s *simulation) startRepairStep() {
	m := s.machine
	if step, dueAt := m.GetNextStep(); step == repostate.StepNone || dueAt.After(s.now) {
		return
	}
	if s.injects("repair suspended", 0.2) {
		s.deliver(func(m *repostate.Machine) {
			if m.SuspendRepair() {
				m.RequestCheck(s.now.Add(time.Second), true)
			}
		})
		return
	}
	if s.injects("fetch postponed", 0.5) && m.PreferCheck() {
		return
	}
	h := s.hosts[m.Identity.Seq-1]
	token := m.StartStep(s.now)
	s.logf("step: %s", token.Step)
	if token.Step != repostate.StepHead && token.Head.Exists() {
		s.fetchCount++
	}
	s.deliver(func(*repostate.Machine) {})
	s.schedule(time.Second, func() {
		if m != s.machine {
			return
		}
		observe := s.answerStep(token, h)
		delay := []time.Duration{10 * time.Millisecond, time.Second}[s.random.IntN(2)]
		if s.injects("answer delayed", 1) {
			delay = 10 * time.Second
		}
		s.schedule(delay, func() {
			if m == s.machine {
				s.logf("answer: %s", token.Step)
				s.deliver(observe)
			}
		})
	})
}

func (s *simulation) answerStep(token repostate.StepToken, h *worldHost) func(*repostate.Machine) {
	fail := func(m *repostate.Machine) { m.FailStep(token, s.now) }
	head, status := h.head, h.status
	isBadlySigned := status == repostate.StatusActive && head.keyIndex != h.keyIndex
	switch {
	case token.Step == repostate.StepPurge:
		return s.answerSnapshot(token, nil, statetest.RecordSet{})
	case s.injects("request failed", 1) || isBadlySigned:
		return fail
	case token.Step == repostate.StepHead:
		answer := repostate.HostHead{Status: status}
		if !h.isStandard {
			answer.Rev = head.Rev
		}
		if status == repostate.StatusActive {
			answer.Commit = &head.SignedCommit
		}
		return func(m *repostate.Machine) { m.ObserveHostHead(token, answer, s.now) }
	case token.Step == repostate.StepCommits:
		var commits []*repostate.ProvenCommit
		for _, commit := range h.listCommits(token.Head.Rev) {
			if commit.keyIndex != h.keyIndex {
				break
			}
			commits = append(commits, prove(commit, commit.parent))
		}
		return func(m *repostate.Machine) { m.ObserveFetchedCommits(token, commits, s.now) }
	case status != repostate.StatusActive:
		return fail
	case head.parent != nil && head.parent.keyIndex == h.keyIndex && s.injects("stale export", 1):
		head = head.parent
	}
	return s.answerSnapshot(token, &head.SignedCommit, maps.Clone(head.records))
}

func (s *simulation) answerSnapshot(token repostate.StepToken, commit *repostate.SignedCommit, records statetest.RecordSet) func(*repostate.Machine) {
	if !s.machine.LockRecords(token) {
		return func(*repostate.Machine) {}
	}
	baseRoot, isTruncated := s.stored.Head.Data, s.injects("export truncated", 1)
	return func(m *repostate.Machine) {
		if s.stored.Head.Data != baseRoot {
			s.failf("the records changed while a snapshot was being prepared")
		}
		if isTruncated || !m.ObserveSnapshot(token, commit, records, s.now) {
			m.UnlockRecords(token, s.now)
		}
	}
}

// changeWorld performs one random action of the account, its hosts, a relay or the machine's process.
func (s *simulation) changeWorld() {
	h := s.getCurrentHost()
	switch {
	case s.injects("migration", 0.3):
		s.migrate()
		s.schedule(3*time.Second, func() { s.deliver(func(*repostate.Machine) {}) })
	case len(s.hosts) > 1 && s.injects("migration nullified", 0.5):
		s.nullifyMigration()
		s.schedule(3*time.Second, func() { s.deliver(func(*repostate.Machine) {}) })
	case h.status == repostate.StatusActive && s.injects("migration aborted", 0.5): // Before the directory changes.
		s.changeStatus(repostate.StatusDeactivated)
		s.schedule(2*time.Second, func() {
			if h == s.getCurrentHost() {
				s.changeStatus(repostate.StatusActive)
				s.publish(s.write(h, 1), h)
			}
		})
	case len(s.hosts) > 1 && s.injects("stale host writes", 2):
		stale := s.hosts[s.random.IntN(len(s.hosts)-1)]
		s.publish(s.write(stale, 1), stale)
	case s.injects("host rolled back", 0.2):
		h.head = s.pickAncestor(h.head)
		s.publish(s.write(h, 1), h)
	case s.injects("log trimmed", 0.5):
		h.retainedFrom = h.head.Rev
	case s.injects("status changed", 0.4):
		s.changeStatus([]repostate.AccountStatus{repostate.StatusTakendown, repostate.StatusDeactivated, repostate.StatusDeleted}[s.random.IntN(3)])
	case s.injects("invented hint", 0.5):
		s.deliver(func(m *repostate.Machine) {
			m.ObserveStatusHint(repostate.StatusTakendown, s.now)
			m.ObserveRevHint(ids.NewTID(s.now.AddDate(1, 0, 0), 0), s.now)
		})
	case s.injects("replay", 0.5):
		for _, commit := range s.log {
			s.schedule(time.Second, func() { s.receiveCommit(commit, commit.parent, nil, false) })
		}
	case s.injects("crash", 0.3):
		s.restartMachine()
	case s.injects("sink backed up", 0.5):
		head, records, isMarked, listedVersion := s.stored.Head, maps.Clone(s.stored.Records), s.isMarked, s.listedVersion
		s.restoreBackup = func() {
			s.stored, s.isMarked, s.listedVersion = statetest.Repo{Head: head, Records: maps.Clone(records)}, isMarked, listedVersion
		}
	case s.restoreBackup != nil && s.injects("sink restored", 0.5):
		s.restoreBackup()
		s.restartMachine()
	case s.stored.Head.Exists() && s.random.IntN(8) == 0: // A reader waits for a revision, which is no fault.
		s.deliver(func(m *repostate.Machine) { m.ObserveRevHint(m.Head.Rev+1, s.now) })
	case h.status != repostate.StatusActive:
		if s.random.IntN(2) == 0 {
			s.changeStatus(repostate.StatusActive)
		}
	default:
		s.publish(s.write(h, 1+s.random.IntN(2)), h)
	}
}

func (s *simulation) restartMachine() {
	s.machine = new(repostate.NewMachine(simulatedDID, s.role))
	s.machine.Head = s.stored.Head
	if s.isMarked {
		s.deliver(func(m *repostate.Machine) { m.RequestCheck(s.now, true) })
	}
}

func (s *simulation) changeStatus(status repostate.AccountStatus) {
	h := s.getCurrentHost()
	s.logf("status: %d", status)
	s.setStatus(status)
	if status == repostate.StatusActive && h.head.keyIndex != h.keyIndex {
		s.publish(s.write(h, 0), h)
	}
	if !s.injects("hint withheld", 1) {
		s.schedule(time.Second, func() { s.deliver(func(m *repostate.Machine) { m.ObserveStatusHint(status, s.now) }) })
	}
}

// runUntil advances the clock through the events and the machine's own deadlines.
func (s *simulation) runUntil(end time.Time) {
	for s.violation == nil && s.now.Before(end) {
		s.startRepairStep()
		next := s.events[0]
		if step, dueAt := s.machine.GetNextStep(); step != repostate.StepNone && dueAt.Before(next.at) {
			if dueAt.After(s.now) {
				s.now = dueAt
			}
			continue
		}
		s.now, s.events = next.at, s.events[1:]
		next.run()
	}
}

// checkConverged runs once the faults have long ended.
func (s *simulation) checkConverged() {
	h, m, head := s.getCurrentHost(), s.machine, s.stored.Head
	isBehindRollback := h.head.Rev < head.Rev // Revisions never decrease within an epoch.
	switch {
	case m.IsRepairActive() || len(m.ListBuffered()) > 0 || m.GetBufferedBytes() != 0 || s.isMarked:
		s.failf("work remains: isRepairActive=%t, %d buffered commits, isMarked=%t", m.IsRepairActive(), len(m.ListBuffered()), s.isMarked)
	case h.status == repostate.StatusDeleted && head.Commit.Defined():
		s.failf("a deleted account still has content")
	case h.status == repostate.StatusDeleted && !head.Exists():
	case head.Status != h.status && (head.Commit.Defined() || !isBehindRollback):
		s.failf("status=%d, expected %d", head.Status, h.status)
	case h.status == repostate.StatusActive && !isBehindRollback && (head.Commit != h.head.CID || head.State != repostate.Synchronized):
		s.failf("head has rev=%s and state=%s, expected %s at rev=%s", head.Rev, head.State, h.head.Block, h.head.Rev)
	case h.status == repostate.StatusActive && isBehindRollback && !h.history[head.Commit] && head.Commit.Defined():
		s.failf("rev=%s from a previous host blocks the current host's rev=%s", head.Rev, h.head.Rev)
	case s.faultRate == 0 && s.fetchCount > 0:
		s.failf("an undamaged repository was fetched %d times", s.fetchCount)
	}
}

func runSimulation(seed uint64, faultCounts map[string]int) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{world: newWorld(random), faultCounts: faultCounts, faultRate: []float64{0, 0.03, 0.1, 0.3}[random.IntN(4)]}
	if s.role = repostate.RoleRelay; random.IntN(3) > 0 {
		s.role = repostate.RoleView
	}
	s.machine = new(repostate.NewMachine(simulatedDID, s.role))
	s.logf("storesRecords=%t faultRate=%v", s.role.StoresRecords(), s.faultRate)
	const duration = 20 * time.Second
	s.faultsEndAt = s.now.Add(duration)
	s.publish(s.write(s.getCurrentHost(), random.IntN(2)), s.getCurrentHost())
	for range 10 + random.IntN(60) {
		s.schedule(duration, s.changeWorld)
	}
	s.runAudit()
	s.runUntil(s.faultsEndAt.Add(2 * time.Minute))
	s.checkConverged()
	return s
}

func TestSimulatedFaultSchedules(t *testing.T) {
	t.Parallel()
	faultCounts := make(map[string]int)
	if *simulationSeed != 0 {
		s := runSimulation(*simulationSeed, faultCounts)
		if t.Log("\n" + strings.Join(s.trace, "\n")); s.violation != nil {
			t.Fatal(s.violation)
		}
		return
	}
	failureCount := 0
	for seed := uint64(1); seed <= *simulationCount && failureCount < 10; seed++ {
		if err := runSimulation(seed, faultCounts).violation; err != nil {
			t.Errorf("%v; replay with: go test ./internal/sync/repostate -run %s -simulation-seed %d", err, t.Name(), seed)
			failureCount++
		}
	}
	const expectedKinds = 24
	if !t.Failed() && len(faultCounts) != expectedKinds {
		t.Errorf("injected %d kinds of fault, expected %d: %v", len(faultCounts), expectedKinds, faultCounts)
	}
}
