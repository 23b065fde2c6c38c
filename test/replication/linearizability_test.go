package replication_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

var faultRounds = flag.Int("fault-rounds", 1, "how often each kind of fault is injected")

const (
	clientCount    = 6
	requestTimeout = 3 * time.Second
	// registerPeriod is how long the clients share one register, which bounds the size of its history.
	registerPeriod = 500 * time.Millisecond
)

// register is a compare-and-swap register of CIDs, stored in a replicated service: a record, or an identity's head.
type register interface {
	read(ctx context.Context, memberURL string) (cid.CID, error)
	// prepareSwap returns the CID of a new value that carries token, and a function that sends it to replace previous.
	prepareSwap(previous cid.CID, token string) (cid.CID, func(ctx context.Context, memberURL string) error, error)
}

// swap is the input of a write. A read has the input nil.
type swap struct {
	previous, next cid.CID
}

// registerModel has only the writes that took effect.
var registerModel = porcupine.Model{
	Init: func() any { return cid.CID{} },
	Step: func(state, input, output any) (bool, any) {
		if write, isWrite := input.(swap); isWrite {
			return state == write.previous, write.next
		}
		return state == output, state
	},
}

// recorder runs clients, which read a register at one member and swap it at another, and records what they see.
type recorder struct {
	*service
	newRegister func(index int) register
	startedAt   time.Time
	mutex       sync.Mutex
	histories   map[int][]porcupine.Operation // By register. An unacknowledged write never returns.
}

func (r *recorder) record(registerIndex int, operation porcupine.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histories[registerIndex] = append(r.histories[registerIndex], operation)
}

func (r *recorder) getTime() int64 {
	return int64(time.Since(r.startedAt))
}

func (r *recorder) readRegister(ctx context.Context, registerIndex int, memberURL string) (cid.CID, error) {
	call := r.getTime()
	value, err := r.newRegister(registerIndex).read(ctx, memberURL)
	if err == nil {
		r.record(registerIndex, porcupine.Operation{Call: call, Output: value, Return: r.getTime()})
	}
	return value, err
}

func (r *recorder) runClientStep(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// Some steps return to an earlier register, whose writes a later fault must not have undone.
	registerIndex := int(time.Since(r.startedAt) / registerPeriod)
	if random.IntN(4) == 0 {
		registerIndex = random.IntN(registerIndex + 1)
	}
	previous, err := r.readRegister(ctx, registerIndex, r.members[random.IntN(len(r.members))].URL)
	if err != nil {
		return
	}
	next, send, err := r.newRegister(registerIndex).prepareSwap(previous, fmt.Sprintf("v%x", random.Uint64()))
	if err != nil {
		r.t.Error(err)
		return
	}
	operation := porcupine.Operation{Input: swap{previous, next}, Call: r.getTime(), Return: math.MaxInt64}
	if send(ctx, r.members[random.IntN(len(r.members))].URL) == nil {
		operation.Return = r.getTime()
	}
	r.record(registerIndex, operation)
}

func checkLinearizability(s *service, newRegister func(index int) register) {
	r := &recorder{service: s, newRegister: newRegister, startedAt: time.Now(), histories: map[int][]porcupine.Operation{}}
	ctx, cancel := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for client := range uint64(clientCount) {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(1, client)); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				r.runClientStep(ctx, random)
			}
		})
	}
	faultCount := 0
	for range *faultRounds {
		faultCount += s.injectFaults()
	}
	cancel()
	clients.Wait()

	operationCount, writeCount := 0, 0
	for index := range r.histories {
		daemontest.WaitUntil(s.t, "the final read succeeds", func() error {
			_, err := r.readRegister(s.t.Context(), index, s.members[0].URL)
			return err
		})
		history := dropUnobservedWrites(r.histories[index])
		if result := porcupine.CheckOperationsTimeout(registerModel, history, daemontest.Timeout); result != porcupine.Ok {
			s.t.Errorf("the history of register %d is not linearizable: %s\n%v", index, result, history)
		}
		operationCount += len(history)
		writeCount += len(slices.DeleteFunc(history, func(operation porcupine.Operation) bool { return operation.Input == nil }))
	}
	if s.t.Logf("%d faults, %d operations, %d writes", faultCount, operationCount, writeCount); writeCount == 0 {
		s.t.Error("no write succeeded")
	}
}

// dropUnobservedWrites omits each unacknowledged write that nobody read. Every write follows a read of the value that it
// replaces, so such a write either failed or was the last.
func dropUnobservedWrites(history []porcupine.Operation) []porcupine.Operation {
	observed := map[any]bool{}
	for _, operation := range history {
		observed[operation.Output] = true
	}
	return slices.DeleteFunc(history, func(operation porcupine.Operation) bool {
		return operation.Return == math.MaxInt64 && !observed[operation.Input.(swap).next]
	})
}

