package repostore

import (
	"encoding/json"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

// Phase is the stage of a partition's life. It only moves forward.
type Phase string

// The phases, in order. A partition starts as PhaseStandby or PhaseActive.
const (
	// PhaseStandby waits to be given a source partition.
	PhaseStandby Phase = "standby"
	// PhaseImporting copies its slots from a source partition, and follows its changes.
	PhaseImporting Phase = "importing"
	// PhaseActive owns its slots, and follows relays and hosts.
	PhaseActive Phase = "active"
	// PhaseRetired has handed its slots to its successors, and never changes again.
	PhaseRetired Phase = "retired"
)

// maxFeedAncestors is the number of restarts of a whole group that a feed position survives.
const maxFeedAncestors = 32

// Successor is a partition that takes over a part of a retired one.
type Successor struct {
	Slots   ids.SlotRange `json:"slots"`
	ID      uint64        `json:"id,string"`
	Members []string      `json:"members"`
}

// Metadata describes the partition as a whole. It is zero before the first BeginTerm.
type Metadata struct {
	// ID is random, and tells a rebuilt partition from the one that it replaces.
	ID    uint64        `json:"id,string"`
	Slots ids.SlotRange `json:"slots"`
	Phase Phase         `json:"phase"`

	// IsPublished means that the first backfill or import has ended. Until then there
	// are no readers, so no change is written to the feed.
	IsPublished bool `json:"published"`
	// HasHistory means that the feed starts with the changes of the source partition. It then continues
	// from the activation on, so that it has no gap.
	HasHistory bool `json:"history,omitempty"`
	// FeedID is renewed whenever the whole group restarts, because its disks might be old, and
	// then offsets would be reused for other changes. Ancestors holds the last position of each
	// earlier feed that the current one continues.
	FeedID    uint64                   `json:"feedId,string"`
	Ancestors []viewstate.FeedPosition `json:"ancestors,omitempty"`

	// Schema is the hash of the index definitions by which members of format 2 decide to start a new
	// feed. A leader repeats it, so that such members continue with the same offsets.
	Schema string `json:"schema,omitempty"`

	// Only these fields differ between members. Reader.LoadMetadata derives Layout from Catalog.
	ErasedEntries ErasedEntries `json:"erasedEntries,omitzero"`
	Catalog       Catalog       `json:"catalog"`
	Layout        *Layout       `json:"-"`

	// DeferredBuckets is the number of leading buckets whose changes to lists are deferred and
	// whose accounts may have bundles. It is zero in a published partition.
	DeferredBuckets int `json:"deferredBuckets,omitempty"`

	// HasEarlyTakedowns means that a takedown has preceded its account. It is never cleared.
	HasEarlyTakedowns bool `json:"earlyTakedowns,omitempty"`

	Source      []string    `json:"source,omitempty"`      // Member URLs, in PhaseImporting.
	Successors  []Successor `json:"successors,omitempty"`  // In PhaseRetired.
	FinalOffset int64       `json:"finalOffset,omitempty"` // The end of the feed, in PhaseRetired.
}

// ContainsPosition reports whether position is on the history of the current feed.
func (m *Metadata) ContainsPosition(position viewstate.FeedPosition) bool {
	return position.FeedID == m.FeedID || slices.ContainsFunc(m.Ancestors, func(end viewstate.FeedPosition) bool {
		return end.FeedID == position.FeedID && position.Offset <= end.Offset
	})
}

func decodeMetadata(value []byte) (*Metadata, error) {
	metadata := new(Metadata)
	if len(value) == 0 {
		return metadata, nil
	}
	if err := json.Unmarshal(value, metadata); err != nil {
		return nil, fmt.Errorf("stored partition metadata: %w", err)
	}
	return metadata, nil
}

// ScanResumeState implements repostate.Sink.ScanResumeState.
func ScanResumeState(reader writeback.Reader, start, end string, limit int) (repostate.ResumeState, error) {
	return repostate.ReadResumeState(reader, resumeStatePrefix, start, end, limit)
}

// LoadResumeStateValue returns the value of one key of the resume state, or nil.
func LoadResumeStateValue(reader store.Getter, key string) ([]byte, error) {
	value, _, err := store.Get(reader, slices.Concat(resumeStatePrefix, []byte(key)))
	return value, err
}

var unconfirmedKey = slices.Concat(resumeStatePrefix, []byte(repostate.UnconfirmedKey))

// LoadUnconfirmed returns the accounts that the state must not answer for.
func LoadUnconfirmed(reader store.Getter) (repostate.Unconfirmed, error) {
	value, _, err := store.Get(reader, unconfirmedKey)
	return value, err
}

// LoadImportProgress returns the last Batch.ImportProgress that was applied, or nil.
func LoadImportProgress(reader store.Getter) ([]byte, error) {
	progress, _, err := store.Get(reader, importProgressKey)
	return progress, err
}
