package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// registrationInterval bounds how long this copy's list lacks a relay that has registered.
	registrationInterval = 5 * time.Second
	maxRegistrationDelay = time.Minute
	// copyRetryDelay is well below the time for which a recovering directory waits for replicas that it does not know.
	copyRetryDelay        = 500 * time.Millisecond
	returnTimeoutPerEntry = 5 * time.Millisecond
)

var errEndOfLog = errors.New("the directory has no further entry")

// serveCopy registers the routes of a replica that keeps the log. Those that a recovery reads answer without the directory.
func (m *Replica) serveCopy(node *daemon.Node) {
	router := node.Router
	router.HandleFunc("GET "+plc.CopyPathPrefix+"/checkpoint", m.serveChallenge)
	router.HandleFunc("POST "+plc.CopyPathPrefix+"/checkpoint", m.serveCheckpointExchange)
	serveExport := func(readPage func(plc.ExportRequest) (plc.ExportPage, error)) xrpc.HandlerFunc {
		return clientlimit.InTurn(node.Scheduler, scheduler.Bulk, func(w http.ResponseWriter, r *http.Request) error { return serveCopyPage(w, r, readPage) })
	}
	readSigned := func(request plc.ExportRequest) (plc.ExportPage, error) { return m.database.readBlocks(request.After) }
	router.HandleFunc("GET "+plc.CopyPathPrefix+"/export", serveExport(readSigned))
	router.HandleFunc("GET /export", serveExport(func(request plc.ExportRequest) (plc.ExportPage, error) { // For Options.Bootstrap.
		if m.database.getTree().Checkpoint.Defined() {
			return readSigned(request)
		}
		return m.database.readUnsignedPage(request)
	}))
	router.HandleFunc("GET "+plc.CopyPathPrefix+"/copies", func(w http.ResponseWriter, _ *http.Request) error {
		var list plc.CopyList
		if err := m.database.readJSON(prefixCopyList, &list); err != nil {
			return err
		}
		return xrpc.WriteJSON(w, list)
	})
}

func serveCopyPage(w http.ResponseWriter, r *http.Request, readPage func(plc.ExportRequest) (plc.ExportPage, error)) error {
	request, err := plc.ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	page, err := readPage(request)
	if errors.Is(err, errBlockMissing) {
		return xrpc.Unavailable("%v", err)
	}
	if err == nil {
		page.Write(w, r)
	}
	return err
}

