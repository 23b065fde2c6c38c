package replication_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/scrape"
)

// BenchmarkFailover measures the time from a leader's failure until a follower acknowledges a write. A new attempt
// starts every 10 ms, because one that was forwarded to a paused leader waits for it.
func BenchmarkFailover(b *testing.B) {
	host := startService(b, cluster.RoleHost, 3)
	account := createAccount(b, host.members[0].URL, "alice")
	account.Client.HTTP = host.client.DirectHTTP()
	for _, fault := range []struct {
		name         string
		inject, undo func(name string) error
	}{
		{"kill", host.Kill, host.Start},
		{"pause", host.Pause, host.Resume},
	} {
		b.Run(fault.name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				leader := host.findLeader()
				follower := *account
				follower.Client.BaseURL = host.members[(slices.Index(host.members, leader)+1)%len(host.members)].URL
				startedAt := time.Now()
				requireNoError(b, fault.inject(leader.Name))
				waitForWrite(b.Context(), &follower)
				durations = append(durations, time.Since(startedAt))
				requireNoError(b, fault.undo(leader.Name))
				time.Sleep(time.Second) // A resumed leader reports itself ready until it learns of the new term.
				host.waitUntilReady()
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(durations[len(durations)-1].Milliseconds()), "max-ms")
		})
	}
}

func waitForWrite(ctx context.Context, account *hosttest.Account) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		attempts.Go(func() {
			if _, err := account.Post(ctx, "probe"); err == nil {
				cancel()
			}
		})
	}
}

// BenchmarkOverloadThroughFollowers counts the writes that a leader with one processor acknowledges within 2 s, while
// its followers have clients that repeat each write at once. One iteration is one second.
func BenchmarkOverloadThroughFollowers(b *testing.B) {
	host := startService(b, cluster.RoleHost, 3, func(plan *cluster.Plan) {
		plan.FindNode("host-0-a").Env = []string{"GOMAXPROCS=1"}
	})
	for leader := host.findLeader(); leader != host.members[0]; leader = host.findLeader() {
		for _, signal := range []func(string) error{host.Pause, host.Resume} { // Unlike a handover, this election is random.
			requireNoError(b, signal(leader.Name))
			time.Sleep(2 * time.Second)
		}
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 20}}
	accounts := make([]*hosttest.Account, 200)
	for index := range accounts {
		accounts[index] = createAccount(b, host.members[1+index%2].URL, fmt.Sprint("writer", index))
		accounts[index].Client.HTTP = client
	}
	for _, clientCount := range []int{1000, 12_000} {
		b.Run(fmt.Sprint(clientCount), func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			var writeCount atomic.Int64
			const warmUpTime = 4 * time.Second
			for index := range clientCount {
				clients.Go(func() {
					for time.Sleep(rand.N(warmUpTime / 2)); ctx.Err() == nil; {
						requestCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
						if _, err := accounts[index%len(accounts)].Post(requestCtx, "load"); err == nil {
							writeCount.Add(1)
						}
						cancel()
					}
				})
			}
			time.Sleep(warmUpTime)
			writeCount.Store(0)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(float64(writeCount.Load())/b.Elapsed().Seconds(), "writes/s")
			if host.findLeader() != host.members[0] {
				b.Error("the overloaded leader was replaced")
			}
		})
	}
}

// BenchmarkIdle reports the CPU time of the members of a host that has a relay, a view and no request. One iteration
// is one second.
func BenchmarkIdle(b *testing.B) {
	host := startService(b, cluster.RoleHost, 3)
	createAccount(b, host.members[0].URL, "alice")
	leader := host.findLeader()
	time.Sleep(10 * time.Second)
	readCPUSeconds := func() (leaderSeconds, followerSeconds float64) {
		for _, member := range host.members {
			metrics, err := scrape.Fetch(b.Context(), host.client.DirectHTTP(), member.URL)
			requireNoError(b, err)
			if seconds := metrics.Sum("process_cpu_seconds_total"); member == leader {
				leaderSeconds = seconds
			} else {
				followerSeconds += seconds / float64(len(host.members)-1)
			}
		}
		return leaderSeconds, followerSeconds
	}
	leaderBefore, followerBefore := readCPUSeconds()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	leaderAfter, followerAfter := readCPUSeconds()
	b.ReportMetric(1000*(leaderAfter-leaderBefore)/b.Elapsed().Seconds(), "leader-ms/s")
	b.ReportMetric(1000*(followerAfter-followerBefore)/b.Elapsed().Seconds(), "follower-ms/s")
}
