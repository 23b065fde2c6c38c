package changestream

import (
	"net/url"
	"testing"

	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestSnapshotOmitsARecordThatIsTakenDown(t *testing.T) {
	f := startFixture(t)
	live := f.newConsumer(url.Values{})
	live.readUntilConverged()
	for did, repository := range f.Repositories {
		for path := range repository.Records {
			partition := f.indexers[did.Slot()/512].Service
			if err := partition.UpdateTakedown(t.Context(), repostore.Takedown{DID: did, Path: path, IsApplied: true}); err != nil {
				t.Fatal(err)
			}
			delete(repository.Records, path)
			break
		}
	}
	live.readUntilConverged()
	f.newConsumer(url.Values{}).readUntilConverged()
}
