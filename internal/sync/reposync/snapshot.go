package reposync

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// maxBatchedRecords is the size of the largest repository that shares a request with others.
	maxBatchedRecords = 5000
)

var errStoppedByConsumer = errors.New("the sink stopped reading the snapshot")

// preparedSnapshot is a result of RecordSink.PrepareSnapshot.
type preparedSnapshot struct {
	result      any
	recordCount int
}

// walkFunc visits the records of a snapshot in path order.
type walkFunc func(visit func(path string, id cid.CID, record []byte) error) error

// fetchSnapshots executes StepSnapshot for many small repositories.
func (r *repairRequest) fetchSnapshots(ctx context.Context) error {
	batch := hostapi.RepoBatch{DIDs: r.listDIDs(), MaxRecords: maxBatchedRecords}
	return r.client.GetRepos(ctx, batch, func(header hostapi.SectionHeader, data *hostapi.SectionReader) error {
		job := r.getNextJob()
		switch header.Error {
		case "":
			return r.readSnapshot(ctx, job, data)
		case hostapi.ErrorTooLarge:
			job.observe = func(now time.Time) {
				job.entry.isLarge = true
				job.entry.RepeatStep(job.ticket, now)
			}
		default:
			job.failure = fmt.Errorf("getRepos returned error=%q, status=%q", header.Error, header.Status)
		}
		return r.finishJob(0)
	})
}

// download executes StepSnapshot or StepPurge for one repository.
func (r *repairRequest) download(ctx context.Context) error {
	job := r.getNextJob()
	if job.ticket.Step == repostate.StepPurge {
		return r.prepareSnapshot(ctx, job, nil, func(func(string, cid.CID, []byte) error) error { return nil })
	}
	export, err := r.client.GetRepo(ctx, job.entry.DID)
	if err != nil {
		return err
	}
	defer export.Close()
	return r.readSnapshot(ctx, job, export)
}

// readSnapshot verifies an export while the sink compares it with the stored records.
func (r *repairRequest) readSnapshot(ctx context.Context, job *repairJob, export io.Reader) error {
	r.engine.metrics.fetchedRepos.WithLabelValues(repostate.StepSnapshot.String()).Inc()
	if r.exportBuffer == nil {
		r.exportBuffer = bufio.NewReaderSize(nil, car.StreamBufferSize)
	}
	job.export = &io.LimitedReader{R: export, N: hostpolicy.MaxExportBytes}
	r.exportBuffer.Reset(job.export)
	options, release := r.reserveExportBuffer()
	defer release()
	options.SpoolDirectory, options.DisableSpool = r.engine.dataDirectory, job.ticket.Attempts == 0 // Few exports need it.
	snapshot, err := repo.ReadSnapshot(r.exportBuffer, options)
	if err == nil && snapshot.CID != job.ticket.Target.CID {
		err = r.verifyExportHead(job, &snapshot.Head)
	}
	if err != nil {
		job.failure = err
		return r.finishJob(0)
	}
	return r.prepareSnapshot(ctx, job, new(verify.ToSignedCommit(&snapshot.Head)), func(visit func(string, cid.CID, []byte) error) error {
		return snapshot.Walk(repo.SnapshotVisitor{Record: visit})
	})
}

func (r *repairRequest) verifyExportHead(job *repairJob, head *repo.Head) error {
	result, err := verify.CheckHead(head, job.entry.DID, r.engine.wallClock())
	if err != nil {
		return err
	}
	var signatures verify.SignatureBatch
	signatures.Add(&result, job.key)
	if signatures.Verify(); result.SignatureError != nil {
		return result.SignatureError
	}
	return nil
}

// prepareSnapshot gives the records of commit to the sink, unless the repair is no longer needed.
func (r *repairRequest) prepareSnapshot(ctx context.Context, job *repairJob, commit *repostate.SignedCommit, walk walkFunc) error {
	e := r.engine
	if err := r.lockRecords(job); err != nil {
		return err
	}
	if !job.hasLock {
		return r.finishJob(0)
	}
	snapshot := &preparedSnapshot{}
	var walkError error
	records := func(yield func(repostate.Record, error) bool) {
		walkError = walk(func(path string, id cid.CID, value []byte) error {
			snapshot.recordCount++
			if !yield(repostate.Record{Path: path, CID: id, Value: value}, nil) {
				return errStoppedByConsumer
			}
			return nil
		})
		if errors.Is(walkError, errStoppedByConsumer) {
			walkError = nil
		} else if walkError != nil {
			yield(repostate.Record{}, walkError)
		}
	}
	var err error
	// Not ctx, so that the sink can clean up when only the download is canceled.
	snapshot.result, err = e.recordSink.PrepareSnapshot(r.runCtx, job.entry.DID, records)
	switch {
	case walkError != nil:
		job.failure = walkError
		return errors.Join(r.finishJob(0), ctx.Err())
	case err != nil:
		return sinkError{fmt.Errorf("prepare the snapshot of did=%s: %w", job.entry.DID, err)}
	}
	e.metrics.fetchedRecords.Add(float64(snapshot.recordCount))
	job.snapshot = snapshot
	job.observe = func(now time.Time) {
		if job.entry.ObserveSnapshot(job.ticket, commit, snapshot, now) {
			job.snapshot = nil
		}
	}
	return r.finishJob(1 + snapshot.recordCount)
}

// LockRecords sets job.hasLock if the snapshot is still needed, and waits until the sink shows all
// earlier changes to the records.
func (r *repairRequest) lockRecords(job *repairJob) (err error) {
	e, entry := r.engine, job.entry
	isStored, mustWait := false, false
	e.withLock(func() {
		if job.hasLock = entry.LockRecords(job.ticket); job.hasLock {
			entry.cancelSnapshot = r.cancel
			if mustWait = entry.Head.Exists() && entry.unackedOutputs > 0; mustWait {
				e.output.afterStored(entry, func() { isStored = true })
			}
		}
	})
	if mustWait {
		r.transport.withoutProcessor(func() { err = e.lockAndWaitUntil(r.runCtx, func() bool { return isStored }) })
	}
	return err
}

// discardSnapshot releases a snapshot that the machine did not take. The records stay locked until
// then, so that the sink never has two snapshots of one repository.
func (r *repairRequest) discardSnapshot(job *repairJob) error {
	if job.snapshot == nil {
		return nil
	}
	e, entry := r.engine, job.entry
	if err := e.recordSink.DiscardSnapshot(r.runCtx, entry.DID, job.snapshot.result); err != nil {
		return sinkError{fmt.Errorf("discard the snapshot of did=%s: %w", entry.DID, err)}
	}
	e.withLock(func() {
		now := time.Now()
		entry.UnlockRecords(job.ticket, now)
		entry.pinCount--
		e.flush(entry, now)
	})
	return nil
}
