package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 3 * time.Second
	// stableRunTime is how long a node must run for its exit not to count as a failure to start.
	stableRunTime = 2 * time.Second
	// stopTimeout is how long a node has between SIGTERM and SIGKILL.
	stopTimeout = 20 * time.Second
)

// process keeps one node running between start and stop.
type process struct {
	spec    *NodeSpec
	config  SupervisorConfig
	logPath string
	onStart func()
	// processorLimit is the default of GOMAXPROCS.
	processorLimit int

	pid           atomic.Int64 // Of the latest start.
	current       atomic.Pointer[os.Process]
	exitCount     atomic.Int64
	startFailures atomic.Int64 // Consecutive.

	mutex  sync.Mutex // Serializes start and stop.
	cancel context.CancelCauseFunc
	exited chan struct{}
}

// stopRequest is the cause with which stop cancels the restart loop.
type stopRequest struct{ signal syscall.Signal }

func (r stopRequest) Error() string { return "stopped with signal " + r.signal.String() }

// start returns once the first attempt has a process ID or has failed.
func (p *process) start() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancel != nil {
		return
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	exited, attempted := make(chan struct{}), make(chan struct{})
	p.cancel, p.exited = cancel, exited
	p.startFailures.Store(0)
	go func() {
		defer close(exited)
		p.runWithRestarts(ctx, sync.OnceFunc(func() { close(attempted) }))
	}()
	<-attempted
}

func (p *process) stop(signal syscall.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancel != nil {
		p.cancel(stopRequest{signal})
		<-p.exited
		p.cancel = nil
	}
}

func (p *process) signal(signal syscall.Signal) error {
	current := p.current.Load()
	if current == nil {
		return fmt.Errorf("%s is not running", p.spec.Name)
	}
	return current.Signal(signal)
}

func (p *process) runWithRestarts(ctx context.Context, onAttempt func()) {
	// The parent-death signal is sent when the thread that started the child exits.
	runtime.LockOSThread()
	if p.config.PrepareThread == nil {
		defer runtime.UnlockOSThread()
	} else if err := p.config.PrepareThread(p.spec.Name); err != nil {
		p.config.Logger.Error("the node starts without its test tools", "node", p.spec.Name, "error", err)
	}
	for {
		startTime := time.Now()
		err := p.runOnce(ctx, onAttempt)
		onAttempt()
		if ctx.Err() != nil {
			return
		}
		p.exitCount.Add(1)
		if time.Since(startTime) > stableRunTime {
			p.startFailures.Store(0)
		}
		delay := min(minRestartDelay<<min(p.startFailures.Add(1)-1, 8), maxRestartDelay)
		p.config.Logger.Warn("node exited; restarting it", "node", p.spec.Name, "cause", err, "log", p.logPath)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func (p *process) runOnce(ctx context.Context, onStart func()) error {
	logFile, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, p.config.Binary, p.spec.Args...)
	// The last value of a variable applies.
	command.Env = slices.Concat([]string{fmt.Sprintf("GOMAXPROCS=%d", p.processorLimit)}, listInheritedVariables(), p.spec.Env)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	command.WaitDelay = stopTimeout
	command.Cancel = func() error {
		defer command.Process.Signal(syscall.SIGCONT) // A paused process handles no SIGTERM.
		return command.Process.Signal(context.Cause(ctx).(stopRequest).signal)
	}
	if err := command.Start(); err != nil {
		fmt.Fprintln(logFile, err)
		return err
	}
	p.current.Store(command.Process)
	p.pid.Store(int64(command.Process.Pid))
	p.onStart()
	onStart()
	return command.Wait()
}

// listInheritedVariables omits the launcher's own MUMBLE_* variables, which would set a child's flags of the same name.
func listInheritedVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "MUMBLE_") })
}

// checkStartFailures returns the end of the node's log if it exits at every start.
func (p *process) checkStartFailures() error {
	if p.startFailures.Load() < maxStartFailures {
		return nil
	}
	content, _ := os.ReadFile(p.logPath) // The error names the file in any case.
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Errorf("%s exits at every start; %s ends with: %s", p.spec.Name, p.logPath, lines[len(lines)-1])
}
