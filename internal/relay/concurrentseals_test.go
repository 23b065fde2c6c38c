package relay

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

func TestRelayKeepsEachSealThatNoOtherSupersedes(t *testing.T) {
	const hostURL, did = "https://host.test", "did:web:alice.test"
	seals := openTestStorage(t, vfs.NewMem(), time.Now()).seals
	buildSeal := func(issuedAt uint64, base ids.TID, branches map[ids.TID]ids.TID) []byte {
		return firehose.SealVersion{Base: base, Branches: branches}.Append(binary.BigEndian.AppendUint64(nil, issuedAt))
	}
	lost, final := buildSeal(20, 0, nil), buildSeal(90, 0, nil)
	first, second := buildSeal(12, 10, map[ids.TID]ids.TID{30: 31}), buildSeal(22, 10, map[ids.TID]ids.TID{40: 41})
	merged := buildSeal(24, 20, map[ids.TID]ids.TID{40: 41})
	for index, step := range []struct {
		added    []byte
		expected [][]byte
	}{
		{lost, [][]byte{lost}},
		{first, [][]byte{first, lost}},
		{second, [][]byte{first, lost, second}},
		{merged, [][]byte{first, merged}},
		{lost, [][]byte{first, merged}},
		{final, [][]byte{final}},
	} {
		seals.addSeal(hostURL, 1, did, step.added, true)
		if err := seals.flush(); err != nil {
			t.Fatal(err)
		}
		page, err := seals.listSeals(hostURL, "")
		if err != nil || !slices.EqualFunc(page.Seals, step.expected, func(listed hostapi.ListedSeal, seal []byte) bool { return bytes.Equal(listed.Seal, seal) }) {
			t.Fatalf("step %d: seals = %v, error = %v; expected %v", index, page.Seals, err, step.expected)
		}
	}
	if rows, err := readConcurrentSeals(seals.db, buildSealKey(hostURL, did)); len(rows) > 0 || err != nil {
		t.Errorf("%d superseded rows remain, error = %v", len(rows), err)
	}
}
