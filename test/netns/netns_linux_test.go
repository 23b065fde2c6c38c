package netns

import (
	"net"
	"testing"
)

func TestNewNamespaceHasItsOwnPorts(t *testing.T) {
	outer, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer outer.Close()
	hasEntered, err := EnterNew()
	if err != nil {
		t.Fatal(err)
	} else if !hasEntered {
		t.Skip("this user may not create a network namespace")
	}
	inner, err := net.Listen("tcp", outer.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	conn, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
