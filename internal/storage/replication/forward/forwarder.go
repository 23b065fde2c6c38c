// Package forward carries HTTP requests from the members of a group to its leader. A Forwarder is safe for concurrent use.
package forward

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/replication/forward/multiplex"
	"mumble.social/mumble/internal/storage/replication/transport"
)

// ErrNotLeader means that a request had no effect, and may be sent to the next leader.
var ErrNotLeader error = xrpc.Unavailable("this member is not the leader; the request had no effect")

// ErrOutcomeUnknown means that a request may or may not have had an effect.
var ErrOutcomeUnknown error = &xrpc.Error{
	Status: http.StatusBadGateway, Name: "OutcomeUnknown", RetryAfter: time.Second,
	Message: "the leader failed during the request, which may or may not have taken effect",
}

// OvertakenError is an ErrNotLeader for a request that could undo a later one. Its next attempt carries Ticket to the leader.
type OvertakenError struct{ Ticket string }

var errOvertaken = xrpc.Unavailable("concurrent requests have changed the same data; the request had no effect")

func (*OvertakenError) Error() string   { return errOvertaken.Error() }
func (*OvertakenError) Unwrap() []error { return []error{errOvertaken, ErrNotLeader} }

var errLeaderOverloaded = xrpc.Unavailable("the leader is overloaded; the request had no effect")

const (
	// Path is the route of the tunnel.
	Path = "/_group/forward"
	// clientAddressHeader carries the address of the client to the leader.
	clientAddressHeader = "Mumble-Client-Address"
	// NotLeaderHeader marks the response to a forwarded request that had no effect.
	NotLeaderHeader = "Mumble-Not-Leader"
	// TicketHeader carries OvertakenError.Ticket in such a response, and in the next attempt.
	TicketHeader = "Mumble-Retry-Ticket"
	// maxForwardedStreams exceeds the requests that a service admits at once, so that they queue only on the leader.
	maxForwardedStreams = 16 << 10
	streamWindowBytes   = 256 << 10
	// connectionWindowBytes exceeds all bodies that the leader can leave unread, so that none delays another request.
	connectionWindowBytes = 1 << 30
	// readTimeout is that of a node's own server. The handler of an upload extends it.
	readTimeout = 5 * time.Minute
)

// Forwarder carries HTTP requests between members, in a tunnel, because they hold passwords and tokens.
// They share one HTTP/2 connection: a handshake per concurrent request would starve a busy member.
type Forwarder struct {
	lifetime    context.Context
	router      *xrpc.Router
	tunnels     *transport.Endpoint
	peerTimeout time.Duration
	logger      *slog.Logger
	transport   *http.Transport
	server      *http.Server
	listener    tunnelListener
	buffers     bufferPool
	uploads     *scheduler.StallPool
	tunnelCount atomic.Int64 // Inbound tunnels.
	handlers    sync.RWMutex // Held for reading by each handler, which can outlive its connection.

	smallWrites      smallWriteTunnels
	smallWriteServer multiplex.Server
}

type forwardedKey struct{}

// IsForwarded reports whether another member sent r.
func IsForwarded(r *http.Request) bool {
	return r.Context().Value(forwardedKey{}) != nil
}

