package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// Raft keeps every acknowledged command only while enough disks are current to meet every majority. A member that
// starts, and cannot show that, suspects a rollback of the whole group. The others learn of the suspicion before any of
// its votes. It lasts until a leader's role has caught up from the copies that other services hold.

// Continuity says whether the group's state has every command that the group ever acknowledged.
type Continuity int32

const (
	// StateUnverified means that the disks may be old copies, for example after a reboot of a majority.
	// It is also the value until the member has joined its group.
	StateUnverified Continuity = iota
	// StateRestored means that the state is from a backup or the archive; see GetRestoration.
	StateRestored
	// StateCurrent means that nothing is missing, or that the role has called ConfirmCurrent.
	StateCurrent
)

const rollbacksFileName = "rollbacks.json"

// rollbackRecord numbers the suspected rollbacks. Each field only rises, so members merge records in any order.
type rollbackRecord struct {
	LastSuspected uint64 `json:"lastSuspected"`
	LastRestored  uint64 `json:"lastRestored"`           // The last one that a restore caused.
	LastUnproven  uint64 `json:"lastUnproven,omitempty"` // The last one of disks that have the archive's end.
	LastRecovered uint64 `json:"lastRecovered"`
}

func (r rollbackRecord) getContinuity() Continuity {
	switch {
	case r.LastRestored > r.LastRecovered:
		return StateRestored
	case r.LastSuspected > r.LastRecovered:
		return StateUnverified
	}
	return StateCurrent
}

// Continuity returns what this member knows of the group's state, without a lock. Unless it is StateCurrent, a role
// must not answer from that state, and its Lead function must catch up and call ConfirmCurrent. For a linearizable
// read, check it before ReadBarrier and again after it, because the members that complete the barrier can bring a new
// suspicion. That ends the leadership, so the Lead function runs again.
func (g *Group) Continuity() Continuity {
	return Continuity(g.continuity.Load())
}

// WaitUntilCurrent blocks until Continuity is StateCurrent.
func (g *Group) WaitUntilCurrent(ctx context.Context) error {
	isCurrent := func() bool { return g.Continuity() == StateCurrent }
	if isCurrent() {
		return nil
	}
	return g.waitUntil(ctx, isCurrent)
}

// ConfirmCurrent makes Continuity StateCurrent on every member. leadCtx must be, or derive from, the context of the
// Lead function in which the role has caught up. It returns ErrNotLeader if that leadership has ended.
func (g *Group) ConfirmCurrent(leadCtx context.Context) error {
	g.mutex.Lock()
	isLeading := g.leadership != nil && leadCtx.Err() == nil
	if isLeading {
		g.mergeRollbacks(rollbackRecord{LastRecovered: g.rollbacks.LastSuspected})
	}
	g.mutex.Unlock()
	if !isLeading {
		return ErrNotLeader
	}
	return g.saveRollbacks()
}

// mergeRollbacks requires mutex.
func (g *Group) mergeRollbacks(other rollbackRecord) {
	previous := g.rollbacks
	g.rollbacks = rollbackRecord{
		LastSuspected: max(previous.LastSuspected, other.LastSuspected),
		LastRestored:  max(previous.LastRestored, other.LastRestored),
		LastUnproven:  max(previous.LastUnproven, other.LastUnproven),
		LastRecovered: max(previous.LastRecovered, other.LastRecovered),
	}
	if g.rollbacks == previous || g.raft == nil {
		return
	}
	g.publishContinuity()
	if g.leadership != nil && g.rollbacks.LastSuspected > previous.LastSuspected {
		g.endLeadership()
	}
	g.broadcastAnnouncement()
	g.rollbacksSignal.Notify()
}

// publishContinuity requires mutex.
func (g *Group) publishContinuity() {
	continuity := g.rollbacks.getContinuity()
	if continuity == StateCurrent && g.pendingDiskCheck != nil {
		continuity = StateUnverified
	}
	g.continuity.Store(int32(continuity))
	g.notifyWaiters()
}

// assessContinuity suspects a rollback, and starts a new epoch, unless the answers of the other voters exclude one.
// With isVerifiedByArchive, the disks have the archive's end. It requires mutex.
func (g *Group) assessContinuity(poll pollResult, voterURLs []string, isVerifiedByArchive bool) {
	if g.IsDiskCurrent() {
		return // Any member whose disk is not current does this itself.
	}
	var highestTerm, leaderTerm uint64
	currentCount, lastIndex := 0, g.lastID.Index
	for _, url := range voterURLs {
		status := poll.statuses[url]
		highestTerm, lastIndex = max(highestTerm, status.Term), max(lastIndex, status.LastID.Index)
		if status.IsLeader {
			leaderTerm = max(leaderTerm, status.Term)
		}
		if status.IsRecovered || status.IsDiskCurrent {
			currentCount++
		}
	}
	// A leader has every committed entry, unless one of its voters has already told it of a suspicion.
	hasLeader, isNewHistory := leaderTerm > 0 && leaderTerm == highestTerm, lastIndex <= 1
	if !hasLeader && !isNewHistory && !meetsEveryMajority(currentCount, len(voterURLs)) {
		g.suspectRollback(isVerifiedByArchive)
		if len(voterURLs) > 1 {
			g.log.HardState.Term = getNextEpochTerm(g.log.HardState.Term, g.node.Now())
		}
	}
}

// runRollbackWriter stores what this member learns from the others.
func (g *Group) runRollbackWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return errors.Join(g.saveRollbacks(), g.generations.save())
		case <-g.rollbacksSignal:
			if err := errors.Join(g.saveRollbacks(), g.generations.save()); err != nil {
				return err
			}
			g.mutex.Lock()
			g.notifyWaiters()
			g.mutex.Unlock()
		}
	}
}

func (g *Group) saveRollbacks() error {
	g.rollbacksFileMutex.Lock()
	defer g.rollbacksFileMutex.Unlock()
	g.mutex.Lock()
	record := g.rollbacks
	g.mutex.Unlock()
	if record == g.savedRollbacks {
		return nil
	}
	if err := writeRollbacks(g.fs, g.directory, record); err != nil {
		return err
	}
	g.savedRollbacks = record
	return nil
}

func writeRollbacks(filesystem vfs.FS, directory string, record rollbackRecord) error {
	return writeJSONFile(filesystem, filesystem.PathJoin(directory, rollbacksFileName), record)
}

func writeJSONFile(filesystem vfs.FS, path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filesystem, path, encoded)
}

// readJSONFile leaves value unchanged if the file is absent.
func readJSONFile(filesystem vfs.FS, path string, value any) error {
	encoded, err := durable.ReadFile(filesystem, path)
	if err == nil {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
