package identity

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
)

func FuzzParsePage(f *testing.F) {
	f.Add([]byte(`{"seq":4,"did":"a","cid":"b","createdAt":"c"}`+"\n"+`{"seq":6,"operation":{}}`), int64(6))
	from := anchor{Seq: 4, DID: "a", CID: "b", CreatedAt: "c"}
	f.Fuzz(func(t *testing.T, body []byte, headSeq int64) {
		response := plc.ExportPage{Lines: bytes.Split(body, []byte("\n")), Linearizable: true, HeadSeq: headSeq}
		page, err := parsePage(response, plc.ExportRequest{After: from.Seq - 1, Count: plc.MaxExportCount}, from)
		if err != nil {
			return
		}
		if page.entries[0].getAnchor() != from || page.reachesHead != (page.last.Seq >= headSeq) || !page.reachesHead && page.last.Seq <= from.Seq {
			t.Fatalf("accepted the page %+v with head seq %d", page, headSeq)
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	hosts := &hostTable{idByURL: map[string]uint32{"": 0}, accountCounts: []int64{0}, unsavedIDs: make(map[uint32]bool)}
	hosts.urls.Store(&[]string{""})
	var seed record
	for _, host := range []string{"https://one.example", "https://two.example"} {
		key := signing.DerivePrivateKey(signing.K256, []byte(host)).Public()
		seed.noteMove(Identity{Host: host}, 1, time.Unix(1, 0))
		seed.advance(cid.SumCBOR([]byte(host)), Identity{SigningKey: key, Host: host, Handle: "alice.test"})
	}
	f.Add(seed.encode(hosts))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second record
		if first.decode(encoded, hosts) != nil {
			return
		}
		if err := second.decode(first.encode(hosts), hosts); err != nil || second.Identity != first.Identity || !slices.Equal(second.moves, first.moves) {
			t.Fatalf("record %+v round-trips to %+v, error %v", first.Identity, second.Identity, err)
		}
	})
}
