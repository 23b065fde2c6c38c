package handover_test

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
)

// The model has a directory, two hosts and a client. Their decisions come from packages plc and handover.
// A request stays in the network for ever, so it can arrive at any later time, any number of times. The client can
// be killed before or after each request, and then resumes or aborts.

const (
	oldHost, newHost  = 0, 1
	ownerKey, hostKey = "owner", "host"
	modelDID          = "" // The DID of an operation that has not been parsed.
)

var modelTime = time.Unix(1_800_000_000, 0)

// scenario bounds the exploration, and can put a defect into the protocol.
type scenario struct {
	signer                                  string
	maxWrites, maxMigrations, maxOperations int

	unfencesAfterOwnRevocation, abortSkipsCancellation, activationIsUnconditional, retirementIsUnconditional bool
}

type requestKind string

const (
	requestSubmit   requestKind = "submit"
	requestImport   requestKind = "import"
	requestFence    requestKind = "fence"
	requestActivate requestKind = "activate"
	requestRetire   requestKind = "retire"
)

// repository has one bit for each write. A later write has a higher bit, so the value also serves as the revision.
type repository uint8

// indexSet is a set of indexes into a table.
type indexSet uint64

// table numbers values, so that a state is small and comparable.
type table[Value comparable] []Value

func (t *table[Value]) intern(value Value) uint8 {
	if index := slices.Index(*t, value); index >= 0 {
		return uint8(index)
	}
	if *t = append(*t, value); len(*t) > 64 {
		panic("a table has more values than an indexSet has bits")
	}
	return uint8(len(*t) - 1)
}

func (t table[Value]) listValues(set indexSet) (values []Value) {
	for ; set != 0; set &= set - 1 {
		values = append(values, t[bits.TrailingZeros64(uint64(set))])
	}
	return values
}

type request struct {
	kind         requestKind
	host         uint8 // The recipient, or the host that a submitted operation names.
	move         uint8
	repository   repository
	precondition uint8
}

type directoryState struct {
	history    plc.History
	namedHost  uint8
	successors map[request]*directoryState // The value is nil if the operation is rejected.
}

type hostState struct {
	fenced, deactivated bool
	repository          repository
	moves               indexSet
}

type clientState struct {
	step, move uint8
	isFenced   bool
	imported   repository
	// A run is in progress if observed is not nil. It was planned with plannedMove and wasFenced.
	observed                 *directoryState
	plannedMove, actionIndex uint8
	wasFenced, isAborting    bool
}

type modelState struct {
	directory                  *directoryState
	hosts                      [2]hostState
	client                     clientState
	network                    indexSet
	acknowledged               [2]repository // By host.
	writeCount, migrationCount uint8
	isAborted, isNullified     bool // Since the client last chose a move.
}

type hostInput struct {
	state     hostState
	directory *directoryState
	request   request
}

type hostOutput struct {
	state               hostState
	revokes, isAccepted bool
}

type model struct {
	scenario
	steps         table[handover.Step]
	moves         table[handover.Move]
	preconditions table[handover.Precondition]
	requests      table[request]
	hostOutputs   map[hostInput]hostOutput
}

func (d *directoryState) observe(host uint8) handover.Observation {
	return handover.Observation{History: d.history, Time: modelTime, IsNamed: d.namedHost == host}
}

func (m *model) submitOperation(d *directoryState, r request) *directoryState {
	next, isKnown := d.successors[r]
	if operationCount := len(d.history.Operations); !isKnown && operationCount < m.maxOperations {
		move := m.moves[r.move]
		history, err := d.history.Append(plc.AcceptedOperation{
			Operation: &plc.Operation{CID: cid.SumCBOR(fmt.Append(nil, r)), Prev: move.Prev, Data: plc.Data{RotationKeys: []string{ownerKey, hostKey}}},
			Signer:    move.Signer, CreatedAt: modelTime.Add(time.Duration(operationCount) * time.Second),
		})
		if err == nil {
			next = &directoryState{history: history, namedHost: r.host, successors: make(map[request]*directoryState)}
		}
		d.successors[r] = next
	}
	return next
}

