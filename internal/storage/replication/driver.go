package replication

import (
	"context"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const (
	ticksPerElection  = 10
	ticksPerHeartbeat = 2

	maxMessageBytes    = 1 << 20
	maxApplyingBytes   = 16 << 20
	maxInflightBytes   = 16 << 20
	maxInflightAppends = 4096
)

// runDriver starts Raft, and again whenever this member has to restore its service.
func (g *Group) runDriver(ctx context.Context) error {
	for {
		if err := g.recoverState(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		if err := g.driveRaft(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		if err := g.suspendRaft(ctx); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// suspendRaft leaves the member as if its process had just started.
func (g *Group) suspendRaft(ctx context.Context) error {
	g.mutex.Lock()
	g.startup.term, g.startup.err = max(g.startup.term, g.status.GetTerm()), errDecideAgain
	g.mutex.Unlock()
	g.stopRaft()
	for ctx.Err() == nil && !g.pipeline.IsIdle() {
		_ = syncutil.Sleep(ctx, time.Millisecond, nil)
	}
	g.mutex.Lock()
	g.archiver.isRecoveryDue, g.snapshots.isDownloading = false, false
	g.rollbacks.continuity.Store(int32(StateUnverified))
	g.quiescence.isActive.Store(false)
	g.updateRoute()
	g.mutex.Unlock()
	g.logWriteMutex.Lock()
	defer g.logWriteMutex.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	return g.reloadDisk(false)
}

// driveRaft submits proposals and reads and advances Raft's logical clock, until ctx ends or a recovery is due.
func (g *Group) driveRaft(ctx context.Context) error {
	clock := newRaftClock(g.config.ElectionTimeout / ticksPerElection)
	defer clock.ticker.Stop()
	if err := g.startRaft(clock); err != nil {
		return err
	}
	for {
		isRecoveryDue := false
		g.updateRaft(func() {
			isRecoveryDue = g.archiver.isRecoveryDue
			g.submitProposals() // The append stage usually does, but followers must receive them if it is stalled.
			g.submitReads()
			if g.leadership != nil && g.countMembers() == 1 && len(g.peers.byID) == 0 {
				clock.stop() // Nothing can time out, so an idle member does not wake.
			} else if g.status.Lead != clock.leaderID || clock.isStopped() {
				clock.leaderID = g.status.Lead
				clock.setStride(1)
			}
		})
		if isRecoveryDue {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-g.signals.driver:
		case <-clock.ticker.C:
			g.updateRaft(g.advanceClock)
		}
	}
}

func (g *Group) startRaft(clock *raftClock) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        g.id,
		ElectionTick:              ticksPerElection,
		HeartbeatTick:             ticksPerHeartbeat,
		Storage:                   raftStorage{g.log, g},
		Applied:                   g.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(g.logger),
	})
	if err != nil || g.lifetime.Err() != nil {
		return err
	}
	g.raft, g.clock = node, clock
	if !g.isSoleVoter() || g.rollbacks.record.GetContinuity() != StateCurrent || !g.IsDiskCurrent() || g.archiver.run.skipsDiskCheck {
		g.rollbacks.pendingDiskCheck = nil
	}
	g.publishContinuity()
	g.broadcastAnnouncement()
	g.connectMembers()
	if g.isSoleVoter() {
		return node.Campaign()
	}
	return nil
}

func (g *Group) stopRaft() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.raft, g.status = nil, raft.BasicStatus{}
	g.updateLeadership()
	g.updateBatchInFlight()
	g.failProposals(ErrOutcomeUnknown)
	g.reads.SetStalled(false)
}

// updateRaft runs change under mutex and dispatches the work that Raft produces as a result.
// It does nothing unless Raft is running.
func (g *Group) updateRaft(change func()) {
	g.advanceRaft(change)
	g.pipeline.WakeWorker()
}

// advanceRaft is updateRaft for a stage of the pipeline, whose goroutine continues with that work.
func (g *Group) advanceRaft(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceLockedRaft(change)
}

// recordAppliedState records the state that the store now reflects, and calls updateRaft(change) in the same critical
// section. It records state even if Raft has stopped: the next batch continues from it, and the final upload ends at it.
func (g *Group) recordAppliedState(state storedState, change func()) {
	defer g.pipeline.WakeWorker()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.setAppliedState(state)
	g.advanceLockedRaft(change)
}

// advanceLockedRaft is advanceRaft for a caller that holds mutex.
func (g *Group) advanceLockedRaft(change func()) {
	if g.raft == nil {
		return
	}
	defer g.recoverRaftFailure()
	change()
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		g.reads.RecordIndexes(ready.ReadStates)
		for _, state := range ready.ReadStates {
			g.diskSpace.readIndex = state.Index
		}
		for _, message := range deferVoteRequests(ready.Messages) {
			g.dispatchMessage(message)
		}
	}
	g.refreshStatus()
}

