package remote

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// Administration is what an operator does with a partition. Partition and the indexer implement it.
type Administration interface {
	// UpdateTakedown returns once the change is durable and in the feed. It is idempotent.
	UpdateTakedown(ctx context.Context, takedown repostore.Takedown) error
	// ListTakedowns returns the takedowns that are in force.
	ListTakedowns(ctx context.Context, page TakedownPage) ([]repostore.Takedown, error)
	// UpdateHost returns the resulting policy once it is durable. It is idempotent.
	UpdateHost(ctx context.Context, update hostpolicy.Update) (hostpolicy.Policy, error)
}

// TakedownPage selects the first Limit takedowns whose cursor is at least Start.
type TakedownPage struct {
	Start string `json:"start"`
	Limit int    `json:"limit"`
}

// UpdateTakedown implements Administration.
func (p *Partition) UpdateTakedown(ctx context.Context, takedown repostore.Takedown) error {
	_, err := callConditionally[struct{}](ctx, p, UpdateTakedownNSID, takedown)
	return err
}

// ListTakedowns implements Administration.
func (p *Partition) ListTakedowns(ctx context.Context, page TakedownPage) ([]repostore.Takedown, error) {
	return callProcedure[[]repostore.Takedown](ctx, p, ListTakedownsNSID, page)
}

// UpdateHost implements Administration.
func (p *Partition) UpdateHost(ctx context.Context, update hostpolicy.Update) (hostpolicy.Policy, error) {
	return callConditionally[hostpolicy.Policy](ctx, p, UpdateHostNSID, update)
}

// UpdateLabelTakedowns implements viewstate.LabelTakedownStore.
func (p *Partition) UpdateLabelTakedowns(ctx context.Context, updates []viewstate.LabelTakedown) (storeID string, err error) {
	return callProcedure[string](ctx, p, UpdateLabelTakedownsNSID, append([]viewstate.LabelTakedown{}, updates...))
}

// ClaimLabelers implements viewstate.LabelTakedownStore.
func (p *Partition) ClaimLabelers(ctx context.Context, labelers []ids.DID) (storeID string, err error) {
	return callProcedure[string](ctx, p, ClaimLabelersNSID, labelers)
}

// ListLabelTakedowns implements viewstate.LabelTakedownStore.
func (p *Partition) ListLabelTakedowns(ctx context.Context, cursor string) (viewstate.LabelTakedownPage, error) {
	return callProcedure[viewstate.LabelTakedownPage](ctx, p, ListLabelTakedownsNSID, cursor)
}

// A copy of an update can reach the leader after its caller has returned, for example through a paused
// member. So each update names the version of its subject that it replaces, and its own random version.
const (
	ExpectedVersionHeader = "Mumble-Indexer-Expected-Version"
	VersionHeader         = "Mumble-Indexer-Version"
)

// VersionConflict is the output of an update that was not executed, because its subject has neither of its versions.
type VersionConflict struct {
	CurrentVersion string `json:"currentVersion"`
}

// callConditionally is callProcedure for an update whose delayed copies must not undo a later update.
// Its first call only learns the current version.
func callConditionally[T any](ctx context.Context, p *Partition, nsid string, input any) (output T, err error) {
	for expectedVersion := ""; ; {
		version := rand.Text()
		body, err := callLeader[json.RawMessage](ctx, p, func(ctx context.Context, client xrpc.Client, output any) error {
			client.Header = client.Header.Clone()
			client.Header.Set(ExpectedVersionHeader, expectedVersion)
			client.Header.Set(VersionHeader, version)
			return client.Procedure(ctx, nsid, input, output)
		})
		var conflict VersionConflict
		if err == nil {
			err = errors.Join(json.Unmarshal(body, &conflict), json.Unmarshal(body, &output))
		}
		if expectedVersion = conflict.CurrentVersion; err != nil || expectedVersion == "" {
			return output, err
		}
	}
}
