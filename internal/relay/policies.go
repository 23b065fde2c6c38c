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

// The archive has each host's storedPolicy as JSON, by the host's URL. At every start, each of its settings replaces the disk's,
// unless that is later: the relay has taken it while it had no archive, or could not reach it.

const policyWriteTimeout = 5 * time.Second

type storedPolicy struct {
	hostpolicy.Policy
	Versions policyVersions `json:"versions,omitzero"`
	// IsArchived, on the disk, means that the archive has had Versions for the host. If it lacks them, 2ed7ce04 has written it since.
	IsArchived bool `json:"archived,omitempty"`
}

// policyVersions holds the Unix time in microseconds of the operator's last change of each setting, or 0. Each has its own, so
// that a new quota on an old or empty disk does not lift a ban.
type policyVersions struct {
	Banned       int64 `json:"banned,omitempty"`
	AccountLimit int64 `json:"accountLimit,omitempty"`
	HostQuota    int64 `json:"hostQuota,omitempty"`
}

func encodePolicy(policy storedPolicy) string {
	encoded, _ := json.Marshal(policy) // Numbers and booleans always encode.
	return string(encoded)
}

// applyUpdate raises the version of each setting of update, also if the clock has gone back.
func (p *storedPolicy) applyUpdate(update HostUpdate, now time.Time) {
	raiseVersion := func(version *int64) { *version = max(*version+1, now.UnixMicro()) }
	if update.Banned != nil {
		p.Banned = *update.Banned
		raiseVersion(&p.Versions.Banned)
	}
	if update.AccountLimit != nil {
		p.AccountLimit = *update.AccountLimit
		raiseVersion(&p.Versions.AccountLimit)
	}
	if update.HostQuota != nil {
		p.HostQuota = *update.HostQuota
		raiseVersion(&p.Versions.HostQuota)
	}
}

// takeLaterSettings copies the settings of other that have a higher version.
func (p *storedPolicy) takeLaterSettings(other storedPolicy) {
	if other.Versions.Banned > p.Versions.Banned {
		p.Banned, p.Versions.Banned = other.Banned, other.Versions.Banned
	}
	if other.Versions.AccountLimit > p.Versions.AccountLimit {
		p.AccountLimit, p.Versions.AccountLimit = other.AccountLimit, other.Versions.AccountLimit
	}
	if other.Versions.HostQuota > p.Versions.HostQuota {
		p.HostQuota, p.Versions.HostQuota = other.HostQuota, other.Versions.HostQuota
	}
}

// changePolicy applies an operator's update once the archive has it. A ban applies at once.
func (t *hostTable) changePolicy(ctx context.Context, hostURL string, update HostUpdate) error {
	if t.archive == nil {
		return t.updateHost(hostURL, func(policy *storedPolicy) { policy.applyUpdate(update, t.now()) })
	}
	outcome := "nothing has changed"
	if update.Banned != nil && *update.Banned {
		outcome = "the ban applies, but would be lost with this disk"
		if err := t.updateHost(hostURL, func(policy *storedPolicy) { policy.applyUpdate(HostUpdate{Banned: update.Banned}, t.now()) }); err != nil {
			return err
		}
	}
	var updated storedPolicy
	ctx, cancel := context.WithTimeout(ctx, policyWriteTimeout)
	defer cancel()
	err := t.archiveTurn.Acquire(ctx, 1)
	if err == nil {
		defer t.archiveTurn.Release(1)
		var isKnown bool
		if updated, isKnown = t.getPolicy(hostURL); !isKnown {
			updated.Policy = t.defaultPolicy
		}
		updated.applyUpdate(update, t.now())
		err = t.archive.WritePolicies(ctx, archive.Policies{hostURL: encodePolicy(updated)})
	}
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.unarchived[hostURL] = true
		return xrpc.Unavailable("the policy of %s is not archived, so repeat the request; %s: %v", hostURL, outcome, err)
	}
	return t.updateHost(hostURL, func(policy *storedPolicy) {
		policy.takeLaterSettings(updated)
		policy.IsArchived = true
	})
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

// mergePolicies gives the disk and the archive the later version of each setting.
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
	later := archive.Policies{}
	for hostURL, encoded := range merged {
		if encoded == "" {
			continue
		}
		var archived storedPolicy
		if err := json.Unmarshal([]byte(encoded), &archived); err != nil {
			return fmt.Errorf("the archived policy of host %s: %w", hostURL, err)
		}
		archived.IsArchived = archived.Versions != policyVersions{}
		policy, err := t.adoptArchivedPolicy(hostURL, archived)
		if err != nil {
			return err
		}
		if policy != archived {
			later[hostURL] = encodePolicy(policy)
		}
	}
	if err == nil {
		err = t.archive.WritePolicies(ctx, later)
	}
	return err
}

// adoptArchivedPolicy stores and returns archived with the disk's later settings.
func (t *hostTable) adoptArchivedPolicy(hostURL string, archived storedPolicy) (storedPolicy, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own, isKnown := t.policies[hostURL]
	if archived.IsArchived || !own.IsArchived {
		archived.takeLaterSettings(own)
	}
	if isKnown && archived == own {
		return own, nil
	}
	return archived, t.setPolicy(hostURL, archived)
}
