// Package netclient makes a node's outgoing connections. It refuses private
// and unencrypted addresses that the operator did not configure, and fails
// over between the members of a replicated service.
//
// A Client is safe for concurrent use.
package netclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"mumble.social/mumble/internal/platform/activetime"
)

const (
	dialTimeout               = 5 * time.Second
	maxIdleConnectionsPerHost = 256
	// maxIdleConnections leaves a few for each of 400 hosts, however many other servers a node contacts once.
	maxIdleConnections = 2048
	// idleConnectionTimeout is below the idle timeout of our servers, so that
	// a request is not sent on a connection that the server is closing.
	idleConnectionTimeout = 60 * time.Second
)

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Resolver is the part of *net.Resolver that a node uses.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
	LookupTXT(ctx context.Context, name string) ([]string, error)
}

// Config configures a Client. The zero value dials only public addresses with TLS.
type Config struct {
	// AllowPrivateNetwork disables the guard.
	AllowPrivateNetwork bool
	// MembersFile, if set, stores the learned members of replicated services,
	// so that a service stays reachable after a restart of this node while the
	// member at its public URL is down.
	MembersFile string
	// MembersFS, if set, holds MembersFile, which only one Client may then use.
	MembersFS vfs.FS
	// HonorsRetryAfter makes HTTP and SpreadHTTP send a service no anonymous read during the Retry-After of a 429 response.
	HonorsRetryAfter bool
	// MaxIdleConnections, if positive, lowers the default limit.
	MaxIdleConnections int
	// UserAgent is sent with each request that has none. Default: "mumble".
	UserAgent string
	Resolver  Resolver // Defaults to net.DefaultResolver.
	Dial      DialFunc // Defaults to a net.Dialer.
}

// Client holds a node's connection pools and what it knows about replicated services.
type Client struct {
	allowPrivateNetwork bool
	resolver            Resolver
	dial                DialFunc
	trustedOrigins      sync.Map // Set of normalized URLs.
	members             *memberTable
	rateLimits          rateLimitTable
	userAgent           []string
	unreachable         chan string
	probes              singleflight.Group // Health checks in progress, by member.

	trustedTransport, guardedTransport                      *http.Transport
	failoverClient, spreadClient, directClient, proxyClient *http.Client
}

// New returns a client.
func New(config Config) *Client {
	c := &Client{
		allowPrivateNetwork: config.AllowPrivateNetwork,
		resolver:            config.Resolver,
		dial:                config.Dial,
		rateLimits:          rateLimitTable{limits: make(map[quotaKey]rateLimit)},
		userAgent:           []string{cmp.Or(config.UserAgent, "mumble")},
		unreachable:         make(chan string, unreachableQueueLength),
		members:             loadMemberTable(config.MembersFS, config.MembersFile),
	}
	if c.resolver == nil {
		c.resolver = net.DefaultResolver
	}
	if c.dial == nil {
		c.dial = new(net.Dialer).DialContext
	}
	c.trustedTransport, c.guardedTransport = newTransport(c.dialAny), newTransport(c.dialPublic)
	if limit := min(config.MaxIdleConnections, maxIdleConnections); limit > 0 {
		c.trustedTransport.MaxIdleConns, c.guardedTransport.MaxIdleConns = limit, limit
	}
	c.failoverClient, c.spreadClient = c.newFailoverClient(c.SelectMember), c.newFailoverClient(c.selectAnyMember)
	c.proxyClient = WithoutRedirects(c.failoverClient)
	if config.HonorsRetryAfter {
		pauses := &pauseTable{resumeAt: make(map[string]time.Time)}
		for _, client := range []*http.Client{c.failoverClient, c.spreadClient} {
			client.Transport = pauses.honorRetryAfter(client.Transport)
		}
	}
	c.directClient = &http.Client{Transport: roundTripperFunc(c.sendDirectly), CheckRedirect: c.checkRedirect}
	return c
}