// New returns a Forwarder whose handlers are canceled with lifetime. peerTimeout is how long a tunnel may be silent.
func New(lifetime context.Context, router *xrpc.Router, tunnels *transport.Endpoint, peerTimeout time.Duration, logger *slog.Logger) *Forwarder {
	f := &Forwarder{
		lifetime: lifetime, router: router, tunnels: tunnels, peerTimeout: peerTimeout, logger: logger,
		listener: tunnelListener{conns: make(chan net.Conn), closed: make(chan struct{})},
		uploads:  scheduler.NewStallPool(maxUploadMemoryBytes),
	}
	f.smallWrites.clients = make(map[string]*multiplex.Client)
	f.smallWriteServer.Handler, f.smallWriteServer.Logger = http.HandlerFunc(f.serveRequest), logger
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	f.transport = &http.Transport{
		DialContext: f.dialTunnel, Protocols: protocols, MaxConnsPerHost: 1, IdleConnTimeout: time.Minute, DisableCompression: true,
		// A pause of this process would count toward PingTimeout, so pingedConn detects an unanswered ping instead.
		HTTP2: &http.HTTP2Config{SendPingTimeout: peerTimeout, PingTimeout: math.MaxInt64},
	}
	f.server = &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.RemoteAddr = r.Header.Get(clientAddressHeader)
			f.serveRequest(w, r)
		}),
		Protocols:   protocols,
		ReadTimeout: readTimeout,
		IdleTimeout: -1,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxForwardedStreams, MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: connectionWindowBytes,
		},
		BaseContext: func(net.Listener) context.Context { return context.WithValue(lifetime, forwardedKey{}, true) },
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(conn.(servedConn).released)
			}
		},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	return f
}

func (f *Forwarder) serveRequest(w http.ResponseWriter, r *http.Request) {
	f.handlers.RLock()
	defer f.handlers.RUnlock()
	if f.lifetime.Err() != nil {
		xrpc.AbortResponse()
	}
	f.router.ServeHTTP(w, r)
}

// Run serves forwarded requests until ctx ends or Shutdown is called, and returns after their handlers.
func (f *Forwarder) Run(ctx context.Context) error {
	context.AfterFunc(ctx, func() {
		_ = f.server.Close() // The listener's Close cannot fail.
		f.transport.CloseIdleConnections()
	})
	if err := f.server.Serve(&f.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-ctx.Done()
	f.smallWrites.close()
	f.handlers.Lock()
	defer f.handlers.Unlock()
	return nil
}

// Shutdown refuses new requests, and waits for those in progress until ctx ends.
func (f *Forwarder) Shutdown(ctx context.Context) error {
	f.smallWriteServer.Shutdown(ctx)
	return f.server.Shutdown(ctx)
}

// ServeTunnel returns when the server has finished with conn.
func (f *Forwarder) ServeTunnel(ctx context.Context, conn net.Conn) error {
	f.tunnelCount.Add(1)
	defer f.tunnelCount.Add(-1)
	served := servedConn{Conn: conn, released: make(chan struct{})}
	select {
	case f.listener.conns <- served:
		<-served.released
	case <-f.listener.closed:
	case <-ctx.Done():
	}
	return nil
}

// HasInboundTunnel reports whether another member may have a request in transit to this one.
func (f *Forwarder) HasInboundTunnel() bool {
	return f.tunnelCount.Load() > 0
}

// dialTunnel dials the member whose URL is the host name of address, in hexadecimal.
func (f *Forwarder) dialTunnel(ctx context.Context, _, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	url, err := hex.DecodeString(host)
	if err != nil {
		return nil, err
	}
	return f.dial(ctx, string(url), Path)
}

func (f *Forwarder) dial(ctx context.Context, memberURL, path string) (net.Conn, error) {
	ctx, cancel := activetime.WithTimeout(ctx, f.peerTimeout)
	defer cancel()
	conn, err := f.tunnels.Dial(ctx, memberURL, path)
	if err != nil {
		return nil, err
	}
	return pingedConn{Conn: conn, readTimeout: 3 * f.peerTimeout}, nil
}

// pingedConn fails when nothing, not even the response to a ping, has arrived for readTimeout.
type pingedConn struct {
	net.Conn
	readTimeout time.Duration
}

func (c pingedConn) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.readTimeout)) // If the connection has failed, Read does too.
	return c.Conn.Read(buffer)
}

