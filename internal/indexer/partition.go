package indexer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/identity"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/reposync"
	"mumble.social/mumble/internal/viewstate"
	"mumble.social/mumble/internal/xrpc"
)

// Slots implements viewstate.Partition.
func (x *Indexer) Slots() ids.SlotRange { return x.config.Slots }

// Fill implements viewstate.Partition.
func (x *Indexer) Fill(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	if !minPosition.IsZero() {
		// Usually this member has reached minPosition, and needs no round trip to its leader.
		if response, err := x.fillFromSnapshot(ctx, minPosition, queries); !errors.Is(err, viewstate.ErrFeedReset) {
			return response, err
		}
	}
	if err := x.catchUpWithLeader(ctx); err != nil {
		return viewstate.FillResponse{}, err
	}
	return x.fillFromSnapshot(ctx, minPosition, queries)
}

func (x *Indexer) catchUpWithLeader(ctx context.Context) error {
	err := x.group.ReadBarrier(ctx)
	if err != nil && ctx.Err() == nil {
		return x.newUnavailableError("has no leader: " + err.Error())
	}
	return err
}

func (x *Indexer) fillFromSnapshot(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	release, err := x.fillThrottle.acquireTurn(ctx)
	if err != nil {
		return viewstate.FillResponse{}, err
	}
	defer release()
	start := time.Now()
	snapshot, err := x.group.NewSnapshot()
	if err != nil {
		return viewstate.FillResponse{}, err
	}
	defer snapshot.Close()
	metadata, err := x.loadServedMetadata(snapshot)
	if err != nil {
		return viewstate.FillResponse{}, err
	}
	if !minPosition.IsZero() && (!metadata.ContainsPosition(minPosition) || snapshot.LastSeq < minPosition.Offset) {
		return viewstate.FillResponse{}, viewstate.ErrFeedReset
	}
	results, err := x.reader.Fill(ctx, snapshot, queries)
	if err != nil {
		return viewstate.FillResponse{}, err
	}
	x.metrics.fillQueries.Add(float64(len(queries)))
	x.metrics.fillDuration.Observe(time.Since(start).Seconds())
	return viewstate.FillResponse{Position: viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: snapshot.LastSeq}, Results: results}, nil
}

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
	snapshot, err := x.group.NewSnapshot()
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	defer snapshot.Close()
	metadata, err := x.loadServedMetadata(snapshot)
	if err != nil {
		return viewstate.FeedPosition{}, err
	}
	return viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: snapshot.LastSeq}, nil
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
	status.Reason = describeIngestion(&ingestion)
	status.Ingestion, err = json.Marshal(ingestion)
	return status, err
}

// describeIngestion returns the most useful single reason for which a repository may be behind.
func describeIngestion(status *reposync.RepoStatus) string {
	switch rejection := status.LastRejection; {
	case status.HostError != "":
		return "the host does not answer: " + status.HostError
	case rejection != nil:
		return fmt.Sprintf("%s from %s: %s", rejection.Reason, rejection.Source, rejection.Detail)
	case status.RepairStep != "":
		return "repair step " + status.RepairStep + " is pending"
	}
	return ""
}

// RequestRepair implements viewstate.Partition on the leader.
func (x *Indexer) RequestRepair(ctx context.Context, did ids.DID) error {
	engine, err := x.requireEngine()
	if err != nil {
		return err
	}
	if err = engine.RequestRepair(ctx, did); errors.Is(err, reposync.ErrUnknownDID) {
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "%v", err)
	}
	return err
}