// NewUnguarded returns a client for commands and tools, whose user chooses the addresses.
func NewUnguarded() *Client {
	return New(Config{AllowPrivateNetwork: true})
}

func newTransport(dial DialFunc) *http.Transport {
	return &http.Transport{
		DialContext:            dial,
		MaxIdleConnsPerHost:    maxIdleConnectionsPerHost,
		MaxIdleConns:           maxIdleConnections,
		IdleConnTimeout:        idleConnectionTimeout,
		TLSHandshakeTimeout:    10 * time.Second,
		MaxResponseHeaderBytes: 64 << 10,
		DisableCompression:     true,
		ReadBufferSize:         16 << 10,
	}
}

// Trust exempts normalized URLs that the operator configured from the guard.
func (c *Client) Trust(serviceURLs ...string) {
	for _, serviceURL := range serviceURLs {
		c.trustedOrigins.Store(serviceURL, struct{}{})
	}
}

func (c *Client) isTrusted(origin string) bool {
	_, isTrusted := c.trustedOrigins.Load(origin)
	return isTrusted
}

// HTTP returns the client for requests to a service. If the service is
// replicated, a request goes to its leader or to any member that responds.
func (c *Client) HTTP() *http.Client { return c.failoverClient }

// SpreadHTTP is HTTP for large reads that any member can answer. Each Client prefers a random
// member, so that many of them do not all load the leader.
func (c *Client) SpreadHTTP() *http.Client { return c.spreadClient }

// ProxyHTTP is HTTP for requests that the node only passes on. It follows no redirect, and leaves the Retry-After of a
// response to the one client that gets it.
func (c *Client) ProxyHTTP() *http.Client { return c.proxyClient }

// DirectHTTP returns the client for requests that must reach exactly the
// member in the URL.
func (c *Client) DirectHTTP() *http.Client { return c.directClient }

// UserAgent returns the value of that header, for protocols that take over the connection.
func (c *Client) UserAgent() string { return c.userAgent[0] }

// Resolver returns the DNS resolver.
func (c *Client) Resolver() Resolver { return c.resolver }

// Close closes idle connections, and saves the members.
func (c *Client) Close() {
	c.members.flush()
	c.trustedTransport.CloseIdleConnections()
	c.guardedTransport.CloseIdleConnections()
}

// SelectDialer returns the function that opens TCP connections to a normalized
// URL, for protocols that take over the connection.
func (c *Client) SelectDialer(serviceURL string) (DialFunc, error) {
	transport, err := c.selectTransport(serviceURL)
	if err != nil {
		return nil, err
	}
	return transport.DialContext, nil
}

func (c *Client) selectTransport(origin string) (*http.Transport, error) {
	if c.allowPrivateNetwork || c.isTrusted(origin) {
		return c.trustedTransport, nil
	}
	if !strings.HasPrefix(origin, "https://") {
		return nil, &dialError{fmt.Errorf("%s: %w", origin, ErrForbiddenAddress)}
	}
	return c.guardedTransport, nil
}

func (c *Client) sendDirectly(request *http.Request) (*http.Response, error) {
	transport, err := c.selectTransport(formatOrigin(request.URL))
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	if request.Header["User-Agent"] == nil {
		identified := *request
		identified.Header = make(http.Header, len(request.Header)+1)
		maps.Copy(identified.Header, request.Header)
		identified.Header["User-Agent"], request = c.userAgent, &identified
	}
	response, err := transport.RoundTrip(request)
	if err == nil {
		c.rateLimits.observeResponse(request, response.Header)
	}
	// The body of this status is the connection itself, which the request's context no longer cancels.
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols && request.Header.Get("Upgrade") == "" {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%s sent status 101, although the request asked for no upgrade", request.URL.Host)
	}
	return response, err
}

func (c *Client) dialAny(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := activetime.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := c.dial(ctx, network, address)
	if err != nil {
		return nil, &dialError{err}
	}
	return conn, nil
}

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (f roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
