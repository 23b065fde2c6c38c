// Package daemontest runs services inside a test process, on loopback sockets.
// An Instance must be started and stopped by one goroutine at a time.
package daemontest

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/netclient"
)

// Timeout is long enough for any single step on a loaded two-core machine.
const Timeout = slowdownFactor * time.Minute

// Instance is a service with a fixed address and data directory.
type Instance[S daemon.Service] struct {
	URL string
	// Config and Open may be changed while the instance is stopped.
	Config daemon.Config
	Open   func(*daemon.Node) (S, error)
	// Node and Service are those of the latest start.
	Node    *daemon.Node
	Service S

	t      testing.TB
	cancel context.CancelFunc
	exited chan struct{} // Closed after err is set.
	err    error
}

// New reserves an address and a data directory, and starts nothing. It suits
// services that need each other's URLs. The test's cleanup stops the instance.
func New[S daemon.Service](t testing.TB, role string, open func(*daemon.Node) (S, error)) *Instance[S] {
	t.Helper()
	reservation, err := freeport.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	instance := &Instance[S]{
		URL:  "http://" + net.JoinHostPort("localhost", reservation.String()),
		Open: open,
		Config: daemon.Config{
			Role: role, Listen: reservation.String(), DataDir: t.TempDir(), WitnessDir: filepath.Join(t.TempDir(), "witnesses"),
			AllowPrivateNetwork: true, LogLevel: slog.LevelWarn, LogOutput: t.Output(),
			Resolver: netclient.LoopbackNetwork{}, Dial: dialLoopback,
		},
		t: t,
	}
	t.Cleanup(func() {
		if err := instance.Stop(); err != nil {
			t.Errorf("%s at %s failed: %v", role, instance.URL, err)
		}
		reservation.Release()
	})
	return instance
}

// dialLoopback reports every other host as unknown, so that no result depends on the machine's DNS or routes.
func dialLoopback(ctx context.Context, network, address string) (net.Conn, error) {
	if !netclient.IsLoopbackURL("http://" + address) {
		return nil, &net.OpError{Op: "dial", Net: network, Err: &net.DNSError{Err: "no such host", Name: address, IsNotFound: true}}
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// Start runs a service and waits until it is ready.
func Start[S daemon.Service](t testing.TB, role string, open func(*daemon.Node) (S, error), options ...func(*daemon.Config)) *Instance[S] {
	t.Helper()
	instance := New(t, role, open)
	for _, option := range options {
		option(&instance.Config)
	}
	instance.Start()
	instance.WaitUntilReady()
	return instance
}

// Start runs the service, which accepts connections on return but may not be ready.
func (i *Instance[S]) Start() {
	i.t.Helper()
	if err := i.TryStart(); err != nil {
		i.t.Fatalf("starting %s: %v", i.Config.Role, err)
	}
}

// TryStart is Start for a test that expects opening to fail.
func (i *Instance[S]) TryStart() error {
	ctx, cancel := context.WithCancel(context.Background())
	isOpened, exited := make(chan bool, 1), make(chan struct{})
	i.cancel, i.exited = cancel, exited
	go func() {
		defer close(exited)
		defer close(isOpened)
		i.err = daemon.Run(ctx, i.Config, func(node *daemon.Node) (daemon.Service, error) {
			service, err := i.Open(node)
			if err == nil {
				i.Node, i.Service = node, service
				isOpened <- true
			}
			return service, err
		})
	}()
	if !<-isOpened {
		return i.Stop()
	}
	i.waitForListener()
	return nil
}

// waitForListener is needed because a daemon listens only after its service has opened. It also returns on an exit.
func (i *Instance[S]) waitForListener() {
	for {
		if conn, err := net.Dial("tcp", strings.TrimPrefix(i.URL, "http://")); err == nil {
			_ = conn.Close() // Nothing was sent.
			return
		}
		select {
		case <-time.After(time.Millisecond):
		case <-i.exited:
			return
		}
	}
}

// Stop shuts the service down and returns the error that ended it, if any.
func (i *Instance[S]) Stop() error {
	if i.cancel == nil {
		return nil
	}
	i.cancel()
	i.cancel = nil
	<-i.exited
	return i.err
}

// SimulateReboot makes a stopped instance lose the proof that its disk is current.
func (i *Instance[S]) SimulateReboot() {
	i.t.Helper()
	if err := os.RemoveAll(i.Config.WitnessDir); err != nil {
		i.t.Fatal(err)
	}
}

// Exited is closed when the latest start has ended.
func (i *Instance[S]) Exited() <-chan struct{} { return i.exited }

// Restart stops the service, starts it and waits until it is ready.
func (i *Instance[S]) Restart() {
	i.t.Helper()
	if err := i.Stop(); err != nil {
		i.t.Fatalf("stopping %s: %v", i.Config.Role, err)
	}
	i.Start()
	i.WaitUntilReady()
}

// WaitUntilReady waits until the service reports that it is ready.
func (i *Instance[S]) WaitUntilReady() {
	i.t.Helper()
	WaitUntil(i.t, i.Config.Role+" is ready", i.Service.Ready)
}

// Client returns an XRPC client of this instance, without failover.
func (i *Instance[S]) Client() xrpc.Client {
	return xrpc.Client{HTTP: i.Node.Network.DirectHTTP(), BaseURL: i.URL}
}

// WaitUntil polls check until it returns nil, and fails the test with its
// last error after Timeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	ctx, cancel := activetime.WithTimeout(context.Background(), Timeout)
	defer cancel()
	for err := check(); err != nil; err = check() {
		if ctx.Err() != nil {
			t.Fatalf("timed out after %v waiting until %s: %v", Timeout, description, err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}
