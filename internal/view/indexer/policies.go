package indexer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// The operator's takedowns and host policies are in the store and in the archive. Either copy can be behind: the disk may be
// old or empty, and the archive may have been unreachable. So each decision has a version, and the higher one wins. A reversed
// decision keeps its version. See journal/decisions/view-record-in-the-archive.md.

const (
	// A policy's key is the resume state key of its value. Its version is under policyVersionPrefix and that key.
	policyVersionPrefix = "viewPolicyVersion/"
	// policyBatchSize is the number of policies that are applied without waiting for the disk.
	policyBatchSize = 1000
)

// policy is one decision. Its value is empty if it was reversed, and its version is zero if an earlier release stored it.
type policy struct {
	version int64
	value   string
}

type policySet map[string]policy

// encode returns values that sort by version. An unversioned policy is below every later decision.
func (s policySet) encode() archive.Policies {
	encoded := make(archive.Policies, len(s))
	for key, policy := range s {
		encoded[key] = fmt.Sprintf("%019d %s", max(1, policy.version), policy.value)
	}
	return encoded
}

func decodePolicies(encoded archive.Policies) (policySet, error) {
	policies := make(policySet, len(encoded))
	for key, text := range encoded {
		digits, value, _ := strings.Cut(text, " ")
		version, err := strconv.ParseInt(digits, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%w: the version of the policy %q: %w", archive.ErrDamaged, key, err)
		}
		policies[key] = policy{version, value}
	}
	return policies, nil
}

// mergePolicies returns what the store and the archive each lack. A key in recent was decided in this session, and so wins
// whatever the clocks say. So does a value that has changed under an equal version, because a version is stored after its value.
func mergePolicies(stored, archived, recent policySet) (toStore, toArchive policySet) {
	toStore, toArchive = policySet{}, policySet{}
	for key, theirs := range archived {
		ours := stored[key]
		_, isRecent := recent[key]
		switch {
		case ours == theirs:
		case ours.version > theirs.version:
			toArchive[key] = ours
		case isRecent || ours.version == theirs.version:
			ours.version = theirs.version + 1
			toStore[key], toArchive[key] = ours, ours
		default:
			toStore[key] = theirs
		}
	}
	return toStore, toArchive
}

// policyKeeper makes a session's changes of policies, and keeps the store and the archive equal.
type policyKeeper struct {
	*session
	// archiveTurn is held during requests to the archive, and guards the fields of the last registration.
	archiveTurn           *semaphore.Weighted
	registeredAt          time.Time
	registeredCallerCount int64
	isMerged              atomic.Bool
	// mutex is held while stored policies change, and guards unarchived.
	mutex      sync.Mutex
	unarchived policySet
}

func newPolicyKeeper(s *session) *policyKeeper {
	return &policyKeeper{session: s, archiveTurn: semaphore.NewWeighted(1), unarchived: policySet{}}
}

// updatePolicies calls change, which stores values and returns their keys, and returns once those are archived.
func (k *policyKeeper) updatePolicies(ctx context.Context, change func(context.Context) (keys []string, err error)) error {
	// The feed's watermark must not pass a command while it may still be applied.
	if err := k.applyChange(context.WithoutCancel(ctx), change); err != nil {
		return err
	}
	if err := k.archivePolicies(ctx); err != nil {
		return k.indexer.newUnavailableError("has applied the change, but cannot archive it yet: " + err.Error())
	}
	return nil
}

func (k *policyKeeper) applyChange(ctx context.Context, change func(context.Context) ([]string, error)) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	keys, err := change(ctx)
	if err != nil {
		return err
	}
	changed := policySet{}
	for _, key := range keys {
		stored, err := k.loadPolicy(key)
		if err != nil {
			return err
		}
		changed[key] = policy{max(stored.version+1, k.indexer.node.Now().UnixMicro()), stored.value}
	}
	if k.indexer.archive != nil {
		maps.Copy(k.unarchived, changed)
	}
	return k.storePolicies(ctx, changed)
}

// archivePolicies returns once the archive has every earlier change. Its first success also applies what the store lacks.
func (k *policyKeeper) archivePolicies(ctx context.Context) error {
	if k.indexer.archive == nil {
		return nil
	}
	if err := k.archiveTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.archiveTurn.Release(1)
	if k.isMerged.CompareAndSwap(false, true) {
		if err := k.mergeWithArchive(ctx); err != nil {
			k.isMerged.Store(false)
			return err
		}
	}
	k.mutex.Lock()
	sent := maps.Clone(k.unarchived)
	k.mutex.Unlock()
	if err := k.indexer.archive.RaisePolicies(ctx, sent.encode()); err != nil {
		return err
	}
	if err := k.renewRegistration(ctx, len(sent) > 0); err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.unarchived, func(key string, current policy) bool { return current == sent[key] })
	return nil
}

