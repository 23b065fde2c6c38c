// Package daemon is the process environment that every role runs in: the
// listener, the data directory, logging, metrics, health endpoints and orderly
// shutdown. It holds no global state, so a whole network can run in one process.
package daemon

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
)

// Values of Config.BufferBytes. With the minimum, one peer can still hold its largest batch of frames.
const (
	DefaultBufferBytes = 1 << 30
	MinBufferBytes     = 128 << 20
)

// Config holds the settings that all roles share.
type Config struct {
	// ShutdownDelay is how long responses carry "Connection: close" before the server shuts down.
	ShutdownDelay time.Duration

	Role    string // Recorded in the data directory, so that another role cannot open it.
	Listen  string // TCP address; a missing host means loopback.
	DataDir string
	// PublicURL is how other nodes reach the service. Default: http://localhost:PORT.
	PublicURL           string
	AllowPrivateNetwork bool
	// TrustedProxies are the peers, besides loopback, whose X-Forwarded-For counts.
	TrustedProxies []netip.Prefix
	// AdminTokenFile holds the token of administration and profiling
	// endpoints. Default: a token in DataDir/admin-token.
	AdminTokenFile string
	// GroupSecret, if set, determines that default token, so that all nodes of a group have the same.
	GroupSecret string
	// AcceptedGroupSecret, which is set during a rotation, determines another valid token.
	AcceptedGroupSecret string
	// WitnessDir holds the files with which a restarted process proves that its disk is current; see package witness.
	// If it is empty, or FS is set without IsSimulated, every start is like one after a reboot.
	WitnessDir string
	LogLevel   slog.Level
	// LogsJSON selects one JSON object per line, instead of key=value pairs.
	LogsJSON bool
	// BufferBytes is the capacity of Node.Memory, and also limits the accepted connections. Default: DefaultBufferBytes.
	BufferBytes int64
	// Archive is nil for a service without one.
	Archive *archive.Location
	// IsNewService lets an empty disk without an archive start, although other nodes know a service at its URL.
	IsNewService bool

	// The remaining fields replace parts of the environment. All are optional.
	LogOutput io.Writer // Default: standard error.
	Listener  net.Listener
	FS        vfs.FS
	Now       func() time.Time
	Resolver  netclient.Resolver
	Dial      netclient.DialFunc
	// IsSimulated means that the node runs in virtual time, which a wait for the network poller would stop, and that FS
	// outlives the process as a disk does.
	IsSimulated bool
}

// Node is the environment of one running role.
type Node struct {
	Role    string
	Logger  *slog.Logger
	Metrics *prometheus.Registry
	FS      vfs.FS
	DataDir string
	// Disk is nil, and so allows every write, unless the role has called GuardDiskSpace.
	Disk *diskspace.Guard
	// PublicURL is normalized, and the same for all members of a replicated service.
	PublicURL string
	DID       string // The did:web of PublicURL.
	// Network makes outgoing connections. A role calls Network.Trust for the
	// URLs in its configuration.
	Network *netclient.Client
	Router  *xrpc.Router
	// Scheduler shares the processors among all of the node's work.
	Scheduler *scheduler.Scheduler
	// Memory is the budget of the buffers that peers and clients can fill, in bytes. Each kind takes a share of it.
	Memory *scheduler.Budget
	// Archive and IsNewService are those of Config.
	Archive      *archive.Location
	IsNewService bool
	// Now reads the wall clock, which may step in either direction.
	Now func() time.Time
	// Stopping is closed when shutdown begins. Long polls should return then,
	// because shutdown waits for requests in progress.
	Stopping <-chan struct{}
	// terminating is also closed while the service is still being opened.
	terminating <-chan struct{}
	// LongRequests may be set while the service is opened.
	LongRequests LongRequests

	startedAt      time.Time
	sockets        socketLimits
	adminTokens    []string
	witnessDir     string
	trustedProxies []netip.Prefix
	identity       string   // What a process that replaces this one has in common with it.
	formatParts    []string // The parts that MigrateFormat was called for.
}

// Service is a role that Run operates.
type Service interface {
	// Run blocks until ctx is canceled or the service fails, and returns after
	// all of its goroutines have exited. Requests may arrive before it starts.
	Run(ctx context.Context) error
	// Ready returns nil when the service has caught up, and otherwise the reason.
	Ready() error
	// Close releases storage. It is called after Run and all handlers have returned.
	Close() error
}

// Replicated is implemented by a Service that is a member of a replicated group.
type Replicated interface {
	IsLeader() bool
}

// Drainer is implemented by a Service that prepares for an orderly shutdown,
// for example by transferring leadership. Drain runs while requests are still served.
type Drainer interface {
	Drain(ctx context.Context)
}

// OpenFunc opens a role's storage and registers its routes on node.Router.
type OpenFunc func(node *Node) (Service, error)
