package dagcbor

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
)

// An array's item takes the general path of SkipValue, and Entries shares no loop with Get.
func TestShortcutsAgreeWithTheGeneralPathOnDamagedInput(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "text", "reply", "createdAt"}
	for range 20_000 {
		record := AppendMapHeader(nil, len(keys))
		for _, key := range keys {
			record = AppendText(AppendText(record, key), strings.Repeat("x", []int{0, 1, 23, 24, 25, 255, 256}[random.IntN(7)]))
		}
		for range random.IntN(3) {
			record[random.IntN(min(len(record), 64))] = []byte{0, 23, 0x60, 0x77, 0x78, 0x79, 0x7f, 0xa1}[random.IntN(8)]
		}
		record = record[:len(record)-random.IntN(2)*random.IntN(len(record))]

		tail := record[random.IntN(min(len(record), 64)):]
		direct, nested := NewReader(tail), NewReader(append(AppendArrayHeader(nil, 1), tail...))
		if actual, array := direct.SkipValue(), nested.SkipValue(); (actual == nil) != (array == nil) || array != nil && !bytes.Equal(actual, array[1:]) {
			t.Fatalf("SkipValue of %x = %x, and %x in an array", tail, actual, array)
		}
		key := keys[random.IntN(len(keys))]
		var expected Value
		for candidate, value := range Value(record).Entries() {
			if string(candidate) == key {
				expected = value
			}
			if expected != nil || len(candidate) > len(key) {
				break
			}
		}
		if actual := Value(record).Get(key); !bytes.Equal(actual, expected) {
			t.Fatalf("Get(%q) of %x = %x, expected %x", key, record, actual, expected)
		}
	}
}
