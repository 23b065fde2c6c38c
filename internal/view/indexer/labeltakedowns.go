package indexer

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// UpdateLabelTakedowns implements viewstate.LabelTakedownStore on the leader. It proposes only the updates that change its state.
// A restored, rebuilt or split partition has a new session, and so a new store ID.
func (x *Indexer) UpdateLabelTakedowns(ctx context.Context, updates []viewstate.LabelTakedown) (storeID string, err error) {
	session, err := x.requireActiveSession()
	if err != nil {
		return "", err
	}
	if len(updates) > viewstate.MaxLabelTakedowns {
		return "", xrpc.InvalidRequest("the request has %d takedowns, expected at most %d", len(updates), viewstate.MaxLabelTakedowns)
	}
	var changes []viewstate.LabelTakedown
	for _, update := range updates {
		if !x.config.Slots.Contains(update.DID.Slot()) {
			return "", x.newUnavailableError("does not own the subject of a takedown")
		}
		if update.State == viewstate.LabelWithdrawn && session.labelerClaims.mayBeClaimed(update.Labeler) {
			return "", xrpc.NewError(http.StatusConflict, "LabelerClaimed", "another query node may have the default labeler %s", update.Labeler)
		}
		stored, err := repostore.LoadLabelTakedowns(x.group.Store(), update.DID, update.Path)
		if err != nil {
			return "", err
		}
		if _, isChanged := viewstate.MergeLabelTakedown(stored, update); isChanged {
			changes = append(changes, update)
		}
	}
	if len(changes) > 0 && !x.hasFormat7() {
		return "", xrpc.NewError(http.StatusNotImplemented, "MethodNotImplemented", "the partition has a member of an earlier release, which knows no takedowns of labelers")
	} else if len(changes) > 0 {
		// The feed's watermark must not pass the command while it may still be applied.
		err = session.executeControl(context.WithoutCancel(ctx), repostore.Control{LabelTakedowns: changes})
	}
	// Another query node may still have the withdrawn labeler as a default one.
	if slices.ContainsFunc(changes, func(change viewstate.LabelTakedown) bool { return change.State == viewstate.LabelWithdrawn }) {
		session.withdrawalCount.Add(1)
	}
	return session.formatStoreID(), err
}

func (s *session) formatStoreID() string { return fmt.Sprint(s.id, "/", s.withdrawalCount.Load()) }

// ClaimLabelers implements viewstate.LabelTakedownStore on the leader.
func (x *Indexer) ClaimLabelers(_ context.Context, labelers []ids.DID) (storeID string, err error) {
	session, err := x.requireActiveSession()
	if err != nil {
		return "", err
	}
	for _, labeler := range labelers {
		session.labelerClaims.addClaim(labeler)
	}
	return session.formatStoreID(), nil
}

// labelerClaims has the time of the last claim of each labeler in one session.
type labelerClaims struct{ times sync.Map }

func (c *labelerClaims) addClaim(labeler ids.DID) { c.times.Store(labeler, time.Now()) }

// mayBeClaimed treats its first call as a claim, because the session does not know those that the previous one has received.
func (c *labelerClaims) mayBeClaimed(labeler ids.DID) bool {
	claimTime, _ := c.times.LoadOrStore(labeler, time.Now())
	return time.Since(claimTime.(time.Time)) < viewstate.LabelerClaimDuration
}

// ListLabelTakedowns implements viewstate.LabelTakedownStore.
func (x *Indexer) ListLabelTakedowns(ctx context.Context, cursor string) (viewstate.LabelTakedownPage, error) {
	snapshot, err := x.openFillSnapshot(ctx, viewstate.FeedPosition{})
	if err != nil {
		return viewstate.LabelTakedownPage{}, err
	}
	defer snapshot.Close()
	return repostore.ListLabelTakedowns(snapshot, cursor)
}
