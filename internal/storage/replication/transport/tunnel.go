// Package transport carries frames and Raft messages in tunnels between processes that share a secret.
// A tunnel is an HTTP upgrade that carries TLS 1.3, in which both ends prove possession of a key derived from the
// secret. It is therefore authenticated and encrypted whether or not the port itself uses TLS.
//
// An Endpoint is safe for concurrent use and starts no goroutines.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	upgradeProtocol  = "mumble-tunnel"
	handshakeTimeout = 10 * time.Second
)

// ErrWrongSecret means that the other end has a different secret.
var ErrWrongSecret = errors.New("the other end has a different group secret")

// Endpoint dials and accepts tunnels.
type Endpoint struct {
	network   *netclient.Client
	tlsConfig *tls.Config
}

func deriveKey(secret string) (ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, upgradeProtocol, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// NewEndpoint proves possession of secret. The other end may prove that of secret or of acceptedSecret, which is optional.
func NewEndpoint(network *netclient.Client, secret, acceptedSecret string) (*Endpoint, error) {
	privateKey, err := deriveKey(secret)
	acceptedKey, acceptedError := deriveKey(cmp.Or(acceptedSecret, secret))
	if err := cmp.Or(err, acceptedError); err != nil {
		return nil, err
	}
	publicKey, acceptedPublicKey := privateKey.Public().(ed25519.PublicKey), acceptedKey.Public().(ed25519.PublicKey)
	template := new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &Endpoint{network: network, tlsConfig: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// The key is pinned instead of checked against a chain, whose validity period would depend on the wall clock.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if peerKey := state.PeerCertificates[0].PublicKey; !publicKey.Equal(peerKey) && !acceptedPublicKey.Equal(peerKey) {
				return ErrWrongSecret
			}
			return nil
		},
	}}, nil
}

// Dial opens a tunnel to the route at path of the service at a normalized URL. ctx bounds only the dialing.
func (e *Endpoint) Dial(ctx context.Context, serviceURL, path string) (net.Conn, error) {
	request, err := http.NewRequest(http.MethodGet, serviceURL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}}
	e.network.Trust(serviceURL) // Only the operator, or a holder of the secret, names a member.
	dial, err := e.network.SelectDialer(serviceURL)
	if err != nil {
		return nil, err
	}
	port := request.URL.Port()
	if port == "" {
		port = request.URL.Scheme // The dialer knows the ports of http and https by name.
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), port))
	if err != nil {
		return nil, err
	}
	stopClose := context.AfterFunc(ctx, func() { conn.Close() })
	secured, err := e.upgrade(conn, request)
	if !stopClose() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("connect to %s: %w", serviceURL, err)
	}
	return secured, nil
}

func (e *Endpoint) upgrade(conn net.Conn, request *http.Request) (net.Conn, error) {
	if request.URL.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: request.URL.Hostname()})
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	// The server sends nothing after its response until the TLS handshake begins, so no buffered bytes are lost.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, 64<<10)), request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, xrpc.ReadError(response)
	}
	return e.handshake(conn, tls.Client)
}

// NewHandler returns a handler that accepts a tunnel and passes it to serve. The tunnel is closed when serve returns
// or the server stops. A failed handshake is reported at the dialing end.
func (e *Endpoint) NewHandler(serve func(ctx context.Context, conn net.Conn)) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get("Upgrade") != upgradeProtocol {
			return xrpc.InvalidRequest("this endpoint is for the members of a group, and requires the header Upgrade: %s", upgradeProtocol)
		}
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(r.Context(), func() { conn.Close() })()
		if secured, err := e.accept(conn); err == nil {
			serve(r.Context(), secured)
		}
		return nil
	}
}

func (e *Endpoint) accept(conn net.Conn) (net.Conn, error) {
	const response = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n\r\n"
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	if _, err := io.WriteString(conn, response); err != nil {
		return nil, err
	}
	secured, err := e.handshake(conn, tls.Server)
	return secured, errors.Join(err, conn.SetDeadline(time.Time{}))
}

func (e *Endpoint) handshake(conn net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn) (net.Conn, error) {
	transport := &coalescingConn{Conn: conn}
	secured := startTLS(transport, e.tlsConfig)
	return &securedConn{Conn: secured, transport: transport}, secured.Handshake()
}
