package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

const (
	// MaxCommandBytes is the size limit of one command.
	MaxCommandBytes = 64 << 20
	// MaxMembers is the size limit of a group, including members that are still catching up.
	MaxMembers = 7
	// DefaultElectionTimeout suits round trips of up to about 50 ms.
	DefaultElectionTimeout = 400 * time.Millisecond
	// MinElectionTimeout is the lowest accepted Config.ElectionTimeout.
	MinElectionTimeout = 20 * time.Millisecond
	// DefaultDeadMemberTimeout outlasts a reboot, which costs less than the copy of a store.
	DefaultDeadMemberTimeout = 5 * time.Minute

	defaultCatchUpBytes    = 1 << 30
	defaultErasureInterval = time.Minute
	defaultMaxReplayTime   = 2 * time.Second
)

// Config configures one member. The zero value is a standalone member with unlimited event retention.
type Config struct {
	// Members lists the URL of every member, this one included. It forms the group at its first start; afterwards the
	// stored membership decides, and the list only helps to find it. Empty means a standalone member.
	Members []string
	// MemberURL is this member's own URL. Default: the node's public URL.
	MemberURL string
	// Secret authenticates and encrypts the traffic between members. It is required with Members.
	Secret string
	// AcceptedSecret is what other members may use instead of Secret, while that is rotated.
	AcceptedSecret string
	// ElectionTimeout is how long a follower waits for its leader, at least and at most twice.
	// It should be six or more round trips.
	ElectionTimeout time.Duration
	// LeaderTimeout is how long a request waits for a leader. Default: 8 election timeouts, and at least 5 s.
	LeaderTimeout time.Duration
	// IsSpare makes this node wait outside the group until its leader replaces a dead voter by it. Members need not list it.
	IsSpare bool
	// DeadMemberTimeout is how long a member must be silent before a leader replaces it by a spare.
	DeadMemberTimeout time.Duration
	// TrustDisk lets this member vote without its peers' confirmation that its disk is current. That restores service
	// when a restarted member is needed for a majority and another member is lost for good. It is off because an old
	// disk would then lose acknowledged writes. See journal/decisions/recovery-from-an-old-disk.md.
	TrustDisk bool
	// SharedFlags has the flags with which the role interprets the group's state. A new member needs the same.
	SharedFlags string
	// AnswersWithoutQuorum, if set, reports whether a voter may answer from its own state while it is cut off, unless its
	// Electorate has IsLeaving. A leader then removes only a voter that confirms, or that the operator declares stopped.
	AnswersWithoutQuorum func() bool
	// IsRecomputable means that the role derives its whole state from other services. A sole voter then saves the second
	// copy or fsync of each commit, without which damage to the last one before a power loss looks like an interrupted write.
	IsRecomputable bool
	// IsPublisher means that every command comes from a Publisher, and that Apply reads nothing and emits no event. The
	// writes then collect in memory for some seconds, so read the store only through Group.View and Group.NewSnapshot.
	IsPublisher bool

	// Migrations[i] leads from format version daemon.FormatVersion+i to the next. A new group starts at the last version.
	Migrations []Migration

	// ArchivesLog keeps the log and snapshots in the node's archive, if it has one. The service registers there once it has
	// the latest format version, so a role that turns this on also adds a Migration.
	ArchivesLog bool
	// WaitsForArchive means that the role acknowledges only what the archive has. A majority with the archive's end then starts
	// without a proof, once the other members have not answered for DeadMemberTimeout.
	WaitsForArchive bool
	// ArchivesMembers keeps only the changes of membership there, for a role that starts again from empty disks.
	ArchivesMembers bool
	// CanArchive, if set, delays the registration and the first snapshot of an existing service until it returns true.
	// The leader calls it repeatedly, also while its Lead function runs. Until then no command waits for the archive, so the role
	// must accept no change of a client.
	CanArchive func() bool
	// CheckIsNew, if set, runs on the leader before a service on empty disks registers. An error stops the member, and
	// leaves the archive free for the backup of the service that exists.
	CheckIsNew func(ctx context.Context) error
	// Archive has the retention and the timing of the log archive.
	Archive logarchive.Options

	// GetBackupOrigin returns a public name that the state keeps through restarts and restores, and that a start from
	// empty disks changes. It fails while the state is incomplete. It is called after a read barrier.
	GetBackupOrigin func() (string, error)

	// CommitWorkers commits the branches of a large transaction.
	CommitWorkers parallel.Workers
	// CompactionScheduler is store.Options.CompactionScheduler.
	CompactionScheduler *scheduler.Scheduler
	// CacheBytes is the memory budget of the store.
	CacheBytes int64
	// TuneStore adjusts Pebble's options.
	TuneStore func(*pebble.Options)
	// UsesBranches gives each command its own Transaction, which it uses through Transaction.Branched, and keeps recent
	// writes in Group.Store. It is off because that costs a commit per command, and has its own types of readers. Turn it
	// on for a state machine with large commands and random keys. See journal/decisions/write-back-tables.md.
	UsesBranches bool
	// KeyHints are for Group.Store.
	KeyHints writeback.KeyHints
	// RetentionBytes, RetentionAge and TailBytes are those of eventlog.Options, for the emitted events.
	RetentionBytes int64
	RetentionAge   time.Duration
	TailBytes      int64
	// TrimsEventsForSpace gives up the oldest events within RetentionBytes when a full disk has no room left for deletions.
	TrimsEventsForSpace bool
	// CatchUpBytes bounds the Raft log that a leader keeps for an absent member, which otherwise needs a snapshot.
	// Default: 1 GiB.
	CatchUpBytes int64
	// MaxReplayBytes bounds the Raft log that a restart applies again, by flushing the store.
	// Default: CacheBytes, from 64 to 256 MiB.
	MaxReplayBytes int64
	// MaxReplayTime bounds the same by the time that those commands took to apply, which their size does not predict.
	// Default: 2 s.
	MaxReplayTime time.Duration
	// ErasureInterval is how often the ranges of Transaction.Reclaim are erased. Default: 1 minute.
	ErasureInterval time.Duration
}

