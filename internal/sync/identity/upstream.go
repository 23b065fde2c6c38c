package identity

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	minBarrierTimeout = 400 * time.Millisecond
	maxBarrierTimeout = 5 * time.Second
	minBacklogTimeout = 3 * time.Second
	maxBacklogTimeout = 2 * time.Minute
	probeInterval     = 500 * time.Millisecond
)

// ErrDiverged means that the directory no longer serves an entry that the
// replica has merged: it was restored from an old disk, or it lies.
var ErrDiverged = errors.New("the directory contradicts its earlier responses")

var errNotProbed = errors.New("no probe of this source has succeeded")

// shortLogError is ErrDiverged for a directory whose log ends before the replica's.
type shortLogError struct {
	headSeq, mergedSeq int64
}

func (e *shortLogError) Error() string {
	return fmt.Sprintf("%v: its log ends at seq %d, but it has sent seq %d", ErrDiverged, e.headSeq, e.mergedSeq)
}

func (e *shortLogError) Unwrap() error { return ErrDiverged }

// logEntry is one line of an export.
type logEntry struct {
	plc.Entry
	line      []byte
	candidate *candidate // Set by prepareEntries if the entry is in the replica's slots.
}

func (e *logEntry) getAnchor() anchor {
	return anchor{Seq: e.Seq, DID: e.DID, CID: e.CID, CreatedAt: e.CreatedAt}
}

// logPage is a part of the directory's log that starts with the anchor that it
// was requested from, unless that is the zero anchor. Sequence numbers increase.
type logPage struct {
	source         *source // nil for a page that readPage has not read.
	entries        []logEntry
	last           anchor
	isFiltered     bool // Entries of other slots may be missing.
	isLinearizable bool
	headSeq        int64 // Set only if isLinearizable.
	reachesHead    bool
	checkpoint     plc.Checkpoint // At last, if the directory signs its log.
	leaves         []plc.Leaf     // With a checkpoint, those of every sequence number up to last, omitted or not.
}

// exportFunc has the signature of plc.Client.Export.
type exportFunc func(context.Context, plc.ExportRequest) (plc.ExportPage, error)

// source is one way to read the log, with a timeout that follows its latency.
// The timeout is short, because netclient tries another member only after one.
type source struct {
	name                   string
	export                 exportFunc
	metrics                *replicaMetrics
	minTimeout, maxTimeout time.Duration

	mutex          sync.Mutex
	timeout        time.Duration
	lastError      error // Of the last read that ended.
	lastCheckpoint plc.Checkpoint

	// anchorEntry is the only entry of the last page that had no new one. Most pages of barriers repeat it.
	anchorEntry atomic.Pointer[logEntry]
}

func newSource(name string, export exportFunc, metrics *replicaMetrics, minTimeout, maxTimeout time.Duration) *source {
	return &source{name: name, export: export, metrics: metrics, minTimeout: minTimeout, maxTimeout: maxTimeout, timeout: 2 * minTimeout}
}

// upstream chooses between the sources of a replica.
type upstream struct {
	client       plc.Client // Of the directory.
	channels     *channelPool
	quorumReader *quorumReader
	relayReader  relayReader

	directory *source
	quorum    *source // A majority of its members. It counts as failed until a probe has succeeded.
	anyMember *source // The directory too, for larger pages, which need not come from its leader.
	backlog   *source // The same, with the longer timeouts of the largest pages.
	relay     *source // In use only while the directory is unreachable, after a probe has succeeded.
	gateway   *source // Optional.
}

