package overlay

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// runtimeEdits make a synctest bubble deterministic in a process with GOMAXPROCS=1. See journal/decisions/whole-system-simulation.md.
var runtimeEdits = []struct{ file, oldText, newText string }{
	// Virtual time advances while a goroutine waits for a mutex, whose holder may wait for a simulated disk.
	{"runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n", `var isIdleInSynctest = [len(waitReasonStrings)]bool{
	waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,
`},
	// A mutex enters starvation mode by virtual time.
	{"sema.go", "func internal_sync_nanotime() int64 {\n", `func internal_sync_nanotime() int64 {
	if bubble := getg().bubble; bubble != nil {
		return bubble.now
	}
`},
	// The keys of the map hash are constant.
	{"rand.go", "\tglobalRand.state.Init(*seed)\n", "\tglobalRand.state.Init([32]byte{})\n"},
	// A bubble has one generator (wyrand) for map order, select, timers and math/rand, whichever thread runs it.
	{"rand.go", "func rand() uint64 {\n", `func rand() uint64 {
	if bubble := getg().bubble; bubble != nil {
		bubble.randomState += 0xa0761d6478bd642f
		high, low := math.Mul64(bubble.randomState, bubble.randomState^0xe7037ed1a0b428db)
		return high ^ low
	}
`},
	{"synctest.go", "type synctestBubble struct {\n", "type synctestBubble struct {\n\trandomState uint64\n"},
	{"select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"time.go", "t.rand = cheaprand()", "t.rand = uint32(rand())"},
	// Addresses decide the order of a map with pointer keys, so no allocation may depend on chance: neither those of the
	// type assertions' caches, nor those of the threads that initialization on a locked thread sometimes needs.
	{"iface.go", "cheaprand()", "uint32(rand())"},
	{"proc.go", "\tlockOSThread()\n\n\tif mp != &m0 {", "\tif mp != &m0 {"},
	{"proc.go", "\tneedUnlock = false\n\tunlockOSThread()\n", "\tneedUnlock = false\n"},
	// Nor on the path of the binary, which protobuf reads.
	{"../os/executable_procfs.go", `procfn = "/proc/self/exe"`, `return "", errors.ErrUnsupported`},
	// Real time neither preempts a goroutine nor takes the processor from a system call.
	{"proc.go", "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 {\n\tif gomaxprocs == 1 {\n\t\treturn 0\n\t}\n"},
	// That counter also counts the goroutines outside the bubble.
	{"proc.go", "pp.schedtick%61 == 0 && !sched.runq.empty()", "gomaxprocs > 1 && pp.schedtick%61 == 0 && !sched.runq.empty()"},
	// A goroutine outside the bubble does not displace the next one inside it. One inside does so at random, which varies the interleavings.
	{"proc.go", "if randomizeScheduler && next && randn(2) == 0 {", "if next && (gp.bubble == nil || getg().bubble != nil && randn(2) == 0) {"},
	{"proc.go", "const randomizeScheduler = raceenabled", "const randomizeScheduler = false"},
}

// AddDeterministicRuntime replaces files of the Go runtime. It fails if the toolchain's source differs where it is edited.
func (o *Overlay) AddDeterministicRuntime() error {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("go env GOROOT: %w", err)
	}
	for _, edit := range runtimeEdits {
		if err := o.replaceText(filepath.Join(strings.TrimSpace(string(goRoot)), "src", "runtime", edit.file), edit.oldText, edit.newText); err != nil {
			return fmt.Errorf("runtimeEdits needs an update for this version of Go: %w", err)
		}
	}
	return nil
}
