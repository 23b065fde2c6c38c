package replication_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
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
