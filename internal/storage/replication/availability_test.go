package replication_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

func TestDeadLearnerDoesNotPreventTheRegistration(t *testing.T) {
	t.Parallel()
	service, hasArchive := newArchivedService(t, 4), false
	voters, learner := service.members[:3], service.members[3]
	service.configure = func(config *replication.Config) {
		if config.ArchivesLog = hasArchive && config.MemberURL != learner.URL; config.MemberURL != learner.URL {
			config.Members = listURLs(service.Members[:3])
		}
	}
	service.start(voters...)
	requireNoError(t, service.getLeader().Service.AddLearner(t.Context(), learner.URL))
	stopMembers(t, service.Members[:3]...)
	hasArchive = true
	service.start(voters...)
	service.commitArchived("a=1")
	if objects := service.listObjects("/record"); len(objects) != 1 {
		t.Fatalf("the archive has the records %v, expected one", objects)
	}
}

func TestArchiveIsUnavailableUntilItHasTheBacklogOfAnOutage(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.waitUntilArchived()
	service.setFault(outage)
	for index := range 3 { // No two fit in one segment.
		service.commit(fmt.Sprintf("%d=%s", index, strings.Repeat(".", 5<<20)))
	}
	daemontest.WaitUntil(t, "the outage is known", func() error {
		if member.Service.WaitUntilArchiveIsAvailable(t.Context()) == nil {
			return errors.New("the archive counts as available")
		}
		return nil
	})
	var earlyCount atomic.Int64
	member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if request.IsWrite() && strings.Contains(request.Key, "/log/") && member.Service.IsArchiveAvailable() {
			earlyCount.Add(1)
		}
		return objectstoretest.Fault{}
	})
	daemontest.WaitUntil(t, "the archive is available", func() error { return member.Service.WaitUntilArchiveIsAvailable(t.Context()) })
	if service.waitUntilArchived(); earlyCount.Load() > 0 {
		t.Errorf("the archive counted as available during %d uploads of the backlog", earlyCount.Load())
	}
}

func TestAppliedCommandWaitsForAStoreThatIsKnownToBeSlow(t *testing.T) {
	t.Parallel()
	const uploadDelay = 10 * testPollInterval // That is twice the usual timeout.
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.waitUntilArchived()
	member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
		if request.IsWrite() && strings.Contains(request.Key, "/log/") {
			fault.Delay = uploadDelay
		}
		return fault
	})
	// Without the longer timeout, no attempt succeeds.
	daemontest.WaitUntil(t, "an applied command is acknowledged", func() error {
		if err := member.Service.WaitUntilArchiveIsAvailable(t.Context()); err != nil {
			return err
		}
		service.commit("a=.")
		return member.Service.WaitUntilArchived(t.Context())
	})
	member.store.SetFault(objectstoretest.Fault{})
}
