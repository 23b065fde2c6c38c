package daemon

import (
	"context"
	"net"
	"net/http"
	"syscall"
)

type socketKey struct{}

// addSocket is the http.Server.ConnContext that HasClientDisconnected requires.
func addSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, conn)
}

// HasClientDisconnected reports whether the client of r has closed its connection. It asks the kernel, because the
// context of r ends only after the server has read the whole request, and not at all for a frequent method.
func HasClientDisconnected(r *http.Request) bool {
	socket, isSocket := r.Context().Value(socketKey{}).(syscall.Conn)
	return r.Context().Err() != nil || isSocket && isClosedByPeer(socket)
}
