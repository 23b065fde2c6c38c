package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/rollback"
	"mumble.social/mumble/internal/storage/replication/startup"
)

// Before Raft starts, a member reads the archive and polls its peers, until two decisions let it go on: startup.Decide on the
// data that the archive has, and rollback.Assess on what the member may have promised in Raft.

const (
	minRecoveryDelay = 20 * time.Millisecond
	maxRecoveryDelay = 500 * time.Millisecond
	// recoveryWarningInterval is how often a member that cannot start says why.
	recoveryWarningInterval = 10 * time.Second
	// callerTimeout is how long a sole voter whose disk may be old waits for connections from members that it does not know.
	callerTimeout = maxRedialDelay + maxRecoveryDelay
)

// startupState describes the time before Raft starts. Group.mutex protects it.
type startupState struct {
	err         error           // Why Group.raft is still nil.
	term        uint64          // The term that Raft starts in.
	loggedState committedState  // As of the commit index that the log had at Open.
	callerURLs  map[string]bool // Members that connected before Raft started, and that the membership lacks.
}

// conflictError is a recovery failure that waiting cannot resolve.
type conflictError struct{ error }

func (e conflictError) Unwrap() error { return e.error }

// recoverState returns once this member may start Raft, with what it has learned on disk, or when ctx ends.
func (g *Group) recoverState(ctx context.Context) error {
	if err := g.waitUntilMember(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	attempts := recovery{Group: g, startedAt: time.Now(), newest: g.startup.loggedState.membership, founderURLs: g.config.Members, answeredAt: make(map[string]time.Time)}
	for delay, warnedAt := minRecoveryDelay, time.Now(); ; delay = min(delay*5/4, maxRecoveryDelay) {
		err := attempts.attemptStart(ctx)
		if _, isConflict := errors.AsType[conflictError](err); isConflict {
			return err
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			if err := g.saveRollbacks(); err != nil {
				return err
			}
			return g.commitLog()
		case errors.Is(err, errDecideAgain):
			continue
		case time.Since(warnedAt) > recoveryWarningInterval:
			warnedAt = time.Now()
			g.logger.Warn("this member cannot start yet", "reason", err)
		}
		g.setStartupError(err)
		_ = syncutil.Sleep(ctx, delay, nil)
	}
}

func (g *Group) setStartupError(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.startup.err = err
}

// recovery is what a member keeps between its attempts to start.
type recovery struct {
	*Group
	startedAt        time.Time
	newest           membership           // The latest that this disk or a peer has.
	founderURLs      []string             // The last result of listFounderURLs.
	answeredAt       map[string]time.Time // By URL, of the last poll that each member has answered.
	hasNewGeneration bool
}

// attemptStart reads the archive, asks the peers, and acts on the result. It returns nil if Raft may start.
func (r *recovery) attemptStart(ctx context.Context) error {
	state := r.awaitArchive(ctx) // Before the poll, so that its end is not beyond the logs of a healthy group.
	if err := r.checkRecordedRun(state); err != nil {
		return conflictError{err}
	}
	r.markOldArchive(ctx, state)
	elapsed, knownURLs := time.Since(r.startedAt), slices.Concat(r.config.Members, r.listLaterVoterURLs(r.newest))
	var poll pollResult
	if r.id != standaloneID {
		poll = r.pollMembers(ctx, slices.Concat(knownURLs, r.founderURLs, r.listPolledVoterURLs(state)))
		if err := r.confirmMissingRecord(ctx, state, poll); err != nil {
			return err
		}
		poll.excludeReplacedDisks(state)
		r.forgetReplacedGroup(state)
		if err := r.mergeMemberships(poll, &r.newest); err != nil {
			if alone := startup.Decide(r.buildStartInput(state, pollResult{}, r.newest)); state != nil && alone.Action == startup.Refuse {
				return conflictError{alone.Reason} // The record knows which history is obsolete.
			}
			return err
		}
		if err := r.mergeGenerations(poll); err != nil {
			return conflictError{err}
		}
	}
	current, decision := r.newest.mergeRecord(state), startup.Decision{Action: startup.StartUnverified}
	omitsSilentVoters := false
	if r.config.ArchivesLog {
		input := r.buildStartInput(state, poll, current)
		input.MayOmitSilentVoters = r.config.WaitsForArchive && r.measureSilence(poll, input.Voters) > r.config.DeadMemberTimeout
		decision, omitsSilentVoters = startup.Decide(input), input.OmitsSilentVoters()
		if err := r.executeDecision(ctx, decision, input, poll); err != nil {
			return err
		}
	}
	if err := r.joinOrFormGroup(ctx, poll, &current, elapsed); err != nil {
		return err
	}
	assessmentInput := r.buildAssessmentInput(poll, current, knownURLs, elapsed)
	assessmentInput.TrustDisk = assessmentInput.TrustDisk || omitsSilentVoters // The fence and a new term range shut their history out.
	assessment := rollback.Assess(assessmentInput)
	if assessment.WaitReason != nil {
		return errors.Join(assessment.WaitReason, poll.joinFailures())
	}
	if r.id != standaloneID && !r.hasNewGeneration && !r.IsDiskCurrent() {
		return r.raiseGeneration()
	}
	if err := r.withdrawShutdownMark(ctx, state, poll, current.listVoterURLs()); err != nil {
		return err
	}
	if (assessment.SuspectsRollback || r.archiver.run.needsFence) && state != nil && state.Err == nil {
		if err := r.archiver.log.WriteStartFence(ctx, &state.Manifest, state.End); err != nil {
			return err
		}
	}
	if err := r.enterRecord(ctx, state); err != nil {
		return err
	}
	r.archiver.run.needsFence = false
	r.adoptAssessment(assessment, poll, current, decision.Action != startup.StartUnverified)
	return nil
}

// listPolledVoterURLs returns the voters of the newest membership, unless this member replaces their group with a backup.
// If it is one of them, or its flags name one, the poll shows that the backup has been put into a running group. state may be nil.
func (r *recovery) listPolledVoterURLs(state *startup.Archive) []string {
	urls := r.newest.mergeRecord(state).listVoterURLs()
	if r.archiver.run.file.IsBackup && !slices.Contains(urls, r.config.MemberURL) {
		return nil
	}
	return urls
}

// measureSilence records poll, and returns the time since the start in which none of the voters that it lacks has answered.
func (r *recovery) measureSilence(poll pollResult, voterURLs []string) time.Duration {
	lastAnswer := r.startedAt
	for _, url := range voterURLs {
		if _, hasAnswered := poll.statuses[url]; hasAnswered {
			r.answeredAt[url] = time.Now()
		} else {
			lastAnswer = syncutil.SelectLatest(lastAnswer, r.answeredAt[url])
		}
	}
	return time.Since(lastAnswer)
}

// raiseGeneration returns errDecideAgain, because the next poll takes the new generation to the peers.
func (r *recovery) raiseGeneration() error {
	r.hasNewGeneration = true
	r.witness.generations.raise(r.config.MemberURL, r.witness.generations.getAll()[r.config.MemberURL]+1)
	if err := r.witness.generations.save(); err != nil {
		return conflictError{err}
	}
	return errDecideAgain
}

// forgetReplacedGroup makes a member with an empty disk drop the membership that an earlier poll has returned, unless the
// record names that group. An operator's restore may have replaced it since. state may be nil.
func (r *recovery) forgetReplacedGroup(state *startup.Archive) {
	if state != nil && state.Err == nil && r.log.GetLastID().Index == 0 && r.newest.GroupID != state.Manifest.GroupID {
		r.newest = membership{}
	}
}

// joinOrFormGroup returns nil if this member is in the group of current, which it may first create.
func (r *recovery) joinOrFormGroup(ctx context.Context, poll pollResult, current *membership, elapsed time.Duration) error {
	if r.id == standaloneID {
		if r.applied.Index > 0 {
			return nil
		}
		if err := r.writeInitialState(membership{}); err != nil {
			return conflictError{err}
		}
		return nil
	}
	if current.GroupID == "" {
		if err := r.checkSoleFounder(poll, elapsed); err != nil {
			return err
		}
		founderURLs, err := r.listFounderURLs(ctx)
		if err != nil {
			return err
		}
		if !slices.Equal(founderURLs, r.founderURLs) {
			r.founderURLs = founderURLs
			return errDecideAgain
		}
		if err := r.formGroup(poll, founderURLs); err != nil {
			return err
		}
		r.newest, *current = r.membership, r.membership
	}
	if _, isMember := current.findMember(r.id); !isMember {
		return fmt.Errorf("%s is not a member of the group of %v; add it with `mumble member add`", r.config.MemberURL, current.listVoterURLs())
	}
	return nil
}

// pollResult holds one round of answers from the other members, by URL.
type pollResult struct {
	statuses map[string]memberStatus
	failures map[string]error
}

func (g *Group) pollMembers(ctx context.Context, urls []string) pollResult {
	g.mutex.Lock()
	urls = slices.AppendSeq(urls, maps.Keys(g.startup.callerURLs))
	own := g.getCommittedState().membership
	g.mutex.Unlock()
	request := statusRequest{
		RecoveringURL: g.config.MemberURL, LastID: g.log.GetLastID(),
		GroupID: own.GroupID, MembershipIndex: own.Index, Generation: g.witness.generations.getAll()[g.config.MemberURL],
	}
	return g.fetchStatuses(ctx, urls, request)
}

func (g *Group) fetchStatuses(ctx context.Context, urls []string, request statusRequest) pollResult {
	result := pollResult{statuses: make(map[string]memberStatus), failures: make(map[string]error)}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, url := range slices.Compact(slices.Sorted(slices.Values(urls))) {
		if url == g.config.MemberURL {
			continue
		}
		requests.Go(func() {
			status, err := g.fetchStatus(ctx, url, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.failures[url] = err
			} else {
				result.statuses[url] = status
			}
		})
	}
	requests.Wait()
	return result
}

// mergeMemberships advances newest to the latest membership that anyone has.
func (g *Group) mergeMemberships(poll pollResult, newest *membership) error {
	if err := g.excludeAbandonedDisks(poll); err != nil {
		return err
	}
	for url, status := range poll.statuses {
		reported := status.Membership
		switch {
		case reported.GroupID == "":
		case newest.GroupID == "" && g.applied.Index == 0, reported.GroupID == newest.GroupID && reported.Index > newest.Index:
			*newest = reported
		case reported.GroupID != newest.GroupID:
			return conflictError{fmt.Errorf("the data directories of %s and of this member hold unrelated histories; "+
				"empty the one that is not wanted, or correct --member", url)}
		}
	}
	return nil
}

// excludeAbandonedDisks counts each member with an abandoned history as failed. It returns an error if this one has one.
func (g *Group) excludeAbandonedDisks(poll pollResult) error {
	g.mutex.Lock()
	own := g.getCommittedState()
	g.mutex.Unlock()
	boundaries := slices.Clone(own.membership.Boundaries)
	for url, status := range poll.statuses {
		// A wrong clock can give the abandoned history the later term range. The one that has a leader then continues.
		isSuperseded := rollback.IsAbandoned(own.id, status.Boundaries) || status.IsLeader && rollback.IsAbandoned(status.CommittedID, own.membership.Boundaries)
		if status.Membership.GroupID == own.membership.GroupID && isSuperseded {
			return g.newDivergenceError(url)
		}
		boundaries = append(boundaries, status.Boundaries...)
	}
	for url, status := range poll.statuses {
		isRelated := own.membership.GroupID == "" || status.Membership.GroupID == own.membership.GroupID
		if isRelated && rollback.IsAbandoned(status.CommittedID, boundaries) {
			delete(poll.statuses, url)
			poll.failures[url] = fmt.Errorf("%s holds entries that the group has abandoned, and needs an empty data directory", url)
		}
	}
	return nil
}

// formGroup creates the first membership, if this member is the one to do so: the only one with data, which it has from
// running standalone or from a backup, or else the first by comparePrecedence that is not a spare.
func (g *Group) formGroup(poll pollResult, memberURLs []string) error {
	for _, url := range g.config.Members {
		if !slices.Contains(memberURLs, url) {
			delete(poll.failures, url)
		}
	}
	if len(poll.failures) > 0 {
		return fmt.Errorf("the first start of the group of %v needs every member: %w", memberURLs, poll.joinFailures())
	}
	candidateURLs := slices.DeleteFunc(slices.Clone(memberURLs), func(url string) bool { return poll.statuses[url].IsSpare })
	if len(candidateURLs) == 0 {
		return fmt.Errorf("one of %v must start without --spare, to form the group", memberURLs)
	}
	founder := slices.MinFunc(candidateURLs, comparePrecedence)
	if g.applied.Index > 0 {
		founder = g.config.MemberURL
	}
	for url, status := range poll.statuses {
		if status.LastID.Index > 0 {
			if g.applied.Index > 0 {
				return conflictError{fmt.Errorf("both %s and this member hold data, and a new group starts from at most one data directory", url)}
			}
			founder = url
		}
	}
	if founder != g.config.MemberURL {
		return fmt.Errorf("waiting for %s to form the group", founder)
	}
	if err := g.writeInitialState(newMembership(memberURLs)); err != nil {
		return conflictError{err}
	}
	return nil
}

func (p pollResult) getHighestTerm() (term uint64) {
	for _, status := range p.statuses {
		term = max(term, status.Term)
	}
	return term
}

func (p pollResult) joinFailures() error {
	return errors.Join(slices.Collect(maps.Values(p.failures))...)
}

// buildAssessmentInput takes the time from the start of the recovery to poll as elapsed.
func (g *Group) buildAssessmentInput(poll pollResult, current membership, knownURLs []string, elapsed time.Duration) rollback.Input {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	input := rollback.Input{
		URL: g.config.MemberURL, LastID: g.lastID, IsDiskCurrent: g.IsDiskCurrent(), TrustDisk: g.config.TrustDisk,
		ReliesOnRecord: g.reliesOnRecord() && len(current.listVoterURLs()) > 1, // takeLease has assessed a sole voter.
		VoterURLs:      current.listVoterURLs(), KnownURLs: knownURLs, Peers: make(map[string]rollback.Peer),
		HaveOldVotesExpired: elapsed > g.getVoteLifetime(), AwaitsCallers: g.initial.Membership.GroupID != "" && elapsed < callerTimeout,
	}
	if g.id == standaloneID {
		input.VoterURLs, input.KnownURLs = []string{g.config.MemberURL}, nil
	}
	for url, status := range poll.statuses {
		input.Peers[url] = rollback.Peer{
			Term: status.Term, LastID: status.LastID, IsLeader: status.IsLeader, IsRecovered: status.IsRecovered,
			IsDiskCurrent: status.IsDiskCurrent && !status.ReliesOnRecord,
		}
	}
	return input
}

// adoptAssessment prepares the start of Raft. With isVerifiedByArchive, the disks have the archive's end.
func (g *Group) adoptAssessment(assessment rollback.Assessment, poll pollResult, current membership, isVerifiedByArchive bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for url, status := range poll.statuses {
		g.mergeAnnouncement(url, status.announcement)
	}
	if assessment.SuspectsRollback {
		if g.suspectRollback(isVerifiedByArchive); g.lastID.Index <= 1 {
			g.mergeRollbacks(rollback.Record{LastEmptied: g.rollbacks.record.LastSuspected})
		}
	}
	state := &g.log.HardState
	state.Term = max(state.Term, poll.getHighestTerm())
	// Another disk, or the archive, may have other entries with the next IDs.
	if assessment.SuspectsRollback && len(current.listVoterURLs()) > 1 {
		state.Term = rollback.GetNextRangeStart(state.Term, g.node.Now())
	} else if assessment.SuspectsRollback && g.archiver.service.Load().IsRegistered {
		state.Term = rollback.GetNextRangeStart(state.Term+1, g.node.Now())
	}
	if g.id == standaloneID {
		return
	}
	state.Vote = g.id // The vote stands for any that this member may have cast in that term.
	if g.election.voteFloor.IsBefore(assessment.VoteFloor) {
		g.election.voteFloor = assessment.VoteFloor
	}
	g.groupID, g.startup.term, g.witness.floor = current.GroupID, state.Term, g.election.voteFloor
}
