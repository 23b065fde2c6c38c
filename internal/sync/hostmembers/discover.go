package hostmembers

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	checkInterval = 500 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

type discovery struct {
	node      *daemon.Node
	replica   *identity.Replica
	relayURLs []string
	scanMutex sync.Mutex // Limits the scans of the replica, which a relay can cause, to one processor.
}

// Discover asks the relays for the members of each host that node.Network cannot reach, until ctx is canceled.
func Discover(ctx context.Context, node *daemon.Node, replica *identity.Replica, relayURLs []string) error {
	d := &discovery{node: node, replica: replica, relayURLs: relayURLs}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var activeHosts sync.Map
	for {
		select {
		case <-ctx.Done():
			return nil
		case hostURL := <-node.Network.UnreachableServices():
			failures, isActive := activeHosts.LoadOrStore(hostURL, new(atomic.Bool))
			hasFailed := failures.(*atomic.Bool)
			if hasFailed.Store(true); !isActive {
				tasks.Go(func() {
					defer activeHosts.Delete(hostURL)
					d.discoverWhileFailing(ctx, hostURL, hasFailed)
				})
			}
		}
	}
}

// discoverWhileFailing makes attempts with exponential backoff, for as long as hasFailed is set again between them.
func (d *discovery) discoverWhileFailing(ctx context.Context, hostURL string, hasFailed *atomic.Bool) {
	for delay := checkInterval; hasFailed.Swap(false) && ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		for _, relayURL := range d.relayURLs {
			err := d.useListOfRelay(ctx, relayURL, hostURL)
			if err == nil {
				return
			}
			level := slog.LevelDebug
			if errors.Is(err, identity.ErrNotHostKey) || errors.Is(err, signing.ErrInvalidSignature) {
				level = slog.LevelWarn
			}
			d.node.Logger.Log(ctx, level, "the members of an unreachable host are unknown", "host", hostURL, "relay", relayURL, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// useListOfRelay sends the host's requests to the listed members, and returns nil once the host's own URL answers.
func (d *discovery) useListOfRelay(ctx context.Context, relayURL, hostURL string) error {
	members, key, err := FetchMembers(ctx, d.node.Network, relayURL, hostURL)
	if err != nil {
		return err
	}
	d.scanMutex.Lock()
	checkedSeq, err := d.replica.CheckHostKey(ctx, hostURL, key, 0)
	d.scanMutex.Unlock()
	if err != nil {
		return err
	}
	d.node.Network.SetProvisionalMembers(hostURL, members)
	defer d.node.Network.RemoveProvisionalMembers(hostURL)
	d.node.Logger.Info("learned the members of an unreachable host", "host", hostURL, "relay", relayURL, "members", members)
	for err == nil {
		select {
		case <-ctx.Done():
		case <-time.After(checkInterval):
		}
		if d.node.Network.ConfirmMembers(ctx, hostURL) == nil {
			return nil
		}
		checkedSeq, err = d.replica.CheckHostKey(ctx, hostURL, key, checkedSeq)
	}
	return err
}
