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
	"mumble.social/mumble/internal/storage/replication/startup"
)

// A member cannot tell whether its disk is current, so at every start it learns from its peers what it may have
// promised: it never votes in a term that one of them has reached, and it votes as if its log were the longest of
// theirs (the vote floor) until it is. It starts Raft only then. A member whose witness proves that its disk is current
// needs only a majority to answer, and takes no vote floor: that may be an uncommitted entry of a member that then fails.

const (
	minRecoveryDelay = 20 * time.Millisecond
	maxRecoveryDelay = 500 * time.Millisecond
	// recoveryWarningInterval is how often a member that cannot start says why.
	recoveryWarningInterval = 10 * time.Second
	// callerTimeout is how long a sole voter whose disk may be old waits for connections from members that it does not know.
	callerTimeout = maxRedialDelay + maxRecoveryDelay
)

// conflictError is a recovery failure that waiting cannot resolve.
type conflictError struct{ error }

func (e conflictError) Unwrap() error { return e.error }

// recoverState returns once this member may start Raft, with what it has learned on disk, or when ctx ends.
func (g *Group) recoverState(ctx context.Context) error {
	if err := g.waitUntilMember(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	attempts := recovery{Group: g, startedAt: time.Now(), newest: g.loggedState.membership}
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
	g.startupErr = err
}

// recovery is what a member keeps between its attempts to start.
type recovery struct {
	*Group
	startedAt        time.Time
	newest           membership // The latest that this disk or a peer has.
	hasNewGeneration bool
}

// attemptStart reads the archive, asks the peers, and acts on the result. It returns nil if Raft may start.
func (r *recovery) attemptStart(ctx context.Context) error {
	state := r.awaitArchive(ctx) // Before the poll, so that its end is not beyond the logs of a healthy group.
	if err := r.checkRecordedRun(state); err != nil {
		return conflictError{err}
	}
	elapsed, knownURLs := time.Since(r.startedAt), slices.Concat(r.config.Members, r.listLaterVoterURLs(r.newest))
	var poll pollResult
	if r.id != standaloneID {
		poll = r.pollMembers(ctx, slices.Concat(knownURLs, r.newest.mergeRecord(state).listVoterURLs()))
		if err := r.confirmMissingRecord(ctx, state, poll); err != nil {
			return err
		}
		poll.excludeReplacedDisks(state)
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
	if r.config.ArchivesLog {
		input := r.buildStartInput(state, poll, current)
		decision = startup.Decide(input)
		if err := r.executeDecision(ctx, decision, input, poll); err != nil {
			return err
		}
	}
	if err := r.joinOrFormGroup(poll, &current, elapsed); err != nil {
		return err
	}
	if r.id != standaloneID {
		if err := r.checkPoll(poll, current.listVoterURLs(), knownURLs, elapsed); err != nil {
			return err
		}
		if !r.hasNewGeneration && !r.IsDiskCurrent() { // The next poll stores it, here and on the peers.
			r.hasNewGeneration = true
			r.generations.raise(r.config.MemberURL, r.generations.getAll()[r.config.MemberURL]+1)
			return errDecideAgain
		}
	}
	if err := r.enterRecord(ctx, state); err != nil {
		return err
	}
	r.adoptRecovery(poll, current, decision.Action != startup.StartUnverified)
	return nil
}

// joinOrFormGroup returns nil if this member is in the group of current, which it may first create.
func (r *recovery) joinOrFormGroup(poll pollResult, current *membership, elapsed time.Duration) error {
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
		if err := r.formGroup(poll); err != nil {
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
	urls = slices.AppendSeq(urls, maps.Keys(g.callerURLs))
	own := g.getCommittedState().membership
	g.mutex.Unlock()
	request := statusRequest{
		RecoveringURL: g.config.MemberURL, LastID: g.log.GetLastID(),
		GroupID: own.GroupID, MembershipIndex: own.Index, Generation: g.generations.getAll()[g.config.MemberURL],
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
		// A wrong clock can give the abandoned history the later epoch. The one that has a leader then continues.
		isSuperseded := isAbandoned(own.id, status.Boundaries) || status.IsLeader && isAbandoned(status.CommittedID, own.membership.Boundaries)
		if status.Membership.GroupID == own.membership.GroupID && isSuperseded {
			return g.newDivergenceError(url)
		}
		boundaries = append(boundaries, status.Boundaries...)
	}
	for url, status := range poll.statuses {
		isRelated := own.membership.GroupID == "" || status.Membership.GroupID == own.membership.GroupID
		if isRelated && isAbandoned(status.CommittedID, boundaries) {
			delete(poll.statuses, url)
			poll.failures[url] = fmt.Errorf("%s holds entries that the group has abandoned, and needs an empty data directory", url)
		}
	}
	return nil
}

// formGroup creates the first membership, if this member is the one to do so: the only one with data, which it has from
// running standalone or from a backup, or else the first by comparePrecedence.
func (g *Group) formGroup(poll pollResult) error {
	if len(poll.failures) > 0 {
		return fmt.Errorf("the first start of a group needs every member: %w", poll.joinFailures())
	}
	founder := slices.MinFunc(g.config.Members, comparePrecedence)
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
	if err := g.writeInitialState(newMembership(g.config.Members)); err != nil {
		return conflictError{err}
	}
	return nil
}

// checkPoll returns nil if the answers let this member start Raft. elapsed is the time from its start to the poll.
func (g *Group) checkPoll(poll pollResult, voterURLs, knownURLs []string, elapsed time.Duration) error {
	ownURL := g.config.MemberURL
	switch {
	case g.config.TrustDisk:
		return nil
	case g.IsDiskCurrent():
		if missing := poll.listMissing(ownURL, voterURLs); 2*len(missing) >= len(voterURLs) {
			return errors.Join(fmt.Errorf("the group has no leader that this member can reach: too many of %v do not answer", missing), poll.joinFailures())
		}
		return nil
	case !slices.Equal(voterURLs, []string{ownURL}):
		return poll.checkCoverage(ownURL, voterURLs, elapsed > g.getVoteLifetime())
	}
	// The disk may be from before the group grew.
	if missing := poll.listMissing(ownURL, knownURLs); len(missing) > 0 {
		return errors.Join(fmt.Errorf("waiting for %v to confirm that this member is still the only voter; "+
			"if they were removed, omit them from --member", missing), poll.joinFailures())
	}
	if g.initial.Membership.GroupID != "" && elapsed < callerTimeout {
		return errors.New("this member is the only voter on its disk, and waits briefly for members that joined later")
	}
	return nil
}

// listMissing returns those of urls, other than ownURL, that have not answered.
func (p pollResult) listMissing(ownURL string, urls []string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
		_, hasAnswered := p.statuses[url]
		return hasAnswered || url == ownURL
	})
}

// checkCoverage returns nil if the answers reveal every promise that this member can have made. All other voters
// suffice. So do enough recovered voters to meet every majority, if they include the current leader, and if this
// member's earlier votes can no longer complete an election.
func (p pollResult) checkCoverage(ownURL string, voterURLs []string, oldVotesExpired bool) error {
	missing := p.listMissing(ownURL, voterURLs)
	var highestTerm, leaderTerm uint64
	recoveredCount := 0
	for _, url := range voterURLs {
		status := p.statuses[url]
		highestTerm = max(highestTerm, status.Term)
		if status.IsLeader {
			leaderTerm = max(leaderTerm, status.Term)
		}
		if status.IsRecovered {
			recoveredCount++
		}
	}
	if len(missing) == 0 || oldVotesExpired && meetsEveryMajority(recoveredCount, len(voterURLs)) && leaderTerm == highestTerm {
		return nil
	}
	return errors.Join(fmt.Errorf("waiting for %v to confirm that this member's disk is current", missing), p.joinFailures())
}

func meetsEveryMajority(count, voterCount int) bool {
	return count > (voterCount-1)/2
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

func (g *Group) adoptRecovery(poll pollResult, newest membership, isVerifiedByArchive bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.id == standaloneID {
		g.assessContinuity(poll, []string{g.config.MemberURL}, isVerifiedByArchive)
		return
	}
	g.groupID = newest.GroupID
	state := &g.log.HardState
	for url, status := range poll.statuses {
		g.mergeAnnouncement(url, status.announcement)
		state.Term = max(state.Term, status.Term)
	}
	state.Vote = g.id // Stands for whichever vote this member may have cast in that term.
	voterURLs, lastSuspected := newest.listVoterURLs(), g.rollbacks.LastSuspected
	g.assessContinuity(poll, voterURLs, isVerifiedByArchive)
	// Only a voter can lead, so no log would reach a floor beyond all of theirs. The role recovers such entries from its copies.
	skipsNonVoters := g.rollbacks.LastSuspected > lastSuspected && len(poll.listMissing(g.config.MemberURL, voterURLs)) == 0
	for url, status := range poll.statuses {
		isSkipped := g.IsDiskCurrent() || skipsNonVoters && !slices.Contains(voterURLs, url)
		if !isSkipped && g.lastID.IsBefore(status.LastID) && g.voteFloor.IsBefore(status.LastID) {
			g.voteFloor = status.LastID
		}
	}
	g.startTerm, g.witnessFloor = state.Term, g.voteFloor
}
