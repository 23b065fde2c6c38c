package replication_test

import (
	"context"
	"sync"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// earlyReadStore answers the first read of each key as if it had preceded the registration.
type earlyReadStore struct {
	objectstore.Store
	readKeys sync.Map
}

func (s *earlyReadStore) Read(ctx context.Context, key string) ([]byte, objectstore.Version, error) {
	if _, wasRead := s.readKeys.LoadOrStore(key, true); !wasRead {
		return objectstoretest.NewMemory().Read(ctx, key)
	}
	return s.Store.Read(ctx, key)
}

func TestMemberStartsIfItsPeersRegisterAfterItsReadOfTheArchive(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	service.commitArchived("a=1")
	late := service.members[2]
	requireNoError(t, late.Stop())
	late.loseDisk()
	late.Config.Archive = archivetest.OpenLocation(&earlyReadStore{Store: late.store})
	service.start(late)
	requireList(t, late.listInstance, "a", "1")
}
