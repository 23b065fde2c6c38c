package replication

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// clientAddressHeader carries the address of the client to the leader.
	clientAddressHeader = "Mumble-Client-Address"
	// notLeaderHeader marks the response to a forwarded request that had no effect.
	notLeaderHeader = "Mumble-Not-Leader"
	// formerLeaderTimeout is how long a forwarded request continues after its target stops being the leader.
	formerLeaderTimeout = 2 * time.Second
	// maxForwardedStreams exceeds the requests that a service admits at once, so that they queue only on the leader.
	maxForwardedStreams = 16 << 10
	// The windows let a dozen uploads that the leader reads slowly leave room for other requests.
	streamWindowBytes     = 256 << 10
	connectionWindowBytes = 15 * streamWindowBytes
)

// forwarder carries HTTP requests between members, in a tunnel, because they hold passwords and tokens.
// They share one HTTP/2 connection: a handshake per concurrent request would starve a busy member.
type forwarder struct {
	group     *Group
	transport *http.Transport
	server    *http.Server
	listener  tunnelListener
	buffers   bufferPool
	handlers  sync.RWMutex // Held for reading by each handler, which can outlive its connection.
}

type forwardedKey struct{}

func isForwarded(r *http.Request) bool {
	return r.Context().Value(forwardedKey{}) != nil
}

func newForwarder(g *Group) *forwarder {
	f := &forwarder{group: g, listener: tunnelListener{conns: make(chan net.Conn), closed: make(chan struct{})}}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	f.transport = &http.Transport{
		DialContext: f.dialTunnel, Protocols: protocols, MaxConnsPerHost: 1, IdleConnTimeout: time.Minute, DisableCompression: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: g.getPeerTimeout(), PingTimeout: 2 * g.getPeerTimeout()},
	}
	f.server = &http.Server{
		Handler:   http.HandlerFunc(f.serveRequest),
		Protocols: protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxForwardedStreams, MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: connectionWindowBytes,
		},
		BaseContext: func(net.Listener) context.Context { return context.WithValue(g.lifetime, forwardedKey{}, true) },
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(conn.(servedConn).released)
			}
		},
		ErrorLog: slog.NewLogLogger(g.logger.Handler(), slog.LevelWarn),
	}
	return f
}

func (f *forwarder) serveRequest(w http.ResponseWriter, r *http.Request) {
	f.handlers.RLock()
	defer f.handlers.RUnlock()
	if f.group.lifetime.Err() != nil {
		xrpc.AbortResponse()
	}
	r.RemoteAddr = r.Header.Get(clientAddressHeader)
	f.group.node.Router.ServeHTTP(w, r)
}

// run serves forwarded requests until ctx ends or Drain shuts the server down, and returns after their handlers.
func (f *forwarder) run(ctx context.Context) error {
	context.AfterFunc(ctx, func() {
		_ = f.server.Close() // The listener's Close cannot fail.
		f.transport.CloseIdleConnections()
	})
	if err := f.server.Serve(&f.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-ctx.Done()
	f.handlers.Lock()
	defer f.handlers.Unlock()
	return nil
}

// serveTunnel returns when the server has finished with conn.
func (f *forwarder) serveTunnel(ctx context.Context, conn net.Conn) error {
	served := servedConn{Conn: conn, released: make(chan struct{})}
	select {
	case f.listener.conns <- served:
		<-served.released
	case <-f.listener.closed:
	case <-ctx.Done():
	}
	return nil
}

// dialTunnel dials the member whose URL is the host name of address, in hexadecimal.
func (f *forwarder) dialTunnel(ctx context.Context, _, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	url, err := hex.DecodeString(host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.group.getPeerTimeout())
	defer cancel()
	return f.group.tunnels.Dial(ctx, string(url), forwardPath)
}

// forward relays a request to the leader. It returns ErrNotLeader if the request may be repeated.
func (f *forwarder) forward(w http.ResponseWriter, r *http.Request, route *leaderRoute) (result error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(route.ctx, cancel)()
	var wasSent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasSent.Store(true) }})
	proxy := httputil.ReverseProxy{
		Transport:  f.transport,
		BufferPool: &f.buffers,
		ErrorLog:   f.server.ErrorLog,
		Rewrite:    func(request *httputil.ProxyRequest) { rewriteRequest(request, route.url) },
		ModifyResponse: func(response *http.Response) error {
			if response.Header.Get(notLeaderHeader) != "" {
				return ErrNotLeader
			}
			for name := range response.Header {
				w.Header().Del(name) // The leader's router has set the same headers.
			}
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			result = ErrOutcomeUnknown
			if errors.Is(err, ErrNotLeader) || !wasSent.Load() || r.Method == http.MethodGet {
				result = ErrNotLeader
			}
			f.group.logger.Debug("forwarding failed", "member", route.url, "error", err)
		},
	}
	f.group.metrics.forwardedRequests.Inc()
	proxy.ServeHTTP(w, r.WithContext(ctx))
	return result
}

func rewriteRequest(request *httputil.ProxyRequest, leaderURL string) {
	request.Out.URL.Scheme, request.Out.URL.Host = "http", hex.EncodeToString([]byte(leaderURL))
	request.Out.URL.RawQuery = request.In.URL.RawQuery
	header := request.Out.Header
	header.Set(clientAddressHeader, request.In.RemoteAddr)
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		header[name] = request.In.Header[name]
	}
	// The transport repeats a request that has an idempotency key, and this member has answered any expectation.
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key", "Expect"} {
		header.Del(name)
	}
}

// leaderRoute is the way to one leader. Its context ends once that member has not led for formerLeaderTimeout, so that
// forwarded requests do not wait for a paused or unreachable member.
type leaderRoute struct {
	*peer
	ctx    context.Context
	expiry *time.Timer // Cancels ctx. It runs while the route is not current.
}

// updateRoute follows a change of leader. It requires mutex.
func (g *Group) updateRoute() {
	if former := g.route.Swap(nil); former != nil {
		former.expiry.Reset(formerLeaderTimeout)
	}
	leader := g.peers[g.status.Lead]
	if leader == nil {
		return
	}
	if g.lastRoute == nil || g.lastRoute.peer != leader || !g.lastRoute.expiry.Stop() {
		ctx, cancel := context.WithCancel(g.lifetime)
		g.lastRoute = &leaderRoute{peer: leader, ctx: ctx, expiry: time.AfterFunc(formerLeaderTimeout, cancel)}
		g.lastRoute.expiry.Stop()
	}
	g.route.Store(g.lastRoute)
}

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
	return &net.UnixAddr{Name: forwardPath}
}

// bufferPool implements httputil.BufferPool.
type bufferPool struct {
	pool sync.Pool
}

func (p *bufferPool) Get() []byte {
	if buffer, ok := p.pool.Get().(*[streamBufferBytes]byte); ok {
		return buffer[:]
	}
	return make([]byte, streamBufferBytes)
}

func (p *bufferPool) Put(buffer []byte) {
	p.pool.Put((*[streamBufferBytes]byte)(buffer))
}
