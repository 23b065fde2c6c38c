// Package freeport reserves TCP ports for nodes that start later and must keep
// their address across restarts. Reservations are safe across processes.
package freeport

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// The range lies below the ephemeral ports of common systems, so that no
// outgoing connection takes a port while its node is down.
const (
	firstPort    = 17000
	portCount    = 15000
	attemptCount = 1000
)

// Reservation is a TCP port that no other reservation has. It is held by
// binding the UDP port of the same number, which leaves the TCP port free.
type Reservation struct {
	Port int
	lock io.Closer
}

// Reserve returns a port on which nothing listens. It skips a port whose connections are still closing, because
// that belongs to a network that has just stopped and may resume.
func Reserve() (Reservation, error) {
	for range attemptCount {
		if reservation, err := reservePort(firstPort+rand.IntN(portCount), net.ListenConfig{Control: disableAddressReuse}); err == nil {
			return reservation, nil
		}
	}
	return Reservation{}, errors.New("found no free TCP port on the loopback interface")
}

func disableAddressReuse(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0)
	})
	return errors.Join(controlErr, err)
}

// ReservePort reserves a given port, and fails if it is reserved or in use.
func ReservePort(port int) (Reservation, error) { return reservePort(port, net.ListenConfig{}) }

func reservePort(port int, probe net.ListenConfig) (Reservation, error) {
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return Reservation{}, err
	}
	listener, err := probe.Listen(context.Background(), "tcp", address)
	if err != nil {
		return Reservation{}, errors.Join(err, lock.Close())
	}
	return Reservation{port, lock}, listener.Close()
}

// Release ends the reservation.
func (r Reservation) Release() { _ = r.lock.Close() }

// String returns the port number.
func (r Reservation) String() string { return strconv.Itoa(r.Port) }
