package replication

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication/statefile"
	"mumble.social/mumble/internal/storage/replication/transport"
)

// A MsgSnap message is only an offer. The applier of the member that receives it downloads the sender's current state
// and installs it, and only then tells Raft. The store can thus be ahead of Raft, and the applier skips the entries
// that it already reflects.

// snapshotRetryDelay is how long a leader waits for a download to start, or for its result, before it offers again.
const snapshotRetryDelay = 500 * time.Millisecond

// A member whose disk had no room for a snapshot tries again after refusedSnapshotDelay, or with refusedSnapshotBytes more space.
const (
	refusedSnapshotDelay = 5 * time.Minute
	refusedSnapshotBytes = 16 << 20
)

// snapshotState is that of the transfers to and from this member.
type snapshotState struct {
	hasDamagedEvents atomic.Bool // A snapshot has failed for that reason.

	// Protected by Group.mutex.
	isDownloading bool      // An offer is queued or in progress.
	refusedAt     time.Time // When a download last found the disk full.
	requiredBytes int64     // The available space that clears refusedAt.
	restoredIndex uint64    // Raft's own configuration includes the changes up to this index, from a snapshot.
}

type snapshotRequest struct {
	URL                 string `json:"url"`
	AfterSeq            int64  `json:"afterSeq"` // The requester has the events up to this number.
	SupportedMigrations int    `json:"supportedMigrations,omitempty"`
}

// requestSnapshot requires mutex.
func (g *Group) requestSnapshot(sourceURL string, offer *raftpb.Message) {
	if !g.snapshots.isDownloading && !g.isSnapshotRefused() && offer.GetTerm() >= g.status.GetTerm() {
		g.snapshots.isDownloading = true
		g.pipeline.AddApply(applyTask{message: offer, snapshotURL: sourceURL})
	}
}

// isSnapshotRefused reports whether the disk has gained no space since it had no room for a snapshot. The snapshot may have shrunk
// instead, so that expires. It requires mutex.
func (g *Group) isSnapshotRefused() bool {
	return time.Since(g.snapshots.refusedAt) < refusedSnapshotDelay
}

// spaceCheckingReader fails with diskspace.ErrFull once the disk has no room for a copy of what it reads.
type spaceCheckingReader struct {
	net.Conn
	disk      *diskspace.Guard
	isRefused bool
}

func (r *spaceCheckingReader) Read(buffer []byte) (int, error) {
	if err := r.disk.CheckCopy(); err != nil {
		r.isRefused = true
		return 0, err
	}
	return r.Conn.Read(buffer)
}

// installSnapshot runs in the applier. It fails only if local storage does; the leader repeats a failed offer.
func (g *Group) installSnapshot(ctx context.Context, sourceURL string, offer *raftpb.Message) error {
	defer g.updateRaft(func() { g.snapshots.isDownloading = false })
	state := storedState{g.applied, g.membership} // Only the applier changes them.
	if state.Position.Index < offer.GetSnapshot().GetMetadata().GetIndex() {
		var err error
		state, err = g.downloadSnapshot(ctx, sourceURL)
		if errors.Is(err, statefile.ErrInvalid) {
			g.logger.Warn("snapshot download failed", "member", sourceURL, "error", err)
			return nil
		}
		if err != nil {
			return fmt.Errorf("install snapshot from %s: %w", sourceURL, err)
		}
		if err := g.machine.Reload(g.db); err != nil {
			return fmt.Errorf("load state from snapshot: %w", err)
		}
		g.mutex.Lock()
		err = g.archiver.prepared.load(g.db)
		g.mutex.Unlock()
		if err != nil {
			return err
		}
		g.events.Publish(state.Position.EmittedSeq)
		g.metrics.installedSnapshots.Inc()
		g.logger.Info("installed snapshot", "member", sourceURL, "index", state.Position.Index)
	}
	g.recordAppliedState(state, func() {
		g.failProposals(ErrOutcomeUnknown)
		offer.Snapshot = newRaftSnapshot(state)
		g.stepRaft(offer)
	})
	return nil
}

