package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/hostpolicy"
)

// The archive has each host's policy as JSON, by the host's URL. It overrides the disk at every start.

const policyWriteTimeout = 5 * time.Second

func encodePolicy(policy hostpolicy.Policy) string {
	encoded, _ := json.Marshal(policy) // Numbers and booleans always encode.
	return string(encoded)
}

func (u HostUpdate) apply(policy *hostpolicy.Policy) {
	if u.Banned != nil {
		policy.Banned = *u.Banned
	}
	if u.AccountLimit != nil {
		policy.AccountLimit = *u.AccountLimit
	}
	if u.HostQuota != nil {
		policy.HostQuota = *u.HostQuota
	}
}

// changePolicy applies an operator's update once the archive has it. A ban applies at once.
func (t *hostTable) changePolicy(ctx context.Context, hostURL string, update HostUpdate) error {
	if t.archive == nil {
		return t.updateHost(hostURL, update.apply)
	}
	outcome := "nothing has changed"
	if update.Banned != nil && *update.Banned {
		outcome = "the ban applies, but would be lost with this disk"
		if err := t.updateHost(hostURL, func(policy *hostpolicy.Policy) { policy.Banned = true }); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, policyWriteTimeout)
	defer cancel()
	err := t.archiveTurn.Acquire(ctx, 1)
	if err == nil {
		defer t.archiveTurn.Release(1)
		policy, isKnown := t.getPolicy(hostURL)
		if !isKnown {
			policy = t.defaultPolicy
		}
		update.apply(&policy)
		err = t.archive.WritePolicies(ctx, archive.Policies{hostURL: encodePolicy(policy)})
	}
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.unarchived[hostURL] = true
		return xrpc.Unavailable("the policy of %s is not archived, so repeat the request; %s: %v", hostURL, outcome, err)
	}
	return t.updateHost(hostURL, update.apply)
}

// writeUnarchivedPolicies makes the archive equal to the disk after failed updates, whichever of them it has.
func (t *hostTable) writeUnarchivedPolicies(ctx context.Context) error {
	if err := t.archiveTurn.Acquire(ctx, 1); err != nil {
		return nil // The relay is stopping.
	}
	defer t.archiveTurn.Release(1)
	t.mutex.Lock()
	hostURLs, changes := slices.Collect(maps.Keys(t.unarchived)), archive.Policies{}
	for _, hostURL := range hostURLs {
		changes[hostURL] = ""
		if policy, isKnown := t.policies[hostURL]; isKnown {
			changes[hostURL] = encodePolicy(policy)
		}
	}
	clear(t.unarchived)
	t.mutex.Unlock()
	err := t.archive.WritePolicies(ctx, changes)
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, hostURL := range hostURLs {
			t.unarchived[hostURL] = true
		}
	}
	return err
}

// mergePolicies archives the stored policies that the archive lacks, and applies the archive's.
func (t *hostTable) mergePolicies(ctx context.Context) error {
	if err := t.archiveTurn.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", archive.ErrUnavailable, err)
	}
	defer t.archiveTurn.Release(1)
	stored := archive.Policies{}
	if err := t.sink.scanRows(store.PrefixBounds([]byte(hostPrefix)), func(key, value []byte) error {
		stored[string(key[len(hostPrefix):])] = string(value)
		return nil
	}); err != nil {
		return err
	}
	merged, err := t.archive.MergePolicies(ctx, stored)
	for hostURL, encoded := range merged {
		if encoded == "" || encoded == stored[hostURL] {
			continue
		}
		var archived hostpolicy.Policy
		if err := json.Unmarshal([]byte(encoded), &archived); err != nil {
			return fmt.Errorf("the archived policy of host %s: %w", hostURL, err)
		}
		t.mutex.Lock()
		err := t.setPolicy(hostURL, archived)
		t.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return err
}
