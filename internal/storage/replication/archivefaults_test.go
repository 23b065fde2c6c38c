package replication_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

// Any number of disks is lost or rolled back, so only archived commands must survive.
func TestArchivedCommandsAndSequenceNumbersSurviveRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount+1; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run := &archiveFaultRun{
				archivedService: newArchivedService(t, []int{0, 3, 5}[seed%3]), network: newFaultyNetwork(),
				random: rand.New(rand.NewPCG(seed, 0)), published: eventHistory{}, oldDisks: map[*archivedMember][]*vfs.MemFS{},
			}
			run.configure = func(config *replication.Config) {
				config.ElectionTimeout, config.MaxReplayBytes, config.CatchUpBytes = faultElectionTimeout, 16<<10, 2<<10
				config.Archive.PollInterval, config.Archive.MinLogBytes, config.Archive.Retention = testPollInterval/5, 256<<10, 2*time.Second
			}
			for _, member := range run.members {
				member.Config.Dial = run.network.newDialer(member.Config.Listen)
			}
			run.start(run.members...)
			for round := range *faultCount {
				run.runRound(round)
				run.checkState()
			}
			t.Logf("%d archived commands, %d events, incarnation %d", len(run.acknowledged), len(run.published), run.readManifest().Incarnation)
		})
	}
}

type archiveFaultRun struct {
	*archivedService
	network   *faultyNetwork
	random    *rand.Rand
	published eventHistory
	oldDisks  map[*archivedMember][]*vfs.MemFS

	mutex        sync.Mutex
	acknowledged []string // Commands of ProposeArchived.
}

// runRound cuts the power of random members under load, and returns once all serve again.
func (r *archiveFaultRun) runRound(round int) {
	r.waitUntilArchived() // A copy with entries that a restore abandons would be refused.
	for _, member := range r.members {
		r.oldDisks[member] = append(r.oldDisks[member], member.copyDisk())
	}
	stopLoad := r.startLoad(round)
	for range 2 {
		for _, member := range r.members {
			member.store.SetFaultFunc(newRandomFaults(r.random.Uint64()))
		}
		if r.random.IntN(4) == 0 {
			r.setFault(outage)
		}
		if r.random.IntN(3) == 0 {
			r.network.setDisconnected(r.members[r.random.IntN(len(r.members))].Config.Listen, true)
		}
		time.Sleep(time.Duration(r.random.Int64N(int64(5 * faultElectionTimeout))))
	}
	for _, member := range r.members {
		r.network.setDisconnected(member.Config.Listen, true)
	}
	r.setFault(outage)
	stopLoad()
	var stopped []*archivedMember
	emptyCount := 0
	for _, member := range r.members {
		r.published.record(r.t, member.listInstance)
		choice := r.random.IntN(5)
		if choice == 0 {
			continue
		}
		if member.crash(50 * r.random.IntN(3)); r.random.IntN(2) == 0 {
			member.SimulateReboot()
		}
		switch stopped = append(stopped, member); choice {
		case 1:
			member.loseDisk()
			emptyCount++
		case 2:
			disks := r.oldDisks[member]
			member.mountDisk(disks[r.random.IntN(len(disks))].CrashClone(vfs.CrashCloneCfg{}))
		}
	}
	r.setFault(objectstoretest.Fault{})
	if emptyCount == len(r.members) && len(r.members) > 1 {
		_, err := r.restoreArchive(stopped[0], time.Time{})
		requireNoError(r.t, err)
		clear(r.oldDisks)
	}
	for _, member := range r.members {
		r.network.setDisconnected(member.Config.Listen, false)
	}
	r.start(stopped...)
}

// startLoad proposes both kinds of commands at every member.
func (r *archiveFaultRun) startLoad(round int) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var clients sync.WaitGroup
	for client := range 2 * len(r.members) {
		group := r.Members[client/2].Service
		clients.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				command := fmt.Sprintf("%d=<%d.%d>", round, client, count)
				if client%2 == 0 {
					_, _ = group.Propose([]byte(command), nil).Wait(ctx)
				} else if _, err := group.ProposeArchived([]byte(command), nil).Wait(ctx); err == nil {
					r.mutex.Lock()
					r.acknowledged = append(r.acknowledged, command)
					r.mutex.Unlock()
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (r *archiveFaultRun) checkState() {
	r.commitArchived("padding=.")
	for _, member := range r.members {
		member.waitUntilCurrent()
		lists := map[string]string{}
		for _, command := range r.acknowledged {
			key, value, _ := strings.Cut(command, "=")
			if _, exists := lists[key]; !exists {
				list, err := member.Service.readList(r.t.Context(), key)
				requireNoError(r.t, err)
				lists[key] = list
			}
			if count := strings.Count(lists[key], value); count != 1 {
				r.t.Fatalf("the acknowledged command %s is applied %d times at %s", command, count, member.URL)
			}
		}
		r.published.record(r.t, member.listInstance)
	}
}
