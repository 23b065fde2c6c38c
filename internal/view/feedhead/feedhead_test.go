package feedhead

import (
	"bytes"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
)

// Package feedindex compares heads with a model of whole feeds.

const testDID = "did:plc:abcdefghijklmnopqrstuvwx"

func formatPostPath(number int) string { return bsky.PostCollection + "/" + ids.TID(number).String() }

func TestHeadKeepsMoreItemsOfAFrequentWriter(t *testing.T) {
	for _, test := range []struct {
		interval      int64
		expectedCount int
	}{{recentMicroseconds, minItems}, {recentMicroseconds / 10, 11}, {1, maxItems}} {
		head := NewEmpty(nil)
		for number := range 100 {
			head = head.Apply(int64(number)*test.interval, formatPostPath(number), nil, false)
		}
		expectedBound := int64(99-test.expectedCount)*test.interval + 1
		if itemCount := len(head.Items()) / postWords; itemCount != test.expectedCount || head.RestBound() != expectedBound {
			t.Errorf("interval %d: %d items above %d, expected %d above %d", test.interval, itemCount, head.RestBound(), test.expectedCount, expectedBound)
		}
	}
}

func FuzzDecodeAccount(f *testing.F) {
	repost := append([]byte{byte(bsky.FeedRepost)}, bsky.FormatURI(testDID, formatPostPath(1))...)
	head := NewEmpty(nil).Apply(5, formatPostPath(2), nil, false).Apply(6, bsky.RepostCollection+"/"+ids.TID(3).String(), repost, false)
	for _, did := range []ids.DID{testDID, "did:web:a.test"} {
		encoded := AppendAccount(nil, did, head)
		var account Account
		if rest, err := account.Decode(encoded); err != nil || len(rest) > 0 || !slices.Equal(account.Head, head) {
			f.Fatalf("Decode = %+v, %v, expected %v", account, err, head)
		}
		for length := range len(encoded) + 1 {
			f.Add(encoded[:length])
		}
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		var account Account
		rest, err := account.Decode(chunk)
		if err != nil {
			return
		}
		for items := account.Head.Items(); len(items) > 0; items = items.Next() {
			items.AppendRepostedURI(items.AppendPath(nil))
		}
		if account.DID != "" {
			return
		}
		if encoded := AppendAccount(nil, ids.DID(account.PLC.Append(nil)), account.Head); !bytes.HasSuffix(chunk[:len(chunk)-len(rest)], encoded[1:]) {
			t.Errorf("%x is encoded again as %x", chunk, encoded)
		}
	})
}