func (g *Group) downloadSnapshot(ctx context.Context, sourceURL string) (storedState, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := g.dialPeer(ctx, sourceURL, snapshotPath)
	if err != nil {
		return storedState{}, errors.Join(statefile.ErrInvalid, err)
	}
	checked := &spaceCheckingReader{Conn: conn, disk: g.node.Disk}
	defer func() {
		if checked.isRefused { // The staged tables are removed.
			g.refuseSnapshot()
		}
	}()
	reader, writer := transport.BufferConn(checked)
	request := snapshotRequest{URL: g.config.MemberURL, AfterSeq: g.events.AppendedSeq(), SupportedMigrations: len(g.config.Migrations)}
	if err := transport.SendJSON(writer, request); err != nil {
		return storedState{}, errors.Join(statefile.ErrInvalid, err)
	}
	source, err := newStateFileReader(reader)
	if err != nil {
		return storedState{}, err
	}
	state := source.header.State
	if state.Membership.GroupID != g.groupID || state.Position.Index <= g.applied.Index {
		return storedState{}, fmt.Errorf("%w: its index %d is not ahead of this member's, or it is from another group",
			statefile.ErrInvalid, state.Position.Index)
	}
	g.mutex.Lock()
	err = g.checkHistory(sourceURL, state.Membership.Boundaries) // The snapshot would not replace this member's events.
	g.mutex.Unlock()
	if err != nil {
		return storedState{}, err
	}
	if err := g.checkMigrationCount(state.Position.MigrationCount); err != nil {
		return storedState{}, err
	}
	return state, g.installStateFile(ctx, source)
}

func (g *Group) refuseSnapshot() {
	availableBytes := g.node.Disk.MeasureAvailableBytes()
	g.updateRaft(func() {
		g.snapshots.refusedAt, g.snapshots.requiredBytes = time.Now(), max(availableBytes, g.node.Disk.GetCopyFloor())+refusedSnapshotBytes
		g.refuseEntries()
	})
}

func (g *Group) serveSnapshot(ctx context.Context, conn net.Conn) error {
	reader, _ := transport.BufferConn(conn)
	var request snapshotRequest
	if err := transport.ReceiveJSON(reader, &request); err != nil {
		return err
	}
	if request.SupportedMigrations < len(g.config.Migrations) { // ApplyLocally may have written keys that it would misread.
		g.logger.Warn("a member needs a snapshot, and must be upgraded first", "member", request.URL)
		return nil
	}
	var requester *peer
	g.updateRaft(func() {
		requester = g.addPeer(request.URL)
		requester.downloadCount++
	})
	if requester == nil {
		return errStopped
	}
	defer func() { // Also while Raft is suspended, because the peer outlasts that.
		g.mutex.Lock()
		defer g.mutex.Unlock()
		requester.downloadCount--
	}()
	err := g.Backup(ctx, transport.IdleTimeoutConn{Conn: conn}, BackupOptions{AfterSeq: request.AfterSeq, skipsDamage: g.snapshots.hasDamagedEvents.Load()})
	if errors.Is(err, eventlog.ErrCorrupt) {
		// Another leader may have every event. If this member is asked again, it sends those after the damage.
		g.logger.Error("a snapshot failed, because a retained event is damaged", "member", request.URL, "error", err)
		g.snapshots.hasDamagedEvents.Store(true)
		g.updateRaft(func() {
			if g.leadership != nil {
				g.transferLeadership()
			}
		})
	}
	return err
}

// expireSnapshotOffers lets Raft offer again to a follower that is not downloading. It requires mutex.
func (g *Group) expireSnapshotOffers() {
	if g.status.RaftState != raft.StateLeader {
		return
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch follower := g.peers.byID[id]; {
		case progress.State != tracker.StateSnapshot || follower == nil:
		case follower.downloadCount > 0:
			follower.snapshotAt = time.Now()
		case time.Since(follower.snapshotAt) > snapshotRetryDelay:
			g.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
	})
}
