package daemon

import (
	"context"
	"net"
	"syscall"
)

type socketKey struct{}

// addSocket is the http.Server.ConnContext that HasClientDisconnected requires.
func addSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, conn)
}

// HasClientDisconnected reports whether the client of the request with ctx has closed its connection. It asks the
// kernel, because ctx ends only after the server has read the whole request, and not at all for a frequent method.
func HasClientDisconnected(ctx context.Context) bool {
	socket, isSocket := ctx.Value(socketKey{}).(syscall.Conn)
	return ctx.Err() != nil || isSocket && isClosedByPeer(socket)
}
