package indexer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/viewstate"
)

// Slots implements viewstate.Partition.
func (x *Indexer) Slots() ids.SlotRange { return x.config.Slots }

// requireEngine returns the engine, which only the leader of an active partition has.
func (x *Indexer) requireEngine() (*reposync.Engine, error) {
	engine := x.getEngine()
	if engine == nil {
		return nil, x.newUnavailableError("is not ingesting on this member")
	}
	return engine, nil
}

// Barrier implements viewstate.Partition on the leader.
func (x *Indexer) Barrier(ctx context.Context, awaited []ids.DID) (viewstate.FeedPosition, error) {
	if len(awaited) > viewstate.MaxAwaited {
		return viewstate.FeedPosition{}, fmt.Errorf("%w: %d awaited repositories are more than %d", viewstate.ErrInvalidQuery, len(awaited), viewstate.MaxAwaited)
	}
	engine, err := x.requireEngine()
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	engine.Prioritize(awaited...)
	err = engine.Barrier(ctx, awaited...)
	if _, ok := errors.AsType[*identity.UnconfirmedError](err); ok {
		err = xrpc.NewError(http.StatusServiceUnavailable, "IdentityUnconfirmed", "%v", err)
	}
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	return x.loadServedPosition()
}

// loadServedPosition returns the position of this member's state, if it may be served.
func (x *Indexer) loadServedPosition() (viewstate.FeedPosition, error) {
	snapshot, err := x.openServedSnapshot(viewstate.FeedPosition{})
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	return snapshot.position, snapshot.Close()
}

// Status implements viewstate.Partition on the leader.
func (x *Indexer) Status(ctx context.Context, did ids.DID) (viewstate.RepoStatus, error) {
	engine, err := x.requireEngine()
	if err != nil {
		return viewstate.RepoStatus{}, err
	}
	response, err := x.Fill(ctx, viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QueryAccount, DID: did}})
	if err != nil {
		return viewstate.RepoStatus{}, err
	}
	ingestion, err := engine.GetRepoStatus(did)
	if err != nil {
		return viewstate.RepoStatus{}, err
	}
	status := viewstate.RepoStatus{Found: response.Results[0].Found, IdentityAge: time.Since(engine.IdentityTime())}
	if status.Found {
		status.Account = *response.Results[0].Account
	}
	identity, _ := x.directoryReplica.Lookup(did)
	if status.HasIdentity = identity.SigningKey.Defined(); !status.Found && x.config.Collections.IsPartial() {
		status.UntrackedKey = identity.SigningKey
	}
	status.Reason = describeIngestion(&ingestion)
	status.Ingestion, err = json.Marshal(ingestion)
	return status, err
}

// describeIngestion returns the most useful single reason for which a repository may be behind.
func describeIngestion(status *reposync.RepoStatus) string {
	switch rejection := status.LastRejection; {
	case status.Restriction != "":
		return "restricted: " + status.Restriction
	case status.DeferredCommits > 0:
		return fmt.Sprintf("%d commits are deferred", status.DeferredCommits)
	case status.HostError != "":
		return "the host does not answer: " + status.HostError
	case rejection != nil:
		return fmt.Sprintf("%s from %s: %s", rejection.Reason, rejection.Source, rejection.Detail)
	case status.RepairStep != "":
		return "repair step " + status.RepairStep + " is pending"
	}
	return ""
}

// RequestRepair implements viewstate.Partition on the leader. It also resolves the account's handle again.
func (x *Indexer) RequestRepair(ctx context.Context, did ids.DID) error {
	engine, err := x.requireEngine()
	if err != nil {
		return err
	}
	if err = engine.RequestRepair(ctx, did); errors.Is(err, reposync.ErrUnknownDID) {
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "%v", err)
	}
	if session := x.session.Load(); err == nil && session != nil {
		_, err = session.requestHandleChecks(did)(ctx)
	}
	return err
}
