package reposync

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
)

// A commit whose key a former host may hold needs the current host's confirmation, and that host names only its head.
// The held commits that lead to that head are used instead of a download.

// confirmHeld marks the held commits that the host's head proves, or applies them as one step if its chain is unsigned.
func (m *repoMachine) confirmHeld() {
	target := m.repair.target
	if target == nil || !m.identity.KeyReused || !m.storesRecords {
		return
	}
	var chain []*provenCommit // From the target backwards.
	for _, commit := range slices.Backward(m.held) {
		if commit.cid == target.cid {
			commit.fromHost = true
		}
		switch last := len(chain) - 1; {
		case !commit.prevData.Defined():
		case last < 0 && commit.cid == target.cid:
			chain = append(chain, commit)
		case last >= 0 && commit.rev > m.head.Rev && commit.precedes(chain[last]):
			commit.fromHost = commit.fromHost || chain[last].fromHost && chain[last].prev.Defined()
			chain = append(chain, commit)
		}
	}
	if len(chain) < 2 || target.prev.Defined() || !m.head.Commit.Defined() {
		return
	}
	// A former host and a relay could have made up the states in between, so those are never shown.
	if merged := combineChain(chain); merged != nil && m.canApply(merged) {
		m.applyCommit(merged)
	}
}

func (c *provenCommit) precedes(next *provenCommit) bool {
	return c.data == next.prevData && (c.cid == next.prev || !next.prev.Defined() && c.rev == next.since)
}

// combineChain returns one commit with the effect of a chain that starts with its latest, or nil if that is too large for one.
func combineChain(chain []*provenCommit) *provenCommit {
	merged, opsByPath := *chain[0], make(map[string]repo.Op)
	merged.ops, merged.sizeBytes = nil, 0
	for _, commit := range chain {
		merged.prevData, merged.since, merged.sizeBytes = commit.prevData, commit.since, merged.sizeBytes+commit.sizeBytes
		for _, op := range slices.Backward(commit.ops) {
			if later, found := opsByPath[op.Path]; found {
				op.CID, op.Record = later.CID, later.Record
			}
			opsByPath[op.Path] = op
		}
	}
	for _, path := range slices.Sorted(maps.Keys(opsByPath)) {
		op := opsByPath[path]
		switch {
		case op.CID == op.Prev:
			continue
		case !op.CID.Defined():
			op.Action = repo.ActionDelete
		case !op.Prev.Defined():
			op.Action = repo.ActionCreate
		default:
			op.Action = repo.ActionUpdate
		}
		merged.ops = append(merged.ops, op)
	}
	if len(merged.ops) > firehose.MaxOps || checkRecordBytes(merged.ops) != nil {
		return nil
	}
	return &merged
}

// awaitsTarget reports whether the held commits continue the head, and lack only the end of the way to the host's head.
func (m *repoMachine) awaitsTarget() bool {
	if m.repair.target == nil || len(m.held) == 0 || !m.identity.KeyReused || m.head.State == AwaitingHost {
		return false
	}
	return m.held[0].prevData == m.head.Data && m.held[len(m.held)-1].rev < m.repair.target.rev
}