func (m *model) serveRequest(input hostInput) hostOutput {
	h, r, o := input.state, input.request, input.directory.observe(input.request.host)
	hosting := handover.Hosting{State: handover.NewState(handover.Flags{Fenced: h.fenced, Deactivated: h.deactivated}), Moves: m.moves.listValues(h.moves), Rev: ids.TID(h.repository)}
	var err error
	revokes := false
	switch r.kind {
	case requestImport:
		if h.deactivated {
			h.repository = r.repository
		}
		return hostOutput{state: h, isAccepted: h.deactivated}
	case requestFence:
		hosting, err = hosting.Fence(o, m.moves[r.move])
	case requestRetire:
		o.IsNamed = o.IsNamed && !m.retirementIsUnconditional
		hosting, err = hosting.Retire(o)
	case requestActivate:
		if revokes = hosting.ShouldRevoke(o); m.unfencesAfterOwnRevocation && !revokes {
			hosting.Moves = nil
		}
		hosting, err = hosting.Activate(o, signing.PrivateKey{}, m.preconditions[r.precondition])
	default:
		hosting, err = hosting.Observe(o)
	}
	h.fenced, h.deactivated, h.moves = hosting.IsFenced(), hosting.IsDeactivated(), 0
	for _, move := range hosting.Moves {
		h.moves |= 1 << m.moves.intern(move)
	}
	return hostOutput{h, revokes, err == nil}
}

func (m *model) deliverRequest(s modelState, r request) (_ modelState, isAccepted bool) {
	if r.kind == requestSubmit {
		next := m.submitOperation(s.directory, r)
		if next != nil {
			s.directory = next
		}
		return s, next != nil
	}
	input := hostInput{s.hosts[r.host], s.directory, r}
	output, isKnown := m.hostOutputs[input]
	if !isKnown {
		output = m.serveRequest(input)
		m.hostOutputs[input] = output
	}
	if s.hosts[r.host] = output.state; output.revokes {
		s.network |= 1 << m.requests.intern(request{kind: requestSubmit, host: r.host, move: m.followHead(s.directory, hostKey)})
	}
	return s, output.isAccepted
}

func (m *model) followHead(d *directoryState, signer string) uint8 {
	return m.moves.intern(handover.Move{Prev: d.history.Head().CID, Signer: signer})
}

type visitor func(next modelState, event string)

// advanceClient visits the outcomes of the next action of the run in progress.
func (m *model) advanceClient(s modelState, visit visitor) {
	c := &s.client
	planner, o := handover.Client{Step: m.steps[c.step], Move: m.moves[c.plannedMove], IsFenced: c.wasFenced}, c.observed.observe(newHost)
	actions, nextStep := planner.Plan(o)
	if c.isAborting {
		var err error
		if actions, err = planner.PlanAbort(o, ownerKey); err != nil {
			return
		}
		if nextStep = handover.StepDone; m.abortSkipsCancellation && len(actions) > 1 {
			actions = actions[1:]
		}
	}
	event := "client: end of step"
	if len(actions) > 0 {
		action := actions[c.actionIndex]
		event = string(action)
		if r := m.prepareRequest(&s, action); r.kind != "" {
			s.network |= 1 << m.requests.intern(r)
			visit(endRun(s), event+" is delayed")
			var isAccepted bool
			if s, isAccepted = m.deliverRequest(s, r); !isAccepted {
				return
			}
			c.isFenced, c.imported = c.isFenced || r.kind == requestFence, max(c.imported, r.repository)
		}
	}
	if c.actionIndex++; int(c.actionIndex) >= len(actions) {
		if s.isAborted = s.isAborted || c.isAborting; nextStep == handover.StepDone {
			*c = clientState{}
		}
		c.step = m.steps.intern(nextStep)
		s = endRun(s)
	}
	visit(s, event)
}

func endRun(s modelState) modelState {
	s.client = clientState{step: s.client.step, move: s.client.move, isFenced: s.client.isFenced, imported: s.client.imported}
	return s
}

