package indexer

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

const (
	// handleBatchSize keeps one command of results within about 10 ms of the state machine's time.
	handleBatchSize = 256
	// handlePageSize is the number of tasks that one scan divides among hosts. It is large because each
	// command of results can wait behind the batches of a backfill.
	handlePageSize = 4096
	// maxHandleRequests bounds the verifications in progress. A stalled server holds one until handleTimeout.
	maxHandleRequests = 32
	handleTimeout     = 5 * time.Second
	// handlePollInterval is the delay with which a retry that has become due is noticed.
	handlePollInterval = 100 * time.Millisecond
)

// handleVerifier works through the stored queue of handle verifications, off the commit path.
type handleVerifier struct {
	session *session
	wakeup  chan struct{}

	mutex sync.Mutex
	// earliestScheduled is the earliest due time that was scheduled since the last scan began.
	earliestScheduled int64
	inProgress        map[repostore.HandleTask]struct{}
	lookups           map[*handleLookup]struct{}
}

// handleLookup is a call of verifyHandles whose results have not been proposed yet.
type handleLookup struct {
	// isOutdated has a key for each account. It is set by a request for a check, which the result would otherwise cancel.
	isOutdated map[ids.DID]bool
}

func newHandleVerifier(s *session) *handleVerifier {
	return &handleVerifier{
		session: s, wakeup: make(chan struct{}, 1), inProgress: make(map[repostore.HandleTask]struct{}), lookups: make(map[*handleLookup]struct{}),
	}
}

func (v *handleVerifier) noteScheduled(dueTime int64) {
	v.mutex.Lock()
	v.earliestScheduled = min(v.earliestScheduled, dueTime)
	v.mutex.Unlock()
	signal(v.wakeup)
}

// run scans the queue with a cursor, because a scan from its start would step over every deleted
// row. The cursor moves back only for a task that is scheduled behind it.
func (v *handleVerifier) run(ctx context.Context) error {
	requests, requestCtx := errgroup.WithContext(ctx)
	requests.SetLimit(maxHandleRequests + 1)
	requests.Go(func() error {
		var cursorTime int64
		var cursorDID ids.DID
		for {
			if earliest := v.takeEarliestScheduled(); earliest <= cursorTime {
				cursorTime, cursorDID = earliest, ""
			}
			tasks, err := v.listDueTasks(cursorTime, cursorDID)
			if err != nil {
				return err
			}
			for _, tasksOfHost := range v.claimTasks(tasks) {
				for batch := range slices.Chunk(tasksOfHost, handleBatchSize) {
					requests.Go(func() error { return v.verifyHandles(requestCtx, batch) })
				}
			}
			if len(tasks) > 0 {
				last := tasks[len(tasks)-1]
				cursorTime, cursorDID = last.DueTime, last.Identity.DID
			}
			if len(tasks) == handlePageSize {
				signal(v.wakeup)
			}
			select {
			case <-requestCtx.Done():
				return requestCtx.Err()
			case <-v.wakeup:
			case <-time.After(handlePollInterval):
			}
		}
	})
	return requests.Wait()
}

func (v *handleVerifier) listDueTasks(afterTime int64, afterDID ids.DID) ([]repostore.HandleTask, error) {
	x := v.session.indexer
	snapshot, err := x.group.NewBranchedSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return repostore.ListHandleTasks(snapshot, afterTime, afterDID, x.node.Now().UnixMicro(), handlePageSize)
}

func (v *handleVerifier) takeEarliestScheduled() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	earliest := v.earliestScheduled
	v.earliestScheduled = math.MaxInt64
	return earliest
}

// claimTasks marks the tasks that are not in progress yet, and groups them by host, so that a
// slow host delays only its own accounts.
func (v *handleVerifier) claimTasks(tasks []repostore.HandleTask) map[string][]repostore.HandleTask {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	byHost := make(map[string][]repostore.HandleTask)
	for _, task := range tasks {
		if _, isClaimed := v.inProgress[task]; !isClaimed {
			v.inProgress[task] = struct{}{}
			byHost[task.Identity.Host] = append(byHost[task.Identity.Host], task)
		}
	}
	return byHost
}

func (v *handleVerifier) verifyHandles(ctx context.Context, tasks []repostore.HandleTask) error {
	identities := make([]identity.Identity, len(tasks))
	lookup := &handleLookup{isOutdated: make(map[ids.DID]bool, len(tasks))}
	wasMoving := make(map[ids.DID]bool, len(tasks))
	for index, task := range tasks {
		wasMoving[task.Identity.DID] = v.isMoving(task.Identity.DID)
		identities[index], lookup.isOutdated[task.Identity.DID] = task.Identity, false
	}
	v.mutex.Lock()
	v.lookups[lookup] = struct{}{}
	v.mutex.Unlock()
	timeoutCtx, cancel := context.WithTimeout(ctx, handleTimeout)
	defer cancel()
	var results []repostore.HandleResult
	skippedDueTime := int64(math.MaxInt64)
	for index, result := range v.session.indexer.directoryReplica.Resolver().VerifyHandles(timeoutCtx, identities) {
		if result.IsSkipped { // As a failure, it would be retried behind the same hanging handles.
			skippedDueTime = min(skippedDueTime, tasks[index].DueTime)
			continue
		}
		stored := tasks[index].NewResult(result)
		// A new view shows no handle that does not resolve, so neither does this one, except while a new host activates the account.
		did := tasks[index].Identity.DID
		stored.IsReassigned = result.IsReassigned || !result.Verified && result.Err == nil && !wasMoving[did] && !v.isMoving(did)
		results = append(results, stored)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := v.proposeResults(lookup, results)(ctx)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, task := range tasks {
		delete(v.inProgress, task)
	}
	v.earliestScheduled = min(v.earliestScheduled, skippedDueTime)
	return err
}

func (v *handleVerifier) isMoving(did ids.DID) bool {
	x := v.session.indexer
	head, _ := x.machine.LoadHead(x.group.Store(), did) // A failure of the store stops the member.
	return head.State == repostate.AwaitingHost
}

// proposeResults repeats, after results, the requests that arrived during lookup. It holds the mutex so that any
// later request follows the command.
func (v *handleVerifier) proposeResults(lookup *handleLookup, results []repostore.HandleResult) waitFunc {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.lookups, lookup)
	for did, isOutdated := range lookup.isOutdated {
		if isOutdated {
			results = append(results, repostore.HandleResult{DID: did, IsRequest: true})
		}
	}
	return v.session.propose(&repostore.Command{Handles: &repostore.HandleResults{Results: results}})
}

func (v *handleVerifier) markLookupsOutdated(dids []ids.DID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for lookup := range v.lookups {
		for _, did := range dids {
			if _, isIncluded := lookup.isOutdated[did]; isIncluded {
				lookup.isOutdated[did] = true
			}
		}
	}
}

// requestHandleChecks schedules a lookup of the handles that dids claim.
func (s *session) requestHandleChecks(dids ...ids.DID) waitFunc {
	s.handles.markLookupsOutdated(dids)
	requests := make([]repostore.HandleResult, len(dids))
	for index, did := range dids {
		requests[index] = repostore.HandleResult{DID: did, IsRequest: true}
	}
	return s.propose(&repostore.Command{Handles: &repostore.HandleResults{Results: requests}})
}
