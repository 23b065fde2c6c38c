package simulation

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/history"
)

// oldDisk is an earlier state of a machine's disk.
type oldDisk struct {
	files    *vfs.MemFS
	copiedAt history.Time
	process  *process // Nil if none ran.
}

// asksForEmptyDisk matches the errors with which a member may refuse a disk whose history its service has abandoned.
var asksForEmptyDisk = regexp.MustCompile(`move (it|the data directory) away|empty (it|one|the one|data directory|directory)`)

func (w *world) listDiskFaultKinds() []weighted[faultKind] {
	isGroup := func(s *service) bool { return len(s.members) > 1 }
	canLoseDisks := func(s *service) bool {
		return w.archive != nil && s != w.liar && s.partition == nil
	}
	canBeRestored := func(s *service) bool { return canLoseDisks(s) && s.archivesLog() }
	return []weighted[faultKind]{
		{8, faultKind{"loss of one disk", isGroup, true, w.injectMemberDiskLoss}},
		{12, faultKind{"loss of most disks", canLoseDisks, true, w.injectDiskLoss}},
		{3, faultKind{"rollback by a moment", func(s *service) bool { return canLoseDisks(s) && s.role == "host" }, true, w.injectShortRollback}},
		{20, faultKind{"loss of the only copy", func(s *service) bool { return canLoseDisks(s) && s == w.plcDirectory }, true, w.injectDirectoryLoss}},
		{4, faultKind{"loss of a machine beside a spare", func(s *service) bool { return isGroup(s) && s.memberFlags == nil && len(s.formerGroups) == 0 }, true, w.injectMemberLoss}},
		{8, faultKind{"restore", canBeRestored, true, w.injectRestore}},
		{6, faultKind{"restore beside a former group", canBeRestored, true, w.injectFormerGroup}},
	}
}

func (s *service) archivesLog() bool { return s.role == "host" || s.role == "directory" }

// saveOldDisks copies the disks of some services, all members at the same moment.
func (w *world) saveOldDisks() {
	for _, s := range w.services {
		if len(s.members[0].oldDisks) == 0 || w.drawChance(25) {
			s.saveOldDisks()
		}
	}
}

func (s *service) saveOldDisks() {
	for _, m := range s.members {
		m.oldDisks = append(m.oldDisks, oldDisk{m.disk.CrashClone(vfs.CrashCloneCfg{}), history.Now(), m.process})
	}
}

// replaceDisk stops m, and gives it an earlier state of its disk or, if oldDiskIndex is negative, an empty one.
// It reports whether that is an old disk whose witness cannot show it.
func (w *world) replaceDisk(m *machine, oldDiskIndex int) (isUnmarked bool) {
	witnessed := m.process
	if w.drawChance(70) {
		w.cutPower(m)
		witnessed = nil
	} else {
		w.killProcess(m) // The witness survives.
	}
	if m.isDiskUnproven = true; oldDiskIndex < 0 {
		m.disk = vfs.NewCrashableMem()
		w.reportFault("%s gets an empty disk", m.name)
		return false
	}
	old := m.oldDisks[oldDiskIndex]
	m.disk = old.files.CrashClone(vfs.CrashCloneCfg{})
	w.reportFault("%s gets its disk of %s", m.name, w.formatTime(old.copiedAt))
	return witnessed == nil || old.process != witnessed
}

func (w *world) drawOldDiskIndex(m *machine) int {
	if len(m.oldDisks) == 0 || w.drawChance(40) {
		return -1
	}
	return w.random.IntN(len(m.oldDisks))
}

// emptyRefusedDisks makes an operator follow the advice of a member that exits, until the result is called.
func (w *world) emptyRefusedDisks(members []*machine) (stop func()) {
	for _, m := range members {
		m.onExit = func(err error) {
			if err == nil || !asksForEmptyDisk.MatchString(err.Error()) {
				w.reportViolation("liveness", "%s exited: %v", m.name, err)
			}
			w.reportFault("the operator empties the disk of %s", m.name)
			w.count("refused disks")
			m.disk = vfs.NewCrashableMem()
			w.restartLater(m)
		}
	}
	return func() {
		for _, m := range members {
			m.onExit = nil
		}
	}
}

