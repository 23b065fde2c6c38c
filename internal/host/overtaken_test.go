package host_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/commit"
)

// A request can also wait between members, after its client was last seen.
func TestRequestThatALaterWriteOvertookIsNotCommitted(t *testing.T) {
	f := newFixture(t)
	f.writeItem(f.alice, "putRecord", "unchanged", "first")
	confirmedSeq := f.host.Service.GetGroup().Events().LastSeq()
	f.writeItem(f.alice, "putRecord", "changed", "later")
	expectDelete := func(recordKey string, expected error) {
		t.Helper()
		_, err := f.host.Service.GetBackend().Committer.Commit(t.Context(), f.alice.DID, commit.Request{
			Writes: []repo.Write{{Action: repo.ActionDelete, Path: testCollection + "/" + recordKey}}, IsShareable: true,
			Origin: commit.Origin{ConfirmedSeq: &confirmedSeq},
		})
		if !errors.Is(err, expected) {
			t.Errorf("deleting %s: error = %v, expected %v", recordKey, err, expected)
		}
	}
	expectDelete("changed", commit.ErrOvertaken)
	expectDelete("unchanged", nil)
	f.host.Restart()
	f.writeItem(f.alice, "putRecord", "other", "first")
	expectDelete("changed", commit.ErrOvertaken)
}
