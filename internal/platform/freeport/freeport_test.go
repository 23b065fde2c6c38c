package freeport

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestPortOfAStoppedServerIsNotFree(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	server, err := listener.Accept()
	if err := errors.Join(dialErr, err, server.Close(), listener.Close()); err != nil {
		t.Fatal(err)
	}
	_, _ = io.ReadAll(client)
	client.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	if reservation, err := reservePort(port, net.ListenConfig{Control: disableAddressReuse}); err == nil {
		reservation.Release()
		t.Errorf("port %d counts as free while a connection is closing", port)
	}
}
