package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/test/simulation/simnet"
)

const (
	defaultSyncTime = 2 * time.Millisecond
	// restartDelay is that of a service manager, after a process has exited by itself.
	restartDelay = time.Second
)

// machine is one member's network interface, disk and memory.
type machine struct {
	name    string
	service *service
	port    int
	link    *simnet.Machine
	disk    *vfs.MemFS
	// oldDisks are earlier states of disk, oldest first.
	oldDisks []oldDisk
	// witnessDirectory survives a process, but not a power loss. It is empty after one.
	witnessDirectory string
	process          *process // Nil unless one runs.
	startCount       int
	isSpare          bool

	maxSyncTime         time.Duration
	archiveCondition    archiveCondition
	isDiskUnproven      bool // Until its next start.
	archiveConditionAt  history.Time
	isCutOffFromArchive bool // It overrides archiveCondition.
	// onDurableWrite is called during each sync of the disk and each write to the archive.
	onDurableWrite callback
	// onExit, if set, receives the error of a process that has exited by itself. Otherwise that is a violation.
	onExit func(error)
}

type process struct {
	cancel context.CancelFunc
	exited chan struct{}
	// isDead makes each further use of the disk or the archive block forever, since goroutines cannot be killed.
	isDead atomic.Bool
	diedAt history.Time
	// leaderChanges are the times at which the process has logged that its group has no leader, or another one.
	leaderChanges []history.Time
}

func (p *process) blockIfDead() {
	if p.isDead.Load() {
		select {}
	}
}

func (w *world) addMachine(s *service, name string, port int) *machine {
	m := &machine{name: name, service: s, port: port, link: w.network.AddMachine(), disk: vfs.NewCrashableMem(), maxSyncTime: defaultSyncTime}
	w.machines[m.link] = m
	return m
}

// getDataDirectory returns a path on the simulated disks. It also exists on the real one, for files without a name.
func getDataDirectory() string { return os.TempDir() }

func (w *world) startMachines(machines []*machine) {
	for _, m := range machines {
		if m.process == nil {
			w.startProcess(m)
		}
	}
}

func (w *world) startProcess(m *machine) {
	w.logf(m.name, "START")
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{cancel: cancel, exited: make(chan struct{})}
	m.process, m.startCount = p, m.startCount+1
	if m.isDiskUnproven {
		m.isDiskUnproven, m.service.unprovenStartAt = false, time.Now()
	}
	w.copyWitnessDirectory(m)
	sockets := m.link.StartProcess(m.port)
	config := daemon.Config{
		Role: m.service.role, PublicURL: m.service.url, DataDir: getDataDirectory(), WitnessDir: m.witnessDirectory,
		AdminTokenFile: filepath.Join(w.directory, daemon.AdminTokenFileName), AllowPrivateNetwork: true, BufferBytes: daemon.MinBufferBytes,
		LogLevel: slog.LevelInfo, LogOutput: logWriter{w, m, p}, IsSimulated: true, Archive: w.connectArchive(m, p),
		FS: w.mountDisk(m, p), Listener: sockets, Dial: w.observeTraffic(m, p, sockets.Dial), Resolver: netclient.LoopbackNetwork{},
	}
	group := w.groupConfig
	if len(m.service.members) > 1 {
		group.Members, group.MemberURL, group.Secret = m.service.listMemberURLs(), formatURL(m.port), m.service.getSecret()
	}
	if slices.Contains(m.service.memberFlags, group.MemberURL) || m.isSpare {
		group.Members, group.IsSpare = m.service.memberFlags, m.isSpare
	}
	go func() {
		defer close(p.exited)
		err := daemon.Run(ctx, config, func(node *daemon.Node) (daemon.Service, error) { return m.service.open(node, group) })
		if ctx.Err() == nil {
			w.runLocked(func() { w.handleExit(m, err) })
		}
	}()
}

// copyWitnessDirectory gives the new process a copy that the goroutines of a killed one cannot write to.
func (w *world) copyWitnessDirectory(m *machine) {
	previous := m.witnessDirectory
	m.witnessDirectory = filepath.Join(w.directory, fmt.Sprint(m.name, "-", m.startCount))
	if _, err := os.Stat(previous); err != nil {
		return
	}
	if err := os.CopyFS(m.witnessDirectory, os.DirFS(previous)); err != nil {
		panic(err)
	}
	_ = os.Chmod(m.witnessDirectory, 0o700) // Package witness checks the result.
}

func (w *world) handleExit(m *machine, err error) {
	w.logf(m.name, "EXIT %v", err)
	w.killProcess(m)
	if m.onExit == nil {
		w.reportViolation("liveness", "%s exited: %v", m.name, err)
		return
	}
	m.onExit(err)
}

// restartLater starts m after restartDelay, unless a fault has started or stopped it meanwhile.
func (w *world) restartLater(m *machine) {
	startCount := m.startCount
	time.AfterFunc(restartDelay, func() {
		w.runLocked(func() {
			if m.startCount == startCount && m.witnessDirectory != "" {
				w.startProcess(m)
			}
		})
	})
}

// killProcess keeps the writes that were not synced, as the kernel does.
func (w *world) killProcess(m *machine) {
	if p := m.process; p != nil {
		p.isDead.Store(true)
		p.diedAt = history.Now()
		m.link.KillProcess()
		p.cancel()
		m.process = nil
	}
}

// stopProcess is an orderly shutdown.
func (w *world) stopProcess(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	w.logf(m.name, "STOP")
	p.cancel()
	w.withTimeout(recoveryTimeout, func(ctx context.Context) {
		select {
		case <-p.exited:
		case <-ctx.Done():
			w.runLocked(func() { w.reportViolation("liveness", "%s did not shut down within %v", m.name, recoveryTimeout) })
		}
	})
	w.killProcess(m)
}

func (w *world) cutPower(m *machine) {
	w.logf(m.name, "POWER LOSS")
	m.link.CutPower()
	w.killProcess(m)
	m.disk, m.witnessDirectory = w.copyDisk(m), ""
	m.isDiskUnproven = true
}

// copyDisk returns what a power loss at this moment would leave: the synced data, and any part of the rest.
func (w *world) copyDisk(m *machine) *vfs.MemFS {
	return m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: drawElement(w, 0, 0, 50, 100), RNG: rand.New(rand.NewPCG(w.random.Uint64(), 0))})
}

// mountDisk returns the disk as one process sees it. A sync takes time, so that a fault can precede it.
func (w *world) mountDisk(m *machine, p *process) vfs.FS {
	return unlockedFS{errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		p.blockIfDead()
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			w.runLocked(func() {
				m.onDurableWrite.call()
				w.sleep(w.drawDuration(m.maxSyncTime))
			})
			p.blockIfDead()
		}
		return nil
	}))}
}

// unlockedFS has no file locks, which a killed process could not release.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// logWriter copies a process's log to the trace.
type logWriter struct {
	world   *world
	machine *machine
	process *process
}

func (l logWriter) Write(line []byte) (int, error) {
	if !l.process.isDead.Load() {
		_, text, _ := strings.Cut(strings.TrimSpace(string(line)), "level=")
		l.world.runLocked(func() {
			l.world.logf(l.machine.name, "%s", text)
			if strings.Contains(text, "this member knows no leader") || strings.Contains(text, "the group has a new leader") {
				l.process.leaderChanges = append(l.process.leaderChanges, history.Now())
			}
		})
	}
	return len(line), nil
}
