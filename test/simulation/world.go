// Package simulation runs a whole network of the real roles in one synctest bubble, under seeded faults, and checks what
// its clients observe against the promises P1 to P5 and the archive's invariants A1 to A7. See docs/testing.md.
//
// One mutex protects all state of this package. Its goroutines hold that mutex whenever they run, and release it only
// in world.block, so the code between two waits is atomic.
package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/test/simulation/simnet"
)

const (
	// recoveryTimeout is how long anything may take to recover once no fault is in its way.
	recoveryTimeout = 3 * time.Minute
	maxPollInterval = time.Second
)

// Result describes one seed.
type Result struct {
	Topology   string
	Faults     []string
	Violations []string
	Counts     map[string]int // How often each fault and check occurred.
	Trace      string
}

type world struct {
	mutex     sync.Mutex
	random    *rand.Rand
	startedAt time.Time
	directory string // On the real disk: witness files, the backups of moves, and the history.

	topology
	network         *simnet.Network
	clientMachine   *simnet.Machine
	client          *netclient.Client
	archive         *archiveServer // Nil in a network without one.
	accountChanges  []weighted[func(*account)]
	accounts        []*account
	deletedAccounts []*account
	observations

	stopping chan struct{} // Once it is closed, the clients start no further operation.
	result   Result
	trace    strings.Builder
}

// Run simulates one seed. It must be called in a synctest bubble, and leaves goroutines behind. directory must be empty.
func Run(seed uint64, directory string) Result {
	time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), startedAt: time.Now(), directory: directory, observations: newObservations()}
	w.result.Counts, w.stopping = make(map[string]int), make(chan struct{})
	w.mutex.Lock() // It stays locked, which stops every node at its next disk write.
	w.createNetwork()
	if w.startServices() && w.createAccounts() {
		var clients, faults taskGroup
		w.startClients(&clients)
		w.injectFaults(&faults)
		w.join(&faults)
		close(w.stopping)
		w.join(&clients)
		if len(w.result.Violations) == 0 && w.recordFinalState() {
			w.checkHistory()
		}
		w.checkRegisters()
		w.checkEncryption()
		destroysHost := w.drawChance(40)
		if len(w.result.Violations) == 0 {
			w.checkLostCommits(!destroysHost)
		}
		if len(w.result.Violations) == 0 && destroysHost {
			w.destroyHost()
		}
	}
	w.result.Counts["virtual seconds"] = int(time.Since(w.startedAt).Seconds())
	w.result.Trace = w.trace.String()
	return w.result
}

// block runs a function that waits, without the mutex.
func (w *world) block(wait func()) {
	w.mutex.Unlock()
	defer w.mutex.Lock()
	wait()
}

// runLocked is for the callbacks of nodes.
func (w *world) runLocked(action func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	action()
}

type taskGroup = sync.WaitGroup

func (w *world) spawn(group *taskGroup, task func()) { group.Go(func() { w.runLocked(task) }) }
func (w *world) join(group *taskGroup)               { w.block(group.Wait) }
func (w *world) sleep(duration time.Duration)        { w.block(func() { time.Sleep(duration) }) }

func (w *world) sleepUnlessStopping(duration time.Duration) (hasSlept bool) {
	w.block(func() {
		select {
		case <-time.After(duration):
			hasSlept = true
		case <-w.stopping:
		}
	})
	return hasSlept
}

// waitUntil polls check, and reports a violation unless it returns nil within recoveryTimeout after the end of all faults.
// It returns false at once if the run has already failed.
func (w *world) waitUntil(description string, check func() error) bool {
	startedAt := time.Now()
	for interval := 50 * time.Millisecond; len(w.result.Violations) == 0; interval = min(2*interval, maxPollInterval) {
		err := check()
		if err == nil {
			return true
		}
		if time.Since(startedAt) > recoveryTimeout && time.Since(w.lastFaultAt) > recoveryTimeout {
			w.reportViolation("liveness", "timeout while waiting until %s: %v", description, err)
		}
		w.sleep(interval)
	}
	return false
}

// withTimeout runs a function that waits, without the mutex.
func (w *world) withTimeout(timeout time.Duration, wait func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	w.block(func() { wait(ctx) })
}

func (w *world) formatTime(at history.Time) string {
	return fmt.Sprintf("%.4f", time.UnixMicro(int64(at)).Sub(w.startedAt).Seconds())
}

// logf adds a line to the trace, and returns it.
func (w *world) logf(source, format string, args ...any) string {
	line := fmt.Sprintf("%9s %-12s %s", w.formatTime(history.Now()), source, fmt.Sprintf(format, args...))
	w.trace.WriteString(line + "\n")
	return line
}

func (w *world) reportViolation(rule, format string, args ...any) {
	w.result.Violations = append(w.result.Violations, w.logf("VIOLATION", "%s: %s", rule, fmt.Sprintf(format, args...)))
}

func (w *world) count(name string) { w.result.Counts[name]++ }

func (w *world) drawChance(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(limit)))
}

func drawElement[T any](w *world, elements ...T) T { return elements[w.random.IntN(len(elements))] }

// weighted is one of several choices.
type weighted[T any] struct {
	weight int
	value  T
}

// skewWeights makes some choices much more frequent, so that each seed concentrates on a few.
func skewWeights[T any](w *world, choices []weighted[T]) []weighted[T] {
	for index := range choices {
		choices[index].weight *= drawElement(w, 1, 1, 8)
	}
	return choices
}

func drawWeighted[T any](w *world, choices []weighted[T]) T {
	total := 0
	for _, choice := range choices {
		total += choice.weight
	}
	index := 0
	for remaining := w.random.IntN(total); remaining >= choices[index].weight; index++ {
		remaining -= choices[index].weight
	}
	return choices[index].value
}
