package replication

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/diskspace"
)

// A group accepts what a majority with its leader has room for. A follower refuses the entries that it has no room for, which Raft
// takes for lost messages, and a leader with a full disk hands over to a majority with space. See journal/decisions/full-disks.md.

const (
	diskWatchInterval = 250 * time.Millisecond
	// fullLeaderTicks outlasts the shortages that a relay ends by trimming its events.
	fullLeaderTicks = 8
	// announcedStepBytes is the precision of announcement.DiskBytes.
	announcedStepBytes = 256 << 10
	// entryWriteFactor counts an entry in the Raft log and in the event log.
	entryWriteFactor = 2
	// announcementLagTicks exceeds the ticks until the leader knows the effect of a command on a follower's disk.
	announcementLagTicks = 4
	unlimitedBytes       = math.MaxInt64 / 2
)

// diskAnnouncement is the part of an announcement that describes disks. It is empty while all have space.
type diskAnnouncement struct {
	IsDiskFull bool `json:"diskFull,omitempty"`
	// DiskBytes is the available space of a full disk, and at least 1. A member that omits it cannot refuse entries.
	DiskBytes         int64 `json:"diskBytes,omitempty"`
	IsRefusingEntries bool  `json:"refusingEntries,omitempty"`
	// ExcusesFullMembers means that the sender leads a majority with space, so the others should keep their reserves.
	ExcusesFullMembers bool `json:"excusesFullMembers,omitempty"`
}

// diskSpace is what this member knows of its own disk and of those of the others.
type diskSpace struct {
	// quorum is nil unless this member leads, and cannot commit without a follower whose disk is full.
	quorum atomic.Pointer[quorumSpace]

	isErasing atomic.Bool // The erasure is waiting for its flush or its compactions.

	// Protected by Group.mutex.
	announced         diskAnnouncement
	hasSpaciousQuorum bool      // A majority of the voters is responsive and has space, as far as a leader knows.
	entryRoomBytes    int64     // For the entries that arrive before the next tick.
	refusedBytes      int64     // The room that the last refused message needed.
	refusingSince     time.Time // When announced.IsRefusingEntries was last set.
	readIndex         uint64    // The last index that a leader confirmed for a read.
}

// quorumSpace describes the fullest follower that the leader needs.
type quorumSpace struct {
	availableBytes int64
	budgetBytes    atomic.Int64 // For the reservations before the next tick.
}

// CheckGrowth returns diskspace.ErrFull if the disk of the leader is full, or that of a follower which it needs. A follower leaves
// that to its leader. Only a role that has called daemon.Node.GuardDiskSpace can fail it.
func (g *Group) CheckGrowth() error {
	if g.routing.current.Load() != nil {
		return nil
	}
	_, err := g.measureGrowthHeadroom()
	return err
}

// CheckWrite is CheckGrowth for a request that adds little or nothing, such as a deletion or a sign-in.
func (g *Group) CheckWrite() error {
	if g.routing.current.Load() != nil {
		return nil
	}
	_, err := g.measureWriteHeadroom()
	return err
}

// ReserveSpace is CheckGrowth or CheckWrite for a request on the leader whose commands, events and rows have up to byteCount bytes.
func (g *Group) ReserveSpace(ctx context.Context, byteCount int64, addsData bool) (diskspace.Reservation, error) {
	if addsData {
		return g.node.Disk.Reserve(ctx, byteCount, g.measureGrowthHeadroom)
	}
	reservation, err := g.node.Disk.Reserve(ctx, byteCount, g.measureWriteHeadroom)
	if quorum := g.diskSpace.quorum.Load(); quorum != nil && err == nil {
		quorum.budgetBytes.Add(-byteCount)
	}
	return reservation, err
}

func (g *Group) measureGrowthHeadroom() (int64, error) {
	if g.diskSpace.quorum.Load() != nil {
		return 0, diskspace.ErrFull
	}
	if g.node.Disk == nil {
		return unlimitedBytes, nil
	}
	return g.measureHeadroom(g.node.Disk.GetGrowthFloor(), diskspace.ErrFull)
}

