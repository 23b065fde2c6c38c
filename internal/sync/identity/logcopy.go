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
)

const (
	registrationInterval = time.Minute
	// copyRetryDelay is well below the time for which a recovering directory waits for mirrors that it does not know.
	copyRetryDelay = 500 * time.Millisecond
	// maxCopyReads bounds the processors and the memory that readers of the copy use at once.
	maxCopyReads = 2
)

// serveCopy registers the routes of a mirror that keeps the log. Those that a recovery reads answer without the directory.
func (m *Mirror) serveCopy(router *xrpc.Router) {
	router.HandleFunc("GET "+plc.CopyPathPrefix+"/checkpoint", m.serveChallenge)
	router.HandleFunc("POST "+plc.CopyPathPrefix+"/checkpoint", m.serveCheckpointExchange)
	reads := make(chan struct{}, maxCopyReads)
	router.HandleFunc("GET "+plc.CopyPathPrefix+"/export", func(w http.ResponseWriter, r *http.Request) error {
		select {
		case reads <- struct{}{}:
			defer func() { <-reads }()
			return m.serveCopyPage(w, r)
		case <-r.Context().Done():
			return r.Context().Err()
		}
	})
	router.HandleFunc("GET "+plc.CopyPathPrefix+"/copies", func(w http.ResponseWriter, _ *http.Request) error {
		var list plc.CopyList
		if err := m.database.readJSON(prefixCopyList, &list); err != nil {
			return err
		}
		return xrpc.WriteJSON(w, list)
	})
}

func (m *Mirror) serveCopyPage(w http.ResponseWriter, r *http.Request) error {
	request, err := plc.ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	page, err := m.database.readBlocks(request.After)
	if errors.Is(err, errBlockMissing) {
		return xrpc.Unavailable("%v", err)
	}
	if err == nil {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * maxBarrierTimeout)) // It fails only on a closed connection.
		page.Write(w, r)
	}
	return err
}

// waitForCheckpoint reports whether the mirror has a checkpoint before ctx is canceled.
func (m *Mirror) waitForCheckpoint(ctx context.Context) bool {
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
func (m *Mirror) registerPeriodically(ctx context.Context) {
	for delay := time.Duration(0); m.waitForCheckpoint(ctx) && sleep(ctx, delay); {
		if err := m.registerCopy(ctx); err == nil {
			delay = registrationInterval
		} else if delay = min(2*delay+copyRetryDelay, registrationInterval); ctx.Err() == nil {
			m.logger.Warn("the directory has not registered this copy of its log, so a restore may not wait for it", "error", err)
		}
	}
}

func (m *Mirror) registerCopy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	list, err := m.upstream.client.RegisterCopy(ctx, m.publicURL)
	if err != nil || list == (plc.CopyList{}) {
		return err
	}
	if _, err := list.VerifyURLs(m.database.getTree().Checkpoint.Key); err != nil {
		return err
	}
	return setJSON(m.database.pebble, prefixCopyList, list)
}

// completeCopy reads the entries that the mirror had merged before it kept the log, or before the directory signed it.
func (m *Mirror) completeCopy(ctx context.Context) {
	var frontier plc.Frontier
	m.reportStorageError(m.database.readJSON(prefixBackfill, &frontier))
	for m.waitForCheckpoint(ctx) && frontier.Size < m.database.getTree().UnsignedCount && ctx.Err() == nil {
		if next, err := m.copyOldPage(ctx, frontier); err == nil {
			frontier = next
		} else if sleep(ctx, copyRetryDelay) {
			m.warnings.Do(func() {
				m.logger.Warn("the copy of the directory's log is incomplete", "seq", frontier.Size, "error", err)
			})
		}
	}
}

func (m *Mirror) copyOldPage(ctx context.Context, frontier plc.Frontier) (plc.Frontier, error) {
	ctx, cancel := context.WithTimeout(ctx, maxBacklogTimeout)
	defer cancel()
	tree := m.database.getTree()
	count := int(min(tree.UnsignedCount-frontier.Size, plc.MaxSlotExportCount))
	request := plc.ExportRequest{After: frontier.Size, Count: count, Slots: new(ids.AllSlots), Signed: true}
	response, err := m.upstream.backlog.export(ctx, request)
	if err != nil {
		return frontier, err
	}
	page, err := parsePage(response, request, anchor{})
	if err != nil {
		return frontier, err
	}
	next := frontier.Extend(page.leaves)
	if len(page.entries) == 0 || page.checkpoint.Key != tree.Checkpoint.Key || next.ComputeTree() != page.checkpoint.Tree {
		return frontier, fmt.Errorf("%w: the entries after seq %d do not match their checkpoint", ErrDiverged, frontier.Size)
	}
	batch := m.database.pebble.NewBatch()
	defer batch.Close()
	err = errors.Join(batch.Set(makeBlockKey(next.Size), encodeBlock(page.entries, page.checkpoint, count), nil), setJSON(batch, prefixBackfill, next))
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	m.reportStorageError(err)
	return next, err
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

// assistRecoveries offers what the mirror has to a directory that may have lost entries.
func (m *Mirror) assistRecoveries(ctx context.Context) {
	for {
		select {
		case directorySeq := <-m.recoveries:
			if err := m.assistRecovery(ctx, directorySeq); err != nil {
				m.logger.Debug("the directory did not take this mirror's entries", "error", err)
			}
			sleep(ctx, copyRetryDelay)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Mirror) assistRecovery(ctx context.Context, directorySeq int64) (err error) {
	if m.keepsLog {
		err = m.registerCopy(ctx)
	}
	if missingCount := m.Seq() - directorySeq; missingCount <= 0 || missingCount > minRetainedEntries {
		return err
	}
	page, readErr := m.database.readBlocks(directorySeq)
	if readErr != nil || len(page.Lines) == 0 {
		return errors.Join(err, readErr)
	}
	ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
	defer cancel()
	return errors.Join(err, m.upstream.client.ReturnEntries(ctx, plc.SignedEntries{Lines: page.Lines, Checkpoint: page.Checkpoint}))
}
