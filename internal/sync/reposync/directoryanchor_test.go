package reposync

import (
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

func TestCursorFromAnotherBranchOfTheDirectorySkipsNoChange(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	last := n.createAccount(n.hosts[1])
	n.waitUntil("the sink has the last identity change", func() error {
		if anchor, _ := n.engine().env.LoadValue(resumestate.DirectoryAnchorKey); !strings.HasSuffix(anchor, string(last.DID)) {
			return fmt.Errorf("the anchor is %q", anchor)
		}
		return nil
	})
	n.stop()
	n.directory.Migrate(account.identity, n.hosts[1].url)
	n.createAccount(n.hosts[1])
	// In the lost branch, another identity had the positions up to the end of this one.
	seq, err := n.directory.PLC.FetchHeadSeq(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	n.sink.update(func() {
		n.sink.resumeState[resumestate.DirectoryCursorKey] = fmt.Append(nil, seq)
		n.sink.resumeState[resumestate.DirectoryAnchorKey] = fmt.Appendf(nil, "%d %s", seq, last.DID)
	})
	n.config.IsSinkCurrent = true
	for _, h := range n.hosts { // A comparison with their listings would reveal the change too.
		h.server.Close()
	}
	n.startWithoutStreams()
	if err := n.engine().Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	if head, _ := n.sink.LoadHead(account.DID); head.State != repostate.AwaitingHost {
		t.Fatalf("head = %+v, expected the account to be withheld", head)
	}
}
