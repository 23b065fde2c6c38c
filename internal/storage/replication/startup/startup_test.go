package startup

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

var (
	groupURLs = []string{"a", "b", "c"}
	endID     = logarchive.EntryID{Term: 5, Index: 100}
	oldID     = logarchive.EntryID{Term: 5, Index: 90}
	tailID    = logarchive.EntryID{Term: 5, Index: 110}
)

func newMember(url, groupID string, lastID logarchive.EntryID) Member {
	if lastID.Index == 0 {
		return Member{URL: url}
	}
	return Member{URL: url, GroupID: groupID, ServiceID: "service", IsRegistered: true, Incarnation: 3, LastID: lastID}
}

// newSoleInput describes the restart of a standalone process after a crash.
func newSoleInput() *Input {
	in := &Input{
		Disk: Disk{Member: newMember("a", "", tailID), RunIDs: []string{"run"}},
		Archive: &Archive{
			Manifest: logarchive.Manifest{ServiceID: "service", Incarnation: 3, Origin: "origin", Lease: archive.Lease{Holder: "run"}},
			End:      logarchive.End{Position: logarchive.Position{ID: endID}},
		},
	}
	in.Archive.Manifest.Snapshots = []logarchive.Snapshot{{Position: in.Archive.End.Position}}
	in.Disk.IsProven = true
	in.Disk.Contains = func(id logarchive.EntryID) bool { return !in.Disk.LastID.IsBefore(id) }
	return in
}

// newGroupInput describes members[index], to which the others have answered.
func newGroupInput(members []Member, index int) *Input {
	in := newSoleInput()
	in.Flags.MemberCount, in.Voters = len(groupURLs), groupURLs
	in.Disk.Member, in.Peers = members[index], slices.Delete(slices.Clone(members), index, index+1)
	in.Archive.Manifest.GroupID, in.Archive.Manifest.Voters, in.Archive.Manifest.Lease = "group", groupURLs, archive.Lease{}
	return in
}

