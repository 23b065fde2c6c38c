package relay

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"mumble.social/mumble/internal/platform/archive"
)

// Only a host's own URL has authority over its members. The archive keeps what that URL has said, for a relay that loses
// its disk while the member there is down.

const hostMembersObjectName = "host-members"

// readJSONObject leaves value unchanged if the archive lacks the object.
func readJSONObject(ctx context.Context, source *archive.Archive, name string, value any) error {
	encoded, err := source.ReadObject(ctx, name)
	if errors.Is(err, archive.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func (k *recordKeeper) restoreHostMembers(ctx context.Context) error {
	if k.isCurrent {
		return nil
	}
	var entries map[string]string
	err := readJSONObject(ctx, k.archive, hostMembersObjectName, &entries)
	k.node.Network.ImportMembers(entries)
	return err
}

// saveHostMembers sends no request unless the members of a crawled host have changed. It keeps the entries that this member lacks.
func (k *recordKeeper) saveHostMembers(ctx context.Context) error {
	entries := k.node.Network.ExportMembers(slices.Collect(maps.Keys(k.savedCursors)))
	if maps.Equal(entries, k.savedMembers) {
		return nil
	}
	_, err := k.archive.UpdateObject(ctx, hostMembersObjectName, func(encoded []byte) ([]byte, error) {
		merged := make(map[string]string)
		if encoded != nil {
			if err := json.Unmarshal(encoded, &merged); err != nil {
				return nil, err
			}
		}
		maps.Copy(merged, entries)
		return json.Marshal(merged)
	})
	if err == nil {
		k.savedMembers = entries
	}
	return err
}
