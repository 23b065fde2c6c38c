package remote

import (
	"context"

	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// Administration is what an operator does with a partition. Partition and the indexer implement it.
type Administration interface {
	// UpdateTakedown returns once the change is durable and in the feed. It is idempotent.
	UpdateTakedown(ctx context.Context, takedown repostore.Takedown) error
	// ListTakedowns returns the takedowns that are in force.
	ListTakedowns(ctx context.Context, page TakedownPage) ([]repostore.Takedown, error)
	// UpdateHost returns the resulting policy once it is durable. It is idempotent.
	UpdateHost(ctx context.Context, update reposync.HostUpdate) (reposync.HostPolicy, error)
}

// TakedownPage selects the first Limit takedowns whose cursor is at least Start.
type TakedownPage struct {
	Start string `json:"start"`
	Limit int    `json:"limit"`
}

// UpdateTakedown implements Administration.
func (p *Partition) UpdateTakedown(ctx context.Context, takedown repostore.Takedown) error {
	_, err := callProcedure[struct{}](ctx, p, UpdateTakedownNSID, takedown)
	return err
}

// ListTakedowns implements Administration.
func (p *Partition) ListTakedowns(ctx context.Context, page TakedownPage) ([]repostore.Takedown, error) {
	return callProcedure[[]repostore.Takedown](ctx, p, ListTakedownsNSID, page)
}

// UpdateHost implements Administration.
func (p *Partition) UpdateHost(ctx context.Context, update reposync.HostUpdate) (reposync.HostPolicy, error) {
	return callProcedure[reposync.HostPolicy](ctx, p, UpdateHostNSID, update)
}
