package host_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/transfer"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func (f *fixture) listChanges(cursor string, limit int, slots ids.SlotRange) hostapi.ChangedRepos {
	f.Helper()
	page, err := f.host.API.ListChangedRepos(f.Context(), cursor, limit, slots)
	f.check(err)
	return page
}

func TestListChangedRepos(t *testing.T) {
	f := newFixture(t)
	bob, carol := f.host.CreateAccount("bob"), f.host.CreateAccount("carol")
	first := f.listChanges("", 2, ids.AllSlots)
	second := f.listChanges(first.Cursor, hostapi.MaxListLimit, ids.AllSlots)
	if len(first.Repos) != 2 || !first.More || len(second.Repos) != 1 || second.More || second.Repos[0].DID != carol.DID {
		t.Fatalf("pages = %+v, %+v, expected two repositories and then one", first, second)
	}
	var latest hosttest.WriteResult
	for range 10 {
		latest = f.post(f.alice)
	}
	f.host.Restart()
	f.check(f.call(bob.Client, "com.atproto.server.deactivateAccount", object{}))
	changed := f.listChanges(second.Cursor, 0, ids.AllSlots)
	expected := hostapi.Head{DID: f.alice.DID, Rev: latest.Commit.Rev, Commit: latest.Commit.CID, Active: true}
	if changed.Reset || len(changed.Repos) != 2 || changed.Repos[0] != expected || changed.Repos[1].Status != hostapi.StatusDeactivated {
		t.Errorf("changes = %+v, expected %+v and a deactivation", changed, expected)
	}
	if idle := f.listChanges(changed.Cursor, 0, ids.AllSlots); len(idle.Repos) != 0 || idle.Cursor != changed.Cursor {
		t.Errorf("an idle host reported %+v", idle)
	}
	slot := carol.DID.Slot()
	filtered := f.listChanges("", 0, ids.SlotRange{First: slot, Last: slot}).Repos
	if len(filtered) == 0 || slices.ContainsFunc(filtered, func(head hostapi.Head) bool { return head.DID.Slot() != slot }) {
		t.Errorf("slot %d has %+v", slot, filtered)
	}
	_, err := f.host.API.ListChangedRepos(t.Context(), "cursor", 0, ids.AllSlots)
	f.expectError(err, "InvalidRequest")
	_, err = f.host.API.ListChangedRepos(t.Context(), "", hostapi.MaxListLimit+1, ids.AllSlots)
	f.expectError(err, "InvalidRequest")
}

// fetchCommits describes each section of a getCommits response as its error or its revisions.
func (f *fixture) fetchCommits(batch hostapi.CommitBatch) (sections []string) {
	f.Helper()
	f.check(f.host.API.GetCommits(f.Context(), batch, func(header hostapi.SectionHeader, frames *hostapi.SectionReader) error {
		var revs []ids.TID
		err := transfer.ReplayFrames(frames, func(frame []byte) error {
			summary, err := firehose.Peek(frame)
			revs = append(revs, summary.Rev)
			return err
		})
		sections = append(sections, cmp.Or(header.Error, fmt.Sprint(revs)))
		return err
	}))
	return sections
}

func TestGetCommits(t *testing.T) {
	f := newFixture(t)
	bob := f.host.CreateAccount("bob")
	var revs []ids.TID
	for range 4 {
		revs = append(revs, f.post(f.alice).Commit.Rev)
		f.post(bob)
	}
	f.host.Restart()
	did := f.alice.DID
	actual := f.fetchCommits(hostapi.CommitBatch{MaxCommits: 3, Repos: []hostapi.CommitRange{
		{DID: did, Since: revs[0]}, {DID: did, Since: revs[3]}, {DID: did, HeadOnly: true},
		{DID: did, Since: revs[1] + 1}, {DID: did}, {DID: "did:web:absent.test"},
	}})
	expected := []string{fmt.Sprint(revs[1:]), "[]", "[]", hostapi.ErrorNotRetained, hostapi.ErrorTooLarge, hostapi.ErrorInactive}
	if !slices.Equal(actual, expected) {
		t.Errorf("sections = %v, expected %v", actual, expected)
	}
}

func TestGetCommitsReportsExpiredEvents(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.Replication.RetentionBytes = 256 << 10 })
	since, bob := f.post(f.alice).Commit.Rev, f.host.CreateAccount("bob")
	f.post(f.alice)
	createdCount := 0
	daemontest.WaitUntil(t, "the commit has expired", func() error {
		f.createItems(bob, createdCount, 200)
		createdCount += 200
		if section := f.fetchCommits(hostapi.CommitBatch{Repos: []hostapi.CommitRange{{DID: f.alice.DID, Since: since}}})[0]; section != hostapi.ErrorNotRetained {
			return errors.New(section)
		}
		return nil
	})
}

