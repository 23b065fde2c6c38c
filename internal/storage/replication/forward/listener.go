package forward

import "net"

type servedConn struct {
	net.Conn
	released chan struct{}
}

// tunnelListener passes accepted tunnels to an http.Server, which closes it once.
type tunnelListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *tunnelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *tunnelListener) Close() error {
	close(l.closed)
	return nil
}

func (l *tunnelListener) Addr() net.Addr {
	return &net.UnixAddr{Name: Path}
}
