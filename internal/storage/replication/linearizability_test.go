package replication_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "seed of the first fault schedule")
	seedCount  = flag.Uint64("seed-count", 2, "number of fault schedules; even seeds have five members, odd seeds three")
	faultCount = flag.Int("fault-count", 14, "faults per schedule, of which the first are one of each kind")
)

const faultElectionTimeout = 100 * time.Millisecond

// listOperation appends value to the list at key, or reads the list if value is empty. Both return the list.
type listOperation struct {
	key, value string
}

var listModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		list := state.(string) + input.(listOperation).value
		return output == list, list
	},
}

// faultMember is a member on a simulated disk.
type faultMember struct {
	*listInstance
	disk      *vfs.MemFS
	oldDisks  []*vfs.MemFS
	diskMutex sync.RWMutex // Held for writing while the disk is stalled.
}

func (m *faultMember) mountDisk(disk *vfs.MemFS) {
	m.disk = disk
	m.Config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		m.diskMutex.RLock()
		defer m.diskMutex.RUnlock()
		return nil
	}))
}

// faultRun is one seeded schedule of faults under load.
type faultRun struct {
	t         *testing.T
	random    *rand.Rand
	network   *faultyNetwork
	cluster   *replicationtest.Cluster[*listService]
	members   []*faultMember
	startedAt time.Time

	mutex      sync.Mutex
	operations map[string][]porcupine.Operation // By key. Output is nil if the outcome is unknown.
	refused    []listOperation                  // Appends that a member declared to have had no effect.
	seenEvents map[string]bool                  // Every event that a member published before a power loss.
}

func TestHistoriesAreLinearizableUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run := startFaultRun(t, seed, faultElectionTimeout)
			ctx, cancel := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			for client := range 8 {
				clients.Go(func() { run.runClient(ctx, rand.New(rand.NewPCG(seed, uint64(client+1))), client) })
			}
			run.injectFaults()
			cancel()
			clients.Wait()
			run.checkHistory()
		})
	}
}

func startFaultRun(t *testing.T, seed uint64, electionTimeout time.Duration) *faultRun {
	run := &faultRun{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), network: newFaultyNetwork(), startedAt: time.Now(),
		operations: map[string][]porcupine.Operation{}, seenEvents: map[string]bool{},
	}
	cluster := replicationtest.New(t, "test", 5-2*int(seed%2), func(node *daemon.Node, config replication.Config) (*listService, error) {
		// Small limits cause frequent flushes, trimming and snapshots.
		config.ElectionTimeout, config.MaxReplayBytes, config.CatchUpBytes = electionTimeout, 16<<10, 2<<10
		return openListService(node, config)
	})
	for _, instance := range cluster.Members {
		member := &faultMember{listInstance: instance}
		member.Config.Dial, member.Config.LogLevel = run.network.newDialer(member.Config.Listen), slog.LevelError
		member.mountDisk(vfs.NewCrashableMem())
		run.members = append(run.members, member)
	}
	run.cluster = cluster
	cluster.Start()
	return run
}

func (r *faultRun) waitForLeader() *faultMember {
	leader, _ := r.cluster.WaitForLeader()
	return r.members[slices.Index(r.cluster.Members, leader)]
}

func (r *faultRun) runClient(ctx context.Context, random *rand.Rand, clientID int) {
	transport := &http.Transport{DialContext: r.network.newDialer("client")}
	defer transport.CloseIdleConnections()
	for count := 0; ctx.Err() == nil; count++ {
		client := xrpc.Client{HTTP: &http.Client{Transport: transport}, BaseURL: r.members[random.IntN(len(r.members))].URL}
		input := listOperation{key: fmt.Sprintf("%d-%d", time.Since(r.startedAt)/time.Second, random.IntN(2))}
		requestCtx, cancel := context.WithTimeout(ctx, 5*faultElectionTimeout)
		operation := porcupine.Operation{ClientId: clientID, Call: int64(time.Since(r.startedAt))}
		var list string
		var err error
		if random.IntN(2) == 0 {
			err = client.Query(requestCtx, "test.read", url.Values{"key": {input.key}}, &list)
		} else {
			input.value = fmt.Sprintf("<%d.%d>", clientID, count)
			err = client.Procedure(requestCtx, "test.append", input.key+"="+input.value, &list)
		}
		operation.Input, operation.Output, operation.Return = input, list, int64(time.Since(r.startedAt))
		cancel()
		r.recordOperation(operation, err)
		time.Sleep(2 * time.Millisecond) // Bounds the size of the history.
	}
}