// waitForCheckpoint reports whether the replica has a checkpoint before ctx is canceled.
func (m *Replica) waitForCheckpoint(ctx context.Context) bool {
	for {
		advanced := m.barrier.getStatus().advanced
		if m.database.getTree().Checkpoint.Defined() {
			return true
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}

// registerPeriodically keeps this copy registered, and its list of the other copies recent.
func (m *Replica) registerPeriodically(ctx context.Context) {
	for delay := time.Duration(0); m.waitForCheckpoint(ctx) && syncutil.Sleep(ctx, delay, nil) == nil; {
		if err := m.registerCopy(ctx); err == nil {
			delay = registrationInterval
		} else if delay = min(2*delay+copyRetryDelay, maxRegistrationDelay); ctx.Err() == nil {
			m.logger.Warn("the directory has not registered this copy of its log, so a restore may not wait for it", "error", err)
		}
	}
}

func (m *Replica) registerCopy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	list, err := m.upstream.client.RegisterCopy(ctx, m.publicURL)
	if err != nil || list == (plc.CopyList{}) {
		return err
	}
	var stored plc.CopyList
	if err := m.database.readJSON(prefixCopyList, &stored); err != nil || list == stored {
		return err
	}
	if _, err := list.VerifyURLs(m.database.getTree().Checkpoint.Key); err != nil {
		return err
	}
	return setJSON(m.database.pebble, prefixCopyList, list)
}

// ListCopyURLs returns the relays that the directory listed at this copy's last registration, or nil.
func (m *Replica) ListCopyURLs() []string {
	var list plc.CopyList
	m.reportStorageError(m.database.readJSON(prefixCopyList, &list))
	urls, _ := list.VerifyURLs(m.database.getTree().Checkpoint.Key) // It fails before the first registration.
	return urls
}

// completeCopy reads the entries that the replica had merged before it kept the log, or before the directory signed it.
func (m *Replica) completeCopy(ctx context.Context) {
	var frontier plc.Frontier
	m.reportStorageError(m.database.readJSON(prefixBackfill, &frontier))
	for m.waitForCheckpoint(ctx) && frontier.Size < m.database.getTree().UnsignedCount && ctx.Err() == nil {
		if next, err := m.copyOldPage(ctx, frontier); err == nil {
			frontier = next
		} else if syncutil.Sleep(ctx, copyRetryDelay, nil) == nil {
			m.warnings.Do(func() {
				m.logger.Warn("the copy of the directory's log is incomplete", "seq", frontier.Size, "error", err)
			})
		}
	}
}

func (m *Replica) copyOldPage(ctx context.Context, frontier plc.Frontier) (plc.Frontier, error) {
	if m.disk.CheckGrowth() != nil {
		return frontier, errDiskFull
	}
	ctx, cancel := context.WithTimeout(ctx, maxBacklogTimeout)
	defer cancel()
	page, err := m.fetchWholePage(ctx, frontier.Size, min(m.database.getTree().UnsignedCount-frontier.Size, plc.MaxSlotExportCount))
	if err != nil {
		return frontier, err
	}
	next := frontier.Extend(page.leaves)
	if next.ComputeTree() != page.checkpoint.Tree {
		return frontier, fmt.Errorf("%w: the entries after seq %d do not match their checkpoint", ErrDiverged, frontier.Size)
	}
	batch := m.database.pebble.NewBatch()
	defer batch.Close()
	err = errors.Join(batch.Set(makeBlockKey(next.Size), encodeBlock(page, int64(len(page.entries))), nil), setJSON(batch, prefixBackfill, next))
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	m.reportStorageError(err)
	return next, err
}

// fetchWholePage returns up to count entries of all slots after afterSeq, with a checkpoint under the replica's key,
// or errEndOfLog. The caller verifies that the checkpoint covers them.
func (m *Replica) fetchWholePage(ctx context.Context, afterSeq, count int64) (logPage, error) {
	request := plc.ExportRequest{After: afterSeq, Count: int(count), Slots: new(ids.AllSlots), Signed: true}
	response, err := m.upstream.backlog.export(ctx, request)
	if err != nil {
		return logPage{}, err
	}
	if len(response.Lines) == 0 {
		return logPage{}, errEndOfLog
	}
	if key := m.database.getTree().Checkpoint.Key; response.Checkpoint.Key != key {
		return logPage{}, fmt.Errorf("%w: its checkpoint has the key %q, expected %s", ErrDiverged, response.Checkpoint.Key, key)
	}
	return parsePage(response, request, anchor{})
}

// findDirectorySeq returns the end of the directory's log if readErr shows that it may have lost entries.
func findDirectorySeq(readErr error) (seq int64, found bool) {
	if shortened, ok := errors.AsType[*shortLogError](readErr); ok {
		return shortened.headSeq, true
	}
	if failure, ok := errors.AsType[*xrpc.Error](readErr); ok && failure.Name == plc.ErrorRecovering {
		encoded, _ := json.Marshal(failure.Fields["seq"]) // It was decoded from JSON.
		err := json.Unmarshal(encoded, &seq)
		return seq, err == nil && seq >= 0
	}
	return 0, false
}

// assistRecoveries offers what the replica has to a directory that may have lost entries.
func (m *Replica) assistRecoveries(ctx context.Context) {
	for {
		select {
		case directorySeq := <-m.recoveries:
			if err := m.assistRecovery(ctx, directorySeq); err != nil {
				m.logger.Debug("the directory did not take this mirror's entries", "error", err)
			}
			_ = syncutil.Sleep(ctx, copyRetryDelay, nil)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Replica) assistRecovery(ctx context.Context, directorySeq int64) (err error) {
	if m.keepsLog {
		err = m.registerCopy(ctx)
	}
	// The directory reads a longer part from the copies itself.
	for seq := m.database.getTree().Checkpoint.N; directorySeq < seq && seq-directorySeq <= maxRetainedEntries; {
		var returnErr error
		if directorySeq, returnErr = m.returnPage(ctx, directorySeq); returnErr != nil {
			return errors.Join(err, returnErr)
		}
	}
	return err
}

// returnPage sends the directory stored entries after afterSeq, and returns the sequence number of the last.
func (m *Replica) returnPage(ctx context.Context, afterSeq int64) (lastSeq int64, err error) {
	page, err := m.database.readBlocks(afterSeq)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout+time.Duration(len(page.Lines))*returnTimeoutPerEntry)
	defer cancel()
	return page.Checkpoint.N, m.upstream.client.ReturnEntries(ctx, plc.SignedEntries{Lines: page.Lines, Checkpoint: page.Checkpoint})
}
