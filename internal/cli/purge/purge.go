// Package purge selects a host's accounts, and changes any number of them in batches. It keeps no state: every
// change is idempotent, so a purge is resumed by running it again.
package purge

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/moderation"
)

const (
	// stallTimeout is how long transient failures are retried without any progress. It covers several elections.
	stallTimeout = 30 * time.Second
	retryDelay   = 200 * time.Millisecond
)

// Summary is the outcome of Run, also of one that has failed.
type Summary struct {
	Ref      string `json:"ref"`
	IsDryRun bool   `json:"dryRun"`
	// Changed has the DIDs of the accounts that have changed, or would.
	Changed        []string `json:"changed"`
	UnchangedCount int      `json:"unchangedCount"`
	// SkippedCount is the number of accounts that no longer matched the selection.
	SkippedCount int `json:"skippedCount"`
	// UnarchivedCount is the number of unfinished accounts that have the status, which the archive may lack.
	UnarchivedCount   int       `json:"-"`
	ClosedReportCount int       `json:"closedReportCount"`
	Failures          []Failure `json:"failures"`
}

// Failure is an account that the host has refused to change.
type Failure struct {
	Account string `json:"account"`
	Error   string `json:"error"`
}

// CountFinished returns the number of accounts that need no further request.
func (s *Summary) CountFinished() int {
	return len(s.Changed) + s.UnchangedCount + s.SkippedCount + len(s.Failures)
}

// run is the state of one call of Run.
type run struct {
	Summary
	client xrpc.Client
	method string
	// unarchived has each unfinished account that has the status.
	unarchived map[string]bool
}

// Run sends the accounts of request, which may be any number, to a batch method of package moderation.
// It calls reportProgress after each response.
func Run(ctx context.Context, client xrpc.Client, method string, request moderation.Batch, reportProgress func(finishedCount int)) (Summary, error) {
	// With a run ID, a batch can be sent to another member even if the first has received it.
	request.RunID = rand.Text()
	header := http.Header{"Idempotency-Key": nil}
	maps.Copy(header, client.Header)
	client.Header = header
	current := run{Summary{Ref: request.Ref, IsDryRun: request.IsDryRun, Changed: []string{}, Failures: []Failure{}}, client, method, make(map[string]bool)}
	pending, batchSize, progressedAt := slices.Clone(request.Accounts), moderation.MaxBatchSize, time.Now()
	for len(pending) > 0 {
		request.Accounts = pending[:min(batchSize, len(pending))]
		previousCount := current.CountFinished() + current.UnarchivedCount
		unfinished, unarchived, err := current.sendBatch(ctx, request)
		if err != nil && !isTransient(err) || ctx.Err() != nil {
			return current.Summary, errors.Join(err, context.Cause(ctx))
		}
		pending = pending[len(request.Accounts)-len(unfinished):]
		copy(pending, unfinished)
		pending = append(pending, unarchived...) // In an outage of the archive, every account is hidden before any is waited for.
		// An account that keeps overtaking the request ends in a batch of its own, which the host then gives priority.
		if batchSize = min(2*batchSize, moderation.MaxBatchSize); len(unfinished) > 0 {
			batchSize = max(len(unfinished)/2, 1)
		}
		if current.CountFinished()+current.UnarchivedCount > previousCount || len(unfinished)+len(unarchived) < len(request.Accounts) {
			progressedAt = time.Now()
			reportProgress(current.CountFinished())
			continue
		}
		if time.Since(progressedAt) > stallTimeout {
			return current.Summary, fmt.Errorf("no progress for %v: %w", stallTimeout, err)
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
		}
	}
	return current.Summary, nil
}

// sendBatch adds the final results to the summary. It returns the other accounts, and the cause for one of them.
func (r *run) sendBatch(ctx context.Context, batch moderation.Batch) (unfinished, unarchived []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	var output moderation.BatchOutput
	if err := r.client.Procedure(ctx, r.method, batch, &output); err != nil {
		return batch.Accounts, nil, err
	}
	if len(output.Results) != len(batch.Accounts) {
		return batch.Accounts, nil, fmt.Errorf("%s returned %d results, expected %d", r.method, len(output.Results), len(batch.Accounts))
	}
	r.ClosedReportCount = max(r.ClosedReportCount+output.ClosedReportCount, output.RunClosedReportCount)
	for index, result := range output.Results {
		account := batch.Accounts[index]
		if result.IsTransient {
			err = fmt.Errorf("%s: %s", account, result.Error)
		} else {
			delete(r.unarchived, account)
		}
		switch {
		case result.IsUnarchived:
			unarchived, r.unarchived[account] = append(unarchived, account), true
		case result.IsTransient:
			unfinished = append(unfinished, account)
		case result.Error != "":
			r.Failures = append(r.Failures, Failure{account, result.Error})
		case result.IsChanged:
			r.Changed = append(r.Changed, string(result.DID))
		case result.IsSkipped:
			r.SkippedCount++
		default:
			r.UnchangedCount++
		}
	}
	r.UnarchivedCount = len(r.unarchived)
	return unfinished, unarchived, err
}

func isTransient(err error) bool {
	refusal, isRefusal := errors.AsType[*xrpc.Error](err)
	return !isRefusal || refusal.Status >= http.StatusInternalServerError && refusal.Status != http.StatusNotImplemented
}
