package relay_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/diagnosis"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/hostpolicy"
)

func TestRepairsStayWithinTheHostsRate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	accounts := []*hosttest.Account{n.host.CreateAccount("alice"), n.host.CreateAccount("bob"), n.host.CreateAccount("carol")}
	for _, account := range accounts {
		n.waitForHead(account.DID, n.post(account))
	}
	n.updateHost(relay.HostUpdate{HostQuota: &hostpolicy.ByteQuota{BurstBytes: 1, BytesPerSecond: 1}})
	n.waitForHead(accounts[0].DID, n.post(accounts[0])) // It uses the quota of over 1,000 s.
	revs := make(map[ids.DID][]ids.TID)
	const commitsPerAccount = 20
	for range commitsPerAccount {
		for _, account := range accounts {
			revs[account.DID] = append(revs[account.DID], n.post(account))
		}
	}
	daemontest.WaitUntil(t, "the relay has refused the commits", func() error {
		metrics, err := scrape.Fetch(t.Context(), n.relay.Client().HTTP, n.relay.URL)
		if count := metrics.SumByLabel("sync_rejections_total", "reason")[hostpolicy.RestrictionHostQuota]; count < float64(commitsPerAccount*len(accounts)) {
			return fmt.Errorf("it has refused %v, with error %v", count, err)
		}
		return nil
	})
	// A commit costs over 1 KiB, so this admits at most 6, and no more during the test.
	const maxAdmittedCount = 6
	n.updateHost(relay.HostUpdate{HostQuota: &hostpolicy.ByteQuota{BurstBytes: (maxAdmittedCount - 1) << 10, BytesPerSecond: 1}})
	n.waitForHostStatus("throttled")
	publishedCount := 0
	daemontest.WaitUntil(t, "a repair has published commits", func() error {
		for did, accountRevs := range revs {
			head, err := n.getAPI().GetLatestCommit(t.Context(), did)
			if err != nil {
				t.Fatal(err)
			}
			publishedCount += 1 + slices.Index(accountRevs, head.Rev)
		}
		if publishedCount == 0 {
			return errors.New("none is published")
		}
		return nil
	})
	if publishedCount > maxAdmittedCount {
		t.Errorf("the relay has published %d commits, expected at most %d", publishedCount, maxAdmittedCount)
	}
	n.updateHost(relay.HostUpdate{HostQuota: new(hostpolicy.ByteQuota)})
	for did, accountRevs := range revs {
		var publishedRevs []ids.TID
		for _, summary := range readUntil(t, n.relay.URL, 0, accountRevs[len(accountRevs)-1]) {
			if summary.Type == firehose.TypeCommit && summary.DID == did && summary.Rev >= accountRevs[0] {
				publishedRevs = append(publishedRevs, summary.Rev)
			}
		}
		if !slices.Equal(publishedRevs, accountRevs) {
			t.Errorf("the relay has published %v, expected %v", publishedRevs, accountRevs)
		}
	}
	n.waitForHostStatus("active")
}

func TestThrottledRepairDownloadsOnlyWhatItsQuotaAdmits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	n.updateHost(relay.HostUpdate{HostQuota: &hostpolicy.ByteQuota{BurstBytes: 1, BytesPerSecond: 1}})
	n.waitForHead(alice.DID, n.post(alice)) // It uses the quota of over 1,000 s.
	readMetric := func(name, label, value string) float64 {
		metrics, err := scrape.Fetch(t.Context(), n.relay.Client().HTTP, n.relay.URL)
		if err != nil {
			t.Fatal(err)
		}
		return metrics.SumByLabel(name, label)[value]
	}
	revs := make([]ids.TID, 40)
	for index := range revs {
		revs[index] = n.post(alice)
	}
	daemontest.WaitUntil(t, "the relay has refused the commits", func() error {
		if count := readMetric("sync_rejections_total", "reason", hostpolicy.RestrictionHostQuota); count < float64(len(revs)) {
			return fmt.Errorf("it has refused %v", count)
		}
		return nil
	})
	initialBytes := readMetric("sync_fetched_bytes_total", "kind", "commits")
	// Each new quota empties the bucket, and admits one commit.
	const stepCount, maxResponseBytes = 2, 8 << 10
	for index := range stepCount {
		n.updateHost(relay.HostUpdate{HostQuota: &hostpolicy.ByteQuota{BurstBytes: int64(2 + index), BytesPerSecond: 1}})
		n.waitForHead(alice.DID, revs[index])
	}
	if fetchedBytes := readMetric("sync_fetched_bytes_total", "kind", "commits") - initialBytes; fetchedBytes > stepCount*maxResponseBytes {
		t.Errorf("the relay has downloaded %v bytes for %d commits, expected at most %d", fetchedBytes, stepCount, stepCount*maxResponseBytes)
	}
	n.updateHost(relay.HostUpdate{HostQuota: new(hostpolicy.ByteQuota)})
	n.waitForHead(alice.DID, revs[len(revs)-1])
}

func TestDiagnosisOfAHostReportsThatItExceedsItsRate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	n.host.HostConfig.RelayURLs = []string{n.relay.URL}
	n.host.Restart()
	n.waitForHostStatus("active")
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	n.updateHost(relay.HostUpdate{HostQuota: &hostpolicy.ByteQuota{BurstBytes: 1, BytesPerSecond: 1}})
	n.waitForHead(alice.DID, n.post(alice))
	n.waitForHostStatus("throttled")
	var report diagnosis.Report
	if err := n.host.NewAdminClient().Procedure(t.Context(), diagnosis.Method, nil, &report); err != nil {
		t.Fatal(err)
	}
	if text := fmt.Sprint(report); !strings.Contains(text, "throttled") || !strings.Contains(text, "hostQuota") {
		t.Errorf("the report is %s, expected the status throttled and its reason", text)
	}
}
