// Package purgetree keeps the whole trees of the repositories that are being purged, so that a view can fetch their commits
// without proofs. A tree is only a cache: a commit counts only if it turns the tree's root into its signed one, and is
// fetched with its proof otherwise. See journal/decisions/purges-without-proofs.md.
package purgetree

import (
	"context"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
)

const (
	// minBytesPerOp selects the commits whose deletes are scattered. Adjacent ones share nearly all of their proofs.
	minBytesPerOp = 512
	// pageBytes of stored records are read at a time, and scanFactor bytes for each byte of a frame with a proof. A tree is then
	// complete after about a twentieth of its records have been deleted, and a shorter purge pays for only a part of it.
	pageBytes, scanFactor = 128 << 10, 4
	// maxPagesPerScan consecutive pages are of one repository. A partial tree saves nothing, and page by page in turn
	// all trees would be complete only at the end. The limit keeps a large repository from delaying the others.
	maxPagesPerScan = 16
	// maxMissCount is the number of consecutive fetches that may find the tree at another root, or a relay that sends proofs.
	maxMissCount = 3
	// retryFactor times the credit that a discarded tree has used must be earned before its successor is begun.
	retryFactor = 8
	// IdleTimeout is how long a repository keeps its tree after its last bulk commit.
	IdleTimeout = 30 * time.Second
	// pathOverheadBytes is the memory of a string beside its content.
	pathOverheadBytes = 16
)

type phase uint8

const (
	// phaseNew lasts until a commit is applied with credit, and phaseStoring until the sink has stored it. Every delete that the
	// sink's records may lack from then on is in deletedPaths, so they need not be read from one snapshot.
	phaseNew phase = iota
	phaseStoring
	phaseScanning
	phaseReady
	phaseDiscarded
)

// purge is the state of one repository.
type purge struct {
	did        ids.DID
	phase      phase
	lastUsedAt time.Time
	// tree belongs to the scanner while isBusy in phaseScanning, and to a Lease in phaseReady. It is nil in phaseDiscarded.
	tree         *mst.ShrinkingTree
	isBusy       bool
	deletedPaths []string // Applied, but perhaps not deleted from tree.
	sizeBytes    int      // Its part of Table.usedBytes.
	treeBytes    int      // The part of sizeBytes for tree.
	lastPath     string   // In tree.
	creditBytes  int      // Of proofs, minus those of records. It is negative after a discarded tree.
	scannedBytes int
	missCount    int
}

// Table has the trees of one engine. The engine's mutex guards it, and is held in every method.
type Table struct {
	env                 *env.Env
	output              *output.Writer
	lister              repostate.RecordLister // Nil if there are no trees.
	purges              map[ids.DID]*purge
	maxBytes, usedBytes int
	scanQueue           syncutil.Queue[*purge]
	scanWake            syncutil.Signal
}

// New returns a table whose trees take at most about maxBytes.
func New(environment *env.Env, writer *output.Writer, maxBytes int) *Table {
	lister, _ := environment.Sink.(repostate.RecordLister)
	return &Table{env: environment, output: writer, lister: lister, purges: make(map[ids.DID]*purge), maxBytes: maxBytes, scanWake: syncutil.NewSignal()}
}

// Start spawns the scanner.
func (t *Table) Start() {
	if t.lister != nil {
		t.env.Spawn(t.runScanner)
	}
}

// ObserveProof is called when a bulk commit has been fetched with its proof.
func (t *Table) ObserveProof(did ids.DID, opCount, sizeBytes int, now time.Time) {
	if t.lister == nil || sizeBytes < opCount*minBytesPerOp {
		return
	}
	p := t.purges[did]
	if p == nil {
		p = &purge{did: did, tree: new(mst.ShrinkingTree)}
		t.purges[did] = p
	}
	p.lastUsedAt, p.creditBytes = now, p.creditBytes+scanFactor*sizeBytes
	t.scheduleScan(p)
}

