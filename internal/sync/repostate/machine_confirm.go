package repostate

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
)

// A commit whose key a previous host may hold needs the current host's confirmation, and that host names only its head.
// The buffered commits that lead to that head are used instead of a download.

// confirmBuffered marks the buffered commits that the host's head proves, or applies them as one step if its chain is unsigned.
func (m *Machine) confirmBuffered() {
	target := m.repair.target
	if target == nil || !m.Identity.KeyReused || !m.storesRecords {
		return
	}
	var chain []*ProvenCommit // From the target backwards.
	for _, commit := range slices.Backward(m.buffered) {
		if commit.CID == target.CID {
			commit.IsFromHost = true
		}
		switch last := len(chain) - 1; {
		case !commit.PrevData.Defined():
		case last < 0 && commit.CID == target.CID:
			chain = append(chain, commit)
		case last >= 0 && commit.Rev > m.Head.Rev && commit.precedes(chain[last]):
			commit.IsFromHost = commit.IsFromHost || chain[last].IsFromHost && chain[last].Prev.Defined()
			chain = append(chain, commit)
		}
	}
	if len(chain) < 2 || target.Prev.Defined() || !m.Head.Commit.Defined() {
		return
	}
	// A previous host and a relay could have made up the states in between, so those are never shown.
	if merged := combineChain(chain); merged != nil && m.canApply(merged) {
		m.applyCommit(merged)
	}
}

func (c *ProvenCommit) precedes(next *ProvenCommit) bool {
	return c.Data == next.PrevData && (c.CID == next.Prev || !next.Prev.Defined() && c.Rev == next.Since)
}

// combineChain returns one commit with the effect of a chain that starts with its latest, or nil if that is too large for one.
func combineChain(chain []*ProvenCommit) *ProvenCommit {
	merged, opsByPath := *chain[0], make(map[string]repo.Op)
	merged.Ops, merged.PreparedOps, merged.SizeBytes = nil, nil, 0
	for _, commit := range chain {
		merged.PrevData, merged.Since, merged.SizeBytes = commit.PrevData, commit.Since, merged.SizeBytes+commit.SizeBytes
		for _, op := range slices.Backward(commit.Ops) {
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
		merged.Ops = append(merged.Ops, op)
	}
	if len(merged.Ops) > firehose.MaxOps || CountRecordBytes(merged.Ops) > MaxCommitRecordBytes {
		return nil
	}
	return &merged
}

// AwaitsTarget reports whether the buffered commits continue the head, and lack only the end of the way to the host's head.
func (m *Machine) AwaitsTarget() bool {
	if m.repair.target == nil || len(m.buffered) == 0 || !m.Identity.KeyReused || m.Head.State == AwaitingHost {
		return false
	}
	root := m.Head.Data
	for _, commit := range m.buffered {
		if commit.PrevData == root {
			root = commit.Data
		}
	}
	// No later commit fills a gap, or fits into a full buffer.
	last := m.buffered[len(m.buffered)-1]
	return root == last.Data && last.Rev < m.repair.target.Rev && len(m.buffered) < maxBufferedCommits
}
