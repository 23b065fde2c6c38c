package logarchive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/replication/raftlog"
)

const sectionName = "log"

// EntryID names an entry of the Raft log.
type EntryID = raftlog.EntryID

// Manifest is the service's record, with the section that describes its log. Only conditional writes change it.
type Manifest struct {
	// These are the fields of archive.Record.
	ServiceID   string        `json:"-"`
	Incarnation uint64        `json:"-"`
	ReservedSeq int64         `json:"-"`
	Voters      []string      `json:"-"` // Empty for a standalone service.
	Lease       archive.Lease `json:"-"` // Of a sole voter; see Log.ChallengeLease.

	GroupID         string `json:"groupId,omitempty"`
	MembershipIndex uint64 `json:"membershipIndex,omitempty"`
	// Origin identifies the disks and backups from before the registration, which lack ServiceID.
	Origin string `json:"origin,omitempty"`
	// IsReplacement means that the operator has allowed the service to register here after the loss of another archive,
	// or that a member has found this one to be an old copy.
	IsReplacement bool `json:"replacement,omitempty"`
	// ReplacedIncarnation is the last one that an operator's restore has ended. Its disks must not start again.
	ReplacedIncarnation uint64 `json:"replacedIncarnation,omitempty"`
	// PointInTimeIncarnation is the last one that began before the end of the log.
	PointInTimeIncarnation uint64 `json:"pointInTimeIncarnation,omitempty"`
	// Term is the highest one with which a restore or a sole voter has started.
	Term uint64 `json:"term,omitempty"`
	// Runs has the last known process of each member, by URL.
	Runs map[string]Run `json:"runs,omitempty"`

	Timelines []Timeline `json:"timelines"` // Ascending, and never empty.
	Snapshots []Snapshot `json:"snapshots"` // Ascending, and never empty.
	// Fences lists the segments that keep a former writer out, which retention spares.
	Fences []uint64 `json:"fences,omitempty"`
	// SegmentHint shortens the search for the end of the log, and reveals the loss of its last segments. Every segment below it has been written.
	SegmentHint uint64 `json:"segmentHint,omitempty"`
}

// Run is one process of a member.
type Run struct {
	ID        string `json:"id"`
	IsStopped bool   `json:"stopped,omitempty"` // It shut down cleanly.
}

// Position is a point of the archived log.
type Position struct {
	ID      EntryID `json:"id"`      // The last entry before it.
	Segment uint64  `json:"segment"` // No later entry is in an earlier segment.
	// Offset is the cost of the log up to here, in bytes, from an arbitrary origin.
	Offset int64 `json:"offset,omitempty"`
}

// Timeline is a part of the log with consecutive entries. Each restore starts one, and so does a gap in the log.
// It owns the segments up to the start of the next one.
type Timeline struct {
	Number uint64 `json:"number"`
	// Parent is the timeline that has the entries up to Start.ID. It is zero if only a snapshot covers them.
	Parent      uint64      `json:"parent,omitempty"`
	Start       Position    `json:"start"`
	StartedAt   time.Time   `json:"startedAt"`
	PointInTime PointInTime `json:"pointInTime,omitzero"`
}

// Snapshot describes a copy of the state.
type Snapshot struct {
	Position
	Number    uint64    `json:"number"`
	Name      string    `json:"name"`
	Timeline  uint64    `json:"timeline"`
	TakenAt   time.Time `json:"takenAt"`
	SizeBytes int64     `json:"sizeBytes"`
	// HasEarlierData means that its events, or its first segment, may hold data that the state has deleted.
	HasEarlierData bool `json:"earlierData,omitempty"`
}

// ErrChanged means that another process has changed the archive since the caller read it.
var ErrChanged = errors.New("another process has changed the service's record in the archive")