// ObserveTransition is called after the output of step has been queued.
func (t *Table) ObserveTransition(step *repostate.Transition) {
	p := t.purges[step.DID]
	switch {
	case p == nil || step.Head.Data == step.Previous.Data:
	case step.Cause != repostate.CauseCommit || slices.ContainsFunc(step.Ops, func(op repo.Op) bool { return op.Action != repo.ActionDelete }):
		t.discardTree(p)
	case p.phase == phaseNew && p.creditBytes <= 0:
	case p.phase == phaseNew:
		p.phase = phaseStoring
		t.output.QueueAfterAll(repostate.ResumeStateEntry{}, func() {
			if p.phase == phaseStoring {
				p.phase = phaseScanning
				t.scheduleScan(p)
			}
		})
	case !step.Commit.IsProvenByTree:
		sizeBytes := p.sizeBytes
		for index := range step.Ops {
			path := step.Ops[index].Path
			p.deletedPaths, sizeBytes = append(p.deletedPaths, path), sizeBytes+len(path)+pathOverheadBytes
		}
		t.resize(p, sizeBytes)
	}
}

// ExpireIdle is called periodically.
func (t *Table) ExpireIdle(now time.Time) {
	for did, p := range t.purges {
		if now.Sub(p.lastUsedAt) > IdleTimeout {
			t.discardTree(p)
			delete(t.purges, did)
		}
	}
}

// resize discards the tree of p if it does not fit.
func (t *Table) resize(p *purge, sizeBytes int) {
	isGrowing := sizeBytes > p.sizeBytes
	if t.usedBytes, p.sizeBytes = t.usedBytes+sizeBytes-p.sizeBytes, sizeBytes; isGrowing && t.usedBytes > t.maxBytes {
		t.discardTree(p)
	}
}

// discardTree replaces p, to which the scanner or a lease may still refer.
func (t *Table) discardTree(p *purge) {
	if p.phase == phaseDiscarded {
		return
	}
	t.purges[p.did] = &purge{did: p.did, tree: new(mst.ShrinkingTree), lastUsedAt: p.lastUsedAt, creditBytes: min(p.creditBytes, 0) - retryFactor*p.scannedBytes}
	t.usedBytes -= p.sizeBytes
	p.phase, p.tree, p.deletedPaths, p.sizeBytes = phaseDiscarded, nil, nil, 0
}

func (p *purge) canScan() bool { return p.phase == phaseScanning && p.creditBytes >= pageBytes }

func (t *Table) scheduleScan(p *purge) {
	if !p.isBusy && p.canScan() {
		p.isBusy = true
		t.scanQueue.Push(p)
		t.scanWake.Notify()
	}
}

func (t *Table) runScanner(ctx context.Context) error {
	t.env.Lock()
	defer t.env.Unlock()
	for t.env.WaitForSignal(ctx, t.scanWake, func() bool { return t.scanQueue.Len() > 0 }) == nil {
		p := t.scanQueue.Pop()
		for pageCount := 0; pageCount < maxPagesPerScan && p.canScan(); pageCount++ {
			t.extendTree(ctx, p)
		}
		p.isBusy = false
		t.scheduleScan(p)
	}
	return ctx.Err()
}

// extendTree adds one page to the tree of p, which is busy. It releases the engine's mutex meanwhile.
func (t *Table) extendTree(ctx context.Context, p *purge) {
	tree := p.tree
	t.env.Unlock()
	lastPath, err := t.scanPage(ctx, p.did, tree, p.lastPath)
	t.env.Lock()
	p.creditBytes, p.scannedBytes = p.creditBytes-pageBytes, p.scannedBytes+pageBytes
	if p.lastPath = lastPath; err != nil || p.phase == phaseDiscarded {
		t.discardTree(p) // The sink reports a failure of its store when it next writes.
		return
	}
	if lastPath == "" {
		p.phase = phaseReady
	}
	treeGrowth := tree.SizeBytes() - p.treeBytes
	p.treeBytes += treeGrowth
	t.resize(p, p.sizeBytes+treeGrowth)
}

// scanPage adds the records after a path to tree. lastPath is empty if none remain. The engine's mutex is not held.
func (t *Table) scanPage(ctx context.Context, did ids.DID, tree *mst.ShrinkingTree, afterPath string) (lastPath string, err error) {
	permit, err := t.env.AcquireProcessor(ctx, scheduler.Bulk, "purge trees")
	if err != nil {
		return "", err
	}
	defer permit.Release()
	if lastPath, err = t.lister.ListRecordCIDs(did, afterPath, pageBytes, tree.Add); err == nil && lastPath == "" {
		_, err = tree.Root()
	}
	return lastPath, err
}