// Forward relays a request to the leader, until routeCtx ends. It returns ErrNotLeader if the request may be repeated.
func (f *Forwarder) Forward(routeCtx context.Context, w http.ResponseWriter, r *http.Request, leaderURL string, window *Window) (result error) {
	caller, isCompleted := r.Header.Get("Authorization"), false
	if caller == "" {
		caller = ratelimit.GetClientKey(r)
	}
	if !window.tryAcquire(caller) {
		select { // As long as the leader takes to refuse, which paces a client that retries at once.
		case <-time.After(scheduler.RequestTimeout):
		case <-r.Context().Done():
		}
		return errLeaderOverloaded
	}
	if client := f.findSmallWriteClient(r, leaderURL); client != nil {
		startedAt := time.Now()
		status, err := forwardSmallWrite(routeCtx, client, w, r)
		window.release(caller, time.Since(startedAt), status != 0 && status != http.StatusServiceUnavailable)
		return err
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	body := &upload{ReadCloser: r.Body, transfer: f.uploads.Begin(cancel), controller: http.NewResponseController(w), readAt: time.Now()}
	defer func() { window.release(caller, body.finish(), isCompleted) }()
	defer context.AfterFunc(routeCtx, cancel)()
	var wasSent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasSent.Store(true) }})
	proxy := httputil.ReverseProxy{
		Transport:  f.transport,
		BufferPool: &f.buffers,
		ErrorLog:   f.server.ErrorLog,
		Rewrite:    func(request *httputil.ProxyRequest) { rewriteRequest(request, leaderURL) },
		ModifyResponse: func(response *http.Response) error {
			if err := checkRefusal(response.Header); err != nil {
				return err
			}
			isCompleted = response.StatusCode != http.StatusServiceUnavailable
			for name := range response.Header {
				w.Header().Del(name) // The leader's router has set the same headers.
			}
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			result = ErrOutcomeUnknown
			if overtaken, isOvertaken := errors.AsType[*OvertakenError](err); isOvertaken {
				result = overtaken
			} else if errors.Is(err, ErrNotLeader) || !wasSent.Load() || r.Method == http.MethodGet {
				result = ErrNotLeader
			}
			f.logger.Debug("forwarding failed", "member", leaderURL, "error", err)
		},
	}
	r = r.WithContext(ctx)
	r.Body = body
	if r.Header["Connection"] != nil { // The proxy would drop each header that it names, although this member has acted on them.
		r.Header = r.Header.Clone()
		r.Header.Del("Connection")
	}
	proxy.ServeHTTP(w, r)
	return result
}

// checkRefusal returns an ErrNotLeader if header is that of a response without an effect.
func checkRefusal(header http.Header) error {
	if header.Get(NotLeaderHeader) == "" {
		return nil
	}
	if ticket := header.Get(TicketHeader); ticket != "" {
		return &OvertakenError{ticket}
	}
	return ErrNotLeader
}

func rewriteRequest(request *httputil.ProxyRequest, leaderURL string) {
	request.Out.URL.Scheme, request.Out.URL.Host = "http", hex.EncodeToString([]byte(leaderURL))
	request.Out.URL.RawQuery = request.In.URL.RawQuery
	// The transport asks for the body again only if the leader has not processed the request, as a GOAWAY frame proves.
	request.Out.GetBody = func() (io.ReadCloser, error) { return nil, ErrNotLeader }
	header := request.Out.Header
	header.Set(clientAddressHeader, request.In.RemoteAddr)
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		header[name] = request.In.Header[name]
	}
	// The transport repeats a request that has an idempotency key. An expectation or an offer to upgrade is for this member.
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key", "Expect", "Connection", "Upgrade"} {
		header.Del(name)
	}
}

// bufferPool implements httputil.BufferPool.
type bufferPool struct {
	pool sync.Pool
}

func (p *bufferPool) Get() []byte {
	if buffer, ok := p.pool.Get().(*[transport.StreamBufferBytes]byte); ok {
		return buffer[:]
	}
	return make([]byte, transport.StreamBufferBytes)
}

func (p *bufferPool) Put(buffer []byte) {
	p.pool.Put((*[transport.StreamBufferBytes]byte)(buffer))
}
