package fastgzip

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func checkRoundTrip(t *testing.T, encoder *Encoder, input []byte) (encodedLength int) {
	t.Helper()
	encoded := encoder.Append([]byte("prefix"), input)
	reader, err := gzip.NewReader(bytes.NewReader(bytes.TrimPrefix(encoded, []byte("prefix"))))
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := io.ReadAll(reader); err != nil || !bytes.Equal(decoded, input) {
		t.Fatalf("an input of %d bytes was decoded as %d bytes, with error %v", len(input), len(decoded), err)
	}
	return len(encoded)
}

func drawBytes(random *rand.Rand, length, alphabetSize int) []byte {
	drawn := make([]byte, length)
	for index := range drawn {
		drawn[index] = byte(random.IntN(alphabetSize))
	}
	return drawn
}

// Each input is encoded with codes that were built for very different ones.
func TestRandomInputsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		encoder := new(Encoder)
		for range 20 {
			input, alphabetSize := drawBytes(random, random.IntN(10), 256), 1+random.IntN(1<<random.IntN(9))
			for range random.IntN(1 << random.IntN(9)) {
				input = append(input, drawBytes(random, random.IntN(1<<random.IntN(12)), alphabetSize)...)
				repeated := input[random.IntN(len(input)+1):]
				input = append(input, repeated[:min(len(repeated), random.IntN(600))]...)
			}
			checkRoundTrip(t, encoder, input)
		}
	}
}

func TestLimitsOfAMatch(t *testing.T) {
	random, encoder := rand.New(rand.NewPCG(1, 2)), new(Encoder)
	for length := range 3 * maxMatchLength {
		checkRoundTrip(t, encoder, make([]byte, length))
	}
	repeated := drawBytes(random, 1000, 256)
	encodeAtDistance := func(distance int) int {
		return checkRoundTrip(t, new(Encoder), slices.Concat(repeated, make([]byte, distance-len(repeated)), repeated))
	}
	if within, beyond := encodeAtDistance(maxDistance), encodeAtDistance(maxDistance+1); within > beyond-len(repeated)/2 {
		t.Errorf("%d bytes with a repetition at maxDistance and %d with one beyond it, expected only the first to be used", within, beyond)
	}
	encodeAtDistance(1 << 16)
}

func TestCodesFollowTheInputs(t *testing.T) {
	random, encoder := rand.New(rand.NewPCG(1, 2)), new(Encoder)
	checkRoundTrip(t, encoder, make([]byte, 10_000))
	for range maxSampleInterval {
		encoder.Append(nil, drawBytes(random, 10_000, 32))
	}
	if length := checkRoundTrip(t, encoder, drawBytes(random, 10_000, 32)); length > 6700 {
		t.Errorf("6,250 bytes of entropy took %d bytes, expected at most 6,700", length)
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte(`{"uri":"at://a"},{"uri":"at://b"},{"uri":"at://a"}`), []byte("\xff\xfe"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		encoder := new(Encoder)
		checkRoundTrip(t, encoder, first)
		checkRoundTrip(t, encoder, second)
	})
}
