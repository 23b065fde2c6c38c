package replication_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestMemberWithAnArchiveOfItsOwnStops(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 3)
	for _, member := range service.members {
		member.Config.Archive = archivetest.OpenLocation(objectstoretest.NewMemory())
		member.Start()
	}
	select {
	case <-service.members[0].Exited():
	case <-service.members[1].Exited():
	case <-time.After(daemontest.Timeout):
	}
	var stopErrors error
	for _, member := range service.members {
		stopErrors = errors.Join(stopErrors, member.Stop())
	}
	if stopErrors == nil || !strings.Contains(stopErrors.Error(), "the archive has no record of this service") {
		t.Errorf("the members stopped with %v, expected the lack of the record", stopErrors)
	}
}
