// Package purge selects a host's accounts, and changes any number of them in batches. It keeps no state: every
// change is idempotent, so a purge is resumed by running it again.
package purge

import (
	"context"
	"errors"
	"fmt"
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
	// Changed has the DIDs of the accounts that have changed, or would. A change whose response was lost counts as unchanged.
	Changed           []string  `json:"changed"`
	UnchangedCount    int       `json:"unchangedCount"`
	ClosedReportCount int       `json:"closedReportCount"`
	Failures          []Failure `json:"failures"`
}

// Failure is an account that the host has refused to change.
type Failure struct {
	Account string `json:"account"`
	Error   string `json:"error"`
}

// CountFinished returns the number of accounts that need no further request.
func (s *Summary) CountFinished() int { return len(s.Changed) + s.UnchangedCount + len(s.Failures) }

// Run sends the accounts of request, which may be any number, to a batch method of package moderation.
// It calls reportProgress after each response.
func Run(ctx context.Context, client xrpc.Client, method string, request moderation.Batch, reportProgress func(finishedCount int)) (Summary, error) {
	summary := Summary{Ref: request.Ref, IsDryRun: request.IsDryRun, Changed: []string{}, Failures: []Failure{}}
	pending, batchSize, progressedAt := slices.Clone(request.Accounts), moderation.MaxBatchSize, time.Now()
	for len(pending) > 0 {
		request.Accounts = pending[:min(batchSize, len(pending))]
		unfinished, err := sendBatch(ctx, client, method, request, &summary)
		if err != nil && !isTransient(err) || ctx.Err() != nil {
			return summary, errors.Join(err, context.Cause(ctx))
		}
		finishedCount := len(request.Accounts) - len(unfinished)
		pending = pending[finishedCount:]
		copy(pending, unfinished)
		// An account that keeps overtaking the request ends in a batch of its own, which the host then gives priority.
		if batchSize = min(2*batchSize, moderation.MaxBatchSize); len(unfinished) > 0 {
			batchSize = max(len(unfinished)/2, 1)
		}
		if finishedCount > 0 {
			progressedAt = time.Now()
			reportProgress(summary.CountFinished())
			continue
		}
		if time.Since(progressedAt) > stallTimeout {
			return summary, fmt.Errorf("no account has changed for %v: %w", stallTimeout, err)
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
		}
	}
	return summary, nil
}

// sendBatch adds the final results to summary. It returns the other accounts, and the cause for one of them.
func sendBatch(ctx context.Context, client xrpc.Client, method string, batch moderation.Batch, summary *Summary) (unfinished []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	var output moderation.BatchOutput
	if err := client.Procedure(ctx, method, batch, &output); err != nil {
		return batch.Accounts, err
	}
	if len(output.Results) != len(batch.Accounts) {
		return batch.Accounts, fmt.Errorf("%s returned %d results, expected %d", method, len(output.Results), len(batch.Accounts))
	}
	summary.ClosedReportCount += output.ClosedReportCount
	for index, result := range output.Results {
		switch account := batch.Accounts[index]; {
		case result.IsTransient:
			unfinished, err = append(unfinished, account), fmt.Errorf("%s: %s", account, result.Error)
		case result.Error != "":
			summary.Failures = append(summary.Failures, Failure{account, result.Error})
		case result.IsChanged:
			summary.Changed = append(summary.Changed, string(result.DID))
		default:
			summary.UnchangedCount++
		}
	}
	return unfinished, err
}

func isTransient(err error) bool {
	refusal, isRefusal := errors.AsType[*xrpc.Error](err)
	return !isRefusal || refusal.Status >= http.StatusInternalServerError && refusal.Status != http.StatusNotImplemented
}
