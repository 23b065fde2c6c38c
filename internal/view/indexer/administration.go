package indexer

import (
	"context"
	"errors"
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// UpdateTakedown implements remote.Administration on the leader.
func (x *Indexer) UpdateTakedown(ctx context.Context, takedown repostore.Takedown) error {
	session := x.session.Load()
	switch {
	case session == nil || session.engine.Load() == nil:
		return x.newUnavailableError("is not ingesting on this member")
	case !x.hasFormat3():
		return x.newUnavailableError("has a member of an earlier release, which knows no takedowns")
	}
	err := session.executeControl(ctx, repostore.Control{Takedown: &takedown})
	if errors.Is(err, repostore.ErrUnknownAccount) {
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this view has no repository for %s", takedown.DID)
	}
	if err != nil || takedown.IsApplied || takedown.Path != "" {
		return err
	}
	// A partition that imported the account during its takedown has stored that as the host's status.
	if head, err := x.machine.LoadHead(x.group.Reader(), takedown.DID); err != nil || head.Active() {
		return err
	}
	return x.RequestRepair(ctx, takedown.DID)
}

// ListTakedowns implements remote.Administration.
func (x *Indexer) ListTakedowns(ctx context.Context, page remote.TakedownPage) ([]repostore.Takedown, error) {
	snapshot, err := x.openFillSnapshot(ctx, viewstate.FeedPosition{})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return repostore.ListTakedowns(snapshot, page.Start, page.Limit)
}

// UpdateHost implements remote.Administration on the leader.
func (x *Indexer) UpdateHost(ctx context.Context, update reposync.HostUpdate) (reposync.HostPolicy, error) {
	engine, err := x.requireEngine()
	if err != nil {
		return reposync.HostPolicy{}, err
	}
	return engine.UpdateHost(ctx, update)
}
