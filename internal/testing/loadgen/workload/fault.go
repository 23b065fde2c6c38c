package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

// The kinds of fault.
const (
	FaultKill           = "kill"
	FaultPause          = "pause"
	FaultBlockedDisk    = "blockedDisk"
	FaultPartition      = "partition"
	FaultDelay          = "delay"
	FaultOldDisk        = "oldDisk"
	FaultEmptyDisk      = "emptyDisk"
	FaultRollingRestart = "rollingRestart"
	FaultReplay         = "replay"
	FaultWithhold       = "withhold"
	FaultLyingRelay     = "lyingRelay"
	FaultLyingHost      = "lyingHost"
	FaultLyingDirectory = "lyingDirectory"
	FaultMigrate        = "migrate"
	FaultRestore        = "restore"
	FaultChangeStatus   = "changeStatus"
	FaultRotateKey      = "rotateKey"
)

// The statuses of an account.
const (
	StatusActive      = "active"
	StatusDeactivated = "deactivated"
	StatusTakendown   = "takendown"
	StatusDeleted     = "deleted"
)

// The values of Fault.Interruption.
const (
	InterruptionAbort      = "abort"
	InterruptionReactivate = "reactivate"
)

// liesByKind lists every kind of fault, with the values that its Lies may have.
var liesByKind = map[string][]string{
	FaultKill: nil, FaultPause: nil, FaultPartition: nil, FaultDelay: nil, FaultOldDisk: nil, FaultEmptyDisk: nil,
	FaultRollingRestart: nil, FaultReplay: nil, FaultWithhold: nil, FaultMigrate: nil,
	FaultRestore: nil, FaultBlockedDisk: nil, FaultChangeStatus: nil, FaultRotateKey: nil,
	FaultDestroyHost: nil, FaultMigrateClass: nil, FaultRollingReboot: nil,
	FaultLyingRelay:     {"forge", "alter", "merge", "corrupt", "drop", "reorder", "account", "sync"},
	FaultLyingHost:      {"truncate", "wrongSignature", "stall"},
	FaultLyingDirectory: {"invalidOperation", "oldState"},
}

