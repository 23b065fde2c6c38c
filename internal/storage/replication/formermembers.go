package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/syncutil"
)

// A group that has lost every disk is formed again from its flags, which can name a member that a spare has replaced. So
// a group without a log archive stores its changes of membership there. Members with the same flags derive the same
// founders from that, whichever of them respond, so they cannot form two groups.

const membersObjectName = "members"

// archivedMembers is absent until the voters first differ from the flags.
type archivedMembers struct {
	GroupID     string   `json:"groupId"`
	Index       uint64   `json:"index"`
	VoterURLs   []string `json:"voters"`
	RemovedURLs []string `json:"removed"`
}

// openMembersArchive returns nil unless the group stores its members.
func (g *Group) openMembersArchive() *archive.Archive {
	if !g.config.ArchivesMembers || g.node.Archive == nil || g.id == standaloneID {
		return nil
	}
	return g.node.Archive.OpenService(g.node.Role, g.node.PublicURL, "")
}

// listFounderURLs returns the members of a new group: those of the flags, unless one of them has been removed.
func (g *Group) listFounderURLs(ctx context.Context) ([]string, error) {
	store := g.openMembersArchive()
	if store == nil || g.applied.Index > 0 {
		return g.config.Members, nil
	}
	var stored archivedMembers
	encoded, err := store.ReadObject(ctx, membersObjectName)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if errors.Is(err, archive.ErrWrongKey) {
		return nil, conflictError{err}
	} else if err != nil && !errors.Is(err, archive.ErrNotFound) {
		return nil, fmt.Errorf("only the archive can show whether a member of --member has been replaced: %w", err)
	}
	if slices.ContainsFunc(g.config.Members, func(url string) bool { return slices.Contains(stored.RemovedURLs, url) }) {
		return stored.VoterURLs, nil
	}
	return g.config.Members, nil
}

// archiveMembers stores the voters at the start of each leadership, and after each change.
func (g *Group) archiveMembers(ctx context.Context) error {
	store := g.openMembersArchive()
	var written membership
	for store != nil {
		var current membership
		if g.waitUntil(ctx, func() bool {
			if current = g.membership; g.leadership == nil {
				written = membership{}
			}
			return g.leadership != nil && (current.GroupID != written.GroupID || current.Index != written.Index)
		}) != nil {
			break
		}
		if err := g.writeMembers(ctx, store, current); err == nil {
			written = current
		} else { // The role reports an outage.
			_ = syncutil.Sleep(ctx, g.config.Archive.PollInterval, nil)
		}
	}
	return nil
}

var errMembersUnchanged = errors.New("the archive has these members, or later ones")

func (g *Group) writeMembers(ctx context.Context, store *archive.Archive, current membership) error {
	_, err := store.UpdateObject(ctx, membersObjectName, func(encoded []byte) ([]byte, error) {
		var stored archivedMembers
		if encoded != nil {
			if err := json.Unmarshal(encoded, &stored); err != nil {
				return nil, err
			}
		}
		voterURLs := current.listVoterURLs()
		knownURLs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.RemovedURLs, stored.VoterURLs, g.config.Members))))
		removedURLs := slices.DeleteFunc(knownURLs, func(url string) bool { return slices.Contains(voterURLs, url) })
		if encoded == nil && current.Index == 0 || stored.GroupID == current.GroupID && stored.Index >= current.Index {
			return nil, errMembersUnchanged
		}
		return json.Marshal(archivedMembers{GroupID: current.GroupID, Index: current.Index, VoterURLs: voterURLs, RemovedURLs: removedURLs})
	})
	if errors.Is(err, errMembersUnchanged) {
		return nil
	}
	return err
}
