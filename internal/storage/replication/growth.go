package replication

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// A group of one can grow without a change of its first member's flags. An old copy of that member's disk then names no
// other member either, so the witness directory keeps the membership too, until the machine reboots.

const membershipNoteName = "membership"

func (g *Group) saveMembershipNote(current membership) {
	if len(g.config.Members) != 1 {
		return
	}
	encoded, _ := json.Marshal(current) // Strings and integers always encode.
	if err := g.node.WriteWitnessNote(membershipNoteName, encoded); err != nil {
		g.logger.Warn("--witness-dir does not have the current membership", "error", err)
	}
}

// listLaterVoterURLs returns the voters of the witness directory's membership, if that is later than stored.
func (g *Group) listLaterVoterURLs(stored membership) []string {
	var noted membership
	if json.Unmarshal(g.node.ReadWitnessNote(membershipNoteName), &noted) != nil {
		return nil
	}
	_, isMember := noted.findMember(g.id)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if noted.GroupID == stored.GroupID && noted.Index > stored.Index || stored.GroupID == "" && isMember && g.mayHaveLostGroup() {
		return noted.listVoterURLs()
	}
	return nil
}

// mayHaveLostDisk reports whether this member may be in a group that its disk does not name.
// A restore and TrustDisk both ask for a new group. It requires mutex.
func (g *Group) mayHaveLostDisk() bool {
	return g.membership.GroupID == "" && !g.config.TrustDisk && g.rollbacks.record.GetContinuity() != StateRestored
}

// mayHaveLostGroup reports whether the flags name no other member of that group either. It requires mutex.
func (g *Group) mayHaveLostGroup() bool { return len(g.config.Members) == 1 && g.mayHaveLostDisk() }

// checkSoleFounder returns nil unless a new group of one might run beside the grown group of this member.
func (g *Group) checkSoleFounder(poll pollResult, elapsed time.Duration) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case !g.mayHaveLostGroup():
	case len(poll.failures) > 0:
		return fmt.Errorf("waiting for the group that this member was in; to form a new one, start once with --trust-disk: %w", poll.joinFailures())
	case elapsed < callerTimeout:
		return errors.New("this member waits briefly for members of an existing group, before it forms a new one")
	}
	return nil
}
