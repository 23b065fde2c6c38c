// Package session holds what every phase of a benchmark run shares: the workload, the network, the model and the
// recorders. It also sends the requests that several phases need. A Session is safe for concurrent use.
package session

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// Session is one load generator's state during one run.
type Session struct {
	Workload   *workload.Workload
	Network    *transport.Network
	Population *population.Population
	Recorder   *report.Recorder
	History    *history.Writer // Nil if no history is recorded.
	Progress   io.Writer
	// MigratingRefreshTokens maps the population.ID of each account that a fault migrates to its refresh token.
	MigratingRefreshTokens sync.Map
	// LastHeads maps the population.ID of each account of a destroyed host to the history.Receipt of its head there.
	LastHeads  sync.Map
	AdminToken string // Set if the workload has faults or takedowns.
	Password   string // Of the accounts that a fault names and may need it. The others have none, which saves hashing it.
}

// Printf prints one line of progress.
func (s *Session) Printf(format string, arguments ...any) {
	fmt.Fprintf(s.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// maxRecordedRecords excludes the largest repositories from a history, whose size they would dominate.
const maxRecordedRecords = 50_000

// IsRecorded reports whether the history includes the account. Named accounts, and those that a fault names, are always sampled.
func (s *Session) IsRecorded(id population.ID) bool {
	accounts := s.Population
	if s.History == nil || !accounts.Share.Owns(id) || accounts.Account(id).BulkTotal() > maxRecordedRecords {
		return false
	}
	class := accounts.Class(id)
	return class.Count == 1 || accounts.IsVolatile(id) && s.Workload.IsFaultSubject(class.Name) || accounts.IsInSample(id, s.Workload.History.AccountFraction)
}

// Host returns the current host of an account.
func (s *Session) Host(id population.ID) *transport.Service {
	return s.Network.Hosts[s.Population.Account(id).Host()]
}

// ForEach calls task for each index below count, in parallel, and stops at the first error. It prints progress under
// description, unless that is empty.
func (s *Session) ForEach(ctx context.Context, description string, count int, task func(ctx context.Context, index int) error) error {
	return s.runTasks(ctx, description, count, s.Workload.Concurrency, task)
}

// ForEachCheck is ForEach for tasks that only read, of which more run at once.
func (s *Session) ForEachCheck(ctx context.Context, description string, count int, task func(ctx context.Context, index int) error) error {
	const concurrencyFactor = 4
	return s.runTasks(ctx, description, count, concurrencyFactor*s.Workload.Concurrency, task)
}

func (s *Session) runTasks(ctx context.Context, description string, count, concurrency int, task func(context.Context, int) error) error {
	var next atomic.Int64
	progress := s.StartProgress(description, count)
	group, groupCtx := errgroup.WithContext(ctx)
	for range min(count, concurrency) {
		group.Go(func() error {
			for index := next.Add(1) - 1; index < int64(count) && groupCtx.Err() == nil; index = next.Add(1) - 1 {
				if err := task(groupCtx, int(index)); err != nil {
					return err
				}
				progress.CountTask()
			}
			return groupCtx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	progress.PrintTotal()
	return nil
}
