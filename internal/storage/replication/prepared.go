package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/store"
)

// A command of ProposeArchived takes two entries. The first only stores it. Once the archive has that entry, the leader
// proposes the second, at which every member applies the command; if the archive stays unreachable, the second cancels
// it. So nothing unarchived is served, and an outage never blocks the log. A restore applies those that remain, if the archive has them.
const (
	entryPrepare raftpb.EntryType = 18 // Holds a command.
	entryRelease raftpb.EntryType = 19 // Holds the index up to which prepared commands are applied, big-endian.
	entryCancel  raftpb.EntryType = 20 // Holds the index up to which they are dropped.
)

// A prepared command's key is preparedPrefix and its index. These sort before the other reserved keys.
var preparedPrefix, preparedEnd = []byte{ReservedPrefix, 'a'}, []byte{ReservedPrefix, 'b'}

func makePreparedKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(preparedPrefix), index)
}

// preparedQueue mirrors the prepared commands of the store. Group.mutex protects it.
type preparedQueue struct {
	commands  []preparedCommand    // Ascending.
	proposals map[uint64]*Proposal // This member's, by index.
	added     syncutil.Signal      // Unlike Group.changed, it does not wake its reader for other commands.
}

type preparedCommand struct {
	index     uint64
	sizeBytes int
	addedAt   time.Time
}

// computeTimeout returns how long the command may still wait for its upload. The time that it has waited for the archive's
// availability or behind an earlier upload counts, because its proposer may be delaying other requests.
func (c preparedCommand) computeTimeout(now time.Time, pollInterval time.Duration) time.Duration {
	const minPolls = 2
	remaining := max(archiveWaitPolls*pollInterval-now.Sub(c.addedAt), minPolls*pollInterval)
	return remaining + time.Duration(c.sizeBytes>>20)*pollInterval
}

func (q *preparedQueue) load(reader pebble.Reader) error {
	q.commands = nil
	return store.Scan(reader, store.PrefixBounds(preparedPrefix), func(key, command []byte) error {
		q.commands = append(q.commands, preparedCommand{binary.BigEndian.Uint64(key[len(preparedPrefix):]), len(command), time.Now()})
		return nil
	})
}

// add appends the command at index. proposal is nil for another member's.
func (q *preparedQueue) add(index uint64, sizeBytes int, proposal *Proposal) {
	addedAt := time.Now()
	if proposal != nil {
		q.proposals[index] = proposal
		addedAt = addedAt.Add(-proposal.availabilityWait)
	}
	q.commands = append(q.commands, preparedCommand{index, sizeBytes, addedAt})
}

func (q *preparedQueue) hasCommandThrough(index uint64) bool {
	return len(q.commands) > 0 && q.commands[0].index <= index
}

// failProposals resolves this member's submitted and prepared proposals. It requires mutex.
func (g *Group) failProposals(err error) {
	g.proposals.failSubmitted(err)
	g.proposals.resolve(slices.Collect(maps.Values(g.archiver.prepared.proposals)), err)
	clear(g.archiver.prepared.proposals)
}

// ProposeArchived is Propose for a command that is applied, on any member, only once the archive has it. Later commands
// of Propose can be applied before it. It first calls WaitUntilArchiveIsAvailable, so it can block, and fail as that does.
// If the upload then fails, the result is ErrArchiveCanceled. It is Propose for a service without an archive.
func (g *Group) ProposeArchived(command []byte, local any) *Proposal {
	if !g.needsArchive() {
		return g.Propose(command, local)
	}
	proposal := &Proposal{entryType: entryPrepare, command: command, local: local}
	startedAt := time.Now()
	if err := g.WaitUntilArchiveIsAvailable(context.Background()); err != nil {
		proposal.done = make(chan struct{})
		proposal.finish(err)
		return proposal
	}
	proposal.availabilityWait = time.Since(startedAt)
	return g.enqueueProposal(proposal)
}

// applyPrepare takes over proposal, which may be nil.
func (g *Group) applyPrepare(tx *Transaction, entry *raftpb.Entry, proposal *Proposal) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.archiver.prepared.add(entry.GetIndex(), len(entry.GetData()), proposal)
	if g.raft == nil {
		g.failProposals(ErrOutcomeUnknown)
	}
	return tx.unread.Set(makePreparedKey(entry.GetIndex()), entry.GetData(), nil)
}

// applyDecision applies an entryRelease or an entryCancel, and adds this member's proposals among its commands to batch.
func (g *Group) applyDecision(tx *Transaction, entry *raftpb.Entry, batch *appliedBatch) error {
	lastIndex, queue := binary.BigEndian.Uint64(entry.GetData()), &g.archiver.prepared
	g.mutex.Lock()
	commands := queue.commands // Only the applier changes them.
	g.mutex.Unlock()
	for _, prepared := range commands {
		key := makePreparedKey(prepared.index)
		if prepared.index > lastIndex {
			break
		}
		command, isPrepared, err := store.Get(tx, key)
		if err != nil {
			return err
		}
		if !isPrepared { // An earlier entry of this batch has decided it.
			continue
		}
		g.mutex.Lock()
		proposal := queue.proposals[prepared.index]
		delete(queue.proposals, prepared.index)
		g.mutex.Unlock()
		if entry.GetType() == entryCancel {
			batch.canceled = append(batch.canceled, proposal)
		} else {
			batch.released = append(batch.released, proposal)
			err = g.applyCommand(tx, command, proposal)
		}
		if err := errors.Join(err, tx.unread.Delete(key, nil)); err != nil {
			return fmt.Errorf("prepared entry %d: %w", prepared.index, err)
		}
	}
	tx.AfterCommit(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for queue.hasCommandThrough(min(lastIndex, entry.GetIndex())) {
			queue.commands = queue.commands[1:]
		}
	})
	return nil
}

// releasePrepared decides the prepared commands, until ctx, which is that of a leadership, ends.
func (g *Group) releasePrepared(ctx context.Context) error {
	queue, progress := &g.archiver.prepared, g.archiver.progress
	for ctx.Err() == nil {
		g.mutex.Lock()
		commands, isPending := queue.commands, queue.hasCommandThrough(g.applied.Index)
		g.mutex.Unlock()
		if !isPending {
			select {
			case <-queue.added:
			case <-ctx.Done():
			}
			continue
		}
		decision, lastIndex := entryRelease, commands[len(commands)-1].index
		waitCtx, cancel := activetime.WithTimeoutCause(ctx, commands[0].computeTimeout(time.Now(), g.config.Archive.PollInterval), errArchiveTimeout)
		err := progress.Wait(waitCtx, commands[0].index)
		if cancel(); err == nil {
			lastIndex = progress.GetArchivedIndex()
		} else if decision = entryCancel; ctx.Err() == nil {
			progress.SetFailure(err)
		}
		if ctx.Err() == nil { // After a failure, the next leader decides.
			_, _ = g.enqueueProposal(&Proposal{entryType: decision, command: binary.BigEndian.AppendUint64(nil, lastIndex)}).Wait(ctx)
		}
	}
	return nil
}

func isPreparedKey(key []byte) bool {
	return bytes.HasPrefix(key, preparedPrefix) && len(key) == len(preparedPrefix)+8
}