func (k *policyKeeper) mergeWithArchive(ctx context.Context) error {
	stored, err := k.loadPolicies()
	if err != nil {
		return err
	}
	encoded, err := k.indexer.archive.MergePolicies(ctx, stored.encode())
	if err != nil {
		return err
	}
	archived, err := decodePolicies(encoded)
	if err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if stored, err = k.loadPolicies(); err != nil {
		return err
	}
	maps.DeleteFunc(archived, func(key string, _ policy) bool { return !k.ownsPolicy(key) })
	toStore, toArchive := mergePolicies(stored, archived, k.unarchived)
	maps.Copy(k.unarchived, toArchive)
	return k.storePolicies(ctx, toStore)
}

// ownsPolicy is false for the takedowns of other slots, whose versions a split has copied.
func (k *policyKeeper) ownsPolicy(key string) bool {
	if takedown, isTakedown := repostore.ParseTakedownKey(key); isTakedown {
		return k.indexer.config.Slots.Contains(takedown.DID.Slot())
	}
	return strings.HasPrefix(key, reposync.HostPolicyPrefix)
}

func (k *policyKeeper) loadPolicy(key string) (policy, error) {
	reader := k.indexer.group.Store()
	value, valueErr := repostore.LoadResumeStateValue(reader, key)
	digits, versionErr := repostore.LoadResumeStateValue(reader, policyVersionPrefix+key)
	version, _ := strconv.ParseInt(string(digits), 10, 64) // An absent version is zero.
	return policy{version, string(value)}, cmp.Or(valueErr, versionErr)
}

func (k *policyKeeper) loadPolicies() (policySet, error) {
	policies := policySet{}
	for _, prefix := range []string{repostore.TakedownKeyPrefix, reposync.HostPolicyPrefix, policyVersionPrefix} {
		entries, err := k.scanResumeState(prefix)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if key, isVersion := strings.CutPrefix(entry.Key, policyVersionPrefix); !isVersion {
				policies[key] = policy{value: string(entry.Value)}
			} else if version, err := strconv.ParseInt(string(entry.Value), 10, 64); err == nil && k.ownsPolicy(key) {
				policies[key] = policy{version, policies[key].value}
			}
		}
	}
	return policies, nil
}

func (k *policyKeeper) scanResumeState(prefix string) (repostate.ResumeState, error) {
	return repostore.ScanResumeState(k.indexer.group.Store(), prefix, string(store.PrefixEnd([]byte(prefix))), math.MaxInt)
}

// storePolicies applies the values that differ from the stored ones, and then stores all versions. It requires mutex.
func (k *policyKeeper) storePolicies(ctx context.Context, policies policySet) error {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(policies)), policyBatchSize) {
		waits := make([]waitFunc, len(keys))
		for index, key := range keys {
			waits[index] = k.proposeValue(ctx, key, policies[key].value)
		}
		var versions repostate.ResumeState
		var firstErr error
		for index, key := range keys {
			// Before format 7 the takedown of an absent account is rejected. Without its version, a later session repeats it.
			if _, err := waits[index](context.WithoutCancel(ctx)); err == nil {
				versions = append(versions, repostate.ResumeStateEntry{Key: policyVersionPrefix + key, Value: strconv.AppendInt(nil, policies[key].version, 10)})
			} else if !errors.Is(err, repostore.ErrUnknownAccount) {
				firstErr = cmp.Or(firstErr, err)
			}
		}
		if err := cmp.Or(firstErr, k.storeResumeStateEntries(ctx, versions...)); err != nil {
			return err
		}
	}
	return nil
}

// proposeValue starts to apply the value of a policy, unless the store has it.
func (k *policyKeeper) proposeValue(ctx context.Context, key, value string) waitFunc {
	stored, err := k.loadPolicy(key)
	if takedown, isTakedown := repostore.ParseTakedownKey(key); err == nil && stored.value != value {
		if takedown.IsApplied = value != ""; isTakedown {
			return k.propose(&repostore.Command{Control: &repostore.Control{Takedown: &takedown}})
		}
		err = k.applyHostPolicy(ctx, key, value)
	}
	return func(context.Context) (repostore.Outcome, error) { return repostore.Outcome{}, err }
}

func (k *policyKeeper) applyHostPolicy(ctx context.Context, key, value string) error {
	engine := k.engine.Load()
	if engine == nil {
		return k.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: key, Value: []byte(value)})
	}
	var policy hostpolicy.Policy
	if err := json.Unmarshal([]byte(cmp.Or(value, "{}")), &policy); err != nil {
		return fmt.Errorf("%w: the policy %q: %w", archive.ErrDamaged, key, err)
	}
	return engine.ReplaceHostPolicy(ctx, strings.TrimPrefix(key, reposync.HostPolicyPrefix), policy)
}
