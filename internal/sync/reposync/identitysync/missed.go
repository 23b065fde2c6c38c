package identitysync

import (
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// Predecessor describes the lost sink that a relay's sink replaces. The subscribers of that one know accounts for which
// this one has no head, so their identity changes are passed on as changes without a head.
type Predecessor struct {
	// DirectorySeq is the position up to which it had published every identity change.
	DirectorySeq int64
	// HasHost reports whether it had published an account of the host.
	HasHost func(repostate.HostID) bool
	// HasFormerHost is HasHost for the hosts of an account's earlier epochs. It may read the disk.
	HasFormerHost func(*identity.Identity) bool
}

// SetPredecessor must precede Start.
func (f *Follower) SetPredecessor(predecessor *Predecessor) { f.predecessor = predecessor }

// findFormerHosts returns HasFormerHost for each of changed. It is called without the engine's mutex.
func (f *Follower) findFormerHosts(changed []identity.Identity) []bool {
	hasFormerHost := make([]bool, len(changed))
	for index := range changed {
		hasFormerHost[index] = f.predecessor != nil && changed[index].Rotated && f.predecessor.HasFormerHost(&changed[index])
	}
	return hasFormerHost
}

// queueMissedIdentity passes on the identity of an account without a head, if the predecessor may have published that
// account. Once a host is listed, its accounts without a head are new.
func (f *Follower) queueMissedIdentity(entry *repotable.Entry, hasFormerHost bool) {
	if f.predecessor == nil || entry.Head.Exists() || f.peers.GetPolicy(entry.Identity.Host).Banned {
		return
	}
	h := f.peers.ByURL[entry.Identity.Host]
	if hasFormerHost || h != nil && !h.Confirmation.IsListed && f.predecessor.HasHost(h.ID) {
		step := repostate.Transition{Change: repostate.Change{DID: entry.DID, Identity: new(entry.Identity)}}
		f.output.QueueTransition(entry, &step, nil, repostate.ResumeStateEntry{})
	}
}
