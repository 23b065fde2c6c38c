package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/test/simulation/simnet"
)

// runCommand runs a command of the operator on a machine without a process. If timeout passes, the command is killed.
func (w *world) runCommand(m *machine, timeout time.Duration, command func(context.Context, *process, vfs.FS) error) (err error) {
	p := new(process)
	defer p.isDead.Store(true)
	disk := w.mountDisk(m, p)
	w.withTimeout(timeout, func(ctx context.Context) {
		result := make(chan error, 1)
		go func() { result <- command(context.WithoutCancel(ctx), p, disk) }()
		select {
		case err = <-result:
		case <-ctx.Done():
			err = errors.New("the command was killed")
		}
	})
	return err
}

// updateMemberFlags precedes a restore, which forms a new group from --member.
func (s *service) updateMemberFlags() {
	for _, m := range s.members {
		if s.memberFlags != nil {
			s.memberFlags, m.isSpare = s.listMemberURLs(), false
		}
	}
}

// restoreFromArchive repeats `mumble restore --archive` until it succeeds. It is sometimes killed first.
func (w *world) restoreFromArchive(m *machine) {
	s := m.service
	s.updateMemberFlags()
	w.waitUntil(m.name+" is restored", func() error {
		timeout := recoveryTimeout
		if w.drawChance(20) {
			timeout = w.drawDuration(drawElement(w, 300*time.Millisecond, 4*time.Second))
		}
		w.logf(m.name, "RESTORE")
		err := w.runCommand(m, timeout, func(ctx context.Context, p *process, disk vfs.FS) error {
			log := logarchive.New(w.connectArchive(m, p).OpenService(s.role, s.url, ""), logarchive.Options{}, time.Now)
			_, err := replication.RestoreArchive(ctx, disk, getDataDirectory(), s.role, log, time.Time{})
			return err
		})
		w.logf(m.name, "the restore ended: %v", err)
		if err != nil && strings.Contains(err.Error(), "already holds data") {
			m.disk = vfs.NewCrashableMem()
		}
		return err
	})
	w.count("restores from the archive")
}

// saveBackup runs `mumble backup`.
func (w *world) saveBackup() {
	s := drawElement(w, append(slices.Clone(w.hosts), w.plcDirectory)...)
	if r := w.send(w.newQuery(s, replication.GetBackupNSID).withToken(adminToken)); r.status == http.StatusOK {
		s.backups = append(s.backups, r.content)
	}
}

// injectRestore destroys every disk, and restores one member from the archive, or from a backup that catches up from there.
func (w *world) injectRestore(s *service) {
	restoreLinks := w.exposeToDiskLoss(s)
	defer w.startDiskLoss(s)()
	for _, m := range s.members {
		w.replaceDisk(m, -1)
	}
	restoreLinks()
	m := drawElement(w, s.members...)
	if w.sleep(w.drawFaultDuration()); len(s.backups) == 0 || w.drawChance(60) {
		w.reportFault("%s is restored from the archive", m.name)
		w.restoreFromArchive(m)
	} else {
		w.reportFault("%s is restored from a backup", m.name)
		w.count("restores from a backup")
		s.updateMemberFlags()
		backup := drawElement(w, s.backups...)
		err := w.runCommand(m, recoveryTimeout, func(ctx context.Context, _ *process, disk vfs.FS) error {
			_, err := replication.Restore(ctx, disk, getDataDirectory(), bytes.NewReader(backup))
			return err
		})
		if err != nil {
			w.reportViolation("liveness", "the backup of %s cannot be restored: %v", s.name, err)
		}
	}
	w.recoverService(s)
}

// formerGroup is the members that a restore has replaced while they were running. They reach each other at the members'
// URLs. Only their own client, and connections that were already open, reach them.
type formerGroup struct {
	members       []*machine
	clientMachine *simnet.Machine
	client        *netclient.Client
	// reachesArchive means that the group can see the restore before that ends, so it may never answer from an old state.
	reachesArchive bool
}