func TestDecisionsOfASoleVoter(t *testing.T) {
	type change = func(*Input)
	failWith := func(err error) change { return func(in *Input) { in.Archive.Err = err } }
	var (
		reboot       change = func(in *Input) { in.Disk.IsProven = false }
		empty        change = func(in *Input) { in.Disk.Member, in.Disk.RunIDs = Member{URL: "a"}, nil }
		old          change = func(in *Input) { in.Disk.LastID, in.Disk.IsProven = oldID, false }
		refuted      change = func(in *Input) { in.Disk.IsOld, in.Disk.IsProven = true, false }
		backup       change = func(in *Input) { in.Disk.IsBackup, in.Disk.IsProven, in.Disk.RunIDs = true, false, nil }
		unregistered change = func(in *Input) { in.Disk.ServiceID, in.Disk.IsRegistered, in.Disk.Incarnation = "", false, 0 }
		sameOrigin   change = func(in *Input) { in.Disk.Origin = "origin" }
		download     change = func(in *Input) { in.Disk.IsDownload = true }
		restoring    change = func(in *Input) { in.Disk.IsOld = true }
		expired      change = func(in *Input) { in.Archive.IsLeaseExpired = true }
		released     change = func(in *Input) { in.Archive.Manifest.SetRun("a", logarchive.Run{ID: "run", IsStopped: true}) }
		otherRun     change = func(in *Input) { in.Archive.Manifest.Lease.Holder = "other" }
		selfRestored change = func(in *Input) { in.Archive.Manifest.Incarnation = 4 }
		replaced     change = func(in *Input) { in.Archive.Manifest.Incarnation, in.Archive.Manifest.ReplacedIncarnation = 4, 3 }
		oldArchive   change = func(in *Input) { in.Archive.Manifest.Incarnation = 2 }
		otherService change = func(in *Input) { in.Archive.Manifest.ServiceID = "other" }
		grown        change = func(in *Input) {
			in.Archive.Manifest.GroupID, in.Archive.Manifest.Voters, in.Voters = "group", groupURLs, groupURLs
		}
		noArchive  change = func(in *Input) { in.Archive = nil }
		trustDisk  change = func(in *Input) { in.Flags.TrustDisk = true }
		newService change = func(in *Input) { in.Flags.IsNewService = true }
		noRecord          = failWith(archive.ErrNotFound)
		outage            = failWith(archive.ErrUnavailable)
	)
	for name, test := range map[string]struct {
		expected Action
		changes  []change
	}{
		"restart":                               {Resume, nil},
		"reboot":                                {ChallengeLease, []change{reboot}},
		"reboot, lease expired":                 {Resume, []change{reboot, expired}},
		"reboot, lease released":                {Resume, []change{reboot, released}},
		"former machine":                        {ChallengeLease, []change{otherRun}},
		"former machine, lease expired":         {Restore, []change{otherRun, expired}},
		"old disk":                              {ChallengeLease, []change{old}},
		"old disk, lease expired":               {Restore, []change{old, expired}},
		"old disk of an earlier incarnation":    {Restore, []change{old, selfRestored, released}},
		"refuted disk":                          {ChallengeLease, []change{refuted}},
		"refuted disk, lease expired":           {Restore, []change{refuted, expired}},
		"unfinished restore of a proven disk":   {Restore, []change{restoring}},
		"unfinished restore, outage":            {Wait, []change{restoring, outage}},
		"unfinished restore":                    {Restore, []change{old, download, replaced, released}},
		"empty disk":                            {ChallengeLease, []change{empty}},
		"empty disk, lease released":            {Restore, []change{empty, released}},
		"empty disk with --new-service":         {Restore, []change{empty, expired, newService}},
		"empty disk of a group":                 {Refuse, []change{empty, grown, expired}},
		"standalone disk of a group":            {Refuse, []change{grown}},
		"disk from before a restore":            {Refuse, []change{replaced, released}},
		"old copy of the archive":               {Refuse, []change{oldArchive}},
		"another service":                       {Refuse, []change{otherService}},
		"unregistered disk of another origin":   {Refuse, []change{unregistered, expired}},
		"unregistered disk of the service":      {Refuse, []change{unregistered, sameOrigin, old, expired}},
		"unregistered disk with the end's ID":   {Refuse, []change{unregistered, sameOrigin, expired}},
		"unregistered backup":                   {Restore, []change{unregistered, sameOrigin, old, backup}},
		"unregistered backup beyond a snapshot": {Refuse, []change{unregistered, sameOrigin, backup}},
		"backup":                                {Restore, []change{backup}},
		"backup from before a restore":          {Restore, []change{backup, replaced}},
		"backup of another service":             {Refuse, []change{backup, otherService}},
		"backup, outage":                        {Wait, []change{backup, outage, trustDisk}},
		"backup, no record":                     {Refuse, []change{backup, noRecord}},
		"backup, no record, --new-service":      {Detach, []change{backup, noRecord, newService}},
		"backup, no archive":                    {Detach, []change{backup, noArchive}},
		"first start":                           {StartUnverified, []change{empty, noRecord}},
		"first start, outage":                   {Wait, []change{empty, outage, trustDisk, newService}},
		"upgrade":                               {StartUnverified, []change{unregistered, noRecord}},
		"no record":                             {Refuse, []change{noRecord}},
		"no record, --new-service":              {StartUnverified, []change{noRecord, newService}},
		"no archive":                            {Refuse, []change{noArchive}},
		"never an archive":                      {StartUnverified, []change{unregistered, noArchive}},
		"restart, outage":                       {Resume, []change{outage}},
		"reboot, outage":                        {Wait, []change{reboot, outage}},
		"reboot, outage, --trust-disk":          {StartUnverified, []change{reboot, outage, trustDisk}},
		"wrong key":                             {Refuse, []change{failWith(archive.ErrWrongKey)}},
		"restart, damage":                       {Resume, []change{failWith(archive.ErrDamaged)}},
		"reboot, damage":                        {Refuse, []change{reboot, failWith(archive.ErrDamaged)}},
	} {
		in := newSoleInput()
		for _, apply := range test.changes {
			apply(in)
		}
		decision := Decide(*in)
		if needsReason := slices.Contains([]Action{Wait, Refuse, ChallengeLease, Restore}, decision.Action); decision.Action != test.expected || needsReason != (decision.Reason != nil) {
			t.Errorf("%s: Decide() = %v (%v), expected %v", name, decision.Action, decision.Reason, test.expected)
		}
	}
}

