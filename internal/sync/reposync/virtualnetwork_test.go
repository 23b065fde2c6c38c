package reposync

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/pipetest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync/env"
)

// The surroundings of a real Engine inside a synctest bubble.

const (
	virtualRoundTrip   = 100 * time.Millisecond
	refusingHostPrefix = "refusing"
)

// virtualNetwork connects HTTP servers by pipes with a latency and a bandwidth.
type virtualNetwork struct {
	listeners        sync.Map // Of *pipetest.Listener, by address. Any other address accepts and never answers.
	servers          []*http.Server
	bytesPerSecond   atomic.Int64 // Of each connection.
	refusedCount     atomic.Int64 // Dials of a name with refusingHostPrefix.
	refusesListHosts atomic.Bool
	hangingCount     atomic.Int64 // Open connections to other addresses.
}

func (v *virtualNetwork) serve(next http.Handler) (serviceURL string) {
	return v.serveAt("localhost", next)
}

func (v *virtualNetwork) serveAt(hostname string, next http.Handler) (serviceURL string) {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".listHosts") && v.refusesListHosts.Load() {
			w.WriteHeader(http.StatusNotImplemented)
		} else {
			next.ServeHTTP(w, r)
		}
	})
	address, listener, server := fmt.Sprintf("%s:%d", hostname, 1000+len(v.servers)), pipetest.NewListener(), &http.Server{Handler: handler}
	v.listeners.Store(address, listener)
	go func() { _ = server.Serve(listener) }()
	v.servers = append(v.servers, server)
	return "http://" + address
}

func (v *virtualNetwork) close() {
	for _, server := range v.servers {
		_ = server.Close()
	}
	time.Sleep(time.Minute) // Time stops when the test ends, so the links drain now.
}

func (v *virtualNetwork) dial(_ context.Context, _, address string) (net.Conn, error) {
	if strings.HasPrefix(address, refusingHostPrefix) {
		v.refusedCount.Add(1)
		return nil, syscall.ECONNREFUSED
	}
	client, link := net.Pipe()
	listener, found := v.listeners.Load(address)
	if !found {
		v.hangingCount.Add(1)
		go func() {
			_, _ = io.Copy(io.Discard, link)
			v.hangingCount.Add(-1)
		}()
		return client, nil
	}
	server := listener.(*pipetest.Listener).Dial()
	go v.copyWithDelay(server, link)
	go v.copyWithDelay(link, server)
	return client, nil
}

func (v *virtualNetwork) copyWithDelay(destination, source net.Conn) {
	type packet struct {
		data      []byte
		arrivesAt time.Time
	}
	packets := make(chan packet, 256)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 64<<10); ; {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(v.bytesPerSecond.Load()))
			packets <- packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(virtualRoundTrip / 2)}
		}
	}()
	defer destination.Close()
	for next := range packets {
		time.Sleep(time.Until(next.arrivesAt))
		_, _ = destination.Write(next.data) // After a failure, the other direction closes source.
	}
}

func (v *virtualNetwork) newNode() *daemon.Node {
	return &daemon.Node{
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), FS: vfs.NewMem(), Now: time.Now, Memory: scheduler.NewBudget(daemon.DefaultBufferBytes),
		Network: netclient.New(netclient.Config{AllowPrivateNetwork: true, Dial: v.dial}), Scheduler: scheduler.New(virtualProcessorCount),
	}
}

// virtualDirectory is a replica whose identities can be added but not changed.
type virtualDirectory struct {
	mu         sync.Mutex
	identities map[ids.DID]identity.Identity
	downUntil  time.Time
	// log has the identities in the order of their addition. It stays empty unless hasLog is set.
	log    []identity.Identity
	hasLog bool
}

func (d *virtualDirectory) add(id identity.Identity) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.identities[id.DID] = id; d.hasLog {
		d.log = append(d.log, id)
	}
}

func (d *virtualDirectory) Lookup(did ids.DID) (identity.Identity, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	id, found := d.identities[did]
	return id, found
}

func (d *virtualDirectory) FormerKeys(ids.DID) []signing.PublicKey { return nil }

func (d *virtualDirectory) ChangesSince(afterSeq int64, limit int) ([]identity.Identity, int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	end := min(int(afterSeq)+limit, len(d.log))
	return d.log[afterSeq:end:end], int64(end), nil
}

func (d *virtualDirectory) StoreWebIdentity(identity.Identity) error { return nil }

func (d *virtualDirectory) ForgetWebIdentity(ids.DID) error { return nil }

func (d *virtualDirectory) HasRotationKey(ids.DID, signing.PublicKey) bool { return false }

func (d *virtualDirectory) ListWebIdentities(ids.DID, int) ([]identity.Identity, error) {
	return nil, nil
}

func (d *virtualDirectory) LastBarrierStart() time.Time { return time.Now().Add(-virtualRoundTrip) }

func (d *virtualDirectory) ListMoves(ids.DID) []identity.Move { return nil }

func (d *virtualDirectory) MeasureMoveAge(ids.DID) time.Duration { return 0 }

func (d *virtualDirectory) MayLag() bool { return false }

func (d *virtualDirectory) Seq() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(len(d.log))
}

func (d *virtualDirectory) CountAccountsByHost() map[string]int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	counts := make(map[string]int64)
	for _, id := range d.identities {
		counts[id.Host]++
	}
	return counts
}

func (d *virtualDirectory) StartBarrier() env.Barrier {
	d.mu.Lock()
	defer d.mu.Unlock()
	return virtualTicket(syncutil.SelectLatest(time.Now(), d.downUntil).Add(virtualRoundTrip))
}

func (d *virtualDirectory) SetReadObserver(func(time.Duration)) {}

func (d *virtualDirectory) stopFor(duration time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.downUntil = time.Now().Add(duration)
}

// virtualTicket is the time at which a barrier completes.
type virtualTicket time.Time

func (t virtualTicket) HasPassed() bool { return !time.Now().Before(time.Time(t)) }

func (t virtualTicket) Wait(ctx context.Context, _ ...ids.DID) error {
	return syncutil.Sleep(ctx, time.Until(time.Time(t)), nil)
}