func newUpstream(network *netclient.Client, config Config, metrics *replicaMetrics, getTree func() signedTree) *upstream {
	u := &upstream{client: plc.Client{HTTP: network.HTTP(), BaseURL: config.DirectoryURL}, channels: newChannelPool(network)}
	u.quorumReader = newQuorumReader(network, config.DirectoryURL, u.channels)
	anyMember := plc.Client{HTTP: network.SpreadHTTP(), BaseURL: config.DirectoryURL}
	u.directory = newSource("directory", u.channels.bindService(u.client, config.DirectoryURL), metrics, minBarrierTimeout, maxBarrierTimeout)
	u.quorum = newSource("quorum", u.quorumReader.export, metrics, minBarrierTimeout, maxBarrierTimeout)
	u.relay = newSource("relay", u.relayReader.export, metrics, 2*minBarrierTimeout, maxBarrierTimeout)
	u.quorum.lastError, u.relay.lastError, u.relayReader.getTree = errNotProbed, errNotProbed, getTree
	for _, url := range config.RelayURLs {
		network.Trust(url)
		u.relayReader.relays = append(u.relayReader.relays, plc.Client{HTTP: network.DirectHTTP(), BaseURL: url + plc.CopyPathPrefix})
	}
	u.anyMember = newSource("directory", anyMember.Export, metrics, minBarrierTimeout, maxBarrierTimeout)
	u.backlog = newSource("backlog", anyMember.Export, metrics, minBacklogTimeout, maxBacklogTimeout)
	if config.GatewayURL != "" {
		network.Trust(config.GatewayURL)
		gateway := plc.Client{HTTP: network.HTTP(), BaseURL: config.GatewayURL + gatewayPathPrefix}
		u.gateway = newSource("gateway", u.channels.bindService(gateway, config.GatewayURL), metrics, minBarrierTimeout, maxBarrierTimeout)
	}
	return u
}

// readBarrierPage reads from the first source that works: the gateway, a majority of the members, a relay if
// the directory is unreachable, or the directory.
func (u *upstream) readBarrierPage(ctx context.Context, from anchor, request plc.ExportRequest) (logPage, error) {
	shortcuts, fallback := []*source{u.gateway}, u.directory
	if request.Slots != nil {
		fallback = u.anyMember
	}
	if fallback.isUnreachable() {
		shortcuts = append(shortcuts, u.quorum, u.relay)
	} else if request.Slots == nil { // Each voter would send the same large page.
		shortcuts = append(shortcuts, u.quorum)
	}
	for _, shortcut := range shortcuts {
		if shortcut != nil && shortcut.getLastError() == nil {
			if page, err := shortcut.readPage(ctx, from, request); err == nil {
				return page, nil
			}
		}
	}
	return fallback.readPage(ctx, from, request)
}

// listProbes returns the tasks that put each failed source back in use once it answers. No barrier waits for a probe,
// so a source that hangs delays barriers only once.
func (u *upstream) listProbes(getAnchor func() anchor) (tasks []func(context.Context)) {
	isRelayed := func(context.Context) bool { return u.relay.getLastError() == nil }
	for target, isProbeNeeded := range map[*source]func(context.Context) bool{
		u.gateway: func(context.Context) bool { return true }, u.quorum: u.quorumReader.discoverVoters,
		u.relay: u.selectNextRelay, u.directory: isRelayed, u.anyMember: isRelayed,
	} {
		tasks = append(tasks, func(ctx context.Context) {
			for target != nil && syncutil.Sleep(ctx, probeInterval, nil) == nil {
				if target.getLastError() != nil && isProbeNeeded(ctx) {
					_, _ = target.readPage(ctx, getAnchor(), plc.ExportRequest{Count: plc.MaxExportCount}) // readPage records the result.
				}
			}
		})
	}
	return tasks
}

// selectNextRelay reports whether a relay is needed and can be of use.
func (u *upstream) selectNextRelay(context.Context) bool {
	u.relayReader.selected.Add(1)
	return len(u.relayReader.relays) > 0 && u.relayReader.getTree().Checkpoint.Defined() && (u.directory.isUnreachable() || u.anyMember.isUnreachable())
}

// isUnreachable reports whether the last read failed for a reason other than the state of the directory's log.
func (s *source) isUnreachable() bool {
	err := s.getLastError()
	return err != nil && !errors.Is(err, ErrDiverged) && !xrpc.HasErrorName(err, plc.ErrorRecovering)
}

func (s *source) getLastError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastError
}

