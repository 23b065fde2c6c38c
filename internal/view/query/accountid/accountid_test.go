package accountid

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestConcurrentCallersGetOneDenseIDForEachDID(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), NewTable()
	dids := []ids.DID{"did:plc:222222222222222222222222", "did:plc:zzzzzzzzzzzzzzzzzzzzzzzz", "did:plc:22222222222222222222222A", "did:plc:short"}
	for index := range 20_000 {
		if index%50 == 0 {
			dids = append(dids, ids.DID(fmt.Sprintf("did:web:user%d.test", index)))
		}
		dids = append(dids, ids.DID(ids.PackedPLC{random.Uint64N(4), random.Uint64() >> 4}.Append(nil)))
	}
	if id := table.Find(dids[0]); id != 0 {
		t.Errorf("Find returned %d from an empty table", id)
	}
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for _, did := range dids {
				if id := table.Intern(did); id == 0 || table.Find(did) != id || table.GetDID(id) != did {
					t.Errorf("%s has ID %d, but Find returns %d", did, id, table.Find(did))
				}
			}
		})
	}
	packed := make([]ids.PackedPLC, 0, len(dids))
	for _, did := range dids {
		if value, isPLC := did.Pack(); isPLC {
			packed = append(packed, value)
		}
	}
	table.InternAll(len(packed), func(index int) ids.PackedPLC { return packed[index] }, func(index int, id ID) {
		if expected := ids.DID(packed[index].Append(nil)); table.GetDID(id) != expected {
			t.Errorf("InternAll gave %s the ID of %s", expected, table.GetDID(id))
		}
	})
	callers.Wait()
	if table.Count() != len(dids) {
		t.Errorf("Count = %d, expected %d", table.Count(), len(dids))
	}
	for index, did := range dids[1:] {
		if order := table.CompareDIDs(table.Find(dids[index]), table.Find(did)); order != cmp.Compare(dids[index], did) {
			t.Errorf("CompareDIDs(%s, %s) = %d", dids[index], did, order)
		}
	}
}

func TestDIDThatIsTooLongForAnAccountGetsNoID(t *testing.T) {
	if id := NewTable().Intern(ids.DID("did:web:" + strings.Repeat("a", maxDIDBytes))); id != 0 {
		t.Errorf("ID = %d, expected none", id)
	}
}
