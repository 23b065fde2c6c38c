package repair

import (
	"bytes"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// A relay never publishes a held commit that the host's answer lacks. But a host that has booted on an old disk can answer
// before it has asked for the held commits, so the relay keeps those for it.

// maxOrphanBytes bounds the frames of all Orphans. The oldest are evicted.
const maxOrphanBytes = 32 << 20

// Orphan is a commit that has left a reorder buffer unapplied, because of its host's answer.
type Orphan struct {
	HostURL string
	DID     ids.DID
	Rev     ids.TID
	Frame   []byte
}

type orphanQueue struct {
	orphans   []Orphan // Oldest first.
	byteCount int
}

func (q *orphanQueue) addOrphan(orphan Orphan) {
	q.orphans, q.byteCount = append(q.orphans, orphan), q.byteCount+len(orphan.Frame)
	for q.byteCount > maxOrphanBytes {
		q.byteCount, q.orphans[0] = q.byteCount-len(q.orphans[0].Frame), Orphan{}
		q.orphans = q.orphans[1:]
	}
}

func (q *orphanQueue) addCommit(entry *repotable.Entry, commit *repostate.ProvenCommit) {
	if commit.Frame != nil {
		q.addOrphan(Orphan{HostURL: entry.Identity.Host, DID: entry.DID, Rev: commit.Rev, Frame: bytes.Clone(commit.Frame)})
	}
}

// ListOrphans returns those of all hosts. The caller must not change them.
func (p *Repairer) ListOrphans() []Orphan { return p.orphanQueue.orphans }

// observeHostHead is Machine.ObserveHostHead. In a relay, it also keeps the Orphans that the answer causes.
func (p *Repairer) observeHostHead(entry *repotable.Entry, token repostate.StepToken, answer repostate.HostHead, now time.Time) {
	var held []*repostate.ProvenCommit
	if !p.env.Role.StoresRecords() {
		held = slices.Clone(entry.ListBuffered())
	}
	entry.ObserveHostHead(token, answer, now)
	for _, commit := range held {
		if commit.Rev > entry.Head.Rev && !slices.Contains(entry.ListBuffered(), commit) {
			p.orphanQueue.addCommit(entry, commit)
		}
	}
}

// TakeSkipped makes Orphans of the entry's Skipped commits. The host cannot replay those, but lists them as lost.
func (p *Repairer) TakeSkipped(entry *repotable.Entry) {
	for _, commit := range entry.Skipped {
		p.orphanQueue.addCommit(entry, commit)
	}
	entry.Skipped = nil
}
