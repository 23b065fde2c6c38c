package replication

import "go.etcd.io/raft/v3"

// logLeaderChange requires mutex. The logger does not block.
func (g *Group) logLeaderChange() {
	switch leader, _ := g.membership.findMember(g.status.Lead); {
	case g.id == standaloneID:
	case g.status.Lead == raft.None:
		g.logger.Info("this member knows no leader", "term", g.status.GetTerm())
	default:
		g.logger.Info("the group has a new leader", "leader", leader.URL, "term", g.status.GetTerm())
	}
}

// logMembership requires mutex.
func (g *Group) logMembership() {
	if voters := g.membership.listVoterURLs(); len(voters) > 0 {
		g.logger.Info("the group has a new membership", "voters", voters, "learnerCount", len(g.membership.Members)-len(voters), "index", g.membership.Index)
	}
}