// injectFormerGroup restores a service on new machines, because the operator wrongly believes it to be lost.
func (w *world) injectFormerGroup(s *service) {
	// Each of the three must be enough to stop a host (A5).
	informant := "archive"
	if s.role == "host" {
		informant = drawElement(w, "archive", "archive", "relays", "directory")
	}
	former := &formerGroup{members: s.members}
	former.clientMachine, former.client = w.addClient()
	isCutOff := informant != "archive" || w.drawChance(50)
	former.reachesArchive = !isCutOff && !hasOverlap(w.outages, s, history.Now(), history.Now()+1)
	w.reportFault("%s keeps running and can learn of a restore from the %s, isCutOff=%t", s.name, informant, isCutOff)
	endLoss := w.startDiskLoss(s)
	w.replaceMachines(s, former)

	peers := listMembers(w.services...)
	reconnect := func() {}
	if isCutOff {
		reconnect = w.separate(former.members, peers, false)
		for _, m := range former.members {
			m.isCutOffFromArchive = true
		}
	}
	isRunning, clients := true, new(taskGroup)
	w.spawn(clients, func() {
		for ; isRunning; w.sleep(w.drawDuration(time.Second)) {
			w.useFormerGroup(s, former)
		}
	})
	w.restoreFromArchive(drawElement(w, s.members...))
	w.recoverService(s)
	endLoss()
	w.sleep(w.drawDuration(3 * time.Second))

	w.logf("fault", "the former %s reaches the %s", s.name, informant)
	informants := map[string][]*service{"relays": w.relays, "directory": {w.plcDirectory}}[informant]
	w.separate(former.members, slices.DeleteFunc(peers, func(m *machine) bool { return slices.Contains(informants, m.service) }), false)
	reconnect()
	for _, m := range former.members {
		m.isCutOffFromArchive = informant != "archive"
	}
	hasStopped := w.waitUntil("the former "+s.name+" has stopped", func() error { return w.checkStopped(s, former) })
	isRunning = false
	if w.join(clients); hasStopped {
		w.restartFormerGroup(s, former)
	}
}

// replaceMachines gives the URLs of s to new machines with empty disks.
func (w *world) replaceMachines(s *service, former *formerGroup) {
	s.members, s.formerGroups = nil, append(s.formerGroups, former)
	for _, m := range former.members {
		replacement := w.addMachine(s, m.name, m.port)
		replacement.oldDisks = m.oldDisks
		s.members, m.name = append(s.members, replacement), fmt.Sprint(m.name, "-former", len(s.formerGroups))
		m.onExit = func(error) {}
		w.clientMachine.ResetConnections(m.link)
	}
}

// readFormerGroup returns the response of one member to a read that must be linearizable.
func (w *world) readFormerGroup(s *service, former *formerGroup, m *machine) *response {
	r := w.newQuery(s, "social.mumble.admin.listReports").withToken(adminToken)
	if s == w.plcDirectory {
		r.path = "/" + w.accounts[0].did
	}
	r.node, r.client = m, former.client
	return w.send(r)
}

func (w *world) checkStopped(s *service, former *formerGroup) error {
	for _, m := range former.members {
		if m.process != nil && w.readFormerGroup(s, former, m).status == http.StatusOK {
			return fmt.Errorf("%s answers", m.name)
		}
	}
	return nil
}

// useFormerGroup sends one request. A change that needs the archive must survive if it is acknowledged.
func (w *world) useFormerGroup(s *service, former *formerGroup) {
	a, m := drawElement(w, w.accounts...), drawElement(w, former.members...)
	send := func(r request) *response {
		r.node, r.client, r.token = m, former.client, a.session.AccessToken
		return w.send(r)
	}
	switch choice := w.random.IntN(3); {
	case choice == 0 || a.host != s:
		isRestored := slices.ContainsFunc(s.members, func(m *machine) bool { return m.startCount > 0 })
		if r := w.readFormerGroup(s, former, m); r.status == http.StatusOK && isRestored && former.reachesArchive {
			w.reportViolation("A5", "%s answers after the restore has ended, although it reaches the archive", m.name)
		}
	case choice == 1:
		w.sendReport(a, send)
	case former.reachesArchive || s.archivesInSync:
		// Otherwise the host signs a second history, which is a stated limit.
		post := w.newPost()
		w.recordCommit(a, []history.Operation{post}, send(w.newCommit(a, post)))
	}
}

// restartFormerGroup checks that the members stay stopped, and then turns them off.
func (w *world) restartFormerGroup(s *service, former *formerGroup) {
	w.startMachines(former.members)
	w.sleep(w.drawDuration(3 * time.Second))
	if err := w.checkStopped(s, former); err != nil {
		w.reportViolation("A5", "%v after a restart, although its group has seen the restore", err)
	}
	for _, m := range former.members {
		w.killProcess(m)
	}
}
