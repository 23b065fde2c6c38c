// Package startup decides how a member of a service with a log archive starts. It does no I/O.
//
// The decision is about data: whether the disks have what the archive has, and who repairs that. What a member may have
// promised in Raft's elections is a separate check, which follows it.
package startup

import (
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// Action is what a member does next.
type Action int

const (
	// Wait repeats the decision later.
	Wait Action = iota
	// Refuse ends the process, because no waiting can help.
	Refuse
	// StartUnverified starts as a service without an archive does. An empty disk may create the service.
	StartUnverified
	// Detach makes a restored backup a service that has no archive yet, with a new incarnation.
	Detach
	// Join starts with the peers, whose disks have everything.
	Join
	// Resume starts a sole voter whose disk is current, and takes the lease if the archive is reachable.
	Resume
	// ChallengeLease asks whether the sole voter still runs elsewhere, and then repeats the decision.
	ChallengeLease
	// Restore brings this disk up to the archive's end, and starts a new incarnation.
	Restore
)

func (a Action) String() string {
	return [...]string{"Wait", "Refuse", "StartUnverified", "Detach", "Join", "Resume", "ChallengeLease", "Restore"}[a]
}

// Decision is the result of Decide.
type Decision struct {
	Action Action
	Reason error // Set for Wait, Refuse, ChallengeLease and Restore.
}

// Member is what a member reports of its disk.
type Member struct {
	URL          string
	GroupID      string
	ServiceID    string // Empty until a registration has begun.
	Incarnation  uint64
	IsRegistered bool
	LastID       logarchive.EntryID // Zero for an empty disk.
	// IsProven means that the disk has everything that the member has acknowledged.
	IsProven bool
	// IsOld means that the disk is known to lack some of that, although it may have the archive's end.
	IsOld    bool
	IsLeader bool // In the highest term that any member reports.
}

func (m Member) isEmpty() bool { return m.LastID.Index == 0 }

// Disk is this member's.
type Disk struct {
	Member
	MembershipIndex uint64
	Origin          string
	IsBackup        bool // `mumble restore FILE` has written it, and it has not run since.
	IsDownload      bool // It was empty, and has only what an unfinished restore has written.
	// RunIDs are those under which the record may know this disk.
	RunIDs []string
	// Contains reports whether the disk's history has an entry.
	Contains func(logarchive.EntryID) bool
}

// Archive is the result of reading the archive, before the peers were asked.
type Archive struct {
	Err      error // archive.ErrNotFound if it has no record of the service.
	Manifest logarchive.Manifest
	End      logarchive.End
	// IsLeaseExpired means that the holder has not answered this process's challenge.
	IsLeaseExpired bool
}

// Flags are the operator's.
type Flags struct {
	MemberCount  int // Zero for a standalone member.
	IsNewService bool
	TrustDisk    bool
}

// Input is everything that Decide depends on.
type Input struct {
	Flags   Flags
	Disk    Disk
	Archive *Archive // Nil if none is configured.
	// Voters is the newest membership that the disk, a peer or the record has. It is empty without a group.
	Voters []string
	Peers  []Member // Those that have answered.
	// MayOmitSilentVoters means that the archive has every acknowledged change, and that the others count as lost.
	MayOmitSilentVoters bool
}

func decide(action Action, format string, arguments ...any) Decision {
	return Decision{action, fmt.Errorf(format, arguments...)}
}

// Decide returns the next step of a starting member.
func Decide(in Input) Decision {
	disk := in.Disk
	switch {
	case in.Archive == nil && disk.IsBackup:
		return Decision{Action: Detach}
	case in.Archive == nil && (disk.ServiceID != "" || slices.ContainsFunc(in.Peers, func(peer Member) bool { return peer.ServiceID != "" })):
		return decide(Refuse, "this node belongs to a service with an archive; pass its --archive and --archive-key-file")
	case in.Archive == nil:
		return Decision{Action: StartUnverified}
	case errors.Is(in.Archive.Err, archive.ErrWrongKey), errors.Is(in.Archive.Err, archive.ErrUnsupportedStore):
		return Decision{Refuse, in.Archive.Err}
	case errors.Is(in.Archive.Err, archive.ErrNotFound):
		return in.decideWithoutRecord()
	case in.Archive.Err != nil:
		return in.decideWithoutArchive()
	}
	if err := in.checkLineage(); err != nil {
		return Decision{Refuse, err}
	}
	switch {
	case disk.IsBackup:
		return decide(Restore, "the data directory is from a backup")
	case in.isSoleVoter():
		return in.decideForSoleVoter()
	}
	return in.decideForGroup()
}

// isSoleVoter is also true for a disk with data that is about to form a group.
func (in Input) isSoleVoter() bool {
	if in.Disk.isEmpty() && in.Flags.MemberCount > 1 {
		return false
	}
	return len(in.Voters) == 0 || len(in.Voters) == 1 && (in.Voters[0] == in.Disk.URL || in.Flags.MemberCount == 0 && in.Disk.isEmpty())
}

func (in Input) decideWithoutRecord() Decision {
	hasRegisteredPeer := slices.ContainsFunc(in.Peers, func(peer Member) bool { return peer.IsRegistered })
	switch {
	case (in.Disk.IsRegistered || hasRegisteredPeer) && !in.Flags.IsNewService:
		return decide(Refuse, "the archive has no record of this service, which is registered in one; correct --archive and --public-url, "+
			"or, if that archive is lost, start once with --new-service to register here")
	case in.Disk.IsBackup:
		return Decision{Action: Detach}
	}
	return Decision{Action: StartUnverified}
}

// decideWithoutArchive starts only disks that are provably current.
func (in Input) decideWithoutArchive() Decision {
	disk, isSole := in.Disk, in.isSoleVoter()
	provenCount := in.countVoters(func(voter Member) bool { return voter.IsProven })
	switch {
	case disk.IsBackup:
	case isSole && disk.IsProven && !disk.IsOld && !disk.isEmpty():
		return Decision{Action: Resume}
	case !isSole && len(in.Voters) > 0 && (disk.IsProven || in.hasLeader() || in.meetsEveryMajority(provenCount)):
		return Decision{Action: Join}
	case in.Flags.TrustDisk && !disk.isEmpty():
		return Decision{Action: StartUnverified}
	}
	if isSole && errors.Is(in.Archive.Err, archive.ErrDamaged) {
		return decide(Refuse, "%w; `mumble restore --archive` says what can be recovered, and --trust-disk starts from a data directory as it is", in.Archive.Err)
	}
	return decide(Wait, "only the archive can show that this node's data is current: %w", in.Archive.Err)
}

// errNeverArchived gives only advice that loses nothing, because either of the two may have the only copy of a change.
var errNeverArchived = errors.New("the archive holds another service with this public URL, or an earlier upgrade of this one that was rolled back; " +
	"this data directory is not registered there, and may have changes that the archive lacks. To keep them, start every member " +
	"with an unused --archive location. To go back to the archive's state, move the data directory away and keep it")

// checkLineage returns an error unless the disk is empty, or from the present line of incarnations of the service.
func (in Input) checkLineage() error {
	disk, manifest := in.Disk, &in.Archive.Manifest
	isRelated := disk.ServiceID == manifest.ServiceID || disk.GroupID != "" && disk.GroupID == manifest.GroupID ||
		disk.ServiceID == "" && disk.Origin != "" && disk.Origin == manifest.Origin
	switch {
	case disk.isEmpty() && in.Flags.MemberCount == 0 && len(manifest.Voters) > 1:
		return fmt.Errorf("this service is the group of %v; pass --member to join it, or replace it with `mumble restore --archive`", manifest.Voters)
	case disk.isEmpty():
	case disk.ServiceID == "" && !in.mayPrecedeRegistration():
		return errNeverArchived
	case !isRelated:
		return errors.New("the archive holds another service with this public URL; to keep this one, correct --archive, " +
			"and to restore that one, move the data directory away")
	case disk.Incarnation > manifest.Incarnation:
		return fmt.Errorf("the archive has incarnation %d of this service and the data directory has %d, so the archive is an old copy; correct --archive",
			manifest.Incarnation, disk.Incarnation)
	case disk.GroupID == "" && slices.ContainsFunc(in.Peers, func(peer Member) bool { return peer.GroupID != "" }):
		return errors.New("the data directories of another member and of this one hold unrelated histories; empty the one that is not wanted, or correct --member")
	case disk.IsBackup, disk.IsDownload:
	case manifest.IsReplaced(disk.Incarnation):
		return fmt.Errorf("%w: the service was restored as incarnation %d, and this disk has incarnation %d; move the data directory away",
			logarchive.ErrSuperseded, manifest.Incarnation, disk.Incarnation)
	case disk.GroupID != manifest.GroupID && manifest.GroupID != "" && !slices.Equal(manifest.Voters, []string{disk.URL}):
		return fmt.Errorf("this data directory is from before the service became the group of %v; start the member with an empty one", manifest.Voters)
	}
	return nil
}

// mayPrecedeRegistration reports whether a disk without a service ID may continue with the archive's history. Its entries'
// IDs prove nothing: without an archive, a rolled-back service writes other entries with the same IDs.
func (in Input) mayPrecedeRegistration() bool {
	disk, manifest := in.Disk, &in.Archive.Manifest
	if disk.IsBackup { // Its file remains, and a snapshot replaces all of its state.
		return disk.Incarnation <= manifest.Incarnation &&
			!slices.ContainsFunc(manifest.Snapshots, func(snapshot logarchive.Snapshot) bool { return snapshot.ID.Index <= disk.LastID.Index })
	}
	// A member can lag behind its group, whose term ranges show a divergence.
	hasRegisteredPeer := slices.ContainsFunc(in.Peers, func(peer Member) bool { return peer.ServiceID == manifest.ServiceID })
	return disk.GroupID != "" && disk.GroupID == manifest.GroupID && (hasRegisteredPeer || len(in.listVoters()) < len(in.Voters))
}

func (in Input) decideForSoleVoter() Decision {
	disk, manifest := in.Disk, &in.Archive.Manifest
	// The record names no holder until the first leader after a group's shrinking has taken the lease.
	isLastRun := slices.Contains(disk.RunIDs, manifest.Lease.Holder) || manifest.Lease.Holder == "" && disk.MembershipIndex > manifest.MembershipIndex
	switch {
	case !(isLastRun && disk.IsProven) && !manifest.IsLeaseReleased() && !in.Archive.IsLeaseExpired:
		return decide(ChallengeLease, "waiting for the lease of this service's last process to expire; if that still runs, stop one of the two")
	case disk.isEmpty():
		return decide(Restore, "the data directory is empty")
	case disk.Incarnation < manifest.Incarnation || !isLastRun:
		return decide(Restore, "the service has run on another disk since this one")
	case !disk.Contains(in.Archive.End.ID):
		return decide(Restore, "the disk ends at entry %d, and the archive at entry %d", disk.LastID.Index, in.Archive.End.ID.Index)
	case disk.IsOld:
		return decide(Restore, "the witness or an unfinished restore shows that the last process wrote more than the disk had")
	}
	return Decision{Action: Resume}
}

func (in Input) decideForGroup() Decision {
	manifest, end := &in.Archive.Manifest, in.Archive.End
	// Raft's order of logs implies this, and a member with an abandoned history does not count as a peer.
	hasEnd := func(voter Member) bool {
		return voter.Incarnation == manifest.Incarnation && !voter.LastID.IsBefore(end.ID)
	}
	holderCount := in.countVoters(hasEnd)
	trustedCount := in.countVoters(func(voter Member) bool {
		return hasEnd(voter) && !voter.IsOld || voter.IsProven || voter.URL == in.Disk.URL && in.Flags.TrustDisk
	})
	// One disk suffices for a group that has acknowledged nothing since it was formed or restored.
	isUnstarted := end.IsRestorePoint || manifest.GroupID == ""
	if holderCount > 0 && (isUnstarted || in.hasLeader() || in.meetsEveryMajority(trustedCount)) || in.OmitsSilentVoters() {
		return Decision{Action: Join}
	}
	voters := in.listVoters()
	if len(voters) < len(in.Voters) && !in.Flags.TrustDisk {
		missing := slices.DeleteFunc(slices.Clone(in.Voters), func(url string) bool {
			return slices.ContainsFunc(voters, func(voter Member) bool { return voter.URL == url })
		})
		return decide(Wait, "the group has no leader; waiting for %v to confirm that this member's disk is current", missing)
	}
	var restorer Member
	for _, voter := range voters {
		if restorer.LastID.IsBefore(voter.LastID) || restorer.LastID == voter.LastID && voter.URL < restorer.URL {
			restorer = voter
		}
	}
	switch {
	case restorer.URL == in.Disk.URL && restorer.ServiceID == "" && !restorer.isEmpty():
		return Decision{Refuse, errNeverArchived}
	case restorer.isEmpty():
		return decide(Wait, "the archive has this service, and no member has formed a group with its data; "+
			"if every disk is lost, run `mumble restore --archive` for one member")
	case restorer.URL != in.Disk.URL:
		return decide(Wait, "the group has lost a majority of its disks; waiting for %s to restore it from the archive", restorer.URL)
	}
	return decide(Restore, "the group has lost a majority of its disks")
}

// OmitsSilentVoters reports whether the voters that have answered may start by themselves. They must be a majority whose
// disks are not known to be old, because that takes a restore, and one of them must have the archive's end.
func (in Input) OmitsSilentVoters() bool {
	if !in.MayOmitSilentVoters || in.Archive == nil || in.Archive.Err != nil || len(in.listVoters()) == len(in.Voters) {
		return false
	}
	isUsable := func(voter Member) bool { return voter.Incarnation == in.Archive.Manifest.Incarnation && !voter.IsOld }
	hasEnd := func(voter Member) bool { return isUsable(voter) && !voter.LastID.IsBefore(in.Archive.End.ID) }
	return 2*in.countVoters(isUsable) > len(in.Voters) && in.countVoters(hasEnd) > 0
}

// listVoters returns the voters that have answered, this one included.
func (in Input) listVoters() []Member {
	return slices.DeleteFunc(append(slices.Clone(in.Peers), in.Disk.Member), func(member Member) bool { return !slices.Contains(in.Voters, member.URL) })
}

func (in Input) countVoters(isCounted func(Member) bool) int {
	return len(slices.DeleteFunc(in.listVoters(), func(voter Member) bool { return !isCounted(voter) }))
}

func (in Input) hasLeader() bool {
	return slices.ContainsFunc(in.Peers, func(peer Member) bool { return peer.IsLeader })
}

func (in Input) meetsEveryMajority(count int) bool { return count > (len(in.Voters)-1)/2 }

// KeepsUncommittedTail reports, for a group's Restore, whether the entries that no member knows to be committed are
// applied. They must be if a single lost disk explains the state. If a majority is empty, it may instead have replaced
// them by writes that other services have received.
func (in Input) KeepsUncommittedTail() bool {
	return in.meetsEveryMajority(in.countVoters(func(voter Member) bool { return !voter.isEmpty() }))
}
