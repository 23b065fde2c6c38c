package mst

import (
	"fmt"
	"math"
	"sync"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/cid/sha256lanes"
)

// checkHeights checks that every key of nodes has the height of its node.
func checkHeights(nodes ...*node) error {
	batch := sha256lanes.AcquireBatch()
	defer batch.Release()
	for _, n := range nodes {
		for index := range n.entries {
			batch.Add(n.entries[index].key)
		}
	}
	digests := batch.Sum()
	for _, n := range nodes {
		for index := range n.entries {
			if height := getDigestHeight(&digests[index]); height != n.height {
				return fmt.Errorf("%w: key %.80q has height %d, expected %d", ErrMalformed, n.entries[index].key, height, n.height)
			}
		}
		digests = digests[len(n.entries):]
	}
	return nil
}

// dirtyLink is a link whose node must be encoded.
type dirtyLink struct {
	tree *Tree
	link *link
}

// encodingSchedule lists dirty links by round. The dirty children of a link are in earlier rounds.
type encodingSchedule struct{ rounds [][]dirtyLink }

var encodingSchedules = sync.Pool{New: func() any { return new(encodingSchedule) }}

// neverEncoded is the round of a node that is too wide, and of its ancestors.
const neverEncoded = math.MaxInt

// EncodeTogether does the hashing that Root would do for each of trees. A node's digest depends on those of its
// children, so only separate trees have independent nodes for the lanes of sha256lanes. The caller still
// calls Root, which reports any error.
func EncodeTogether(trees []*Tree) {
	schedule, batch := encodingSchedules.Get().(*encodingSchedule), sha256lanes.AcquireBatch()
	defer encodingSchedules.Put(schedule)
	defer batch.Release()
	for _, tree := range trees {
		schedule.addSubtree(tree, &tree.root)
	}
	for round, links := range schedule.rounds {
		for _, dirty := range links {
			batch.Add(dirty.tree.encodeBlock(dirty.link.node))
		}
		for index, digest := range batch.Sum() {
			links[index].tree.markClean(links[index].link, cid.FromCBORDigest(digest))
		}
		clear(links)
		schedule.rounds[round] = links[:0]
	}
}

// addSubtree schedules the dirty links of a subtree, and returns the first round in which its own link is clean.
func (s *encodingSchedule) addSubtree(tree *Tree, l *link) (round int) {
	if !l.isDirty() {
		return 0
	}
	for index := range len(l.node.entries) + 1 {
		if child := l.node.getChild(index); child.isDirty() {
			round = max(round, s.addSubtree(tree, child))
		}
	}
	if round == neverEncoded || len(l.node.entries) > MaxNodeEntries {
		return neverEncoded
	}
	if round == len(s.rounds) {
		s.rounds = append(s.rounds, nil)
	}
	s.rounds[round] = append(s.rounds[round], dirtyLink{tree, l})
	return round + 1
}
