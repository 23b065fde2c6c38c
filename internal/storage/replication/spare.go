package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/replacement"
)

// A spare offers itself to the members until one of them lists it. Only a leader replaces a voter, and only through the
// log, so neither side of a partition can do so twice.

const (
	spareOfferInterval     = time.Second
	maxReplacementInterval = 5 * time.Second
	// spareOfferLifetime exceeds a round of offers in which a dead member makes the spare wait.
	spareOfferLifetime = 30 * time.Second
)

var errSpare = errors.New("this node is a spare, and joins the group when a member is lost")

// waitUntilMember keeps a spare from forming or restoring a group, until its disk, a member or the archive lists it.
func (g *Group) waitUntilMember(ctx context.Context) error {
	if g.config.IsSpare && g.applied.Index > 0 && g.startup.loggedState.membership.GroupID == "" {
		return errors.New("--spare needs an empty data directory; to form a group from this one, omit --spare and list every --member")
	}
	for newest := g.startup.loggedState.membership; g.config.IsSpare && ctx.Err() == nil; syncutil.Sleep(ctx, spareOfferInterval, nil) {
		if _, isMember := newest.findMember(g.id); isMember {
			break
		}
		newest = newest.mergeRecord(g.awaitArchive(ctx))
		urls := slices.Concat(g.config.Members, newest.listVoterURLs(), []string{g.node.PublicURL})
		poll, reason := g.fetchStatuses(ctx, urls, statusRequest{SpareURL: g.config.MemberURL}), errSpare
		for _, status := range poll.statuses {
			if err := g.checkSharedFlags(status); err != nil && status.Membership.GroupID != "" {
				return err
			}
			if reported := status.Membership; reported.GroupID != "" && (reported.GroupID != newest.GroupID || reported.Index >= newest.Index) { // The record lacks the learners.
				newest = reported
			}
		}
		if len(poll.statuses) == 0 {
			reason = errors.Join(errors.New("this spare reaches no member"), poll.joinFailures())
		}
		g.setStartupError(reason)
	}
	return nil
}

// listSpareURLs returns the spares that are not members, the most recently heard first. It requires mutex.
func (g *Group) listSpareURLs() []string {
	maps.DeleteFunc(g.peers.spareOffers, func(_ string, offeredAt time.Time) bool { return time.Since(offeredAt) > spareOfferLifetime })
	urls := slices.SortedFunc(maps.Keys(g.peers.spareOffers), func(a, b string) int { return g.peers.spareOffers[b].Compare(g.peers.spareOffers[a]) })
	return slices.DeleteFunc(urls, func(url string) bool {
		_, isMember := g.membership.findMember(deriveMemberID(url))
		return isMember
	})
}

// runReplacements reports the lost members of a group that this member leads, and replaces them.
func (g *Group) runReplacements(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: time.Minute}
	var commitIndex uint64 // As of the previous round.
	for ctx.Err() == nil {
		var current *leadership
		var members []replacement.Member
		var spareURLs []string
		g.updateRaft(func() {
			if current = g.leadership; current != nil {
				members, spareURLs = g.assessMembers(commitIndex), g.listSpareURLs()
			}
			commitIndex = g.status.GetCommit()
		})
		isChanged, err := g.replaceDeadVoter(current, members, spareURLs)
		if err != nil && current.ctx.Err() == nil {
			warnings.Do(func() { g.logger.Warn("a dead member has not been replaced", "reason", err) })
		}
		if !isChanged {
			_ = syncutil.Sleep(ctx, min(maxReplacementInterval, g.config.DeadMemberTimeout/4), nil) // The loop's condition checks ctx.
		}
	}
	return nil
}

// assessMembers requires mutex. A follower does not hear from the others, so their silence counts from the election.
func (g *Group) assessMembers(commitIndex uint64) (members []replacement.Member) {
	matchIndexes := make(map[uint64]uint64)
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { matchIndexes[id] = progress.Match })
	for _, member := range g.membership.Members {
		id := deriveMemberID(member.URL)
		assessed := replacement.Member{URL: member.URL, IsLearner: member.IsLearner, IsSpare: g.config.IsSpare, IsCaughtUp: true}
		if other := g.peers.byID[id]; other != nil {
			assessed.IsSpare = g.peers.announcements[id].IsSpare
			assessed.IsDead = min(time.Since(other.heardAt), time.Since(other.addedAt), time.Since(g.election.statusAt)) > g.config.DeadMemberTimeout
			assessed.IsCaughtUp = g.isResponsive(id) && matchIndexes[id] >= commitIndex
		}
		members = append(members, assessed)
	}
	return members
}

// confirmDead asks a member that is silent or behind. One that is starting answers only this request, and a pause of this
// process looks like its silence. One whose disk is blocked still answers, but can never be part of a majority.
func (g *Group) confirmDead(ctx context.Context, member replacement.Member) bool {
	status, err := g.fetchStatus(ctx, member.URL, statusRequest{})
	return err != nil && member.IsDead || status.StallDuration > g.config.DeadMemberTimeout
}

// replaceDeadVoter takes at most one step.
func (g *Group) replaceDeadVoter(current *leadership, members []replacement.Member, spareURLs []string) (isChanged bool, err error) {
	var deadURLs []string
	for index, member := range members {
		if member.IsDead || !member.IsCaughtUp {
			if members[index].IsDead = g.confirmDead(current.ctx, member); members[index].IsDead {
				deadURLs = append(deadURLs, member.URL)
			}
		}
	}
	var spareURL string
	spareErr := errors.New("no spare is running")
	for index := 0; index < len(spareURLs) && spareURL == "" && len(deadURLs) > 0; index++ {
		if spareErr = g.checkNewMember(current.ctx, spareURLs[index]); spareErr == nil {
			spareURL = spareURLs[index]
		}
	}
	action, url := replacement.Decide(members, spareURL)
	switch action {
	case replacement.Wait:
		if len(deadURLs) == 0 {
			return false, nil
		}
		if slices.ContainsFunc(members, func(member replacement.Member) bool { return member.IsLearner && !member.IsDead }) {
			spareErr = errors.New("a new member is catching up")
		}
		return false, fmt.Errorf("%v: %w", deadURLs, spareErr)
	case replacement.AddLearner:
		err = g.addLearner(current.ctx, url)
	case replacement.Promote:
		err = g.promoteLearner(current.ctx, url)
	case replacement.Remove:
		err = g.removeMember(current.ctx, MemberRequest{URL: url})
	}
	if err == nil {
		g.logger.Warn("replacing a dead member", "deadMembers", deadURLs, "step", action, "member", url)
	}
	return err == nil, err
}
