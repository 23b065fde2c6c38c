package identitysync

import (
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
)

// retainedDIDs counts the tasks that are resolving each did:web, and have not created its entry yet.
type retainedDIDs struct {
	mutex  sync.Mutex
	counts map[ids.DID]int
}

// RetainWebDIDs keeps the periodic checks from forgetting the identities of dids until release is called. A caller of
// ResolveWebDIDs needs it for accounts that are not stored, or else could take a forgotten identity for one without a host.
func (f *Follower) RetainWebDIDs(dids []ids.DID) (release func()) {
	dids = slices.DeleteFunc(slices.Clone(dids), ids.DID.IsPLC)
	f.retained.addToCounts(dids, 1)
	return func() { f.retained.addToCounts(dids, -1) }
}

func (r *retainedDIDs) addToCounts(dids []ids.DID, delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, did := range dids {
		if r.counts[did] += delta; r.counts[did] == 0 {
			delete(r.counts, did)
		}
	}
}

// runUnlessRetained keeps did from being retained while run runs.
func (r *retainedDIDs) runUnlessRetained(did ids.DID, run func(ids.DID) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts[did] > 0 {
		return nil
	}
	return run(did)
}
