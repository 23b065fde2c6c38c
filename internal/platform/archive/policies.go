package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	policyPrefix = "policies/"
	// policyShardDigits of a key's hash select one of 256 objects, so a change rewrites a small part of all policies.
	policyShardDigits     = 2
	maxConcurrentRequests = 16
)

var shardName = regexp.MustCompile(fmt.Sprintf("^%s[0-9a-f]{%d}$", policyPrefix, policyShardDigits))

// Policies are an operator's decisions, such as takedowns, bans and quotas, by a key of the role's choice. A decision
// that was reversed keeps its key, with an empty value, so that an old disk cannot bring it back.
type Policies map[string]string

// WritePolicies stores changes, and keeps the other policies. After an error, any part of them may be stored.
func (a *Archive) WritePolicies(ctx context.Context, changes Policies) error {
	_, err := a.updateShards(ctx, a.splitPolicies(changes), func(stored, changes Policies) { maps.Copy(stored, changes) })
	return err
}

// RaisePolicies is WritePolicies for values that start with a version. It keeps a stored value that sorts higher, so a
// delayed call of a former leader undoes nothing.
func (a *Archive) RaisePolicies(ctx context.Context, changes Policies) error {
	_, err := a.updateShards(ctx, a.splitPolicies(changes), func(stored, changes Policies) {
		for key, value := range changes {
			stored[key] = max(stored[key], value)
		}
	})
	return err
}

// MergePolicies stores those of a disk's policies whose keys the archive lacks, and returns all policies. A service
// calls it before it serves from a disk that may be old or empty, and then applies the result.
func (a *Archive) MergePolicies(ctx context.Context, local Policies) (Policies, error) {
	shards := a.splitPolicies(local)
	for object, err := range a.ListObjects(ctx, policyPrefix, "") {
		if err != nil {
			return nil, err
		}
		if shards[object.Name] == nil && shardName.MatchString(object.Name) { // Tools leave files of their own.
			shards[object.Name] = Policies{}
		}
	}
	return a.updateShards(ctx, shards, func(stored, local Policies) {
		for key, value := range local {
			if _, exists := stored[key]; !exists {
				stored[key] = value
			}
		}
	})
}

// splitPolicies groups policies by the name of their object.
func (a *Archive) splitPolicies(policies Policies) map[string]Policies {
	shards := make(map[string]Policies)
	for key, value := range policies {
		name := policyPrefix + a.HashName(key)[:policyShardDigits]
		if shards[name] == nil {
			shards[name] = Policies{}
		}
		shards[name][key] = value
	}
	return shards
}

// updateShards calls merge with the stored and the given policies of each object, and returns the union of the results.
func (a *Archive) updateShards(ctx context.Context, shards map[string]Policies, merge func(stored, given Policies)) (Policies, error) {
	var mutex sync.Mutex
	union := Policies{}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentRequests)
	for name, given := range shards {
		requests.Go(func() error {
			var stored Policies
			_, err := a.UpdateObject(ctx, name, func(encoded []byte) ([]byte, error) {
				stored = Policies{}
				if encoded != nil {
					if err := json.Unmarshal(encoded, &stored); err != nil {
						return nil, a.describeError(name, fmt.Errorf("%w: %w", ErrDamaged, err))
					}
				}
				merge(stored, given)
				return json.Marshal(stored)
			})
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(union, stored)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return union, nil
}
