package stream

import (
	"context"
	"errors"
	"sync"

	"mumble.social/mumble/internal/platform/netclient"
)

var errOtherLeader = errors.New("another member leads the relay, or the configured mirror is ready again")

// watchLeader returns a context that ends once the next subscription to service would reach a better member.
func watchLeader(ctx context.Context, network *netclient.Client, service, member string) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if network.WaitForBetterMember(ctx, service, member) {
			cancel(errOtherLeader)
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}
