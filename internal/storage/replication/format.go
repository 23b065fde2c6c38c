package replication

import (
	"context"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/daemon"
)

// The format version of a group covers its keys, its commands and the rules of Apply. It is replicated state, so
// snapshots and backups carry it. Each member announces the latest version that it supports, and once all support the
// next one, the leader raises it with a log entry. Every member thus changes its rules at the same index.

// entryMigration is the type of a log entry that runs the Migration whose index it holds. Raft passes it through.
const entryMigration raftpb.EntryType = 16

// Migration converts the store from one format version to the next, under the rules of StateMachine.Apply. The version
// rises in the transaction in which it returns true. Until then it is called again, between other commands, so a large
// conversion does a part at a time and keeps its cursor in the store. A nil Migration only raises the version.
type Migration func(tx *Transaction) (isDone bool, err error)

func (p position) getFormatVersion() int {
	return daemon.FormatVersion + int(p.MigrationCount)
}

// FormatVersion returns the version under whose rules the command is applied.
func (tx *Transaction) FormatVersion() int {
	return tx.position.getFormatVersion()
}

// FormatVersion returns the version of this member's store, which never decreases. Every member understands the
// commands of that version. Commands of a later version must not be proposed.
func (g *Group) FormatVersion() int {
	return int(g.formatVersion.Load())
}

// checkMigrationCount refuses state that a later release has written.
func (g *Group) checkMigrationCount(count int64) error {
	if supported := len(g.config.Migrations); count > int64(supported) {
		return fmt.Errorf("%s format version %d is unknown; this release reads versions %d to %d",
			g.node.Role, daemon.FormatVersion+count, daemon.FormatVersion, daemon.FormatVersion+supported)
	}
	return nil
}

// canMigrate reports whether every member has announced the next version. It requires mutex.
// A member cannot go back to an earlier release, which would refuse its data directory.
func (g *Group) canMigrate() bool {
	count := int64(len(g.config.Migrations))
	for _, member := range g.membership.Members {
		if member.URL != g.config.MemberURL {
			count = min(count, g.peers.announcements[deriveMemberID(member.URL)].SupportedMigrations)
		}
	}
	return count > g.applied.MigrationCount
}

// runMigrations proposes each migration that becomes possible while this member leads.
func (g *Group) runMigrations(ctx context.Context) error {
	for {
		var index int64
		isLatest := false
		err := g.waitUntil(ctx, func() bool {
			index = g.applied.MigrationCount
			isLatest = index == int64(len(g.config.Migrations))
			return isLatest || g.leadership != nil && g.canMigrate()
		})
		if err != nil || isLatest {
			return nil
		}
		// After a failure, the condition above decides whether to propose again.
		_, _ = g.enqueueProposal(&Proposal{entryType: entryMigration, command: binary.AppendVarint(nil, index)}).Wait(ctx)
	}
}

func (g *Group) applyMigration(tx *Transaction, command []byte) error {
	index, _ := binary.Varint(command)
	if err := g.checkMigrationCount(index + 1); err != nil || index != tx.position.MigrationCount {
		return err
	}
	if migrate := g.config.Migrations[index]; migrate != nil {
		if isDone, err := migrate(tx); tx.recordError(err) != nil || !isDone {
			return tx.recordError(err)
		}
	}
	tx.position.MigrationCount++
	version := tx.FormatVersion()
	tx.AfterCommit(func() { g.logger.Info("migrated the replicated state", "formatVersion", version) })
	return nil
}
