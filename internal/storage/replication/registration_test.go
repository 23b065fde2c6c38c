package replication_test

import (
	"testing"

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
