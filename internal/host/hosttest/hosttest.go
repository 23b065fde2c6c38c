// Package hosttest runs a host inside a test process, and acts as its users.
// The methods of an Account that return an error are safe for concurrent use.
package hosttest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

// Host is a host with open signup and no rate limits.
type Host struct {
	*daemontest.Instance[*host.Host]
	// HostConfig may be changed while the host is stopped.
	HostConfig host.Config
	// API calls exactly this member, without a session. It stays usable across restarts.
	API hostapi.Client

	t testing.TB
}

// New prepares a host and starts nothing.
func New(t testing.TB, directoryURL string) *Host {
	t.Helper()
	const cacheBytes = 32 << 20
	var h *Host
	h = Wrap(t, daemontest.New(t, "host", func(node *daemon.Node) (*host.Host, error) { return host.Open(node, h.HostConfig) }))
	h.HostConfig = host.Config{DirectoryURL: directoryURL, OpenSignup: true, DisableRateLimits: true, CacheBytes: cacheBytes}
	return h
}

// Wrap returns the Host of an instance that the caller has configured, such as a member of a replicated host.
func Wrap(t testing.TB, instance *daemontest.Instance[*host.Host]) *Host {
	network := netclient.NewUnguarded()
	t.Cleanup(network.Close)
	return &Host{Instance: instance, API: hostapi.NewClient(network.DirectHTTP(), instance.URL), t: t}
}

// Start runs a host, after options have adjusted it, and waits until it is ready.
func Start(t testing.TB, directoryURL string, options ...func(*Host)) *Host {
	t.Helper()
	h := New(t, directoryURL)
	for _, option := range options {
		option(h)
	}
	h.Start()
	h.WaitUntilReady()
	return h
}

// NewAdminClient returns a client that sends the administration token.
func (h *Host) NewAdminClient() xrpc.Client {
	h.t.Helper()
	file, err := cmp.Or(h.Config.FS, vfs.Default).Open(filepath.Join(h.Config.DataDir, daemon.AdminTokenFileName))
	if err != nil {
		h.t.Fatal(err)
	}
	defer file.Close()
	token, err := io.ReadAll(file)
	if err != nil {
		h.t.Fatal(err)
	}
	client := h.API.XRPC
	client.Token = string(bytes.TrimSpace(token))
	return client
}

// Account is a signed-in user.
type Account struct {
	DID          ids.DID `json:"did"`
	Handle       string  `json:"handle"`
	AccessToken  string  `json:"accessJwt"`
	RefreshToken string  `json:"refreshJwt"`
	// Client sends the access token.
	Client xrpc.Client `json:"-"`
}

// FormatHandle returns the handle that name has on this host.
func (h *Host) FormatHandle(name string) string {
	h.t.Helper()
	description, err := h.API.DescribeServer(h.t.Context())
	if err != nil {
		h.t.Fatal(err)
	}
	return name + description.AvailableUserDomains[0]
}

// CreateAccount signs up without a password.
func (h *Host) CreateAccount(name string) *Account {
	h.t.Helper()
	account, err := h.OpenSession(h.t.Context(), "com.atproto.server.createAccount", "", map[string]any{"handle": h.FormatHandle(name)})
	if err != nil {
		h.t.Fatalf("creating the account %s: %v", name, err)
	}
	return account
}

// OpenSession calls a procedure that returns session tokens. token and input are optional.
func (h *Host) OpenSession(ctx context.Context, nsid, token string, input any) (*Account, error) {
	account := &Account{Client: h.API.XRPC}
	account.Client.Token = token
	err := account.Client.Procedure(ctx, nsid, input, account)
	account.Client.Token = account.AccessToken
	return account, err
}

// WriteResult is the response to a write.
type WriteResult struct {
	URI    string
	CID    cid.CID
	Commit struct {
		hostapi.LatestCommit
		Block hostapi.Bytes
	}
}

// Write calls a com.atproto.repo write method, such as "createRecord". It sets input's repo.
func (a *Account) Write(ctx context.Context, method string, input map[string]any) (WriteResult, error) {
	var result WriteResult
	input["repo"] = a.DID
	err := a.Client.Procedure(ctx, "com.atproto.repo."+method, input, &result)
	return result, err
}

// Post creates a post.
func (a *Account) Post(ctx context.Context, text string) (WriteResult, error) {
	record := map[string]any{"$type": "app.bsky.feed.post", "text": text, "createdAt": time.Now().UTC().Format(time.RFC3339Nano)}
	return a.Write(ctx, "createRecord", map[string]any{"collection": "app.bsky.feed.post", "record": record})
}
