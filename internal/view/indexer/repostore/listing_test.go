package repostore

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestPagesOfRecordCIDsHaveEveryRecordOnce(t *testing.T) {
	h := newModelRun(t, 0).harness
	h.onChange = func(viewstate.Change) {}
	var expected []string
	for _, key := range []string{"3l", "3lb2222222222", "3lb2222222222a", "3lb2222222223", "a"} {
		path := "app.bsky.feed.post/" + key
		write := h.newPut(alice, path, map[string]any{"text": key})
		expected = append(expected, fmt.Sprint(path, write.record.CID))
		h.submit(h.newUpdate(alice, write), h.newUpdate(bob, h.newPut(bob, path, map[string]any{})))
	}
	for _, maxBytes := range []int{1, 150, 1 << 20} {
		var actual []string
		for lastPath, isFirst := "", true; isFirst || lastPath != ""; isFirst = false {
			var err error
			lastPath, err = ListRecordCIDs(h.db, alice, lastPath, maxBytes, func(path string, id cid.CID) error {
				actual = append(actual, fmt.Sprint(path, id))
				return nil
			})
			h.check(err)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("maxBytes=%d lists %q, expected %q", maxBytes, actual, expected)
		}
	}
}
