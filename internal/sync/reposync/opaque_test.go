package reposync

import (
	"errors"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

// commitUnvalidatedRecord inserts record into the tree directly, because repo.BuildCommit validates its encoding.
func commitUnvalidatedRecord(t *testing.T, account *testAccount, path string, record []byte) (event *firehose.Commit) {
	account.update(func() {
		previousRoot, recordCID := account.Head.Commit.Data, cid.SumCBOR(record)
		tree := mst.NewTree(account.Nodes, previousRoot)
		_, putErr := tree.Put(path, recordCID)
		root, rootErr := tree.Root()
		if err := errors.Join(putErr, rootErr); err != nil {
			t.Fatal(err)
		}
		account.Nodes.Apply(tree.Changes())
		account.Records[path], account.Head.Commit.Data = record, root
		event = account.Apply()
		event.PrevData, event.Blocks = previousRoot, account.Export()
		event.Ops = []firehose.Op{{Action: repo.ActionCreate, Path: path, CID: recordCID}}
	})
	return event
}

func TestDeleteAfterARecordOutsideTheDataModelIsApplied(t *testing.T) {
	for name, record := range map[string]string{
		"float":  "\xa1\x61a\xfb\x40\x12\x00\x00\x00\x00\x00\x00",
		"nested": strings.Repeat("\xa1\x61a", 5000) + "\x00",
	} {
		t.Run(name, func(t *testing.T) {
			n, account := startWithAccount(t, withStandardHosts, withoutAudit)
			post := newPost()
			n.publish(account.commit(post), commitUnvalidatedRecord(t, account, "com.example.review/key", []byte(record)))
			n.publish(account.commit(repotest.Delete(post.Path)))
			n.waitUntilSynchronized(account)
			n.expectFetches(account, 0, 0)
		})
	}
}
