package replication

import "encoding/json"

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
	if json.Unmarshal(g.node.ReadWitnessNote(membershipNoteName), &noted) != nil || noted.GroupID != stored.GroupID || noted.Index <= stored.Index {
		return nil
	}
	return noted.listVoterURLs()
}