func (g *Group) measureWriteHeadroom() (int64, error) {
	if g.node.Disk == nil {
		return unlimitedBytes, nil
	}
	headroomBytes, err := g.measureHeadroom(diskspace.RequestFloorBytes, diskspace.ErrExhausted)
	if quorum := g.diskSpace.quorum.Load(); quorum != nil {
		if quorum.availableBytes < diskspace.RequestFloorBytes {
			return 0, diskspace.ErrExhausted
		}
		headroomBytes = min(headroomBytes, quorum.budgetBytes.Load())
	}
	return headroomBytes, err
}

// measureHeadroom also counts the proposals whose requests have ended, and with them their reservations.
func (g *Group) measureHeadroom(floorBytes int64, refusal error) (int64, error) {
	headroomBytes := g.measureAvailableBytes() - floorBytes
	if headroomBytes < 0 {
		g.signals.spaceRecovery.Notify()
		return 0, refusal
	}
	return headroomBytes - entryWriteFactor*g.proposals.pendingBytes.Load(), nil
}

// measureAvailableBytes can wait for the disk, so the caller must not hold mutex.
func (g *Group) measureAvailableBytes() int64 {
	return g.node.Disk.GetAvailableBytes() - g.events.UnsyncedBytes()
}

// runDiskWatch announces the state of this member's disk, and follows the others' announcements.
func (g *Group) runDiskWatch(ctx context.Context) error {
	disk, space := g.node.Disk, &g.diskSpace
	for fullTicks := 0; disk != nil && len(g.config.Members) > 0 && ctx.Err() == nil; g.sleepUntilTick(ctx, diskWatchInterval) {
		var next diskAnnouncement
		availableBytes := g.measureAvailableBytes()
		if availableBytes < disk.GetGrowthFloor() {
			next.IsDiskFull, next.DiskBytes = true, max(availableBytes/announcedStepBytes*announcedStepBytes, 1)
			g.signals.spaceRecovery.Notify()
		}
		g.mutex.Lock()
		hasFullVoter := g.assessQuorum(next.IsDiskFull)
		next.ExcusesFullMembers = hasFullVoter && space.hasSpaciousQuorum && !next.IsDiskFull
		space.entryRoomBytes = availableBytes - diskspace.EntryFloorBytes
		if g.peers.announcements[g.status.Lead].ExcusesFullMembers {
			space.entryRoomBytes = availableBytes - disk.GetCopyFloor()
		}
		if availableBytes >= g.snapshots.requiredBytes {
			g.snapshots.refusedAt = time.Time{}
		}
		if space.entryRoomBytes >= space.refusedBytes || g.status.RaftState == raft.StateLeader {
			space.refusedBytes = 0
		}
		next.IsRefusingEntries = space.refusedBytes > 0 || g.isSnapshotRefused()
		if fullTicks++; !next.IsDiskFull || !space.hasSpaciousQuorum {
			fullTicks = 0
		}
		isChanged := next != space.announced
		space.announced = next
		g.mutex.Unlock()
		if isChanged {
			g.updateRaft(g.broadcastAnnouncement)
		}
		if fullTicks >= fullLeaderTicks {
			g.updateRaft(g.handOverFullDisk)
		}
	}
	return nil
}

