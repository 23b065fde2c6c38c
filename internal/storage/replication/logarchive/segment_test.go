package logarchive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"
)

func generateSegment(random *rand.Rand) *segment {
	generated, firstIndex := &segment{incarnation: random.Uint64(), offset: random.Int64()}, random.Uint64N(1<<60)
	for offset := range random.Uint64N(5) {
		data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(3)*random.IntN(300))
		entry := &raftpb.Entry{Index: new(firstIndex + offset), Term: new(random.Uint64()), Type: raftpb.EntryType(random.IntN(21)).Enum(), Data: data}
		generated.entries, generated.timesMicros = append(generated.entries, entry), append(generated.timesMicros, int64(random.Uint64()))
	}
	return generated
}

func areEqual(first, second *segment) bool {
	return first.incarnation == second.incarnation && first.offset == second.offset && slices.Equal(first.timesMicros, second.timesMicros) &&
		slices.EqualFunc(first.entries, second.entries, func(a, b *raftpb.Entry) bool {
			return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.GetData(), b.GetData())
		})
}

func TestSegmentRoundTripsAndDetectsTruncation(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		original := generateSegment(random)
		encoded := original.encode(new(segmentBuffers))
		if decoded, err := decodeSegment(encoded); err != nil || !areEqual(decoded, original) {
			t.Fatalf("seed %d: decodeSegment() = %+v, %v, expected %+v", seed, decoded, err, original)
		}
		if _, err := decodeSegment(encoded[:random.IntN(len(encoded))]); err == nil {
			t.Fatalf("seed %d: a truncated segment was accepted", seed)
		}
	}
}

func FuzzDecodeSegment(f *testing.F) {
	for seed := range uint64(4) {
		uncompressed, _ := s2.Decode(nil, generateSegment(rand.New(rand.NewPCG(seed, 0))).encode(new(segmentBuffers)))
		f.Add(uncompressed)
	}
	f.Fuzz(func(t *testing.T, uncompressed []byte) {
		decoded, err := decodeSegment(s2.Encode(nil, uncompressed))
		if err != nil {
			return
		}
		if again, err := decodeSegment(decoded.encode(new(segmentBuffers))); err != nil || !areEqual(again, decoded) {
			t.Fatalf("the second decoding gives %+v, %v, expected %+v", again, err, decoded)
		}
	})
}
