package changestream

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueJetstreamWithoutAnArchiveMissesTheGapOfALoweredCursor(t *testing.T) {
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
	var violation error
	event, err := wsutil.ReadServerText(c.reader)
	if closure, _ := errors.AsType[wsutil.ClosedError](err); err == nil {
		violation = fmt.Errorf("the stream resumes with %.100s, expected OutdatedCursor", event)
	} else if !strings.HasPrefix(closure.Reason, "OutdatedCursor") {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, violation)
}