// assessQuorum sets quorum and hasSpaciousQuorum, and reports whether another member's disk is full. It requires mutex, as do the
// remaining functions of this file.
func (g *Group) assessQuorum(isOwnDiskFull bool) (hasFullMember bool) {
	voterCount, spaciousCount := 0, 0
	var fullDiskBytes []int64
	hasEarlierRelease := false
	for _, member := range g.membership.Members {
		id := deriveMemberID(member.URL)
		announced, isPresent := g.peers.announcements[id], id != g.id && g.isResponsive(id)
		hasFullMember = hasFullMember || isPresent && announced.IsDiskFull
		if !member.IsLearner {
			voterCount++
		}
		switch {
		case isPresent && announced.IsDiskFull && announced.DiskBytes == 0:
			hasEarlierRelease = true
		case !isPresent || member.IsLearner:
		case announced.IsDiskFull:
			fullDiskBytes = append(fullDiskBytes, announced.DiskBytes)
		default:
			spaciousCount++
		}
	}
	var quorum *quorumSpace
	isLeader, missingCount := g.status.RaftState == raft.StateLeader, min(voterCount/2-spaciousCount, len(fullDiskBytes))
	if slices.Sort(fullDiskBytes); isLeader && missingCount > 0 {
		quorum = &quorumSpace{availableBytes: fullDiskBytes[len(fullDiskBytes)-missingCount]}
	} else if isLeader && hasEarlierRelease {
		quorum = &quorumSpace{availableBytes: unlimitedBytes}
	}
	if quorum != nil {
		quorum.budgetBytes.Store((quorum.availableBytes - diskspace.RequestFloorBytes) / announcementLagTicks)
	}
	g.diskSpace.quorum.Store(quorum)
	if !isOwnDiskFull {
		spaciousCount++
	}
	g.diskSpace.hasSpaciousQuorum = isLeader && quorum == nil && spaciousCount > voterCount/2
	return hasFullMember
}

func (g *Group) handOverFullDisk() {
	if g.leadership != nil && g.transferLeadership() {
		g.logger.Warn("handing over leadership, because the disk is full")
	}
}

// lacksSpaceToLead reports whether the member with the given ID would have to hand over again.
func (g *Group) lacksSpaceToLead(id uint64) bool {
	announced := g.peers.announcements[id]
	return announced.IsRefusingEntries || announced.IsDiskFull && g.diskSpace.hasSpaciousQuorum
}

func measureEntryBytes(message *raftpb.Message) (byteCount int64) {
	for _, entry := range message.GetEntries() {
		byteCount += int64(len(entry.GetData()))
	}
	return byteCount
}

// admitsEntries reports whether the disk has room for a MsgApp. It admits the empty entry of a new leader, which reads wait for.
func (g *Group) admitsEntries(message *raftpb.Message) bool {
	byteCount := entryWriteFactor * measureEntryBytes(message)
	if byteCount > max(g.diskSpace.entryRoomBytes, 0) {
		g.diskSpace.refusedBytes = byteCount
		g.refuseEntries()
		return false
	}
	g.diskSpace.entryRoomBytes -= byteCount
	return true
}

// refuseEntries asks the leader to send none until runDiskWatch finds room.
func (g *Group) refuseEntries() {
	if !g.diskSpace.announced.IsRefusingEntries {
		g.diskSpace.announced.IsRefusingEntries, g.diskSpace.refusingSince = true, time.Now()
		g.logger.Warn("this member stores no further entries until its disk has space", "lastIndex", g.lastID.Index)
		g.broadcastAnnouncement()
	}
}

// isRefusedByRecipient reports whether message would only be dropped.
func (g *Group) isRefusedByRecipient(message *raftpb.Message) bool {
	return len(message.GetEntries()) > 0 && g.peers.announcements[message.GetTo()].IsRefusingEntries &&
		message.GetType() == raftpb.MsgApp && measureEntryBytes(message) > 0
}

// hasDroppedOut reports whether the group has committed entries that this member has no room for.
func (g *Group) hasDroppedOut() bool {
	return g.diskSpace.announced.IsRefusingEntries && g.diskSpace.readIndex > g.lastID.Index
}

// getDropOutDuration returns zero unless a majority with space continues without this member.
func (g *Group) getDropOutDuration() time.Duration {
	if !g.hasDroppedOut() || !g.peers.announcements[g.status.Lead].ExcusesFullMembers {
		return 0
	}
	return time.Since(g.diskSpace.refusingSince)
}
