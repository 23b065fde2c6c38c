// Package spamwave measures how long an operator needs to remove a wave of spam accounts.
package spamwave

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/cli/purge"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

var (
	spammerCount    = flag.Int("spammers", 10_000, "number of spam accounts that the host's limit admits")
	postsPerAccount = flag.Int("posts", 20, "number of posts of each account")
)

const (
	userCount        = 500
	spammersPerIP    = 20
	reportCount      = 3000
	concurrencyLimit = 32
)

type object = map[string]any

type wave struct {
	*testing.B
	network         *clustertest.Network
	host            xrpc.Client
	views           []xrpc.Client
	users, spammers []*hosttest.Account
}

func (w *wave) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *wave) runConcurrently(count int, run func(index int) error) {
	w.Helper()
	var tasks errgroup.Group
	tasks.SetLimit(concurrencyLimit)
	for index := range count {
		tasks.Go(func() error { return run(index) })
	}
	w.check(tasks.Wait())
}

// startNetwork keeps the rate limits. The host admits exactly the accounts of the test, and the directory a quarter more, as by default.
func startNetwork(b *testing.B) *wave {
	topology, accountCount := cluster.DefaultTopology(), userCount+*spammerCount
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views = 1, 3, 2, 2
	topology.Args = map[string][]string{
		cluster.RoleHost:      {"--signups-per-hour", fmt.Sprint(accountCount), "--handle-domain", "club.test"},
		cluster.RoleDirectory: {"--rate-limit", fmt.Sprintf("operations-per-address=%d/1h", accountCount*5/4)},
	}
	w, connections := &wave{B: b}, netclient.NewUnguarded()
	b.Cleanup(connections.Close)
	w.network = clustertest.Start(b, topology, func(plan *cluster.Plan) {
		for _, node := range plan.Nodes {
			node.Args = slices.DeleteFunc(node.Args, func(arg string) bool { return arg == "--no-rate-limits" })
			if client := (xrpc.Client{HTTP: connections.DirectHTTP(), BaseURL: node.URL}); node.Role == cluster.RoleHost {
				w.host = client
			} else if node.Role == cluster.RoleView {
				w.views = append(w.views, client)
			}
		}
	})
	return w
}

func (w *wave) createAccount(name, address string) (*hosttest.Account, error) {
	account := &hosttest.Account{Client: w.host}
	account.Client.Header = http.Header{"X-Forwarded-For": {address}}
	if err := account.Client.Procedure(w.Context(), "com.atproto.server.createAccount", object{"handle": name + ".club.test"}, account); err != nil {
		return nil, err
	}
	account.Client.Token = account.AccessToken
	post := object{"$type": "app.bsky.feed.post", "text": "buy from " + name, "createdAt": time.Now().UTC().Format(time.RFC3339)}
	write := object{"$type": "com.atproto.repo.applyWrites#create", "collection": "app.bsky.feed.post", "value": post}
	_, err := account.Write(w.Context(), "applyWrites", object{"writes": slices.Repeat([]object{write}, *postsPerAccount)})
	return account, err
}

func formatSpammerAddress(index int) string {
	return fmt.Sprintf("198.18.%d.%d", index/spammersPerIP/256, index/spammersPerIP%256)
}

// createAccounts mixes the users' signups with the spammers', who continue until they are refused. One user keeps changing the handle.
func (w *wave) createAccounts() {
	first, err := w.createAccount("first", "203.0.113.1")
	w.check(err)
	var handleChanges sync.WaitGroup
	var isFinished atomic.Bool
	handleChanges.Go(func() {
		for index, isLast := 0, false; !isLast; index++ {
			time.Sleep(2 * time.Second)
			isLast = isFinished.Load()
			if err := first.Client.Procedure(w.Context(), "com.atproto.identity.updateHandle", object{"handle": fmt.Sprintf("first%d.club.test", index)}, nil); err != nil {
				w.Errorf("handle change %d: %v", index, err)
			}
			w.ReportMetric(float64(index+1), "handle-changes")
		}
	})
	defer handleChanges.Wait()
	defer isFinished.Store(true)
	var mutex sync.Mutex
	w.users = []*hosttest.Account{first}
	accountCount := userCount + *spammerCount
	w.runConcurrently(2*accountCount, func(index int) error {
		list, address := &w.spammers, formatSpammerAddress(index)
		if stride := accountCount / userCount; index%stride == 0 && index/stride < userCount-1 {
			list, address = &w.users, fmt.Sprintf("2001:db8:%x::1", index/stride)
		}
		account, err := w.createAccount(fmt.Sprint("name", index), address)
		if list == &w.spammers && xrpc.HasErrorName(err, "RateLimitExceeded") {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		*list = append(*list, account)
		return err
	})
	w.runConcurrently(reportCount, func(index int) error {
		subject := hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(w.spammers[index%len(w.spammers)].DID)}
		return w.users[index%userCount].Client.Procedure(w.Context(), "com.atproto.moderation.createReport", object{"reasonType": "spam", "subject": subject}, nil)
	})
}