func decodeManifest(record *archive.Record) (Manifest, error) {
	manifest := Manifest{
		ServiceID: record.ServiceID, Incarnation: record.Incarnation, ReservedSeq: record.ReservedSeq, Voters: record.Members, Lease: record.Lease,
	}
	if err := record.GetSection(sectionName, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("%w: section %q of the record: %w", archive.ErrDamaged, sectionName, err)
	}
	if len(manifest.Timelines) == 0 || len(manifest.Snapshots) == 0 {
		return Manifest{}, fmt.Errorf("the record of the %s at %s: %w", record.Role, record.PublicURL, archive.ErrNotFound)
	}
	return manifest, nil
}

func (m *Manifest) encode(record *archive.Record) error {
	record.ServiceID, record.Incarnation, record.ReservedSeq, record.Members, record.Lease = m.ServiceID, m.Incarnation, m.ReservedSeq, m.Voters, m.Lease
	return record.SetSection(sectionName, m)
}

// ReadManifest returns archive.ErrNotFound for a service that has not registered.
func (l *Log) ReadManifest(ctx context.Context) (Manifest, error) {
	ctx, cancel := l.withTimeout(ctx)
	defer cancel()
	record, err := l.archive.ReadRecord(ctx)
	if err != nil {
		return Manifest{}, err
	}
	return decodeManifest(&record)
}

// FetchManifest is ReadManifest with retries.
func (l *Log) FetchManifest(ctx context.Context) (manifest Manifest, err error) {
	err = l.retryRequest(ctx, func() (err error) {
		manifest, err = l.ReadManifest(ctx)
		return err
	})
	return manifest, err
}

// UpdateManifest changes an existing manifest atomically, and writes nothing if update changes nothing.
// update may run again on its own result.
func (l *Log) UpdateManifest(ctx context.Context, update func(*Manifest) error) (manifest Manifest, err error) {
	ctx, cancel := l.withTimeout(ctx)
	defer cancel()
	_, err = l.archive.UpdateRecord(ctx, func(record *archive.Record) (err error) {
		if manifest, err = decodeManifest(record); err == nil {
			err = update(&manifest)
		}
		if err != nil {
			return err
		}
		return manifest.encode(record)
	})
	return manifest, err
}

// IsReplaced reports whether an operator's restore has ended an incarnation, or one after it.
func (m *Manifest) IsReplaced(incarnation uint64) bool {
	return m.ReplacedIncarnation > 0 && incarnation <= m.ReplacedIncarnation
}

func (m *Manifest) getLastTimeline() Timeline { return m.Timelines[len(m.Timelines)-1] }

func (m *Manifest) getLastSnapshot() Snapshot { return m.Snapshots[len(m.Snapshots)-1] }

// listAncestry returns the timelines that lead to the one in force at a time, oldest first. The zero time means now.
func (m *Manifest) listAncestry(at time.Time) (ancestry []Timeline) {
	for _, timeline := range slices.Backward(m.Timelines) {
		isInForce := len(ancestry) == 0 && (at.IsZero() || !timeline.StartedAt.After(at))
		if isInForce || len(ancestry) > 0 && ancestry[0].Parent == timeline.Number {
			ancestry = slices.Insert(ancestry, 0, timeline)
		}
	}
	return ancestry
}

// ListSnapshots returns those from which the log leads to the state at a time, newest first. The zero time means now.
func (m *Manifest) ListSnapshots(at time.Time) (usable []Snapshot) {
	ancestry := m.listAncestry(at)
	for _, snapshot := range slices.Backward(m.Snapshots) {
		index := slices.IndexFunc(ancestry, func(timeline Timeline) bool { return timeline.Number == snapshot.Timeline })
		isAbandoned := index < 0 || slices.ContainsFunc(ancestry[index+1:], func(child Timeline) bool { return child.Start.ID.Index < snapshot.ID.Index })
		if !isAbandoned && (at.IsZero() || !snapshot.TakenAt.After(at)) {
			usable = append(usable, snapshot)
		}
	}
	return usable
}
