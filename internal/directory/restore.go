package directory

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/replication"
)

const (
	copyPageTimeout = 30 * time.Second
	// maxReturnedBytes admits the largest page of a copy, in base64.
	maxReturnedBytes = 36 << 20
	// restoredEntriesPerCommand keeps one command's apply time at tens of milliseconds.
	restoredEntriesPerCommand = 1000
)

var errLogAdvanced = xrpc.Unavailable("the log advanced while the entries were verified")

// restoration is a command that appends entries which the directory has signed before. Its proposer has verified that.
type restoration struct {
	AfterSeq int64
	Lines    [][]byte
}

func (d *Directory) getHeadSeq() (int64, error) {
	head, err := state{d.Reader()}.getHead()
	return head.Seq, err
}

// fetchCopyPage returns the next entries that a copy has and this member lacks, unverified.
func (d *Directory) fetchCopyPage(ctx context.Context, url string) (plc.ExportPage, error) {
	headSeq, err := d.getHeadSeq()
	if err != nil {
		return plc.ExportPage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, copyPageTimeout)
	defer cancel()
	page, err := d.newCopyClient(url).Export(ctx, plc.ExportRequest{After: headSeq, Count: plc.MaxSlotExportCount, Slots: new(ids.AllSlots), Signed: true})
	if err == nil && (!page.Linearizable || len(page.Lines) == 0 && page.HeadSeq > headSeq) {
		err = fmt.Errorf("the response has no entry after seq %d, and does not state that the copy ends there", headSeq)
	}
	return page, err
}

func (d *Directory) newCopyClient(url string) plc.Client {
	return plc.Client{HTTP: d.node.Network.DirectHTTP(), BaseURL: url + plc.CopyPathPrefix}
}

// restoreEntries appends those of entries that the log lacks, if with them it reaches their checkpoint.
func (d *Directory) restoreEntries(ctx context.Context, entries plc.SignedEntries) error {
	d.restoreMutex.Lock()
	defer d.restoreMutex.Unlock()
	missing, err := d.verifyMissingEntries(entries)
	if err != nil || len(missing) == 0 {
		return err
	}
	d.recovery.isRestoring.Store(true)
	defer d.recovery.isRestoring.Store(false)
	if err := ctx.Err(); err != nil { // Otherwise only the first command would be proposed.
		return err
	}
	afterSeq := entries.Checkpoint.N - int64(len(missing))
	for lines := range slices.Chunk(missing, restoredEntriesPerCommand) {
		if err := d.propose(ctx, &command{Restoration: &restoration{AfterSeq: afterSeq, Lines: lines}}); err != nil {
			return err
		}
		afterSeq += int64(len(lines))
	}
	d.node.Logger.Info("restored entries from a copy of the log", "entryCount", len(missing), "seq", afterSeq)
	return nil
}

func (d *Directory) verifyMissingEntries(entries plc.SignedEntries) (missing [][]byte, err error) {
	checkpoint := entries.Checkpoint
	if signer := d.machine.signer.Load(); signer == nil || checkpoint.Key != signer.Key {
		return nil, xrpc.InvalidRequest("the checkpoint's key %q is not this directory's", checkpoint.Key)
	}
	headSeq, err := d.getHeadSeq()
	if err != nil || checkpoint.N <= headSeq {
		return nil, err
	}
	if checkpoint.N-headSeq > int64(len(entries.Lines)) {
		return nil, xrpc.InvalidRequest("%d entries do not lead from seq %d to the checkpoint at seq %d", len(entries.Lines), headSeq, checkpoint.N)
	}
	missing = entries.Lines[int64(len(entries.Lines))-(checkpoint.N-headSeq):]
	leaves := make([]plc.Leaf, len(missing))
	for index, line := range missing {
		var entry plc.Entry
		_ = json.Unmarshal(line, &entry) // A malformed line changes the root.
		leaves[index] = plc.NewLeaf(entry.DID.Slot(), line)
	}
	frontier, err := plc.ReadFrontier(headSeq, state{d.Reader()})
	if err == nil && frontier.Extend(leaves).ComputeTree() != checkpoint.Tree {
		err = xrpc.InvalidRequest("the entries after seq %d do not extend this log to the checkpoint at seq %d", headSeq, checkpoint.N)
	}
	return missing, err
}

// serveReturnedEntries takes the newest entries from a replica that is ahead of every copy.
func (d *Directory) serveReturnedEntries(_ http.ResponseWriter, r *http.Request) error {
	if err := d.submissionLimiter.Take(ratelimit.GetClientKey(r), 1); err != nil {
		return err
	}
	body, err := xrpc.ReadBody(r, maxReturnedBytes)
	if err != nil {
		return err
	}
	if err := clientlimit.TakeTurn(r.Context(), scheduler.Bulk); err != nil {
		return err
	}
	var entries plc.SignedEntries
	// Each decoded line takes memory, even an empty one.
	if bytes.Count(body, []byte(",")) > 2*plc.MaxSlotExportCount || json.Unmarshal(body, &entries) != nil {
		return xrpc.InvalidRequest("the body is not a checkpoint with at most %d lines", plc.MaxSlotExportCount)
	}
	clientlimit.ReleaseTurn(r.Context())
	return d.restoreEntries(r.Context(), entries)
}

func applyRestoration(tx *replication.Transaction, restored *restoration) (rejection any, err error) {
	if head, err := (state{tx}).getHead(); err != nil || head.Seq != restored.AfterSeq {
		return errLogAdvanced, err
	}
	for index, line := range restored.Lines {
		if err := applyRestoredLine(tx, line); err != nil {
			return nil, fmt.Errorf("restore entry %d: %w", restored.AfterSeq+int64(index)+1, err)
		}
	}
	return nil, nil
}

func applyRestoredLine(tx *replication.Transaction, line []byte) error {
	var entry plc.Entry
	decodeErr := json.Unmarshal(line, &entry)
	operation, createdAt, err := entry.Parse()
	if err = errors.Join(decodeErr, err); err != nil {
		return err
	}
	accepted := acceptedOperation{did: entry.DID, position: logHead{Seq: entry.Seq, CreatedAtMs: createdAt.UnixMilli()}, line: line}
	hash, _ := plc.ParseDIDHash(entry.DID) // Checked when the entry was first accepted.
	if accepted.previousSeq, accepted.chain, err = (state{tx}).getIdentity(hash); err != nil {
		return err
	}
	keys, err := accepted.chain.FindAuthorizedKeys(entry.DID, operation)
	if err != nil {
		return err
	}
	// The signature is known to be valid, and which key signed a genesis has no effect.
	var signer string
	if len(keys) > 0 && !operation.Prev.Defined() {
		signer = keys[0]
	} else {
		signer = operation.FindSigner(keys)
	}
	if accepted.chain, accepted.nullified, err = accepted.chain.Append(entry.DID, operation, signer, createdAt); err != nil {
		return err
	}
	return accepted.write(tx)
}
