// Package rollback decides what a starting member may conclude from a disk that could be an old copy. It does no I/O.
//
// At every start a member learns from its peers what it may have promised: it never votes in a term that one of them has
// reached, and it votes as if its log were the longest of theirs (the vote floor) until it is. It starts Raft only then.
// A member that can prove its disk to be current needs only a majority to answer, and takes no vote floor: that may be an
// uncommitted entry of a member that then fails.
package rollback

import (
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

// Peer is the answer of another member. Its zero value stands for no answer.
type Peer struct {
	Term     uint64
	LastID   raftlog.EntryID
	IsLeader bool
	// IsRecovered means that it runs Raft, and that its log has reached its vote floor.
	IsRecovered   bool
	IsDiskCurrent bool
}

// Input is everything that Assess depends on.
type Input struct {
	URL    string
	LastID raftlog.EntryID
	// IsDiskCurrent means that the witness or the archive proves the disk to have all that the previous process stored.
	IsDiskCurrent bool
	// ReliesOnRecord means that the proof is a recorded shutdown, which holds only unless the peers' disks are old too.
	ReliesOnRecord bool
	TrustDisk      bool // The operator's flag.
	// VoterURLs is the newest membership that anyone reports. KnownURLs are the members that the flags or the machine name.
	VoterURLs, KnownURLs []string
	Peers                map[string]Peer // Those that have answered, by URL.
	// HaveOldVotesExpired means that the votes of the previous process can no longer complete an election.
	HaveOldVotesExpired bool
	// AwaitsCallers means that members which joined after the disk was written have not had time to connect.
	AwaitsCallers bool
}

// Assessment is the result of Assess.
type Assessment struct {
	// WaitReason is nil if the member may start Raft. Otherwise the other fields are zero.
	WaitReason error
	// SuspectsRollback means that the whole group may lack committed entries.
	SuspectsRollback bool
	// VoteFloor is the last entry that the member may have acknowledged, or zero if its log has reached that.
	VoteFloor raftlog.EntryID
}

// Assess returns whether, and under which restrictions, a member may start Raft.
func Assess(in Input) Assessment {
	if err := in.checkAnswers(); err != nil {
		return Assessment{WaitReason: err}
	}
	if in.IsDiskCurrent {
		return Assessment{SuspectsRollback: in.ReliesOnRecord && !in.excludesRollback()}
	}
	assessment := Assessment{SuspectsRollback: !in.excludesRollback()}
	// Only a voter can lead, so no log would reach a floor beyond all of theirs. The role recovers such entries from its copies.
	skipsNonVoters := assessment.SuspectsRollback && len(in.listMissing(in.VoterURLs)) == 0
	for url, peer := range in.Peers {
		isSkipped := skipsNonVoters && !slices.Contains(in.VoterURLs, url)
		if !isSkipped && in.LastID.IsBefore(peer.LastID) && assessment.VoteFloor.IsBefore(peer.LastID) {
			assessment.VoteFloor = peer.LastID
		}
	}
	return assessment
}

// checkAnswers returns nil if enough peers have answered.
func (in Input) checkAnswers() error {
	missing := in.listMissing(in.VoterURLs)
	switch {
	case in.TrustDisk:
	case in.IsDiskCurrent:
		if 2*len(missing) >= len(in.VoterURLs) {
			return fmt.Errorf("the group has no leader that this member can reach: too many of %v do not answer", missing)
		}
	case slices.Equal(in.VoterURLs, []string{in.URL}):
		return in.checkSoleVoter()
	case len(missing) > 0 && !in.isCoveredByRunningVoters():
		return fmt.Errorf("waiting for %v to confirm that this member's disk is current", missing)
	}
	return nil
}

// checkSoleVoter returns an error while the disk may be from before the group grew.
func (in Input) checkSoleVoter() error {
	if missing := in.listMissing(in.KnownURLs); len(missing) > 0 {
		return fmt.Errorf("waiting for %v to confirm that this member is still the only voter; if they were removed, omit them from --member", missing)
	}
	if in.AwaitsCallers {
		return errors.New("this member is the only voter on its disk, and waits briefly for members that joined later")
	}
	return nil
}

// isCoveredByRunningVoters reports whether a part of the voters reveals every promise that this member can have made.
func (in Input) isCoveredByRunningVoters() bool {
	highestTerm, leaderTerm := in.getTerms()
	return in.HaveOldVotesExpired && leaderTerm == highestTerm && in.meetsEveryMajority(func(voter Peer) bool { return voter.IsRecovered })
}

// excludesRollback reports whether the other voters have every committed entry, or already suspect a rollback themselves.
func (in Input) excludesRollback() bool {
	highestTerm, leaderTerm := in.getTerms()
	isNewHistory := in.LastID.Index <= 1 && !slices.ContainsFunc(in.VoterURLs, func(url string) bool { return in.Peers[url].LastID.Index > 1 })
	return leaderTerm > 0 && leaderTerm == highestTerm || isNewHistory ||
		in.meetsEveryMajority(func(voter Peer) bool { return voter.IsRecovered || voter.IsDiskCurrent })
}

// getTerms returns the highest term among the other voters, and the highest in which one of them leads.
func (in Input) getTerms() (highestTerm, leaderTerm uint64) {
	for _, url := range in.VoterURLs {
		voter := in.Peers[url]
		if highestTerm = max(highestTerm, voter.Term); voter.IsLeader {
			leaderTerm = max(leaderTerm, voter.Term)
		}
	}
	return highestTerm, leaderTerm
}

// meetsEveryMajority reports whether each majority includes another voter for which isCounted is true.
func (in Input) meetsEveryMajority(isCounted func(Peer) bool) bool {
	count := 0
	for _, url := range in.VoterURLs {
		if isCounted(in.Peers[url]) {
			count++
		}
	}
	return count > (len(in.VoterURLs)-1)/2
}

// listMissing returns the other members among urls that have not answered.
func (in Input) listMissing(urls []string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
		_, hasAnswered := in.Peers[url]
		return hasAnswered || url == in.URL
	})
}
