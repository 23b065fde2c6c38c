package state

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

func generateDigest(random *rand.Rand) (digest RequestDigest) {
	binary.BigEndian.PutUint64(digest[:], random.Uint64())
	return digest
}

func TestRequestFilterCoversStoredAndAppliedRows(t *testing.T) {
	db, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "store"})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	random, now, filter := rand.New(rand.NewPCG(1, 2)), time.Now(), newRequestFilter()
	var stored, applied Command
	var digests []RequestDigest
	for index := range 6 * firstFilterCapacity {
		digests = append(digests, generateDigest(random))
		[]*Command{&stored, &applied, &applied}[index%3].MarkExecuted(digests[index], now.Add(-time.Duration(index%2)*RequestRetention))
	}
	stored.Set(BuildUnpublishedRequestsKey("did:web:stored.test"), present)
	stored.Set(append(DetailsKey("did:web:other.test"), "v\x00q"...), present)
	applied.Set(BuildUnpublishedRequestsKey("did:web:applied.test"), present)
	applied.Set(BuildUnpublishedRequestsKey("did:web:other.test"), present)
	applied.Delete(BuildUnpublishedRequestsKey("did:web:other.test"))
	for _, row := range stored.Rows {
		if err := db.Set(row.Key, row.Value, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	for _, row := range applied.Rows {
		filter.noteRow(row)
	}
	if !filter.mayHaveDigest(digests[0]) || !filter.mayHaveUnpublished("did:web:stored.test") {
		t.Fatal("a filter that is not loaded denies a stored row")
	}
	if err := filter.load(t.Context(), db); err != nil {
		t.Fatal(err)
	}
	if !filter.mayHaveUnpublished("did:web:stored.test") || !filter.mayHaveUnpublished("did:web:applied.test") || filter.mayHaveUnpublished("did:web:other.test") {
		t.Errorf("unpublished = %v, expected stored.test and applied.test", filter.unpublished)
	}
	falsePositiveCount := 0
	for index, digest := range digests {
		if !filter.mayHaveDigest(digest) {
			t.Fatalf("the filter denies digest %d", index)
		}
		if filter.mayHaveDigest(generateDigest(random)) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > len(digests)/50 {
		t.Errorf("%d of %d new digests pass the filter, expected at most 2%%", falsePositiveCount, len(digests))
	}

	filter.noteRow(Row{Key: append(buildRequestPrefix(now.Add(-RequestRetention)), digests[1][:]...), End: buildRequestPrefix(now)})
	if len(filter.periods) != 1 || !filter.mayHaveDigest(digests[0]) {
		t.Errorf("the filter has %d periods after the earlier one was trimmed, expected only the current one", len(filter.periods))
	}
}

func TestRequestFilterHasGapsOnlyAfterOneIsStoredOrApplied(t *testing.T) {
	now := time.Now()
	var executed, gap Command
	executed.MarkExecuted(RequestDigest{1}, now, ids.NewTID(now, 0))
	gap.MarkRequestGap(RequestGap{LastRev: ids.NewTID(now, 0), End: ids.NewTID(now, 0)})
	for _, test := range []struct {
		stored, applied Row
		hasGap          bool
	}{{executed.Rows[0], executed.Rows[0], false}, {gap.Rows[0], executed.Rows[0], true}, {executed.Rows[0], gap.Rows[0], true}} {
		db, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "store"})
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		filter := newRequestFilter()
		if filter.noteRow(test.applied); !filter.mayHaveGaps() {
			t.Error("a filter that is not loaded denies a gap")
		}
		if err := errors.Join(db.Set(test.stored.Key, test.stored.Value, pebble.NoSync), filter.load(t.Context(), db)); err != nil {
			t.Fatal(err)
		}
		if filter.mayHaveGaps() != test.hasGap {
			t.Errorf("mayHaveGaps() = %t for %+v", !test.hasGap, test)
		}
	}
}