// injectFaults injects each kind of fault once, and returns their number.
func (s *service) injectFaults() int {
	const duration = 1200 * time.Millisecond // Longer than an election.
	oldDisk := filepath.Join(s.t.TempDir(), "old")
	copied := s.findLeader()
	restartWith := func(member cluster.Node, change func() error) {
		requireNoError(s.t, s.Kill(member.Name))
		requireNoError(s.t, change())
		time.Sleep(duration)
		requireNoError(s.t, s.Start(member.Name))
	}
	faults := []func(){
		func() { restartWith(copied, func() error { return os.CopyFS(oldDisk, os.DirFS(copied.DataDir)) }) },
		func() {
			leader := s.findLeader()
			requireNoError(s.t, s.Pause(leader.Name))
			time.Sleep(duration)
			requireNoError(s.t, s.Resume(leader.Name))
		},
		func() {
			leader := s.findLeader()
			restartWith(leader, func() error { return os.RemoveAll(leader.DataDir) })
		},
		func() { // The whole group restarts, and one member has an old disk.
			for _, member := range s.members {
				requireNoError(s.t, s.Kill(member.Name))
			}
			requireNoError(s.t, errors.Join(os.RemoveAll(copied.DataDir), os.Rename(oldDisk, copied.DataDir)))
			for _, member := range s.members {
				requireNoError(s.t, s.Start(member.Name))
			}
		},
	}
	for _, inject := range faults {
		time.Sleep(duration / 2)
		inject()
		s.waitUntilReady()
	}
	time.Sleep(duration / 2)
	return len(faults)
}

// recordRegister is one record of an account.
type recordRegister struct {
	account *hosttest.Account
	key     string
}

const registerCollection = "test.example.register"

func (r recordRegister) selectMember(memberURL string) *hosttest.Account {
	account := *r.account
	account.Client.BaseURL = memberURL
	return &account
}

func (r recordRegister) read(ctx context.Context, memberURL string) (cid.CID, error) {
	var record struct{ CID cid.CID }
	parameters := url.Values{"repo": {string(r.account.DID)}, "collection": {registerCollection}, "rkey": {r.key}}
	err := r.selectMember(memberURL).Client.Query(ctx, "com.atproto.repo.getRecord", parameters, &record)
	if xrpc.HasErrorName(err, "RecordNotFound") {
		return cid.CID{}, nil
	}
	return record.CID, err
}

func (r recordRegister) prepareSwap(previous cid.CID, token string) (cid.CID, func(context.Context, string) error, error) {
	record := map[string]any{"$type": registerCollection, "token": token}
	input := map[string]any{"collection": registerCollection, "rkey": r.key, "record": record, "swapRecord": nil}
	if previous.Defined() {
		input["swapRecord"] = previous
	}
	block, err := dagcbor.Marshal(record)
	return cid.SumCBOR(block), func(ctx context.Context, memberURL string) error {
		_, err := r.selectMember(memberURL).Write(ctx, "putRecord", input)
		return err
	}, err
}

func TestHostIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	host := startService(t, cluster.RoleHost, 3)
	account := createAccount(t, host.members[0].URL, "alice")
	account.Client.HTTP = host.client.DirectHTTP()
	checkLinearizability(host, func(index int) register { return recordRegister{account, fmt.Sprint(index)} })
}

// identityRegister is the head of one identity. All clients write the same genesis operation, so it counts as zero.
type identityRegister struct {
	client  plc.Client
	key     signing.PrivateKey
	genesis *plc.Operation
}

func (r identityRegister) read(ctx context.Context, memberURL string) (cid.CID, error) {
	r.client.BaseURL = memberURL
	head, err := r.client.FetchLastOperation(ctx, r.genesis.DID())
	if errors.Is(err, plc.ErrNotFound) || err == nil && head.CID == r.genesis.CID {
		return cid.CID{}, nil
	}
	if err != nil {
		return cid.CID{}, err
	}
	return head.CID, nil
}

func (r identityRegister) prepareSwap(previous cid.CID, token string) (cid.CID, func(context.Context, string) error, error) {
	update, err := plc.NewUpdate(cmp.Or(previous, r.genesis.CID), r.genesis.Data.WithHandle(token+".test"), r.key)
	if err != nil {
		return cid.CID{}, nil, err
	}
	return update.CID, func(ctx context.Context, memberURL string) error {
		if r.client.BaseURL = memberURL; !previous.Defined() {
			if err := r.client.Submit(ctx, r.genesis.DID(), r.genesis); err != nil {
				return err
			}
		}
		return r.client.Submit(ctx, r.genesis.DID(), update)
	}, nil
}

func TestDirectoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	directory := startService(t, cluster.RoleDirectory, 3)
	key := signing.DerivePrivateKey(signing.K256, []byte("rotation key"))
	checkLinearizability(directory, func(index int) register {
		genesis, err := plc.NewGenesis(plc.NewData(key.Public(), fmt.Sprintf("user%d.test", index), "https://host.test", key.Public()), key)
		if err != nil {
			panic(err) // The data is valid for every index.
		}
		return identityRegister{plc.Client{HTTP: directory.client.DirectHTTP()}, key, genesis}
	})
}

func TestRegisterModelRejectsAStaleRead(t *testing.T) {
	history := []porcupine.Operation{
		{Input: swap{next: cid.SumCBOR([]byte{1})}, Call: 1, Return: 2},
		{Output: cid.CID{}, Call: 3, Return: 4},
	}
	if porcupine.CheckOperations(registerModel, dropUnobservedWrites(history)) {
		t.Fatal("a read that missed an acknowledged write was accepted")
	}
}