func TestBatchExportsAndHeads(t *testing.T) {
	f := newFixture(t)
	empty, large := f.host.CreateAccount("empty"), f.host.CreateAccount("large")
	f.createItems(f.alice, 0, 300)
	f.createItems(large, 0, 301)
	dids := []ids.DID{f.alice.DID, large.DID, "did:web:absent.test", empty.DID, f.alice.DID}
	heads, err := f.host.API.GetHeads(t.Context(), dids)
	f.check(err)
	var actual []string
	f.check(f.host.API.GetRepos(t.Context(), hostapi.RepoBatch{DIDs: dids, MaxRecords: 300}, func(header hostapi.SectionHeader, archive *hostapi.SectionReader) error {
		description := header.Error
		if description == "" {
			head, records := f.parseExport(archive)
			description = fmt.Sprint(len(records), bytes.Equal(head.Block, heads[len(actual)].Block))
		}
		actual = append(actual, description)
		return nil
	}))
	if expected := []string{"300 true", hostapi.ErrorTooLarge, hostapi.ErrorInactive, "0 true", "300 true"}; !slices.Equal(actual, expected) {
		t.Errorf("sections = %v, expected %v", actual, expected)
	}
	_, err = f.host.API.GetHeads(t.Context(), slices.Repeat(dids[:1], hostapi.MaxBatchSize))
	f.check(err)
	for _, nsid := range []string{hostapi.MethodGetHeads, hostapi.MethodGetRepos, hostapi.MethodGetCommits} {
		const count = hostapi.MaxBatchSize + 1
		input := object{"dids": slices.Repeat(dids[:1], count), "repos": slices.Repeat([]object{{"did": dids[0]}}, count)}
		f.expectError(f.call(f.host.API.XRPC, nsid, input), "InvalidRequest")
	}
}

func TestListReposAndGetBlocks(t *testing.T) {
	f := newFixture(t)
	bob := f.host.CreateAccount("bob")
	first, err := f.host.API.ListRepos(t.Context(), "", 1)
	f.check(err)
	second, err := f.host.API.ListRepos(t.Context(), first.Cursor, 2)
	f.check(err)
	if len(second.Repos) != 1 || second.Cursor != "" || first.Repos[0].DID != min(bob.DID, f.alice.DID) || second.Repos[0].DID != max(bob.DID, f.alice.DID) {
		t.Errorf("pages = %+v, %+v", first, second)
	}
	result := f.post(f.alice)
	head, _ := f.verifyExport(f.alice)
	params := url.Values{"did": {string(f.alice.DID)}, "cids": {result.CID.String(), head.CID.String(), head.Commit.Data.String()}}
	archive, err := f.download(f.host.API.XRPC, "com.atproto.sync.getBlocks", params)
	f.check(err)
	if _, blocks, err := car.Parse(nil, archive); err != nil || len(blocks) != 3 {
		t.Errorf("getBlocks gave %d blocks and error %v, expected 3 blocks", len(blocks), err)
	}
	params.Set("did", string(bob.DID))
	_, err = f.download(f.host.API.XRPC, "com.atproto.sync.getBlocks", params)
	f.expectError(err, "BlockNotFound")
}

func TestGetRepoSince(t *testing.T) {
	f := newFixture(t)
	earlier, latest := f.post(f.alice).Commit, f.post(f.alice).Commit
	download := func(since string) ([]byte, error) {
		return f.download(f.alice.Client, "com.atproto.sync.getRepo", url.Values{"did": {string(f.alice.DID)}, "since": {since}})
	}
	_, err := download("yesterday")
	f.expectError(err, "InvalidRequest")
	if archive, err := download(earlier.Rev.String()); err != nil || !bytes.Equal(archive, f.export(f.alice)) {
		t.Errorf("since an earlier revision: %d bytes and error %v, expected the whole export", len(archive), err)
	}
	archive, err := download(latest.Rev.String())
	f.check(err)
	if root, blocks, err := car.Parse(nil, archive); err != nil || root != latest.CID || len(blocks) != 1 {
		t.Errorf("since the head: root %s, %d blocks and error %v, expected only the commit %s", root, len(blocks), err, latest.CID)
	}
}