// waitForViews returns once every view has answered that each of accounts is visible, or that it is not.
func (w *wave) waitForViews(accounts []*hosttest.Account, isVisible bool) {
	const maxActorCount, timeout = 25, time.Minute
	batches, deadline := slices.Collect(slices.Chunk(accounts, maxActorCount)), time.Now().Add(timeout)
	w.runConcurrently(len(batches)*len(w.views), func(index int) error {
		params := url.Values{}
		for _, account := range batches[index/len(w.views)] {
			params.Add("actors", string(account.DID))
		}
		var output struct{ Profiles []struct{ DID string } }
		var err error
		for ; time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			err = w.views[index%len(w.views)].Query(w.Context(), "app.bsky.actor.getProfiles", params, &output)
			if err == nil && (isVisible && len(output.Profiles) == len(params["actors"]) || !isVisible && len(output.Profiles) == 0) {
				return nil
			}
		}
		return fmt.Errorf("after %v a view shows %v of %d accounts, with error %v; expected visible=%t", timeout, output.Profiles, len(params["actors"]), err, isVisible)
	})
}

// runAdminCommand reports the command's duration as a metric.
func (w *wave) runAdminCommand(metric string, output any, args ...string) {
	startedAt := time.Now()
	command := exec.Command(w.network.Binary, slices.Concat([]string{"admin", "--json", "--url", w.host.BaseURL, "--admin-token-file", w.network.Plan.AdminTokenFile}, args)...)
	command.Stderr = w.Output()
	encoded, err := command.Output()
	w.ReportMetric(time.Since(startedAt).Seconds(), metric+"-s")
	w.check(err)
	w.check(json.Unmarshal(encoded, output))
}

// changeSpammers runs a command that must change exactly the spammers, and times the views from its exit.
func (w *wave) changeSpammers(isVisible bool, args ...string) (summary purge.Summary) {
	w.runAdminCommand(args[0], &summary, args...)
	finishedAt := time.Now()
	var expected []string
	for _, spammer := range w.spammers {
		expected = append(expected, string(spammer.DID))
	}
	slices.Sort(expected)
	if !slices.Equal(slices.Sorted(slices.Values(summary.Changed)), expected) {
		w.Fatalf("%s has changed %d accounts, expected exactly the %d spammers", args[0], len(summary.Changed), len(expected))
	}
	w.waitForViews(w.spammers, isVisible)
	w.ReportMetric(time.Since(finishedAt).Seconds(), args[0]+"-views-s")
	finishedAt = time.Now()
	w.waitForViews(w.spammers, isVisible) // The time above includes that of these reads.
	w.ReportMetric(time.Since(finishedAt).Seconds(), args[0]+"-reads-s")
	w.waitForViews(w.users, true)
	return summary
}

// BenchmarkSpamWave needs -benchtime 1x.
func BenchmarkSpamWave(b *testing.B) {
	w := startNetwork(b)
	w.createAccounts()
	b.ReportMetric(float64(len(w.spammers)), "spammers")
	w.waitForViews(slices.Concat(w.users, w.spammers), true)
	var groups []purge.Group
	w.runAdminCommand("accounts", &groups, "accounts", "--created-after", "1h", "--count-by", "network")
	if !strings.HasPrefix(groups[0].Value, "198.18.") {
		b.Fatalf("the largest group is %+v, expected a network of the spammers", groups[0])
	}
	takedown := []string{"takedown", "--created-after", "1h", "--signup-network", "198.18.0.0/16", "--reason", "spam"}
	summary := w.changeSpammers(false, takedown...)
	if summary.ClosedReportCount != reportCount {
		b.Errorf("the takedown has closed %d reports, expected %d", summary.ClosedReportCount, reportCount)
	}
	w.changeSpammers(true, "reinstate", "--takedown-ref", summary.Ref)
	w.changeSpammers(false, slices.Concat([]string{"delete-account", "--yes"}, takedown[1:])...)
}