// injectMemberDiskLoss must lose nothing at all.
func (w *world) injectMemberDiskLoss(s *service) {
	members := []*machine{drawElement(w, s.members...)}
	defer w.startMemberOutage(members...)()
	defer w.emptyRefusedDisks(members)()
	w.waitForDurableWrite(members)
	w.replaceDisk(members[0], w.drawOldDiskIndex(members[0]))
	w.sleep(w.drawFaultDuration())
	w.startMachines(members)
	w.waitUntilReady(s)
}

// injectDiskLoss gives a majority, or every member, old or empty disks.
func (w *world) injectDiskLoss(s *service) {
	members := slices.Clone(s.members)
	if len(members) > 1 && w.drawChance(50) {
		index := w.random.IntN(len(members))
		members = slices.Delete(members, index, index+1)
	}
	restoreLinks := w.exposeToDiskLoss(s)
	defer w.startDiskLoss(s)()
	loss := w.diskLosses[len(w.diskLosses)-1]
	oldDiskIndex, isMixed := w.drawOldDiskIndex(members[0]), w.drawChance(30)
	for _, m := range members {
		if isMixed {
			oldDiskIndex = w.drawOldDiskIndex(m)
		}
		loss.hasUnmarkedDisk = w.replaceDisk(m, oldDiskIndex) || loss.hasUnmarkedDisk
		loss.hasOldDisk = loss.hasOldDisk || oldDiskIndex >= 0
	}
	restoreLinks()
	w.sleep(w.drawFaultDuration())
	w.recoverService(s)
}

// injectShortRollback gives a host disks that probably have the archive's end, and starts it without its relays.
func (w *world) injectShortRollback(s *service) {
	s.getsOnlyCommits = true
	w.sleep(time.Second)
	s.saveOldDisks()
	w.waitForCallback(&s.onAcknowledgement, 4*time.Second)
	w.sleep(w.drawDuration(100 * time.Millisecond))
	s.getsOnlyCommits = false
	defer w.startDiskLoss(s)()
	loss := w.diskLosses[len(w.diskLosses)-1]
	for _, m := range s.members {
		loss.hasOldDisk, loss.hasUnmarkedDisk = true, w.replaceDisk(m, len(m.oldDisks)-1) || loss.hasUnmarkedDisk
	}
	heal := w.separate(s.members, listMembers(w.relays...), false)
	var partition taskGroup
	w.spawn(&partition, func() { w.sleep(w.drawDuration(15 * time.Second)); heal() })
	w.recoverService(s)
	w.join(&partition)
}

// injectDirectoryLoss empties the directory's disks just after an operation that no mirror has copied, and reads it
// before a host can submit it again.
func (w *world) injectDirectoryLoss(s *service) {
	readAllAccounts := func() {
		var reads taskGroup
		for _, a := range w.accounts {
			w.spawn(&reads, func() { w.readDirectory(a) })
		}
		w.join(&reads)
	}
	mirrors := slices.DeleteFunc(slices.Clone(w.services), func(other *service) bool { return other.archivesLog() })
	healMirrors := w.separate(s.members, listMembers(mirrors...), false)
	w.reportFault("%s is cut off from its mirrors", s.name)
	w.waitForCallback(&s.onAcknowledgement, 8*time.Second)
	defer w.separate(s.members, listMembers(w.hosts...), false)()
	readAllAccounts()
	defer w.startDiskLoss(s)()
	for _, m := range s.members {
		w.replaceDisk(m, -1)
	}
	healMirrors()
	w.recoverService(s)
	readAllAccounts()
}

