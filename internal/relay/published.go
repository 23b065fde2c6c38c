package relay

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/sync/repostate"
)

const publishedObjectName = "published"

// publishedRevs has the newest revision that the relay has published from each host. A relay that has lost its disk
// fetches every repository's recent history again, and uses these to publish only what its subscribers have missed.
type publishedRevs struct {
	// beforeLoss is nil unless the session started with an empty disk. It does not change once the engine runs.
	beforeLoss map[repostate.HostID]ids.TID

	mutex   sync.Mutex
	unsaved map[repostate.HostID]ids.TID
}

// isRepeated reports whether the commit of change is history that the relay had published before it lost its disk.
// Subscribers have erased an account that was announced as deleted, so its commit is new to them.
func (p *publishedRevs) isRepeated(change *repostate.Change) bool {
	return change.IsHistory && change.Head.Active() && change.Previous.Status != repostate.StatusDeleted &&
		change.Head.Rev <= p.beforeLoss[change.Head.Host] && change.Head.Rev != 0
}

// removeRepeated returns batch without the commits that isRepeated selects, and without the events that introduce their
// accounts. The #account and #identity events of a stored account remain: they supersede what this process has published.
func (p *publishedRevs) removeRepeated(batch *repostate.Batch) *repostate.Batch {
	filtered := batch
	for index := range batch.Changes {
		change := &batch.Changes[index]
		if !p.isRepeated(change) {
			continue
		}
		if filtered == batch {
			filtered = new(*batch)
			filtered.Changes = slices.Clone(batch.Changes)
		}
		filtered.Changes[index].Frames = slices.DeleteFunc(slices.Clone(change.Frames), func(frame []byte) bool {
			summary, _ := firehose.Peek(frame)
			return !change.Previous.Exists() || summary.Type == firehose.TypeCommit || summary.Type == firehose.TypeSync
		})
	}
	return filtered
}

// addChanges takes changes whose frames are published.
func (p *publishedRevs) addChanges(changes []repostate.Change) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unsaved == nil {
		p.unsaved = make(map[repostate.HostID]ids.TID)
	}
	for index := range changes {
		if head := &changes[index].Head; head.Rev > p.unsaved[head.Host] {
			p.unsaved[head.Host] = head.Rev
		}
	}
}

func (p *publishedRevs) load(ctx context.Context, source *archive.Archive, isDiskEmpty bool) error {
	if !isDiskEmpty {
		return nil
	}
	encoded, err := source.ReadObject(ctx, publishedObjectName)
	if errors.Is(err, archive.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, &p.beforeLoss)
}

// save sends no request if nothing was published since the last one.
func (p *publishedRevs) save(ctx context.Context, target *archive.Archive) error {
	p.mutex.Lock()
	changed := maps.Clone(p.unsaved)
	p.mutex.Unlock()
	if len(changed) == 0 {
		return nil
	}
	_, err := target.UpdateObject(ctx, publishedObjectName, func(encoded []byte) ([]byte, error) {
		revs := make(map[repostate.HostID]ids.TID)
		if encoded != nil {
			if err := json.Unmarshal(encoded, &revs); err != nil {
				return nil, err
			}
		}
		for host, rev := range changed {
			revs[host] = max(revs[host], rev)
		}
		return json.Marshal(revs)
	})
	if err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		maps.DeleteFunc(p.unsaved, func(host repostate.HostID, rev ids.TID) bool { return changed[host] == rev })
	}
	return err
}