func (c Config) applyDefaults(publicURL string) Config {
	c.MemberURL = cmp.Or(c.MemberURL, publicURL)
	if c.IsSpare {
		c.Members = append(slices.Clip(c.Members), c.MemberURL)
	}
	c.Members = slices.Compact(slices.Sorted(slices.Values(c.Members)))
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.LeaderTimeout = cmp.Or(c.LeaderTimeout, max(5*time.Second, 8*c.ElectionTimeout))
	c.DeadMemberTimeout = cmp.Or(c.DeadMemberTimeout, max(DefaultDeadMemberTimeout, 5*c.ElectionTimeout))
	c.CacheBytes = cmp.Or(c.CacheBytes, store.DefaultCacheBytes)
	c.CatchUpBytes = cmp.Or(c.CatchUpBytes, defaultCatchUpBytes)
	c.MaxReplayBytes = cmp.Or(c.MaxReplayBytes, min(max(c.CacheBytes, 64<<20), 256<<20))
	c.MaxReplayTime = cmp.Or(c.MaxReplayTime, defaultMaxReplayTime)
	c.ErasureInterval = cmp.Or(c.ErasureInterval, defaultErasureInterval)
	c.Archive = c.Archive.WithDefaults()
	return c
}

func (c Config) validate() error {
	switch {
	case c.ElectionTimeout < MinElectionTimeout:
		return fmt.Errorf("--election-timeout=%v is below the minimum of %v", c.ElectionTimeout, MinElectionTimeout)
	case c.ArchivesLog && c.UsesBranches:
		return errors.New("ArchivesLog excludes UsesBranches, because one entry can release several commands")
	case c.IsPublisher && (c.ArchivesLog || c.UsesBranches):
		return errors.New("IsPublisher excludes ArchivesLog and UsesBranches")
	case c.IsSpare && len(c.Members) == 1:
		return errors.New("--spare requires --member with at least one member of its group, and a --member-url of its own")
	case c.DeadMemberTimeout < 5*c.ElectionTimeout:
		return fmt.Errorf("--dead-member-timeout=%v is below five times --election-timeout=%v", c.DeadMemberTimeout, c.ElectionTimeout)
	case len(c.Members) == 0:
		return nil
	case len(c.Members) > MaxMembers:
		return fmt.Errorf("--member lists %d members; the limit is %d", len(c.Members), MaxMembers)
	case !slices.Contains(c.Members, c.MemberURL):
		return fmt.Errorf("--member-url=%s is not one of the --member URLs %v", c.MemberURL, c.Members)
	case c.Secret == "":
		return errors.New("--member requires --group-secret-file, with the same secret on every member")
	}
	return nil
}
