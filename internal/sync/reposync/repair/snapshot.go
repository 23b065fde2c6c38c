package repair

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
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// MaxBatchedRecords is the size of the largest repository that shares a request with others.
	MaxBatchedRecords = 5000
)

var errStoppedByConsumer = errors.New("the sink stopped reading the snapshot")

// walkFunc visits the records of a snapshot in path order.
type walkFunc func(visit func(path string, id cid.CID, record []byte) error) error

// fetchSnapshots executes StepSnapshot for many small repositories.
func (r *repairRequest) fetchSnapshots(ctx context.Context) error {
	batch := hostapi.RepoBatch{DIDs: r.listDIDs(), MaxRecords: MaxBatchedRecords}
	return r.client.GetRepos(ctx, batch, func(header hostapi.SectionHeader, data *hostapi.SectionReader) error {
		job := r.getNextJob()
		switch header.Error {
		case "":
			return r.readSnapshot(ctx, job, data)
		case hostapi.ErrorTooLarge:
			job.observe = func(now time.Time) {
				job.entry.IsLarge = true
				job.entry.RepeatStep(job.token, now)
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
	if job.token.Step == repostate.StepPurge {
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
	r.owner.env.Metrics.FetchedRepos.WithLabelValues(repostate.StepSnapshot.String()).Inc()
	if r.exportBuffer == nil {
		r.exportBuffer = bufio.NewReaderSize(nil, car.StreamBufferSize)
	}
	job.export = &io.LimitedReader{R: export, N: hostpolicy.MaxExportBytes}
	r.exportBuffer.Reset(job.export)
	options, release := r.reserveExportBuffer()
	defer release()
	options.SpoolDirectory, options.DisableSpool = r.owner.env.DataDirectory, job.token.Attempts == 0 // Few exports need it.
	snapshot, err := repo.ReadSnapshot(r.exportBuffer, options)
	if err == nil && snapshot.CID != job.token.Target.CID {
		err = r.verifyExportHead(job, &snapshot.Head)
	}
	if err != nil {
		job.failure = err
		return r.finishJob(0)
	}
	if job.isExportStale = snapshot.Commit.Rev < job.token.Target.Rev; job.isExportStale {
		job.failure = &verify.Rejection{Reason: repostate.ReasonStaleExport, Detail: fmt.Sprintf("the export has rev=%s, below the host's head rev=%s", snapshot.Commit.Rev, job.token.Target.Rev)}
		return r.finishJob(0)
	}
	return r.prepareSnapshot(ctx, job, new(verify.ToSignedCommit(&snapshot.Head)), func(visit func(string, cid.CID, []byte) error) error {
		return snapshot.Walk(repo.SnapshotVisitor{Record: visit})
	})
}

func (r *repairRequest) verifyExportHead(job *repairJob, head *repo.Head) error {
	result, err := verify.CheckHead(head, job.entry.DID, r.owner.env.WallClock())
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
	p := r.owner
	if err := r.lockRecords(job); err != nil {
		return err
	}
	if !job.hasLock {
		return r.finishJob(0)
	}
	snapshot := &output.PreparedSnapshot{}
	var walkError error
	records := func(yield func(repostate.Record, error) bool) {
		walkError = walk(func(path string, id cid.CID, value []byte) error {
			snapshot.RecordCount++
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
	snapshot.Result, err = p.env.Sink.(repostate.RecordSink).PrepareSnapshot(r.runCtx, job.entry.DID, records)
	switch {
	case walkError != nil:
		job.failure = walkError
		return errors.Join(r.finishJob(0), ctx.Err())
	case err != nil:
		return env.SinkError{Err: fmt.Errorf("prepare the snapshot of did=%s: %w", job.entry.DID, err)}
	}
	p.env.Metrics.FetchedRecords.Add(float64(snapshot.RecordCount))
	job.snapshot = snapshot
	job.observe = func(now time.Time) {
		if job.entry.ObserveSnapshot(job.token, commit, snapshot, now) {
			job.snapshot = nil
		}
	}
	return r.finishJob(1 + snapshot.RecordCount)
}

// LockRecords sets job.hasLock if the snapshot is still needed, and waits until the sink shows all
// earlier changes to the records.
func (r *repairRequest) lockRecords(job *repairJob) (err error) {
	p, entry := r.owner, job.entry
	isStored, mustWait := false, false
	p.env.WithLock(func() {
		if job.hasLock = entry.LockRecords(job.token); job.hasLock {
			entry.CancelSnapshot = r.cancel
			if mustWait = entry.Head.Exists() && entry.UnackedOutputs > 0; mustWait {
				p.Output.AfterStored(entry, func() { isStored = true })
			}
		}
	})
	if mustWait {
		r.transport.WithoutProcessor(func() { err = p.env.LockAndWaitUntil(r.runCtx, func() bool { return isStored }) })
	}
	return err
}

// discardSnapshot releases a snapshot that the machine did not take. The records stay locked until
// then, so that the sink never has two snapshots of one repository.
func (r *repairRequest) discardSnapshot(job *repairJob) error {
	if job.snapshot == nil {
		return nil
	}
	p, entry := r.owner, job.entry
	if err := p.env.Sink.(repostate.RecordSink).DiscardSnapshot(r.runCtx, entry.DID, job.snapshot.Result); err != nil {
		return env.SinkError{Err: fmt.Errorf("discard the snapshot of did=%s: %w", entry.DID, err)}
	}
	p.env.WithLock(func() {
		now := time.Now()
		entry.UnlockRecords(job.token, now)
		entry.PinCount--
		p.Repos.Flush(entry, now)
	})
	return nil
}