// Fault is one entry of the fault schedule.
type Fault struct {
	Kind     string        `yaml:"kind"`
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`

	// Target is a pattern of node names, such as "host-*". The fault affects one match, drawn from the seed, or All.
	Target string `yaml:"target"`
	All    bool   `yaml:"all"`
	Member string `yaml:"member"` // "leader" or "follower" restricts the matches to such members.

	Delay    time.Duration `yaml:"delay"`    // Of a delay, in each direction.
	Age      time.Duration `yaml:"age"`      // Of an old disk or a backup, or of the oldest replayed event.
	Fraction float64       `yaml:"fraction"` // Of the accounts for withhold, and of the commits for lyingRelay.
	Lies     []string      `yaml:"lies"`

	// FromArchive restores from the archive alone, and takes no Age.
	FromArchive bool `yaml:"fromArchive"`

	Class  string `yaml:"class"`  // The accounts that migrate, change their status or rotate their key.
	ToHost int    `yaml:"toHost"` // The index of its new host.
	// Stale keeps the old host signing for Duration, unaware of the move. Otherwise the old host cooperates.
	Stale bool `yaml:"stale"`
	// Interruption is what the user does while the request that publishes a move is delayed.
	Interruption string `yaml:"interruption"`
	// Statuses are set in turn, and again until Duration has passed.
	Statuses []string `yaml:"statuses"`
}

// RandomFaults draws faults that do not overlap from a list, whose At is ignored.
type RandomFaults struct {
	From    time.Duration `yaml:"from"`
	To      time.Duration `yaml:"to"`
	MeanGap time.Duration `yaml:"meanGap"` // Between the end of one fault and the start of the next.
	Choices []Fault       `yaml:"choices"`
}

// ListFaults returns the stated and the randomly drawn faults, ordered by time. Each choice is drawn once before
// any is drawn again.
func (w *Workload) ListFaults() []Fault {
	faults := slices.Clone(w.Faults)
	if schedule := w.RandomFaults; schedule != nil {
		random := rand.New(rand.NewPCG(w.Seed, 0))
		var order []int
		for at := schedule.From; ; order = order[1:] {
			if len(order) == 0 {
				order = random.Perm(len(schedule.Choices))
			}
			fault := schedule.Choices[order[0]]
			if fault.At = at; at+fault.Duration > schedule.To {
				break
			}
			faults = append(faults, fault)
			at += fault.Duration + time.Duration((0.5+random.Float64())*float64(schedule.MeanGap))
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

// HasFaultBegun reports whether a fault, the copy of the disk for one, or a note about an injected one is due by offset.
func (w *Workload) HasFaultBegun(offset time.Duration) bool {
	return slices.ContainsFunc(w.ListFaults(), func(fault Fault) bool { return fault.At-fault.Age <= offset }) ||
		slices.ContainsFunc(w.Notes, func(note Note) bool { return note.At <= offset })
}

// IsMigrated reports whether a fault migrates the class.
func (w *Workload) IsMigrated(class string) bool {
	return w.hasFaultOfClass(FaultMigrate, class) || w.hasFaultOfClass(FaultMigrateClass, class)
}

// IsFaultSubject reports whether a fault names the class.
func (w *Workload) IsFaultSubject(class string) bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Class == class })
}

func (v *validator) checkFaults(w *Workload) {
	for index, fault := range w.Faults {
		v.checkFault(fmt.Sprintf("faults[%d]", index), fault, w)
	}
	if schedule := w.RandomFaults; schedule != nil {
		v.check("randomFaults.from", checkRange(schedule.From, 0, w.Duration))
		v.check("randomFaults.to", checkRange(schedule.To, schedule.From, w.Duration))
		v.check("randomFaults.meanGap", checkRange(schedule.MeanGap, 100*time.Millisecond, MaxDuration))
		v.check("randomFaults.choices", require(len(schedule.Choices) > 0, "missing"))
		for index, fault := range schedule.Choices {
			field := fmt.Sprintf("randomFaults.choices[%d]", index)
			fault.At = schedule.From
			v.check(field, require(fault.Kind != FaultMigrate && fault.Class == "", "a fault of a class, such as a migration, cannot be drawn at random"))
			v.checkFault(field, fault, w)
		}
	}
}

func (v *validator) checkFault(field string, fault Fault, w *Workload) {
	v.check(field+".kind", checkChoice(fault.Kind, slices.Sorted(maps.Keys(liesByKind))...))
	v.check(field+".at", checkRange(fault.At, 0, w.Duration))
	v.check(field+".duration", checkRange(fault.Duration, 0, w.Duration-fault.At))
	if fault.Kind == FaultReplay { // It may reach back into the loading of the population.
		v.check(field+".age", checkRange(fault.Age, 0, MaxDuration))
	} else {
		v.check(field+".age", checkRange(fault.Age, 0, w.Warmup+fault.At))
	}
	v.check(field+".fraction", CheckFraction(fault.Fraction))
	if fault.Member != "" {
		v.check(field+".member", checkChoice(fault.Member, "leader", "follower"))
	}
	if _, err := path.Match(fault.Target, ""); err != nil {
		v.check(field+".target", fmt.Errorf("%q: %w", fault.Target, err))
	}
	for _, lie := range fault.Lies {
		v.check(field+".lies", checkChoice(lie, liesByKind[fault.Kind]...))
	}
	v.check(field+".lies", require(len(fault.Lies) > 0 || liesByKind[fault.Kind] == nil, "missing"))

	switch fault.Kind {
	case FaultMigrate:
		index := w.Population.FindClass(fault.Class)
		isPinned := index >= 0 && w.Population.Classes[index].Count == 1 && w.Population.Classes[index].Host != nil
		v.check(field+".class", require(isPinned, "expected a class with count 1 and a host"))
		v.check(field+".toHost", require(fault.ToHost >= 0, "negative"))
		v.check(field+".toHost", require(!isPinned || fault.ToHost != *w.Population.Classes[index].Host, "the account is on that host already"))
		if fault.Interruption != "" {
			v.check(field+".interruption", checkChoice(fault.Interruption, InterruptionAbort, InterruptionReactivate))
			v.check(field+".interruption", require(!fault.Stale, "a migration from a stale host cannot be interrupted"))
		}
		return
	case FaultDestroyHost, FaultMigrateClass:
		v.checkDeparture(field, fault, w)
		return
	case FaultChangeStatus:
		v.checkStatuses(field+".statuses", fault)
		fallthrough
	case FaultRotateKey:
		v.check(field+".class", checkClass(fault.Class, w.Population))
		return
	case FaultWithhold:
		v.check(field+".fraction", require(fault.Fraction > 0 && fault.Duration > 0, "fraction and duration are required"))
		return
	case FaultLyingRelay:
		v.check(field+".fraction", require(fault.Fraction > 0, "missing"))
	case FaultDelay:
		v.check(field+".delay", checkRange(fault.Delay, time.Millisecond, time.Minute))
	case FaultOldDisk, FaultRestore, FaultReplay:
		v.check(field+".age", require(fault.Age > 0 || fault.Kind == FaultRestore && fault.FromArchive, "missing"))
	}
	v.check(field+".target", require(fault.Target != "", "missing"))
}

func (v *validator) checkStatuses(field string, fault Fault) {
	v.check(field, require(len(fault.Statuses) > 0, "missing"))
	previous := StatusActive
	for _, status := range fault.Statuses {
		v.check(field, checkChoice(status, StatusActive, StatusDeactivated, StatusTakendown, StatusDeleted))
		isAllowed := previous != StatusDeleted && (previous == StatusActive) != (status == StatusActive)
		v.check(field, require(isAllowed, status+" cannot follow "+previous))
		previous = status
	}
	v.check(field, require(previous == StatusActive || fault.Duration == 0, "a list that repeats for a duration must end with active"))
}