func (g *Group) recoverRaftFailure() {
	switch value := recover().(type) {
	case nil:
	case raftlog.Failure:
		g.raft = nil
		g.stop(value.Err)
	default:
		panic(value)
	}
}

// dispatchMessage requires mutex, as do the remaining functions of this file.
func (g *Group) dispatchMessage(message *raftpb.Message) {
	switch message.GetTo() {
	case raft.LocalAppendThread:
		if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
			g.lastID, g.snapshots.restoredIndex = entryID{Term: metadata.GetTerm(), Index: metadata.GetIndex()}, metadata.GetIndex()
		}
		if entries := message.GetEntries(); len(entries) > 0 {
			g.lastID = raftlog.GetEntryID(entries[len(entries)-1])
		}
		g.dropRepeatedAcknowledgements(message)
		g.pipeline.AddAppend(message)
	case raft.LocalApplyThread:
		g.pipeline.AddApply(applyTask{message: message})
	case g.id:
		if message.GetType() == raftpb.MsgVoteResp && message.GetTerm() == g.status.GetTerm() {
			g.election.campaignAt = time.Now()
		}
		if !isVoteResponse(message) || g.canCampaign() { // A sole voter needs no other vote.
			g.stepRaft(message)
		}
	default:
		if !g.isSupersededCommitNotice(message) {
			g.sendMessage(message)
		}
	}
}

// stepRaft passes a message to Raft, which refuses only messages that are safe to drop.
func (g *Group) stepRaft(message *raftpb.Message) {
	if err := g.raft.Step(message); err != nil {
		g.logger.Debug("Raft message dropped", "type", message.GetType(), "error", err)
	}
}

func (g *Group) refreshStatus() {
	previous := g.status
	g.status = g.raft.BasicStatus()
	if g.status.SoftState != previous.SoftState {
		g.election.statusAt = time.Now()
		g.notifyWaiters()
	}
	if g.status.GetTerm() != previous.GetTerm() {
		g.election.termAt = time.Now()
	}
	if g.status.RaftState == raft.StateLeader && g.status.GetCommit() > previous.GetCommit() {
		g.committedID = entryID{Term: g.status.GetTerm(), Index: g.status.GetCommit()}
	}
	if g.status.Lead != previous.Lead {
		g.advertiseMembers()
		g.logLeaderChange()
		g.updateRoute()
		g.signals.driver.Notify() // An election needs every tick.
		if g.status.Lead != raft.None {
			g.metrics.leaderChanges.Inc()
			g.reads.RetryAll()
		}
	}
	g.updateLeadership()
	if g.reads.IsStalled() || g.hasDroppedOut() {
		g.handleStall() // The sync may have ended.
	}
	g.updateBatchInFlight()
	if g.reads.CompleteRounds(g.applied.Index) {
		g.signals.driver.Notify()
	}
	if g.quiescence.isActive.Load() {
		g.updateQuiescence(previous)
	}
}

func (g *Group) advertiseMembers() {
	leader, _ := g.membership.findMember(g.status.Lead)
	members := strings.Join(g.membership.listVoterURLs(), ",")
	g.routing.advertised.Store(&responseHeaders{members: []string{members}, leader: []string{leader.URL}, service: g.formatServiceNames(g.membership.GroupID)})
}

func (g *Group) setAppliedState(state storedState) {
	isChanged := g.membership.Index != state.Membership.Index || g.membership.GroupID == ""
	hasNewTermRange := len(g.membership.Boundaries) != len(state.Membership.Boundaries)
	g.applied, g.membership = state.Position, state.Membership
	g.publishService(state.Membership.Service, state.Position.Index)
	if g.rollbacks.pendingDiskCheck != nil && !g.isSoleVoter() { // The store was behind the log, and this member may never lead.
		g.rollbacks.pendingDiskCheck = nil
		g.publishContinuity()
	}
	if hasNewTermRange {
		g.broadcastAnnouncement()
	}
	g.formatVersion.Store(int64(g.applied.getFormatVersion()))
	if isChanged && g.id != standaloneID {
		g.saveMembershipNote(state.Membership) // A write to memory.
		g.logMembership()
		g.connectMembers()
		g.advertiseMembers()
		g.signals.driver.Notify() // The clock of a group of one is stopped.
	}
	g.notifyWaiters()
}
