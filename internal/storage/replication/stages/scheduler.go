// Package stages decides which work on a Raft log runs next. It starts no goroutine and does no I/O.
//
// A batch passes two stages: the append, which submits the queued proposals and syncs the Raft log, and the apply. A stage runs on
// one goroutine at a time, and belongs to none. The goroutine that ends a stage continues with the next work, and wakes a worker
// only if both stages can run. So an isolated batch has no handoff, and a busy group overlaps its stages.
// See journal/decisions/host-write-path.md.
package stages

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/syncutil"
)

// Stage is a step of a batch.
type Stage int

// The stages.
const (
	None Stage = iota
	Append
	Apply
)

// Scheduler holds the work of the stages. Adding work wakes no goroutine, so WakeWorker or BeginStage must follow.
// Raft's flow control bounds the queues. It is safe for concurrent use.
type Scheduler[ApplyTask any] struct {
	wakeups syncutil.Signal

	mutex                   sync.Mutex
	appends                 []*raftpb.Message
	applies                 []ApplyTask
	isAppending, isApplying bool
	// hasUrgentAppend is false while appends holds only commit indexes, for which nothing waits.
	hasUrgentAppend bool
	hasProposals    bool
	// awaitsCommit defers the proposals until the batch in flight is committed.
	awaitsCommit bool
}

// NewScheduler returns a Scheduler without work.
func NewScheduler[ApplyTask any]() *Scheduler[ApplyTask] {
	return &Scheduler[ApplyTask]{wakeups: syncutil.NewSignal()}
}

// Wakeups receives when a worker should call BeginStage.
func (s *Scheduler[ApplyTask]) Wakeups() <-chan struct{} { return s.wakeups }

// AddAppend queues a MsgStorageAppend message.
func (s *Scheduler[ApplyTask]) AddAppend(message *raftpb.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appends = append(s.appends, message)
	s.hasUrgentAppend = s.hasUrgentAppend || len(message.GetResponses()) > 0
}

// AddApply queues work for the state machine.
func (s *Scheduler[ApplyTask]) AddApply(task ApplyTask) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applies = append(s.applies, task)
}

// AddProposal follows each addition to the queue of proposals.
func (s *Scheduler[ApplyTask]) AddProposal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasProposals = true
}

// SetAwaitsCommit defers the proposals until a call with false.
func (s *Scheduler[ApplyTask]) SetAwaitsCommit(awaitsCommit bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitsCommit = awaitsCommit
}

// selectStage returns the stage that should start next. It requires mutex.
func (s *Scheduler[ApplyTask]) selectStage() Stage {
	canSubmit := s.hasProposals && !s.awaitsCommit
	switch {
	case !s.isApplying && len(s.applies) > 0:
		return Apply
	case !s.isAppending && (canSubmit || s.hasUrgentAppend || len(s.appends) > 0 && !s.isApplying):
		return Append
	}
	return None
}

// WakeWorker does nothing unless a stage can start.
func (s *Scheduler[ApplyTask]) WakeWorker() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.selectStage() != None {
		s.wakeups.Notify()
	}
}

// BeginStage returns a stage that the caller must run and then end, or None.
func (s *Scheduler[ApplyTask]) BeginStage() Stage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.selectStage()
	s.isAppending, s.isApplying = s.isAppending || next == Append, s.isApplying || next == Apply
	if s.selectStage() != None {
		s.wakeups.Notify()
	}
	return next
}

// EndStage lets the next run of a stage begin.
func (s *Scheduler[ApplyTask]) EndStage(ended Stage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAppending, s.isApplying = s.isAppending && ended != Append, s.isApplying && ended != Apply
}

// TakeProposals reports whether the caller must submit the queued proposals.
func (s *Scheduler[ApplyTask]) TakeProposals() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	canSubmit := s.hasProposals && !s.awaitsCommit
	s.hasProposals = s.hasProposals && !canSubmit
	return canSubmit
}

// TakeAppends empties the queue of the Append stage.
func (s *Scheduler[ApplyTask]) TakeAppends() (messages []*raftpb.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages, s.appends, s.hasUrgentAppend = s.appends, nil, false
	return messages
}

// TakeApplies empties the queue of the Apply stage.
func (s *Scheduler[ApplyTask]) TakeApplies() (tasks []ApplyTask) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tasks, s.applies = s.applies, nil
	return tasks
}

// HasOnlyCommitIndexes reports whether the queued work needs neither the disk nor the state machine.
func (s *Scheduler[ApplyTask]) HasOnlyCommitIndexes() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.hasProposals && !s.hasUrgentAppend && len(s.applies) == 0
}

// IsIdle reports whether no stage runs, and no message or task is queued.
func (s *Scheduler[ApplyTask]) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isAppending && !s.isApplying && len(s.appends) == 0 && len(s.applies) == 0
}
