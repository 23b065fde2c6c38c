package jsondeflate

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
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
		alphabet := []string{"\"", " \"", " aeio\"/.", "abcdefghijklmnopqrstuvwxyz234567\"", "\x01\x7f\x80\xff\"", "\xd0\xd0\xd0\xd0\xd0\xd0\xb0\""}[random.IntN(6)]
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
	for distance := 1; distance <= maxDistance; distance++ {
		if symbol, extra := splitDistance(distance); minCodeLength+jsonCodes.distances[symbol].getLength()+extra.getLength() < 8 {
			t.Fatalf("a match at the distance %d can have fewer than 8 bits", distance)
		}
	}
}

func TestCodesOfAnyCountsAreCompleteAndWithinTheLimits(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 5))
	for range 2000 {
		var counts [literalSymbolCount]int
		for range random.IntN(1 << random.IntN(10)) {
			counts[random.IntN(len(counts))] = random.IntN(1 << random.IntN(22))
		}
		codes, space := *jsonCodes, 0
		codes.setLiteralCodes(&counts, coarseFactors)
		for _, c := range codes.literals {
			if space += 1 << maxCodeLength >> c.getLength(); c.getLength() < minCodeLength || c.getLength() > maxCodeLength {
				t.Fatalf("counts=%v: a code has %d bits", counts, c.getLength())
			}
		}
		if space != 1<<maxCodeLength {
			t.Fatalf("counts=%v: the codes take %d of the code space, expected %d", counts, space, 1<<maxCodeLength)
		}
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

// translatePage replaces the letters of the texts with as many characters from firstLetter on.
func translatePage(page []byte, firstLetter rune) []byte {
	return regexp.MustCompile(`[a-z]* [a-z ]*`).ReplaceAllFunc(page, func(text []byte) []byte {
		return bytes.Map(func(letter rune) rune {
			if letter == ' ' {
				return letter
			}
			return letter - 'a' + firstLetter
		}, text)
	})
}

func TestPageInAnyScriptIsNearlyAsSmallAsWithTheLibrary(t *testing.T) {
	// These texts have only 33 distinct words, which the library matches.
	for firstLetter, maxPercent := range map[rune]int{'a': 130, 'а': 150, 'あ': 160} {
		page := translatePage(newPage(), firstLetter)
		expectRoundTrip(t, page)
		if length, limit := len(AppendBlocks(nil, page)), len(newLibraryEncoder()(nil, page))*maxPercent/100; length > limit {
			t.Errorf("firstLetter=%c: length = %d, expected at most %d", firstLetter, length, limit)
		}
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