// readPage rereads the entry from, and returns it with the entries after it.
func (s *source) readPage(ctx context.Context, from anchor, request plc.ExportRequest) (page logPage, err error) {
	s.mutex.Lock()
	timeout := s.timeout
	request.After, request.Signed, request.Known = max(0, from.Seq-1), true, s.lastCheckpoint
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	response, err := s.export(ctx, request)
	if err == nil {
		page, err = parsePageAfter(s.anchorEntry.Load(), response, request, from)
		if page.source = s; len(page.entries) == 1 {
			s.anchorEntry.Store(new(page.entries[0]))
		}
	}
	s.recordResult(timeout, time.Since(start), response.Checkpoint, err)
	return page, err
}

func (s *source) recordResult(timeout, latency time.Duration, checkpoint plc.Checkpoint, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastError, s.lastCheckpoint = err, checkpoint
	if err == nil {
		s.timeout = min(s.minTimeout+3*latency, s.maxTimeout)
		s.metrics.reads.WithLabelValues(s.name, "success").Inc()
		return
	}
	if errors.Is(err, context.DeadlineExceeded) {
		s.timeout = min(max(s.timeout, 2*timeout), s.maxTimeout)
	}
	s.metrics.reads.WithLabelValues(s.name, "failure").Inc()
}

func parsePage(response plc.ExportPage, request plc.ExportRequest, from anchor) (logPage, error) {
	return parsePageAfter(nil, response, request, from)
}

// parsePageAfter is parsePage, and does not decode a page whose only line is that of known, which may be nil.
func parsePageAfter(known *logEntry, response plc.ExportPage, request plc.ExportRequest, from anchor) (logPage, error) {
	page := logPage{
		entries:        make([]logEntry, len(response.Lines)),
		isFiltered:     request.Slots != nil && *request.Slots != ids.AllSlots,
		isLinearizable: response.Linearizable,
		headSeq:        response.HeadSeq,
		checkpoint:     response.Checkpoint,
	}
	if page.isLinearizable && page.headSeq < from.Seq {
		return logPage{}, &shortLogError{headSeq: page.headSeq, mergedSeq: from.Seq}
	}
	if known != nil && len(response.Lines) == 1 && bytes.Equal(response.Lines[0], known.line) {
		page.entries[0].Entry = known.Entry
	} else if err := decodeLines(page.entries, response.Lines); err != nil {
		return logPage{}, fmt.Errorf("decode the export after seq %d: %w", request.After, err)
	}
	previousSeq := request.After
	for index, line := range response.Lines {
		entry := &page.entries[index]
		if entry.Seq <= previousSeq {
			return logPage{}, fmt.Errorf("export entry has seq %d after seq %d; the directory must export by increasing sequence number", entry.Seq, previousSeq)
		}
		entry.line, previousSeq, page.last = line, entry.Seq, entry.getAnchor()
	}
	if from.Seq != 0 && (len(page.entries) == 0 || page.entries[0].getAnchor() != from) {
		return logPage{}, newDivergenceError(from)
	}
	if page.isLinearizable {
		page.reachesHead = page.last.Seq >= page.headSeq
	} else {
		page.reachesHead = len(page.entries) < min(request.Count, plc.MaxExportCount)
	}
	if !page.reachesHead && page.last == from {
		return logPage{}, fmt.Errorf("export ends at seq %d, but the directory reports seq %d", from.Seq, page.headSeq)
	}
	var err error
	if page.checkpoint.Defined() {
		page.leaves, err = collectLeaves(page.entries, response, request)
	}
	return page, err
}

// decodeLines decodes each line into the entry at the same index.
func decodeLines(entries []logEntry, lines [][]byte) error {
	const chunkSize = 512
	return parallel.Run(len(lines)/chunkSize+1, func(chunk int) error {
		for index := chunk * chunkSize; index < min(len(lines), (chunk+1)*chunkSize); index++ {
			if err := json.Unmarshal(lines[index], &entries[index].Entry); err != nil {
				return fmt.Errorf("line %d: %w", index+1, err)
			}
		}
		return nil
	})
}

func newDivergenceError(expected anchor) error {
	return fmt.Errorf("%w: entry %d is no longer operation %s of %s",
		ErrDiverged, expected.Seq, expected.CID, expected.DID)
}
