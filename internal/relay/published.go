package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/sync/repostate"
)

// Objects in the archive.
const (
	publishedObjectName = "published"
	pendingObjectName   = "pending-accounts"
	throttledObjectName = "throttled-hosts"
)

// maxHostClockLead is the ordinary difference between the clocks of a host and a relay.
const maxHostClockLead = time.Second

// publishedRevs has the revision up to which the relay has published each host (see watermarks.go). A relay that has lost its disk
// fetches every repository's recent history again, and uses these to publish only what its subscribers have missed.
type publishedRevs struct {
	// lossRecord is empty unless the state began with an empty disk. It does not change once the engine runs.
	lossRecord
	// savedThrottled is a part of the archive's set. It belongs to the caller of saveThrottled.
	savedThrottled map[repostate.HostID]bool

	mutex   sync.Mutex
	unsaved map[repostate.HostID]ids.TID // The newest published revisions, until the archive's watermarks have reached them.
}

// lossRecord is what the archive had when the relay started with an empty disk. The state keeps it, because a host can
// stay unreachable for several sessions.
type lossRecord struct {
	beforeLoss map[repostate.HostID]ids.TID
	pending    pendingAccounts // The exceptions to beforeLoss.
	// wasThrottled has the hosts of which an account limit has ever excluded accounts. Any of their accounts may be
	// unpublished, whatever its revision.
	wasThrottled map[repostate.HostID]bool
	// directorySeq is the position up to which identity changes were published, or nil if that is unknown.
	directorySeq    *int64
	announcedShards [announcedShardCount]announcedShard
}

// storedLossRecord is the JSON form of lossRecord.
type storedLossRecord struct {
	Revs         *map[repostate.HostID]ids.TID `json:"revs"`
	Throttled    *map[repostate.HostID]bool    `json:"throttled"`
	Pending      *pendingAccounts              `json:"pending"`
	DirectorySeq **int64                       `json:"directorySeq"`
}

func (r *lossRecord) bindStored() *storedLossRecord {
	return &storedLossRecord{&r.beforeLoss, &r.wasThrottled, &r.pending, &r.directorySeq}
}

// getPublishedRev returns the revision up to which an account was published before the loss.
func (r *lossRecord) getPublishedRev(hostID repostate.HostID, did ids.DID) ids.TID {
	if rev, isPending := r.pending[hostID][did]; isPending {
		return rev
	}
	return r.beforeLoss[hostID]
}

// isRepeated reports whether the commit of change is history that the relay had published before it lost its disk.
// Subscribers have erased an account that was announced as deleted, so its commit is new to them.
func (p *publishedRevs) isRepeated(change *repostate.Change) bool {
	return change.IsHistory && change.Head.Active() && change.Previous.Status != repostate.StatusDeleted &&
		change.Head.Rev <= p.getPublishedRev(change.Head.Host, change.DID) && change.Head.Rev != 0
}

// removeRepeated returns batch without the commits that isRepeated selects, and without the events that introduce their
// accounts. The #account and #identity events of a stored account remain: they supersede what this process has published.
// An account that may never have been published, or was announced as deleted before the loss, keeps those events too, and gets a #sync in place of its commits.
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
		mayBeNew := p.wasThrottled[change.Head.Host] || p.getAnnounced(change.DID).getStatus() == repostate.StatusDeleted
		frames := slices.DeleteFunc(slices.Clone(change.Frames), func(frame []byte) bool {
			summary, _ := firehose.Peek(frame)
			isRepeatedStatus := change.RepeatsStatus && summary.Type == firehose.TypeAccount
			return !change.Previous.Exists() && !mayBeNew && !isRepeatedStatus || summary.Type == firehose.TypeCommit || summary.Type == firehose.TypeSync
		})
		if mayBeNew && !p.isFollowedByRepeatedCommit(batch.Changes, index) {
			if head, err := repo.DecodeHead(change.Block); err == nil { // A change without a block has no commit.
				frames = append(frames, head.NewSyncEvent(1, time.Now()).Append(nil)) // The sink replaces the sequence number.
			}
		}
		filtered.Changes[index].Frames = frames
	}
	return filtered
}

func (p *publishedRevs) isFollowedByRepeatedCommit(changes []repostate.Change, index int) bool {
	if index+1 == len(changes) {
		return false
	}
	next := &changes[index+1]
	return next.DID == changes[index].DID && next.Block != nil && p.isRepeated(next)
}

// addChanges takes changes whose frames are published. It ignores a revision that is ahead of now, because the later
// commits of the host's other accounts can be below that.
func (p *publishedRevs) addChanges(changes []repostate.Change, now time.Time) {
	maxRev := ids.NewTID(now.Add(maxHostClockLead), 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unsaved == nil {
		p.unsaved = make(map[repostate.HostID]ids.TID)
	}
	for index := range changes {
		if head := &changes[index].Head; head.Rev > p.unsaved[head.Host] && head.Rev < maxRev {
			p.unsaved[head.Host] = head.Rev
		}
	}
}

// readLossRecord returns the value of lossRecordKey for a state that starts empty.
func (p *publishedRevs) readLossRecord(ctx context.Context, source *archive.Archive) ([]byte, error) {
	readObject := func(name string, value any) error { return readJSONObject(ctx, source, name, value) }
	if err := cmp.Or(readObject(publishedObjectName, &p.beforeLoss), readObject(throttledObjectName, &p.wasThrottled),
		readObject(pendingObjectName, &p.pending), readObject(directorySeqObjectName, &p.directorySeq)); err != nil {
		return nil, err
	}
	return json.Marshal(p.bindStored())
}

// saveThrottled adds hosts to the archive's set. It sends no request unless one is new.
func (p *publishedRevs) saveThrottled(ctx context.Context, target *archive.Archive, hosts []repostate.HostID) error {
	if !slices.ContainsFunc(hosts, func(host repostate.HostID) bool { return !p.savedThrottled[host] }) {
		return nil
	}
	var throttled map[repostate.HostID]bool
	_, err := target.UpdateObject(ctx, throttledObjectName, func(encoded []byte) ([]byte, error) {
		if throttled = make(map[repostate.HostID]bool); encoded != nil {
			if err := json.Unmarshal(encoded, &throttled); err != nil {
				return nil, err
			}
		}
		for _, host := range hosts {
			throttled[host] = true
		}
		return json.Marshal(throttled)
	})
	if err == nil {
		p.savedThrottled = throttled
	}
	return err
}
