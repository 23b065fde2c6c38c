package simulation

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/testing/history"
)

// archiveServer is the object store that all services share.
type archiveServer struct {
	store      *objectstoretest.Memory
	key        *archive.Key
	maxLatency time.Duration
}

// archiveCondition is the state of one machine's path to the archive.
type archiveCondition string

const (
	archiveHealthy  archiveCondition = ""
	archiveRefusing archiveCondition = "refusing"
	archiveSilent   archiveCondition = "silent"    // A request has no effect, and fails after silenceTimeout.
	archiveSlow     archiveCondition = "slow"      // A write can take effect after its caller has timed out or died.
	archiveLossy    archiveCondition = "lossy"     // Some requests are lost, and some responses.
	silenceTimeout                   = time.Minute // That of the store's client library.
	maxSlowLatency                   = 20 * time.Second
)

func (w *world) newArchiveServer() *archiveServer {
	key, err := archive.NewKey("the archive key of every simulated operator")
	if err != nil {
		panic(err)
	}
	return &archiveServer{store: objectstoretest.NewMemory(), key: key, maxLatency: drawElement(w, 2*time.Millisecond, 40*time.Millisecond)}
}

// connectArchive returns the archive as process p on m reaches it, or nil if there is none.
func (w *world) connectArchive(m *machine, p *process) *archive.Location {
	if w.archive == nil || m.service == w.liar {
		return nil
	}
	path := objectstoretest.NewFaulty(w.archive.store)
	path.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
		p.blockIfDead()
		w.runLocked(func() {
			fault = w.drawArchiveFault(m.archiveCondition)
			fault.IsRefused = fault.IsRefused || m.isCutOffFromArchive || w.drawBlobRefusal(request)
			if request.IsWrite() {
				m.onDurableWrite.call()
				w.count("archive writes")
				w.logf(m.name, "archive %s %s %+v", request.Method, request.Key, fault)
			}
		})
		return fault
	})
	return archive.NewLocation(remoteStore{path, w}, w.archive.key)
}

// drawBlobRefusal fails some uploads of blobs at any time. During an outage a host refuses a blob before it sends it.
func (w *world) drawBlobRefusal(request objectstoretest.Request) bool {
	if request.Method != "Upload" || !strings.Contains(request.Key, "/blobs/") || !w.drawChance(5) {
		return false
	}
	w.count("blobs that the archive has refused")
	return true
}

func (w *world) drawArchiveFault(condition archiveCondition) objectstoretest.Fault {
	fault := objectstoretest.Fault{Delay: w.drawDuration(w.archive.maxLatency)}
	switch condition {
	case archiveRefusing:
		fault.IsRefused = true
	case archiveSilent:
		fault.Delay, fault.IsRefused = silenceTimeout, true
	case archiveSlow:
		fault.Delay = w.drawDuration(w.drawDuration(maxSlowLatency))
	case archiveLossy:
		fault.IsRefused, fault.LosesResponse = w.drawChance(20), w.drawChance(50)
	}
	return fault
}

const (
	// reconnectTime is how long after a fault a node can take to reach its peers again.
	reconnectTime = history.Time(20 * time.Second / time.Microsecond)
	// outageDetectionTime allows for the interval of the record's poll, and for the time after which that is overdue.
	outageDetectionTime = history.Time(2500 * time.Millisecond / time.Microsecond)
)

// checkAvailability reports a commit that has failed without a reason, or that was applied during a known outage of the
// archive. With --archive-commits async, the archive is no reason (A6).
func (w *world) checkAvailability(a *account, r *response) {
	host := r.node.service
	if host.archivesInSync && w.isOutageKnown(host, r.Interval) {
		if w.count("commits during a known outage"); r.status == http.StatusOK || strings.Contains(r.failure.Message, "the archive has not confirmed") {
			w.reportViolation("A3", "%s did not refuse a commit of %s during a known outage of its archive: %s", r.node.name, a.name, r)
		}
	}
	isExcused := hasOverlap(w.faultPeriods, nil, r.Sent-reconnectTime, r.Received+1) || hasOverlap(a.identityChanges, nil, r.Sent, r.Received) ||
		host.archivesInSync && hasOverlap(w.outages, host, r.Sent, r.Received+1)
	if !isExcused && (r.status == 0 || r.status >= http.StatusInternalServerError) {
		w.reportViolation("A6", "%s failed a commit of %s, although no node and no link is faulty: %s", r.node.name, a.name, r)
	}
}

// isOutageKnown reports whether no member of host has had an answer of the archive from outageDetectionTime before request until now.
func (w *world) isOutageKnown(host *service, request history.Interval) bool {
	// The late response to a request of an earlier outage would hide this one.
	outageCount := len(slices.DeleteFunc(slices.Clone(w.outages), func(p *period) bool {
		return p.service != host || !p.isOfArchive || !p.overlaps(request.Sent-reconnectTime, request.Received)
	}))
	return outageCount == 1 && !slices.ContainsFunc(host.members, func(m *machine) bool {
		return m.archiveCondition != archiveRefusing && m.archiveCondition != archiveSilent || m.archiveConditionAt+outageDetectionTime > request.Sent
	})
}

// checkEncryption looks for what clients have sent in the archive's objects and their names (A1).
func (w *world) checkEncryption() {
	if w.archive == nil {
		return
	}
	for info := range w.archive.store.List(context.Background(), "", "") {
		content, _, _ := w.archive.store.Read(context.Background(), info.Key) // The store is in memory.
		w.count("archived objects")
		for _, text := range []string{"did:plc:", "did:key:", "bafkrei", "password", "app.bsky", ".localhost-", "\x89PNG\r\n\x1a\n"} {
			if strings.Contains(info.Key, text) || bytes.Contains(content, []byte(text)) {
				w.reportViolation("A1", "the archive's object %s reveals %q", info.Key, text)
			}
		}
	}
}

// remoteStore adds what a store on another machine does: a request outlives its caller, and a response takes time.
type remoteStore struct {
	objectstore.Store
	world *world
}

func (s remoteStore) waitForResponse() {
	s.world.runLocked(func() { s.world.sleep(s.world.drawDuration(s.world.archive.maxLatency)) })
}

func (s remoteStore) sendWrite(ctx context.Context, write func(context.Context) error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		err := write(context.WithoutCancel(ctx))
		s.waitForResponse()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s remoteStore) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	data = bytes.Clone(data)
	return s.sendWrite(ctx, func(ctx context.Context) error { return s.Store.Swap(ctx, key, expected, data) })
}

func (s remoteStore) Delete(ctx context.Context, key string) error {
	return s.sendWrite(ctx, func(ctx context.Context) error { return s.Store.Delete(ctx, key) })
}

func (s remoteStore) Read(ctx context.Context, key string) ([]byte, objectstore.Version, error) {
	defer s.waitForResponse()
	return s.Store.Read(ctx, key)
}
