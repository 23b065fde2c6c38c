package view

import (
	"errors"
	"fmt"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/remote"
)

func TestViewOfOneProcessBecomesPartitionsWithoutItsHost(t *testing.T) {
	const secret = "secret of the split view"
	v, location := startTestView(t), archivetest.NewLocation()
	var dids []ids.DID
	for isInLowSlots := map[bool]bool{}; len(isInLowSlots) < 2; {
		account := v.Host.CreateAccount(fmt.Sprint("user", len(dids)))
		dids, isInLowSlots[testSlotRanges[0].Contains(account.DID.Slot())] = append(dids, account.DID), true
	}
	waitUntilServed := func() {
		t.Helper()
		for _, did := range dids {
			daemontest.WaitUntil(t, "the view serves "+string(did), func() error {
				return v.Client().Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {string(did)}}, nil)
			})
		}
	}
	waitUntilServed()
	if err := errors.Join(v.Stop(), v.Host.Stop()); err != nil { // No backfill is possible.
		t.Fatal(err)
	}
	v.config.Secret, v.Config.Archive = secret, location
	v.Restart()

	var targetURLs []string
	for _, slots := range testSlotRanges {
		target := daemontest.New(t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
			return indexer.Open(node, indexer.Config{
				DirectoryURL: v.Directory.URL, Indexes: v.apps.Indexes(), Slots: slots, Standby: true, CacheBytes: 32 << 20, Replication: replication.Config{Secret: secret},
			})
		})
		target.Config.Archive = location
		target.Start()
		targetURLs = append(targetURLs, target.URL)
	}
	daemontest.WaitUntil(t, "the split has ended", func() error { // It fails until the targets have started.
		return remote.NewConnector(v.Node.Network, secret, nil).HandOver(t.Context(), v.URL, targetURLs, func(string) {})
	})
	waitUntilSplit := func() {
		t.Helper()
		daemontest.WaitUntil(t, "the view reads both partitions", func() error {
			if count := len(v.Service.Routing().Table().Partitions()); count != len(testSlotRanges) {
				return fmt.Errorf("it has %d", count)
			}
			metrics, err := scrape.Fetch(t.Context(), v.Client().HTTP, v.URL)
			if err == nil && len(metrics.SumByLabel("sync_staleness_seconds", "cause")) == 0 {
				return errors.New("it reports no staleness")
			}
			return errors.Join(err, v.Service.Ready())
		})
		waitUntilServed()
	}
	waitUntilSplit()
	v.Restart()
	waitUntilSplit()
}
