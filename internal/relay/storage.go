package relay

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
)

// Keys of the relay's store.
const (
	resumeStatePrefix = "c"
	createdAtKey      = "d" // The Unix time of the start with an empty disk.
	headPrefix        = "h" // Followed by the DID.
	commitPrefix      = "k" // Followed by the DID. The value is the signed commit of its head.
	hostPrefix        = "s" // Followed by the host's URL.
	// copiedCommitPrefix is commitPrefix for the heads of e71e2c6, whose commits 68e91c97 has copied from their hosts.
	copiedCommitPrefix = "K"
	reservedSeqKey     = "R" // recordKeeper.reservedSeq.
	lossRecordKey      = "L" // A storedLossRecord.
	reusedSeqsKey      = "W" // The JSON of loadReusedSeqs.
	announcedPrefix    = "A" // Followed by the index of one of lossRecord.announcedShards.
	statusReplayPrefix = "S" // Followed by a host's URL. The value is the decimal cursor of replayStatuses.
)

const (
	scanBatchBytes = 1 << 20
	// maxReplayBytes is several seconds of the peak stream, all of which passes through a group's Raft log.
	maxReplayBytes = 256 << 20
)

// storage reads this member's copy of the relay's state: an event log of frames, and a store of heads, cursors and
// policies that changes together with it.
type storage struct {
	group *replication.Group
	log   *eventlog.Log
}

func openStorage(node *daemon.Node, config Config) (storage, error) {
	if err := node.MigrateFormat("store", func() error { return moveToReplica(node) }); err != nil {
		return storage{}, err
	}
	groupConfig := config.Replication
	groupConfig.IsPublisher, groupConfig.IsRecomputable, groupConfig.MaxReplayBytes = true, true, cmp.Or(groupConfig.MaxReplayBytes, maxReplayBytes)
	groupConfig.CacheBytes, groupConfig.TuneStore = config.CacheBytes/8, store.DisableCompression
	groupConfig.RetentionBytes, groupConfig.RetentionAge, groupConfig.TailBytes = config.Retention.Bytes, config.Retention.Age, tailBytes
	groupConfig.ArchivesMembers = true
	group, err := replication.Open(node, groupConfig, stateMachine{})
	if err != nil {
		return storage{}, err
	}
	warnOfShortRetention(node, config.Retention, group.Events())
	return storage{group, group.Events()}, nil
}

// stateMachine implements replication.StateMachine. A command is an encoded pebble.Batch.
type stateMachine struct{}

func (stateMachine) Apply(tx *replication.Transaction, command []byte, _ any) (any, error) {
	for reader := batchrepr.Read(command); ; {
		kind, key, value, ok, err := reader.Next()
		switch {
		case !ok:
			return nil, err
		case kind == pebble.InternalKeyKindSet:
			err = tx.Set(key, value)
		case kind == pebble.InternalKeyKindDelete:
			err = tx.Delete(key)
		case kind == pebble.InternalKeyKindRangeDelete:
			tx.Reclaim(key, value)
			err = tx.DeleteRange(key, value)
		default:
			err = fmt.Errorf("the command has an operation of the unknown kind %s", kind)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (stateMachine) Reload(pebble.Reader) error { return nil }

// isEmpty reports whether no session has selected the first sequence number yet.
func (s storage) isEmpty() bool { return s.log.LastSeq() == 0 }

// isCurrent reports whether the state has every event that the relay has published.
func (s storage) isCurrent() bool {
	return !s.isEmpty() && s.group.Continuity() == replication.StateCurrent
}

// loadInteger returns the varint of a row, or zero.
func (s storage) loadInteger(key string) (result int64, err error) {
	_, err = s.group.View([]byte(key), func(value []byte) error {
		result, _ = binary.Varint(value)
		return nil
	})
	return result, err
}

// scanRows is store.Scan.
func (s storage) scanRows(bounds *pebble.IterOptions, visit func(key, value []byte) error) error {
	snapshot, err := s.group.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return store.Scan(snapshot, bounds, visit)
}

// scanLog visits the events after afterSeq that were published before the call.
func (s storage) scanLog(ctx context.Context, afterSeq int64, visit func(eventlog.Event) error) error {
	for cursor, lastSeq := s.log.NewCursor(afterSeq), s.log.LastSeq(); cursor.Seq() < lastSeq; {
		events, err := cursor.Poll(scanBatchBytes)
		if err := errors.Join(err, ctx.Err()); err != nil || len(events) == 0 {
			return err
		}
		for _, event := range events {
			if err := visit(event); err != nil {
				return err
			}
		}
	}
	return nil
}

// LoadHead implements repostate.Sink.
func (s storage) LoadHead(did ids.DID) (repostate.Head, error) { return readHead(s.group.View, did) }

func readHead(view func(key []byte, visit func(value []byte) error) (bool, error), did ids.DID) (head repostate.Head, err error) {
	_, err = view([]byte(headPrefix+did), func(value []byte) (err error) {
		head, _, err = repostate.DecodeHead(value)
		return err
	})
	return head, err
}

// loadSignedHead returns the head together with its signed commit, which is nil if that is not stored.
func (s storage) loadSignedHead(did ids.DID) (head repostate.Head, block []byte, err error) {
	snapshot, err := s.group.NewSnapshot()
	if err != nil {
		return head, nil, err
	}
	defer snapshot.Close()
	view := func(key []byte, visit func([]byte) error) (bool, error) { return store.View(snapshot, key, visit) }
	if head, err = readHead(view, did); err != nil {
		return head, nil, err
	}
	for _, prefix := range []string{commitPrefix, copiedCommitPrefix} {
		if block, _, err = store.Get(snapshot, []byte(prefix+string(did))); err != nil || cid.SumCBOR(block) == head.Commit {
			return head, block, err
		}
	}
	return head, nil, nil
}

// ScanResumeState implements repostate.Sink.
func (s storage) ScanResumeState(start, end string, limit int) (repostate.ResumeState, error) {
	snapshot, err := s.group.NewSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return repostate.ReadResumeState(snapshot, []byte(resumeStatePrefix), start, end, limit)
}

// hasCaughtUp reports whether some engine has become ready with this state, and no disk has gone back since.
func (s storage) hasCaughtUp() bool {
	wasReady, _ := s.group.View([]byte(resumeStatePrefix+repostate.ReadyKey), func([]byte) error { return nil }) // Damage stops the member.
	return wasReady && s.isCurrent()
}
