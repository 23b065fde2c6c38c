package stream

import (
	"context"
	"errors"
	"sync"

	"mumble.social/mumble/internal/platform/netclient"
)

var errOtherLeader = errors.New("another member leads the relay")

// watchLeader returns a context that ends once the next subscription to service would reach another member, which leads it.
func watchLeader(ctx context.Context, network *netclient.Client, service, member string) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if network.WaitForOtherLeader(ctx, service, member) {
			cancel(errOtherLeader)
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}
