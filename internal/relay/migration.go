package relay

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

// Releases up to 68e91c97 had no group. Their store and events are those of a standalone member, at other paths.

const (
	// appliedSeqKey held the last event whose command the store includes.
	appliedSeqKey = "a"
	// formerWitnessToken has the same positions as the group's, because a new Raft log has no record.
	formerWitnessToken = "events.witness-token"
	witnessToken       = replication.DirectoryName + ".witness-token"
)

// moveToReplica is a daemon.Migration. It moves the store last, because that marks the former layout.
func moveToReplica(node *daemon.Node) error {
	locate := func(names ...string) string { return node.FS.PathJoin(append([]string{node.DataDir}, names...)...) }
	move := func(from, to string) error {
		if err := node.FS.Rename(from, to); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, durable.SyncDirectory(node.FS, node.FS.PathDir(to)), durable.SyncDirectory(node.FS, node.DataDir))
		}
		return nil
	}
	if _, err := node.FS.Stat(locate("store")); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	eventsPath := locate(replication.DirectoryName, "events")
	if err := errors.Join(node.FS.RemoveAll(locate("recovery")), node.FS.RemoveAll(locate("recovery-backfill")),
		durable.CreateDirectory(node.FS, locate(replication.DirectoryName))); err != nil {
		return err
	}
	if err := errors.Join(move(locate("events"), eventsPath), move(locate(formerWitnessToken), locate(witnessToken))); err != nil {
		return err
	}
	if err := adoptStore(node, locate("store"), eventsPath, locate(witnessToken)); err != nil {
		return err
	}
	return move(locate("store"), locate(replication.DirectoryName, "store"))
}

func adoptStore(node *daemon.Node, storePath, eventsPath, tokenPath string) (err error) {
	db, err := store.Open(store.Options{FS: node.FS, Dir: storePath, Logger: node.Logger, Tune: store.DisableCompression})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	row, _, err := store.Get(db, []byte(appliedSeqKey))
	if err != nil {
		return err
	}
	log, err := eventlog.Open(eventlog.Options{FS: node.FS, Dir: eventsPath, EndsBatch: replication.HasCommand})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	appliedSeq, _ := binary.Varint(row)
	if appliedSeq < log.TrimmedSeq() { // The store is consistent but old, so the engine must compare it with the hosts.
		if err := errors.Join(node.FS.RemoveAll(tokenPath), durable.SyncDirectory(node.FS, node.DataDir)); err != nil {
			return err
		}
		appliedSeq = log.LastSeq()
	}
	return replication.AdoptStore(db, min(appliedSeq, log.LastSeq()), appliedSeq+1)
}
