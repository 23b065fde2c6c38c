package ids

import (
	"math/rand/v2"
	"testing"
)

func TestTextFormsAreTheInversesOfTheirParsers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		tid, packed := TID(random.Uint64()>>random.IntN(64)), PackedPLC{random.Uint64() >> 4, random.Uint64() >> 4}
		if parsed, err := ParseTID(tid.String()); parsed != tid || err != nil {
			t.Fatalf("TID %d is %q, which parses as %d with error %v", tid, tid, parsed, err)
		}
		did := DID(packed.Append(nil))
		if parsed, isPLC := did.Pack(); parsed != packed || !isPLC || !did.IsPLC() {
			t.Fatalf("%x is %q, which packs as %x", packed, did, parsed)
		}
		changed := []byte(did)
		changed[random.IntN(len(changed))] = byte(random.Uint32())
		if _, isPLC := DID(changed).Pack(); isPLC != DID(changed).IsPLC() {
			t.Fatalf("Pack of %q returns %t, unlike IsPLC", changed, isPLC)
		}
	}
}
