package purgetree

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// Lease is the exclusive use of a repository's tree, without the engine's mutex.
type Lease struct {
	purge        *purge
	tree         *mst.ShrinkingTree
	deletedPaths []string
	hasSucceeded bool
	// isStopped is set by the first commit that was not checked with the tree, and isDamaged if it may have changed it.
	isStopped, isDamaged bool
}

// Acquire returns nil unless the repository has a complete tree. Otherwise Release must follow.
func (t *Table) Acquire(did ids.DID, now time.Time) *Lease {
	p := t.purges[did]
	if p == nil || p.phase != phaseReady || p.isBusy {
		return nil
	}
	lease := &Lease{purge: p, tree: p.tree, deletedPaths: p.deletedPaths}
	p.isBusy, p.lastUsedAt, p.deletedPaths = true, now, nil
	t.resize(p, p.treeBytes)
	return lease
}

// Release ends a lease.
func (t *Table) Release(lease *Lease) {
	p := lease.purge
	if p.isBusy = false; lease.hasSucceeded {
		p.missCount = 0
	} else if lease.isStopped {
		p.missCount++
	}
	if lease.isDamaged || p.missCount >= maxMissCount {
		t.discardTree(p)
	} else if p.phase == phaseReady { // If its request has failed, the lease has not deleted them.
		p.deletedPaths = append(p.deletedPaths, lease.deletedPaths...)
	}
}

// Stop is called instead of CheckFrame for a commit that has arrived with its proof.
func (l *Lease) Stop() { l.isStopped = true }

// CheckFrame is verify.CheckFrame for the repository's next commit, which has no proof. If it returns nil, that commit
// and the later ones need their proofs.
func (l *Lease) CheckFrame(frame []byte, wallTime time.Time) *verify.Result {
	if l.isStopped {
		return nil
	}
	for _, path := range l.deletedPaths {
		l.tree.Delete(path)
	}
	l.deletedPaths = nil
	result := verify.CheckDeletes(frame, l.tree, wallTime)
	if result.Rejection != nil {
		l.isStopped, l.isDamaged = true, result.Rejection.Reason != string(repo.ReasonMissingBlock)
		return nil
	}
	l.hasSucceeded = true
	return &result
}