func (r *faultRun) recordOperation(operation porcupine.Operation, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	input := operation.Input.(listOperation)
	response, isResponse := errors.AsType[*xrpc.Error](err)
	switch {
	case err == nil:
	case input.value == "":
		return
	case isResponse && strings.Contains(response.Message, "had no effect"):
		r.refused = append(r.refused, input)
		return
	default:
		operation.Output, operation.Return = nil, math.MaxInt64
	}
	r.operations[input.key] = append(r.operations[input.key], operation)
}

// injectFaults never has more than a minority of the disks regressed, which is the limit of what a group promises.
func (r *faultRun) injectFaults() {
	faults := []func(){
		func() { r.cutPower(r.selectMinority(), nil) },
		func() { r.cutPower(r.members, nil) },
		func() { r.cutPower(r.members, r.selectMinority()) },
		func() { minority := r.selectMinority(); r.cutPower(minority, minority) },
		r.regressDiskBehindPartition,
		func() { r.partition(r.selectMinority(), true, true, r.runLoad) },
		func() { r.partition(r.selectMinority(), true, false, r.runLoad) },
		func() { r.partition(r.selectMinority(), false, true, r.runLoad) },
		r.stallDisk,
	}
	for index := range *faultCount {
		if index >= len(faults) {
			index = r.random.IntN(len(faults))
		}
		faults[index]()
		for _, member := range r.members {
			member.WaitUntilReady()
			member.oldDisks = append(member.oldDisks, member.disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		r.runLoad()
	}
}

// runLoad lets the clients run for a random part of a few election timeouts.
func (r *faultRun) runLoad() {
	time.Sleep(time.Duration(r.random.Int64N(int64(5 * faultElectionTimeout))))
}

// selectMinority returns a largest minority, which includes the leader at least half of the time.
func (r *faultRun) selectMinority() []*faultMember {
	members := slices.Clone(r.members)
	r.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	includesLeader := r.random.IntN(2) == 0
	if index := slices.IndexFunc(members, func(m *faultMember) bool { return m.Service.IsLeader() }); index >= 0 && includesLeader {
		members[0], members[index] = members[index], members[0]
	}
	return members[:len(members)/2]
}

// cutPower restarts members with a random part of their unsynced writes. Those in regressed get an old or empty disk.
func (r *faultRun) cutPower(members, regressed []*faultMember) {
	for _, member := range members {
		r.network.setDisconnected(member.Config.Listen, true)
	}
	disks := make([]*vfs.MemFS, len(members))
	for index, member := range members {
		events, err := member.Service.readEvents()
		requireNoError(r.t, err)
		for _, event := range events {
			r.seenEvents[event] = true
		}
		disks[index] = member.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: rand.New(rand.NewPCG(r.random.Uint64(), 0))})
		if slices.Contains(regressed, member) {
			choices := append([]*vfs.MemFS{vfs.NewCrashableMem()}, member.oldDisks[max(0, len(member.oldDisks)-2):]...)
			disks[index] = choices[r.random.IntN(len(choices))].CrashClone(vfs.CrashCloneCfg{})
		}
	}
	for _, member := range members {
		requireNoError(r.t, member.Stop())
	}
	r.runLoad()
	for index, member := range members {
		member.mountDisk(disks[index])
		r.network.setDisconnected(member.Config.Listen, false)
		member.Start()
	}
}

