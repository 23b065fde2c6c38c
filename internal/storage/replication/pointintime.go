package replication

import (
	"context"
	"encoding/binary"
	"maps"

	"go.etcd.io/raft/v3/raftpb"
)

// VisitGivenUpCommands passes visit the commands that the restores to a point in time after an incarnation have given up.
// Some may never have taken effect. It returns logarchive.ErrUnknownChanges if the archive lacks any.
// visit also gets the highest result of GetPointInTimeIncarnation in the log up to that command, and at least afterIncarnation.
func (g *Group) VisitGivenUpCommands(ctx context.Context, afterIncarnation uint64, visit func(command []byte, pointInTimeIncarnation uint64) error) error {
	pointInTimeIncarnation := afterIncarnation
	prepared := make(map[uint64][]byte) // By index, until their decision.
	visitPrepared := func(lastIndex uint64, isVisited bool) error {
		for index, command := range prepared {
			if index <= lastIndex && isVisited {
				if err := visit(command, pointInTimeIncarnation); err != nil {
					return err
				}
			}
		}
		maps.DeleteFunc(prepared, func(index uint64, _ []byte) bool { return index <= lastIndex })
		return nil
	}
	var previousIndex uint64
	err := g.archiver.log.ReadGivenUpEntries(ctx, afterIncarnation, func(entry *raftpb.Entry, isKept bool) error {
		// A restore applies the undecided commands at the end of a timeline, and those may have been acknowledged.
		if entry.GetIndex() < previousIndex {
			if err := visitPrepared(previousIndex, true); err != nil {
				return err
			}
		}
		switch previousIndex = entry.GetIndex(); entry.GetType() {
		case entryService:
			service, _ := decodeService(entry.GetData()) // updateMembership has checked it.
			if service.PointInTimeIncarnation > pointInTimeIncarnation && !isKept {
				if err := visitPrepared(entry.GetIndex(), true); err != nil { // Those precede the restore.
					return err
				}
			}
			pointInTimeIncarnation = max(pointInTimeIncarnation, service.PointInTimeIncarnation)
		case entryPrepare:
			prepared[entry.GetIndex()] = entry.GetData()
		case entryRelease, entryCancel:
			return visitPrepared(binary.BigEndian.Uint64(entry.GetData()), entry.GetType() == entryRelease && !isKept)
		case raftpb.EntryNormal:
			if !isKept && len(entry.GetData()) > 0 {
				return visit(entry.GetData(), pointInTimeIncarnation)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return visitPrepared(previousIndex, true)
}

// prependCancel returns tail after the entry that drops the prepared commands up to lastIndex, unless that is 0.
func prependCancel(tail []*raftpb.Entry, lastIndex uint64) []*raftpb.Entry {
	if lastIndex == 0 {
		return tail
	}
	return append([]*raftpb.Entry{{Type: entryCancel.Enum(), Data: binary.BigEndian.AppendUint64(nil, lastIndex)}}, tail...)
}
