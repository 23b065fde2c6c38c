package server

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

func newTestDataset(t *testing.T) *dataset.Dataset {
	t.Helper()
	data := dataset.New(dataset.Config{Accounts: dataset.MinAccounts, MeanFollows: 3, Followers: 1}, 1, []string{"http://a.test", "http://b.test"})
	if err := data.ComputeTableShard(population.WholeShare); err != nil {
		t.Fatal(err)
	}
	data.IndexTable()
	return data
}

func TestListingHasEachAccountOnceAtItsLatestChange(t *testing.T) {
	data := newTestDataset(t)
	var host *Host
	instance := daemontest.Start(t, "host", func(node *daemon.Node) (_ *Host, err error) {
		host, err = OpenHost(node, data, 1, func(string, dataset.Account) {})
		return host, err
	})
	const changedAccount = 3
	for _, isWithheld := range []bool{false, true} {
		_, err := host.Commit(changedAccount, isWithheld, func(_ *Repository, commitTime time.Time) repo.Write {
			return data.BuildPost(changedAccount, dataset.NewKey(population.Post, commitTime))
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	var listed []hostapi.Head
	for page := (hostapi.ChangedRepos{More: true}); page.More; listed = append(listed, page.Repos...) {
		var err error
		if page, err = (hostapi.Client{XRPC: instance.Client()}).ListChangedRepos(t.Context(), page.Cursor, 64, ids.AllSlots); err != nil {
			t.Fatal(err)
		}
	}
	expected := host.GetRepository(changedAccount).describe().Head
	if len(listed) != data.Accounts/2 || listed[len(listed)-1] != expected {
		t.Errorf("listed %d heads that end with %+v, expected %d and %+v", len(listed), listed[len(listed)-1], data.Accounts/2, expected)
	}
	if publishedCount := host.log.LastSeq(); publishedCount != 1 {
		t.Errorf("the stream has %d events, expected only the commit that was not withheld", publishedCount)
	}
}

func TestFilteredPageHasItsSlotsAndBothEnds(t *testing.T) {
	data, slots := newTestDataset(t), ids.SlotRange{First: 0, Last: 31}
	var expected []int
	for index := 10; index < data.Accounts; index++ {
		if index == 10 || index == data.Accounts-1 || slots.Contains(data.GetDID(dataset.Account(index)).Slot()) {
			expected = append(expected, index)
		}
	}
	if indexes := selectEntries(data, data.Accounts, plc.ExportRequest{After: 10, Count: 1000, Slots: &slots}); !slices.Equal(indexes, expected) {
		t.Errorf("indexes = %v, expected %v", indexes, expected)
	}
}

func TestDirectoryAcceptsOnlyAnUpdateSignedByTheRotationKey(t *testing.T) {
	data := newTestDataset(t)
	instance := daemontest.Start(t, "directory", func(node *daemon.Node) (*Directory, error) { return OpenDirectory(node, data), nil })
	client := plc.Client{HTTP: http.DefaultClient, BaseURL: instance.Client().BaseURL}
	genesis, err := data.SignGenesis(dataset.MostFollowed)
	if err != nil {
		t.Fatal(err)
	}
	for _, signerIndex := range []int{1, 0, 0} { // The last submission is a retry.
		update, err := plc.NewUpdate(genesis.CID, data.BuildIdentity(dataset.MostFollowed, 1), data.DeriveRotationKey(signerIndex))
		if err != nil {
			t.Fatal(err)
		}
		if err := client.Submit(t.Context(), genesis.DID(), update); (err == nil) != (signerIndex == 0) {
			t.Errorf("update signed by host %d: error = %v", signerIndex, err)
		}
	}
	page, err := client.Export(t.Context(), plc.ExportRequest{After: int64(data.Accounts), Count: plc.MaxExportCount})
	if err != nil || len(page.Lines) != 1 || page.HeadSeq != int64(data.Accounts)+1 {
		t.Errorf("export has %d lines and head %d (error: %v), expected the one update", len(page.Lines), page.HeadSeq, err)
	}
}