// injectMemberLoss destroys a machine for good, and requires that a spare takes its place without a command.
func (w *world) injectMemberLoss(s *service) {
	defer startPeriod(&w.outages, s)()
	index := w.random.IntN(len(s.members))
	lost, spare := s.members[index], w.addMachine(s, s.name+"s", s.port+9)
	w.waitForDurableWrite([]*machine{lost})
	w.reportFault("%s is destroyed, and %s starts as a spare", lost.name, spare.name)
	w.cutPower(lost)
	s.memberFlags, spare.isSpare = s.listMemberURLs(), true
	s.members = slices.Replace(slices.Clone(s.members), index, index+1, spare)
	w.startProcess(spare)
	w.waitUntil(spare.name+" has replaced "+lost.name, func() error {
		for _, m := range s.members {
			r := w.send(request{node: m, method: http.MethodGet, path: "/readyz", isSilent: true})
			if voters := strings.Split(r.responseHeaders.Get(netclient.MembersHeader), ","); r.decode(nil) != nil || len(voters) != len(s.members) || !slices.Contains(voters, formatURL(spare.port)) {
				return fmt.Errorf("%s has the voters %v, and answers %s", m.name, voters, r)
			}
		}
		return nil
	})
	for _, m := range s.members { // The members' copies are drawn together.
		m.oldDisks = nil
	}
}

// exposeToDiskLoss returns at a moment when the disks of s are likely to have the only copy of something.
// The caller calls restoreLinks after the loss.
func (w *world) exposeToDiskLoss(s *service) (restoreLinks func()) {
	restoreLinks = func() {}
	switch choice := w.random.IntN(4); {
	case choice == 0:
		w.spawn(new(taskGroup), func() { w.disruptArchive([]*service{s}, s.members, 4*time.Second) })
		w.sleep(w.drawDuration(2 * time.Second))
	case choice == 1 && s.role == "host":
		// Only the periodic upload then saves a commit.
		w.reportFault("%s is cut off from its consumers, and gets only commits", s.name)
		heal := w.separate(s.members, listMembers(slices.Concat(w.relays, w.views)...), false)
		s.getsOnlyCommits, restoreLinks = true, func() { heal(); s.getsOnlyCommits = false }
		w.sleep(w.drawDuration(5 * time.Second))
	}
	if w.drawChance(30) {
		w.waitForDurableWrite(s.members)
		return restoreLinks
	}
	w.waitForCallback(&s.onAcknowledgement, 4*time.Second)
	return restoreLinks
}

// startDiskLoss tells the checks that s has lost the disks that had its last commits.
func (w *world) startDiskLoss(s *service) (end func()) {
	endLoss, endOutage := startPeriod(&w.diskLosses, s), startPeriod(&w.outages, s)
	return func() { endLoss(); endOutage() }
}

// recoverService starts the members, sometimes cuts their power while they recover, and does what they ask the operator to.
func (w *world) recoverService(s *service) {
	defer w.emptyRefusedDisks(s.members)()
	w.startMachines(s.members)
	for w.drawChance(25) {
		w.sleep(w.drawDuration(4 * restartDelay))
		members := w.drawMembers(s)
		w.waitForDurableWrite(members)
		w.reportFault("power loss of %s during the recovery", formatNames(members))
		for _, m := range members {
			w.cutPower(m)
		}
		for _, loss := range w.diskLosses { // The witnesses are gone now.
			loss.hasUnmarkedDisk = loss.hasUnmarkedDisk || loss.service == s && loss.end == 0 && loss.hasOldDisk
		}
		w.startMachines(members)
	}
	w.waitUntil(s.name+" has recovered", func() (err error) {
		askingCount := 0
		for _, m := range s.members {
			r := w.send(request{node: m, method: http.MethodGet, path: "/readyz", isSilent: true})
			if memberErr := r.decode(nil); memberErr != nil {
				err = memberErr
			}
			if strings.Contains(string(r.content), "run `mumble restore --archive`") {
				askingCount++
			}
		}
		if askingCount == len(s.members) {
			for index, m := range s.members {
				if index == 0 || s.memberFlags != nil { // After a replacement, each needs the new flags.
					w.stopProcess(m)
				}
			}
			w.restoreFromArchive(s.members[0])
			w.startMachines(s.members)
		}
		return err
	})
}
