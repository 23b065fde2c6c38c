package relays

import (
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo"
)

// maxNotedCommits bounds the memory of an ancestry, at about 150 MB.
const maxNotedCommits = 1 << 20

// ancestry finds the commits of other hosts that a commit of this host names, directly or not, in prev. They are then as
// authentic as that commit, whoever has signed them. See journal/restore-ignores-previous-host.md.
type ancestry struct {
	parents map[cid.CID]cid.CID
	// proven holds the own commits that were noted, and after proveAncestors their ancestors.
	proven map[cid.CID]bool
}

func newAncestry() ancestry {
	return ancestry{parents: make(map[cid.CID]cid.CID), proven: make(map[cid.CID]bool)}
}

func (a ancestry) noteCommit(head repo.Head, isOwn bool) {
	if !head.Commit.Prev.Defined() || len(a.parents) >= maxNotedCommits {
		return
	}
	if a.parents[head.CID] = head.Commit.Prev; isOwn {
		a.proven[head.CID] = true
	}
}

// proveAncestors reports whether it has found any.
func (a ancestry) proveAncestors() (hasFound bool) {
	for commit := range a.proven {
		for parent := a.parents[commit]; parent.Defined() && !a.proven[parent]; parent = a.parents[parent] {
			a.proven[parent], hasFound = true, true
		}
	}
	return hasFound
}
