package jsondeflate

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	fastflate "github.com/klauspost/compress/flate"

	"mumble.social/mumble/internal/atproto/cid"
)

func newPage() (page []byte) {
	words := strings.Fields("the of and a to in is you that it was for on are with they this have from one had word but what some other were all there when")
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 60 {
		random.Shuffle(len(words), func(a, b int) { words[a], words[b] = words[b], words[a] })
		hash := cid.SumCBOR([]byte{byte(index)}).String()
		page = fmt.Appendf(page, `{"post":{"uri":"at://did:plc:%[1]s/app.bsky.feed.post/3n6l%[2]s","cid":"%[3]s","record":{"text":"%[4]s","$type":"app.bsky.feed.post"},`+
			`"author":{"did":"did:plc:%[1]s","viewer":{"blockedBy":false}},"replyCount":0,"repostCount":0,"likeCount":%[5]d,"quoteCount":0}},`,
			hash[10:34], hash[34:43], cid.SumCBOR([]byte(hash)), strings.Join(words[:20], " "), random.IntN(30))
	}
	return page
}

func FuzzAppendBlocks(f *testing.F) {
	noise := make([]byte, 70_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	f.Add(noise)
	f.Add(bytes.Repeat(newPage(), 8))
	for length := range 2*maxMatchLength + 2*wordBytes {
		f.Add(append(bytes.Repeat([]byte{'"'}, length), noise[:length%11]...))
	}
	for _, distance := range []int{maxDistance - 1, maxDistance, maxDistance + 1, 2 * maxDistance, 2*maxDistance + 1} {
		member := []byte(`"repeated":`)
		f.Add(slices.Concat(member, bytes.Repeat([]byte{0xff}, distance-len(member)), member))
	}
	f.Fuzz(expectRoundTrip)
}

// expectRoundTrip encodes input without spare capacity, which selects the portable encoder, and with some.
func expectRoundTrip(t *testing.T, input []byte) {
	const finalBlock, spareBytes = "\x03\x00", 128
	for _, buffer := range [][]byte{slices.Clip(input), slices.Concat(input, input, make([]byte, spareBytes))[:len(input)]} {
		decoded, err := io.ReadAll(flate.NewReader(bytes.NewReader(append(AppendBlocks(nil, buffer), finalBlock...))))
		if err != nil || !bytes.Equal(decoded, input) {
			t.Fatalf("cap=%d: decoded %d bytes with error %v, expected the input of %d", cap(buffer), len(decoded), err, len(input))
		}
	}
}

// The inputs have no zero byte, so that the vector encoder takes them.
func TestRandomRepetitionsDecodeToTheInput(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 3))
	for range 1000 {
		alphabet := []string{"\"", " \"", " aeio\"/.", "abcdefghijklmnopqrstuvwxyz234567\"", "\x01\x7f\x80\xff\""}[random.IntN(5)]
		length, maxLiteralCount, maxMatchBytes := random.IntN(1<<random.IntN(18)), 1+random.IntN(1<<random.IntN(9)), 1+random.IntN(1<<random.IntN(10))
		var input []byte
		for len(input) < length {
			for range 1 + random.IntN(maxLiteralCount) {
				input = append(input, alphabet[random.IntN(len(alphabet))])
			}
			distance := 1 + random.IntN(min(len(input), 1<<random.IntN(17)))
			for range random.IntN(maxMatchBytes) {
				input = append(input, input[len(input)-distance])
			}
		}
		expectRoundTrip(t, input)
	}
}

// writeSlots passes an incomplete byte through at most one slot, and only a slot before a match has under four literals.
func TestMatchesAndFullSlotsHaveAtLeastAByte(t *testing.T) {
	findShortest := func(codes []code) int {
		return slices.MinFunc(codes, func(a, b code) int { return a.getLength() - b.getLength() }).getLength()
	}
	if matchBits, slotBits := findShortest(jsonCodes.lengths[wordBytes:])+findShortest(jsonCodes.distances[:]), 4*findShortest(jsonCodes.literals[:endOfBlock]); min(matchBits, slotBits) < 8 {
		t.Errorf("the shortest match has %d bits and the shortest full slot %d, expected at least 8", matchBits, slotBits)
	}
}

func newLibraryEncoder() func(dst, input []byte) []byte {
	writer, _ := fastflate.NewWriter(nil, fastflate.BestSpeed)
	return func(dst, input []byte) []byte {
		output := bytes.NewBuffer(dst)
		writer.Reset(output)
		_, _ = writer.Write(input)
		_ = writer.Flush()
		return output.Bytes()
	}
}

func TestSuitableInputIsNearlyAsSmallAsWithTheLibrary(t *testing.T) {
	page := newPage()
	if length, limit := len(AppendBlocks(nil, page)), len(newLibraryEncoder()(nil, page))*13/10; !IsSuitable(page) || length > limit {
		t.Errorf("IsSuitable = %t, length = %d, expected true and at most %d", IsSuitable(page), length, limit)
	}
	if IsSuitable(bytes.ReplaceAll(page, []byte(" w"), []byte(" слово"))) {
		t.Error("a page with Cyrillic text is reported as suitable")
	}
}

func BenchmarkPage(b *testing.B) {
	page := newPage()
	for name, encode := range map[string]func(dst, input []byte) []byte{"JSON": AppendBlocks, "Library": newLibraryEncoder()} {
		b.Run(name, func(b *testing.B) {
			var output []byte
			b.SetBytes(int64(len(page)))
			for b.Loop() {
				output = encode(output[:0], page)
			}
			b.ReportMetric(float64(len(output)), "output-B")
		})
	}
}
