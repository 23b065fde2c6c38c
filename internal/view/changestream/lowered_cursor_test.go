package changestream

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/ids"
)

// The request and the disk are the same after a mere reboot. See docs/unpreventable.md.
func TestJetstreamWithoutAnArchiveMissesTheGapOfALoweredCursor(t *testing.T) {
	f := startFixture(t)
	f.replacePartitions(ids.AllSlots)
	keptCursor := f.createPostAndReadCursor()
	oldDirectory, _ := f.rebootAndCopyDisk()
	f.createPostAndReadCursor()
	f.rebootOnlyIndexer(func(string) string { return oldDirectory })
	f.createPost()
	c, err := f.dialJetstream(url.Values{"cursor": {fmt.Sprint(keptCursor)}}) // The client has lowered the cursor of the lost post to this.
	if err != nil {
		t.Fatal(err)
	}
	defer c.conn.Close()
	if _, err := wsutil.ReadServerText(c.reader); err != nil {
		t.Errorf("the stream ends with %v, expected it to resume", err)
	}
}