// partition stalls the links from members to the others, from the others to members, or both, while during runs.
func (r *faultRun) partition(members []*faultMember, outbound, inbound bool, during func()) {
	setStalled := func(isStalled bool) {
		for _, member := range members {
			for _, other := range r.members {
				if !slices.Contains(members, other) {
					r.network.setStalled(link{member.Config.Listen, other.Config.Listen}, isStalled && outbound)
					r.network.setStalled(link{other.Config.Listen, member.Config.Listen}, isStalled && inbound)
				}
			}
		}
	}
	setStalled(true)
	defer setStalled(false)
	during()
}

// regressDiskBehindPartition tries to build a majority that lacks recent writes: a minority misses them, a member that
// acknowledged them forgets them, and the members that have them are cut off.
func (r *faultRun) regressDiskBehindPartition() {
	lagging := r.selectMinority()
	others := slices.DeleteFunc(slices.Clone(r.members), func(m *faultMember) bool { return slices.Contains(lagging, m) })
	r.partition(lagging, true, true, func() {
		time.Sleep(3 * faultElectionTimeout)
		r.runLoad()
		r.network.setDisconnected(others[0].Config.Listen, true)
	})
	r.partition(others[1:], true, true, func() {
		r.cutPower(others[:1], others[:1])
		time.Sleep(5 * faultElectionTimeout)
	})
}

func (r *faultRun) stallDisk() {
	member := r.selectMinority()[0]
	member.diskMutex.Lock()
	defer member.diskMutex.Unlock()
	r.runLoad()
}

func (r *faultRun) checkHistory() {
	// The clients' last requests may still be in progress, so compare the members once they are over.
	var events []string
	daemontest.WaitUntil(r.t, "the members have the same events", func() (err error) {
		events, err = readSameEvents(r.t.Context(), r.cluster.Members)
		return err
	})
	finalLists := map[string]string{}
	for _, event := range events {
		delete(r.seenEvents, event)
		_, command, _ := strings.Cut(event, ":")
		key, value, _ := strings.Cut(command, "=")
		if strings.Contains(finalLists[key], value) {
			r.t.Errorf("%s was applied twice", command)
		}
		finalLists[key] += value
	}
	if len(r.seenEvents) > 0 {
		r.t.Errorf("%d published events were lost or renumbered", len(r.seenEvents))
	}
	for _, input := range r.refused {
		if strings.Contains(finalLists[input.key], input.value) {
			r.t.Errorf("%v was refused, and applied", input)
		}
	}
	operationCount := 0
	for key, operations := range r.operations {
		history := completeHistory(operations, finalLists[key])
		operationCount += len(history)
		if result := porcupine.CheckOperationsTimeout(listModel, history, daemontest.Timeout); result != porcupine.Ok {
			r.t.Errorf("the history of key %s is not linearizable: %s", key, result)
		}
	}
	if len(events) == 0 {
		r.t.Error("no append succeeded")
	}
	r.t.Logf("%d faults, %d operations, %d appends", *faultCount, operationCount, len(events))
}

// completeHistory takes the outcome of each unanswered append from the final list, and adds a read of that list.
func completeHistory(operations []porcupine.Operation, finalList string) []porcupine.Operation {
	history := []porcupine.Operation{{Input: listOperation{}, Output: finalList, Call: math.MaxInt64 - 1, Return: math.MaxInt64}}
	for _, operation := range operations {
		if value := operation.Input.(listOperation).value; operation.Output == nil {
			prefix, _, wasApplied := strings.Cut(finalList, value)
			if !wasApplied {
				continue
			}
			operation.Output = prefix + value
		}
		history = append(history, operation)
	}
	return history
}

func TestListModelRejectsStaleReadAndLostAppend(t *testing.T) {
	acknowledged := porcupine.Operation{Input: listOperation{value: "a"}, Output: "a", Call: 1, Return: 2}
	staleRead := porcupine.Operation{Input: listOperation{}, Output: "", Call: 3, Return: 4}
	if porcupine.CheckOperations(listModel, completeHistory([]porcupine.Operation{acknowledged, staleRead}, "a")) {
		t.Error("a stale read was accepted")
	}
	if porcupine.CheckOperations(listModel, completeHistory([]porcupine.Operation{acknowledged}, "")) {
		t.Error("a lost append was accepted")
	}
}