// memberState is the truth about one member, of which it reports only a part.
type memberState struct {
	lastID         logarchive.EntryID
	isProven       bool
	isOld          bool
	isDown         bool
	hasLostEntries bool // Its disk lacks entries that it has acknowledged.
}

var memberStates = []memberState{
	{hasLostEntries: true}, {lastID: oldID, hasLostEntries: true},
	{lastID: endID, hasLostEntries: true, isOld: true},
	{lastID: oldID}, {lastID: endID}, {lastID: tailID},
	{lastID: oldID, isProven: true}, {lastID: endID, isProven: true}, {lastID: tailID, isProven: true},
	{isDown: true},
}

// The model has every combination of disks of a leaderless group of three, with and without the archive.
func TestDecisionsOfAGroupAreSafeAndMakeProgress(t *testing.T) {
	stateCount := len(memberStates)
	for combination := range stateCount * stateCount * stateCount {
		var states []memberState
		var members []Member
		for index, rest := 0, combination; index < len(groupURLs); index, rest = index+1, rest/stateCount {
			if state := memberStates[rest%stateCount]; !state.isDown {
				states, members = append(states, state), append(members, newMember(groupURLs[index], "group", state.lastID))
				members[len(members)-1].IsProven, members[len(members)-1].IsOld = state.isProven, state.isOld
			}
		}
		count := func(isCounted func(memberState) bool) int {
			return len(slices.DeleteFunc(slices.Clone(states), func(state memberState) bool { return !isCounted(state) }))
		}
		intactCount := count(func(state memberState) bool { return !state.hasLostEntries })
		holderCount := count(func(state memberState) bool { return !state.lastID.IsBefore(endID) })
		intactHolderCount := count(func(state memberState) bool { return !state.lastID.IsBefore(endID) && !state.isOld })
		emptyCount := count(func(state memberState) bool { return state.lastID.Index == 0 })
		actionCounts := map[Action]int{}
		check := func(isValid bool, rule string) {
			t.Helper()
			if !isValid {
				t.Fatalf("%s; the members %+v decide %v", rule, states, fmt.Sprint(actionCounts))
			}
		}
		for index, state := range states {
			in := newGroupInput(members, index)
			action := Decide(*in).Action
			actionCounts[action]++
			if action == Restore {
				check(count(func(other memberState) bool { return state.lastID.IsBefore(other.lastID) }) == 0, "the longest log must restore")
				check(in.KeepsUncommittedTail() || intactCount < 2, "one lost disk must lose no entry")
			}
			in.Archive.Err = archive.ErrUnavailable
			action = Decide(*in).Action
			check(action == Wait || action == Join && (state.isProven || intactCount >= 2), "only proven disks may start in an outage")
		}
		check(actionCounts[Join]+actionCounts[Restore]+actionCounts[Wait] == len(states), "no member may found a group or exit")
		check(actionCounts[Join] == 0 || actionCounts[Join] == len(states), "the members must agree")
		check(actionCounts[Join] == 0 || holderCount > 0 && intactCount >= 2, "a group that may lack entries must not continue its incarnation")
		check(actionCounts[Restore] == 0 || actionCounts[Restore] == 1 && len(states) == len(groupURLs), "a restore needs every voter, and one restorer")
		check(intactHolderCount < 2 || actionCounts[Join] > 0, "a majority with the archive's end is current")
		check(len(states) < len(groupURLs) || (actionCounts[Wait] == len(states)) == (emptyCount == len(states)), "a complete group must wait exactly if it is empty")
	}
}