func (m *model) prepareRequest(s *modelState, action handover.Action) request {
	c := &s.client
	switch action {
	case handover.ActionChooseMove:
		c.move, c.isFenced, s.isAborted, s.isNullified = m.followHead(c.observed, m.signer), false, false, false
		return request{}
	case handover.ActionCreate:
		return request{kind: requestRetire, host: newHost}
	case handover.ActionCopy, handover.ActionCopyLateWrites:
		return request{kind: requestImport, host: newHost, repository: s.hosts[oldHost].repository}
	case handover.ActionFence:
		return request{kind: requestFence, host: oldHost, move: c.move}
	case handover.ActionPublish:
		return request{kind: requestSubmit, host: newHost, move: c.move}
	case handover.ActionCancelMove:
		return request{kind: requestSubmit, host: oldHost, move: c.move}
	case handover.ActionRetire:
		return request{kind: requestRetire, host: oldHost}
	case handover.ActionReactivate:
		return request{kind: requestActivate, host: oldHost}
	case handover.ActionActivate:
		precondition := handover.Precondition{Operation: c.observed.history.Head().CID, MinRev: ids.TID(c.imported)}
		if m.activationIsUnconditional {
			precondition = handover.Precondition{}
		}
		return request{kind: requestActivate, host: newHost, precondition: m.preconditions.intern(precondition)}
	}
	panic("the model lacks the action " + action)
}

func (m *model) visitSuccessors(s modelState, visit visitor) {
	for _, r := range m.requests.listValues(s.network) {
		if next, _ := m.deliverRequest(s, r); next != s {
			visit(next, string(r.kind)+" arrives")
		}
	}
	for host, state := range s.hosts {
		next, _ := m.deliverRequest(s, request{host: uint8(host)})
		visit(next, "a host reads the directory")
		// Nothing fences a host before the owner nullifies its move, and the owner disowns its writes.
		if next = s; !state.fenced && !state.deactivated && int(s.writeCount) < m.maxWrites && !(host == newHost && s.isNullified) {
			next.hosts[host].repository |= 1 << s.writeCount
			next.acknowledged[host] |= 1 << s.writeCount
			next.writeCount++
			visit(next, "write")
		}
	}
	if s.directory.namedHost == newHost {
		recovery := m.moves.intern(handover.Move{Prev: s.directory.history.Head().Prev, Signer: ownerKey})
		if next, isAccepted := m.deliverRequest(s, request{kind: requestSubmit, host: oldHost, move: recovery}); isAccepted {
			next.acknowledged[newHost], next.isNullified = 0, true
			visit(next, "the owner nullifies the move")
		}
	}
	switch {
	case s.client.observed != nil:
		visit(endRun(s), "the client is killed")
		m.advanceClient(s, visit)
	case m.steps[s.client.step] != handover.StepDone:
		s.client.observed, s.client.plannedMove, s.client.wasFenced = s.directory, s.client.move, s.client.isFenced
		m.advanceClient(s, visit)
		s.client.isAborting = true
		m.advanceClient(s, visit)
	case int(s.migrationCount) < m.maxMigrations && s.directory.namedHost == oldHost:
		s.client.step = m.steps.intern(handover.StepCreate)
		s.migrationCount++
		visit(s, "a migration begins")
	}
}

const (
	violationLostWrite   = "the current host lacks an acknowledged write"
	violationAbortedMove = "an aborted move took effect"
	violationInactive    = "the account is inactive after a completed migration"
)

func (m *model) findViolation(s modelState) string {
	current := s.hosts[s.directory.namedHost]
	isWritable, hasMoved := !current.fenced && !current.deactivated, s.directory.namedHost == newHost
	switch {
	case isWritable && (s.acknowledged[oldHost]|s.acknowledged[newHost])&^current.repository != 0:
		return violationLostWrite
	case hasMoved && s.isAborted:
		return violationAbortedMove
	case hasMoved && !isWritable && m.steps[s.client.step] == handover.StepDone:
		return violationInactive
	}
	return ""
}

