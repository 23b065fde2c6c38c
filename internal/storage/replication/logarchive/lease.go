package logarchive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/archive"
)

// A sole voter's lease needs no renewal, so an idle service writes nothing. A process that wants it sets an expiry, which
// the holder removes at its next poll. The contender measures the wait on its own monotonic clock. Only availability
// depends on that wait: the fence protects the log.

const (
	leasePollCount = 3
	// reservedSeqCount lasts a week at 110,000 events per second.
	reservedSeqCount = 1 << 36
)

var (
	// ErrSuperseded means that another process now runs the service, and that this disk must not serve again.
	ErrSuperseded = errors.New("this node has been replaced")
	// ErrBehind means that a leader lacks entries that the archive has.
	ErrBehind = errors.New("this member's log lacks entries that the archive has")
)

// GetLeaseDuration returns how long a process that reaches the archive can take to notice a change of the record.
func (l *Log) GetLeaseDuration() time.Duration { return leasePollCount * l.options.PollInterval }

// waitForLeaseDuration excludes pauses of this process, which may also have paused the holder on the same machine.
func (l *Log) waitForLeaseDuration(ctx context.Context) error {
	leaseCtx, cancel := activetime.WithTimeout(ctx, l.GetLeaseDuration())
	defer cancel()
	<-leaseCtx.Done()
	return context.Cause(ctx)
}

// IsLeaseReleased reports whether the last holder has shut down cleanly.
func (m *Manifest) IsLeaseReleased() bool {
	return slices.Contains(slices.Collect(maps.Values(m.Runs)), Run{ID: m.Lease.Holder, IsStopped: true})
}

// HasLease reports whether nobody has taken or confirmed the lease since it was expected.
func (m *Manifest) HasLease(expected archive.Lease) bool {
	return m.Lease.Holder == expected.Holder && m.Lease.ExpiresAt.Equal(expected.ExpiresAt)
}

// ChallengeLease sets an expiry, waits for it, and returns that lease. It has expired if a later manifest still has it.
func (l *Log) ChallengeLease(ctx context.Context) (archive.Lease, error) {
	manifest, err := l.UpdateManifest(ctx, func(manifest *Manifest) error {
		if manifest.Lease.ExpiresAt.IsZero() {
			manifest.Lease.ExpiresAt = l.now().Add(l.GetLeaseDuration())
		}
		return nil
	})
	if err == nil {
		err = l.waitForLeaseDuration(ctx)
	}
	return manifest.Lease, err
}

// Member is what a running member knows of itself and its group.
type Member struct {
	URL   string
	RunID string
	// EarlierRunIDs are those under which the record may know this disk.
	EarlierRunIDs []string
	IsLeader      bool // It has applied its whole log.

	ServiceID       string
	Incarnation     uint64
	GroupID         string
	MembershipIndex uint64
	Voters          []string
	AppliedIndex    uint64
	NextSeq         int64
}

func (m *Member) isSoleVoter() bool {
	return m.GroupID == "" || slices.Equal(m.Voters, []string{m.URL})
}

// SetRun records the state of a member's process.
func (m *Manifest) SetRun(url string, run Run) {
	if m.Runs == nil {
		m.Runs = make(map[string]Run)
	}
	m.Runs[url] = run
}

// NeedsUpdate reports whether the record lacks a leader's membership, or a week of sequence numbers.
func (m *Manifest) NeedsUpdate(leader *Member) bool {
	return m.GroupID != leader.GroupID || m.MembershipIndex < leader.MembershipIndex || m.ReservedSeq < leader.NextSeq+reservedSeqCount
}

// Reconcile enters a running member in the manifest, and answers a challenge of its lease. A leader also stores its
// membership and reserves sequence numbers. It returns ErrSuperseded or ErrBehind if the member must stop.
func (m *Manifest) Reconcile(member *Member) error {
	holdsLease := m.Lease.Holder == member.RunID || slices.Contains(member.EarlierRunIDs, m.Lease.Holder)
	isOtherGroup := m.GroupID != "" && m.GroupID != member.GroupID
	switch {
	case m.ServiceID != member.ServiceID:
		return fmt.Errorf("%w: the archive has another service with this public URL", ErrSuperseded)
	case m.Incarnation < member.Incarnation:
		return fmt.Errorf("the archive has incarnation %d of this service, which has reached %d, so it is an old copy", m.Incarnation, member.Incarnation)
	case m.IsReplaced(member.Incarnation), member.IsLeader && member.isSoleVoter() && member.Incarnation < m.Incarnation:
		return fmt.Errorf("%w: the service was restored as incarnation %d, and this disk has incarnation %d", ErrSuperseded, m.Incarnation, member.Incarnation)
	case !member.IsLeader:
	case isOtherGroup, member.isSoleVoter() && (m.MembershipIndex > member.MembershipIndex || m.Lease.Holder != "" && !holdsLease):
		return fmt.Errorf("%w: the archive shows that the service has since run on another disk", ErrSuperseded)
	case member.Incarnation < m.Incarnation:
		return fmt.Errorf("%w: its group has restored itself as incarnation %d", ErrBehind, m.Incarnation)
	case m.MembershipIndex <= member.MembershipIndex:
		m.GroupID, m.MembershipIndex, m.Voters, m.Lease = member.GroupID, member.MembershipIndex, member.Voters, archive.Lease{}
		maps.DeleteFunc(m.Runs, func(url string, _ Run) bool { return !slices.Contains(m.Voters, url) })
		if holdsLease = member.isSoleVoter(); m.NeedsUpdate(member) {
			m.ReservedSeq = member.NextSeq + 2*reservedSeqCount
		}
	}
	if holdsLease {
		m.Lease = archive.Lease{Holder: member.RunID}
	}
	if member.GroupID == "" || slices.Contains(m.Voters, member.URL) {
		m.SetRun(member.URL, Run{ID: member.RunID})
	}
	return nil
}
