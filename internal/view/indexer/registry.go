package indexer

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/view/indexer/remote"
)

const registryObjectName = "registry"

// openViewArchive returns what all partitions with one secret share, since an indexer's flags do not name its view.
func openViewArchive(location *archive.Location, secret string) *archive.Archive {
	digest := sha256.Sum256([]byte(remote.DeriveToken(secret)))
	return location.OpenService("partitions", hex.EncodeToString(digest[:16]), "")
}

// partitionName has the arguments of archive.Location.OpenService for a partition's own policies.
type partitionName struct {
	Role      string `json:"role"`
	PublicURL string `json:"publicUrl"`
	Part      string `json:"part,omitempty"`
}

// registryEntry describes a partition whose policies a replacement must find.
type registryEntry struct {
	Name    partitionName `json:"name"`
	ID      uint64        `json:"id,string"`
	Slots   ids.SlotRange `json:"slots"`
	Members []string      `json:"members"`
	// ViewURLs are the public URLs of the query nodes that have called it, or a partition that it has inherited from.
	ViewURLs []string `json:"viewUrls,omitempty"`
	// ReplacedSlots are those whose policies other partitions have inherited since it last registered.
	ReplacedSlots []ids.SlotRange `json:"replacedSlots,omitempty"`
}

// ownsSlot reports whether no other partition has replaced e for slot.
func (e registryEntry) ownsSlot(slot int) bool {
	return e.Slots.Contains(slot) && !slices.ContainsFunc(e.ReplacedSlots, func(replaced ids.SlotRange) bool { return replaced.Contains(slot) })
}

func (e registryEntry) ownsAnySlot(slots ids.SlotRange) bool {
	for slot := slots.First; slot <= slots.Last; slot++ {
		if e.ownsSlot(slot) {
			return true
		}
	}
	return false
}

func (e registryEntry) hasAnyViewURL(viewURLs []string) bool {
	return slices.ContainsFunc(e.ViewURLs, func(viewURL string) bool { return slices.Contains(viewURLs, viewURL) })
}

// registry lists the partitions of one secret that have not been replaced.
type registry []registryEntry

func (r registry) selectEntries(isSelected func(registryEntry) bool) registry {
	return slices.DeleteFunc(slices.Clone(r), func(entry registryEntry) bool { return !isSelected(entry) })
}

func (r registry) hasEntry(name partitionName) bool {
	return slices.ContainsFunc(r, func(entry registryEntry) bool { return entry.Name == name })
}

func (r registry) coversSlots(slots ids.SlotRange) bool {
	for slot := slots.First; slot <= slots.Last; slot++ {
		if !slices.ContainsFunc(r, func(entry registryEntry) bool { return entry.ownsSlot(slot) }) {
			return false
		}
	}
	return true
}

// joinViewURLs returns the sorted union of others and the entries' URLs.
func (r registry) joinViewURLs(others ...string) []string {
	viewURLs := slices.Clone(others)
	for _, entry := range r {
		viewURLs = append(viewURLs, entry.ViewURLs...)
	}
	slices.Sort(viewURLs)
	return slices.Compact(viewURLs)
}

// addEntry returns r with own, whose archive must already have the policies of predecessors. It takes their view URLs, so
// a search for one of those finds own in their place.
func (r registry) addEntry(own registryEntry, predecessors registry) registry {
	previous := r.selectEntries(func(entry registryEntry) bool { return entry.Name == own.Name })
	own.ViewURLs = slices.Concat(previous, predecessors).joinViewURLs(own.ViewURLs...)
	updated := slices.Clone(r)
	for index, entry := range updated {
		if entry.Name == own.Name {
			updated[index] = own
		} else if predecessors.hasEntry(entry.Name) && entry.ownsAnySlot(own.Slots) {
			updated[index].ReplacedSlots = append(slices.Clone(entry.ReplacedSlots), own.Slots)
		}
	}
	if len(previous) == 0 {
		updated = append(updated, own)
	}
	return updated.selectEntries(func(entry registryEntry) bool { return entry.ownsAnySlot(entry.Slots) })
}

func decodeRegistry(encoded []byte) (decoded registry, _ error) {
	if encoded == nil {
		return nil, nil
	}
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return nil, fmt.Errorf("%w: the registry of partitions: %w", archive.ErrDamaged, err)
	}
	return decoded, nil
}

func (x *Indexer) readRegistry(ctx context.Context) (registry, error) {
	encoded, err := x.viewArchive.ReadObject(ctx, registryObjectName)
	if err != nil && !errors.Is(err, archive.ErrNotFound) {
		return nil, err
	}
	return decodeRegistry(encoded)
}

// registerPartition writes nothing if the registry already has this partition as it is.
func (x *Indexer) registerPartition(ctx context.Context, predecessors registry) error {
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return err
	}
	own := registryEntry{Name: x.archiveName, ID: metadata.ID, Slots: x.config.Slots, Members: x.group.ListMemberURLs(), ViewURLs: x.callers.listViewURLs()}
	_, err = x.viewArchive.UpdateObject(ctx, registryObjectName, func(encoded []byte) ([]byte, error) {
		stored, err := decodeRegistry(encoded)
		if err != nil {
			return nil, err
		}
		return json.Marshal(stored.addEntry(own, predecessors))
	})
	return err
}
