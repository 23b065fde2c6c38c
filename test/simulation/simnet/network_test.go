package simnet_test

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/test/simulation/simnet"
)

type fixture struct {
	network        *simnet.Network
	server         *simnet.Machine
	client         *simnet.Process
	near, accepted net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		var f fixture
		f.network = simnet.New(simnet.Config{MaxLatency: time.Millisecond, Route: func(*simnet.Machine, int) *simnet.Machine { return f.server }})
		f.server, f.client = f.network.AddMachine(), f.network.AddMachine().StartProcess(1)
		listener := f.server.StartProcess(2)
		var err error
		if f.near, err = f.client.Dial(t.Context(), "tcp", "localhost:2"); err != nil {
			t.Fatal(err)
		}
		f.accepted, _ = listener.Accept()
		test(t, f)
	})
}

// expectRead reads for a minute, or until an error.
func expectRead(t *testing.T, conn net.Conn, expectedText string, expectedErr error) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if text, err := io.ReadAll(conn); string(text) != expectedText || !errors.Is(err, expectedErr) {
		t.Fatalf("read %q with error %v, expected %q with %v", text, err, expectedText, expectedErr)
	}
}

func TestPartitionDelaysDataInOrder(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		heal := f.network.Partition(func(from, _ *simnet.Machine) bool { return from == f.server })
		for _, text := range []string{"a", "b", "c"} {
			_, _ = io.WriteString(f.accepted, text)
		}
		_ = f.accepted.Close()
		expectRead(t, f.near, "", os.ErrDeadlineExceeded)
		time.AfterFunc(time.Second, heal)
		expectRead(t, f.near, "abc", nil)
	})
}

func TestKilledProcessClosesConnectionsAndRefusesNewOnes(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		_, _ = io.WriteString(f.accepted, "a")
		f.server.KillProcess()
		expectRead(t, f.near, "a", nil)
		if _, err := f.client.Dial(t.Context(), "tcp", "localhost:2"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("Dial returned %v, expected ECONNREFUSED", err)
		}
	})
}

func TestPowerLossIsSilentUntilTheMachineIsUp(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.server.CutPower()
		expectRead(t, f.near, "", os.ErrDeadlineExceeded)
		f.server.StartProcess(2)
		expectRead(t, f.near, "", syscall.ECONNRESET)
	})
}
