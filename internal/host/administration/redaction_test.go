package administration

import (
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/host/state"
)

// countingDatabase counts point reads.
type countingDatabase struct {
	*pebble.DB
	readCount int
}

func (d *countingDatabase) Get(key []byte) ([]byte, io.Closer, error) {
	d.readCount++
	return d.DB.Get(key)
}

func TestRedactionReadsNoRowForEachLetter(t *testing.T) {
	opened, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	database, codes := &countingDatabase{DB: opened}, []string{strings.Repeat("ab", 13), strings.Repeat("c2", 13), strings.Repeat("d7", 13)}
	for _, key := range [][]byte{state.InviteKey(codes[0]), state.InviteDetailsKey(codes[1]), state.InviteDetailsKey(codes[2])} {
		if err := database.Set(key, []byte{1}, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	// Without padding, the body has fewer candidates than the host has codes.
	for _, padding := range []string{"", strings.Repeat("x", 20_000)} {
		for _, code := range codes {
			body := []byte(padding + strings.ToUpper(code) + padding)
			database.readCount = 0
			if err := redactInviteCodes(t.Context(), database, body); err != nil || string(body) != padding+ComputeInviteFingerprint(code)+padding || database.readCount > 2 {
				t.Errorf("with %d letters, error = %v after %d reads, and the code became %s", len(body), err, database.readCount, body[len(padding):][:len(code)])
			}
		}
	}
}

func TestBase32RunsAreThoseOfTheirPattern(t *testing.T) {
	pattern, random := regexp.MustCompile(`\\u....|\\.|[a-zA-Z2-7]{26,}`), rand.New(rand.NewPCG(1, 1))
	parts := []string{`\u003c`, `\n`, `\\`, `\"`, " ", "8", "u", "Z2", strings.Repeat("a", 12), strings.Repeat("u", 25)}
	for range 5000 {
		var body []byte
		for range random.IntN(12) {
			body = append(body, parts[random.IntN(len(parts))]...)
		}
		var actual [][]int
		for start, end := range findBase32Runs(body) {
			actual = append(actual, []int{start, end})
		}
		expected := slices.DeleteFunc(pattern.FindAllIndex(body, -1), func(run []int) bool { return body[run[0]] == '\\' })
		if !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("%s has the runs %v, expected %v", body, actual, expected)
		}
	}
}
