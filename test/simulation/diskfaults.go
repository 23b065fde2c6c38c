package simulation

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (w *world) listDiskFaultKinds() []weighted[faultKind] {
	isGroup := func(s *service) bool { return len(s.members) > 1 }
	return []weighted[faultKind]{
		{8, faultKind{"loss of one disk", isGroup, true, w.injectMemberDiskLoss}},
	}
}

// saveOldDisks copies the disks of some services, all members at the same moment.
func (w *world) saveOldDisks() {
	for _, s := range w.services {
		if len(s.members[0].oldDisks) == 0 || w.drawChance(25) {
			for _, m := range s.members {
				m.oldDisks = append(m.oldDisks, m.disk.CrashClone(vfs.CrashCloneCfg{}))
			}
		}
	}
}

// replaceDisk gives a stopped machine an earlier state of its disk or, if oldDiskIndex is negative, an empty one.
func replaceDisk(m *machine, oldDiskIndex int) (description string) {
	m.service.hasRebooted = true
	if oldDiskIndex < 0 {
		m.disk = vfs.NewCrashableMem()
		return "an empty disk"
	}
	m.disk = m.oldDisks[oldDiskIndex].CrashClone(vfs.CrashCloneCfg{})
	return "an old disk"
}

func (w *world) drawOldDiskIndex(m *machine) int {
	if len(m.oldDisks) == 0 || w.drawChance(40) {
		return -1
	}
	return w.random.IntN(len(m.oldDisks))
}

// stopAbruptly cuts the power or, so that the witness survives, only kills the process.
func (w *world) stopAbruptly(m *machine) {
	if w.drawChance(70) {
		w.cutPower(m)
	} else {
		w.killProcess(m)
	}
}

// injectMemberDiskLoss must lose nothing at all.
func (w *world) injectMemberDiskLoss(s *service) {
	defer startPeriod(&w.outages, s)()
	m := drawElement(w, s.members...)
	w.waitForDurableWrite([]*machine{m})
	w.stopAbruptly(m)
	w.reportFault("%s gets %s", m.name, replaceDisk(m, w.drawOldDiskIndex(m)))
	w.sleep(w.drawFaultDuration())
	w.startMachines(s.members)
	w.waitUntilReady(s)
}
