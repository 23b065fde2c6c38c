package repo

import (
	"sync"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/mst"
)

const (
	maxGroupSize = 8
	// A commit with more bytes of blocks than maxGroupedBytes starts a group, so only the first workspace of a
	// groupChecker ever grows large.
	maxGroupedBytes = 16 << 10
)

// CommitCheck is one event for CheckCommits, with the results that CheckCommit would return for it.
type CommitCheck struct {
	Event   *firehose.Commit
	Checked Checked
	Err     error
}

// CheckCommits checks each event independently of the others. Small commits cost less together than one at a time,
// because their hashes are computed in parallel.
func CheckCommits(checks []CommitCheck) {
	checker := groupCheckers.Get().(*groupChecker)
	defer groupCheckers.Put(checker)
	for len(checks) > 0 {
		size := 1
		for size < min(len(checks), maxGroupSize) && len(checks[size].Event.Blocks) <= maxGroupedBytes {
			size++
		}
		checker.checkGroup(checks[:size])
		checks = checks[size:]
	}
}

// groupChecker is the scratch memory for checking up to maxGroupSize commits in lockstep.
type groupChecker struct {
	archives   [maxGroupSize]car.Archive
	workspaces [maxGroupSize]workspace
	trees      [maxGroupSize]*mst.Tree
}

var groupCheckers = sync.Pool{New: func() any { return new(groupChecker) }}

func (g *groupChecker) checkGroup(checks []CommitCheck) {
	for index := range checks {
		check := &checks[index]
		g.archives[index] = car.Archive{Blocks: g.workspaces[index].blocks}
		if check.Checked, check.Err = (Checked{}), checkEventSize(check.Event); check.Err == nil {
			g.archives[index].Data = check.Event.Blocks
		}
	}
	car.ParseAll(g.archives[:len(checks)])

	trees := g.trees[:0]
	for index := range checks {
		check, scratch := &checks[index], &g.workspaces[index]
		if check.Err == nil {
			check.Checked, check.Err = scratch.beginCheck(check.Event, &g.archives[index])
		}
		if check.Err == nil {
			trees = append(trees, &scratch.tree)
		}
	}
	mst.EncodeTogether(trees)

	for index := range checks {
		check, scratch := &checks[index], &g.workspaces[index]
		if check.Err == nil {
			check.Err = scratch.finishCheck(check.Event, &check.Checked)
		}
		scratch.reset()
	}
	clear(g.archives[:len(checks)])
}
