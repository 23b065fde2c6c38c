package replication

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/startup"
)

// maxReleaseSearchBytes bounds what a start reads of the log that follows the archive's end.
const maxReleaseSearchBytes = 64 << 20

// markOldArchive makes HasReplacedArchive true if the archive may have lost entries, because it then lacks the role's objects of
// that time too, which no upload of the log brings back. A needless mark only costs the role requests. state may be nil.
func (g *Group) markOldArchive(ctx context.Context, state *startup.Archive) {
	if state == nil || state.Err != nil || state.Manifest.IsReplacement || g.archiver.run.isBegun {
		return
	}
	service := g.archiver.service.Load()
	if state.Manifest.ServiceID != service.ID || state.Manifest.Incarnation != service.Incarnation || !g.mayHaveArchivedBeyond(state.End.ID.Index) {
		return
	}
	g.logger.Warn("the archive may be an old copy that lacks objects; a host's listMissingBlobs names them", "archiveEnd", state.End.ID.Index)
	if _, err := g.archiver.log.UpdateManifest(ctx, func(manifest *logarchive.Manifest) error {
		manifest.IsReplacement = true
		return nil
	}); err != nil {
		g.logger.Error("the archive's record was not marked as that of an old copy", "error", err)
	}
}

// mayHaveArchivedBeyond reports whether the log has an entryRelease for a later index, or cannot show that it has none.
// Raft must not run yet, so that every entry precedes the read of the archive.
func (g *Group) mayHaveArchivedBeyond(index uint64) bool {
	lastIndex := g.log.GetDurableID().Index
	if lastIndex <= index {
		return false
	}
	entries, _ := g.log.ReadEntries(index+1, lastIndex+1, maxReleaseSearchBytes) // A trimmed log returns none.
	return uint64(len(entries)) < lastIndex-index || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetType() == entryRelease && binary.BigEndian.Uint64(entry.GetData()) > index
	})
}