type exploration struct {
	violation                                string
	trace                                    []string // A shortest sequence of events that leads to violation.
	stateCount, completedCount, abortedCount int
}

// exploreStates visits every reachable state, breadth first, until one violates an invariant.
func exploreStates(bounds scenario) (result exploration) {
	m := &model{
		scenario: bounds, steps: table[handover.Step]{handover.StepDone}, moves: table[handover.Move]{{}},
		preconditions: table[handover.Precondition]{{}}, hostOutputs: make(map[hostInput]hostOutput),
	}
	empty := &directoryState{history: plc.History{DID: modelDID}, successors: make(map[request]*directoryState)}
	initial := modelState{
		directory: m.submitOperation(empty, request{kind: requestSubmit, move: m.moves.intern(handover.Move{Signer: hostKey})}),
		hosts:     [2]hostState{newHost: {fenced: true, deactivated: true}},
		network:   1 << m.requests.intern(request{kind: requestActivate, host: oldHost}), // From another device of the owner.
	}
	type node struct {
		state       modelState
		parentIndex int
		event       string
	}
	nodes, isVisited := []node{{state: initial}}, map[modelState]bool{initial: true}
	for index := 0; index < len(nodes); index++ {
		state := nodes[index].state
		if result.violation = m.findViolation(state); result.violation != "" {
			for ; index > 0; index = nodes[index].parentIndex {
				result.trace = slices.Insert(result.trace, 0, nodes[index].event)
			}
			break
		}
		if state.isAborted {
			result.abortedCount++
		} else if m.steps[state.client.step] == handover.StepDone && state.acknowledged[newHost] != 0 {
			result.completedCount++
		}
		m.visitSuccessors(state, func(next modelState, event string) {
			if next != state && !isVisited[next] {
				isVisited[next], nodes = true, append(nodes, node{next, index, event})
			}
		})
	}
	result.stateCount = len(nodes)
	return result
}

func TestModelLosesNoAcknowledgedWrite(t *testing.T) {
	for _, bounds := range []scenario{
		{signer: ownerKey, maxWrites: 2, maxMigrations: 1, maxOperations: 4},
		{signer: ownerKey, maxWrites: 1, maxMigrations: 2, maxOperations: 3},
		{signer: hostKey, maxWrites: 2, maxMigrations: 1, maxOperations: 4},
		{signer: hostKey, maxWrites: 1, maxMigrations: 2, maxOperations: 4},
	} {
		t.Run(fmt.Sprintf("signer=%s,migrations=%d", bounds.signer, bounds.maxMigrations), func(t *testing.T) {
			t.Parallel()
			result := exploreStates(bounds)
			t.Logf("%d states, of which %d completed and %d aborted", result.stateCount, result.completedCount, result.abortedCount)
			if result.violation != "" || result.completedCount == 0 || result.abortedCount == 0 {
				t.Errorf("violation %q after: %s", result.violation, strings.Join(result.trace, ", "))
			}
		})
	}
}

func TestModelDetectsDefects(t *testing.T) {
	for name, test := range map[string]struct {
		defect   scenario
		expected string
	}{
		"the host trusts its own revocation": {scenario{unfencesAfterOwnRevocation: true}, violationLostWrite},
		"abort only reactivates":             {scenario{unfencesAfterOwnRevocation: true, abortSkipsCancellation: true}, violationAbortedMove},
		"activation has no precondition":     {scenario{activationIsUnconditional: true}, violationLostWrite},
		"retirement has no precondition":     {scenario{retirementIsUnconditional: true}, violationInactive},
	} {
		test.defect.signer, test.defect.maxWrites, test.defect.maxMigrations, test.defect.maxOperations = ownerKey, 1, 1, 3
		result := exploreStates(test.defect)
		t.Logf("%s: %s", name, strings.Join(result.trace, ", "))
		if result.violation != test.expected {
			t.Errorf("%s: violation = %q, expected %q", name, result.violation, test.expected)
		}
	}
}
