package indexer

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const correctionPageSize = 1000

// correctWebIdentities compares the stored did:web accounts with the directory replica, once this member first serves as the leader.
func (x *Indexer) correctWebIdentities(ctx context.Context) error {
	for after := ids.DID(""); syncutil.Sleep(ctx, catalogPollInterval, nil) == nil; {
		session, err := x.requireActiveSession()
		if err != nil || !x.isCaughtUp() {
			continue
		}
		identities, err := x.directoryReplica.ListWebIdentities(after, correctionPageSize)
		if err != nil || len(identities) == 0 {
			return err
		}
		if err := session.correctIdentities(ctx, identities); err != nil {
			x.node.Logger.Debug("the comparison of did:web identities is repeated", "error", err)
			continue
		}
		after = identities[len(identities)-1].DID
	}
	return nil
}

func (s *session) correctIdentities(ctx context.Context, identities []identity.Identity) error {
	queries := make([]viewstate.Query, len(identities))
	for index := range identities {
		queries[index] = viewstate.Query{Kind: viewstate.QueryAccount, DID: identities[index].DID}
	}
	response, err := s.indexer.Fill(ctx, viewstate.FeedPosition{}, queries)
	for index := 0; index < len(identities) && err == nil; index++ {
		current, stored := &identities[index], response.Results[index].Account
		if stored != nil && stored.Epoch == current.Epoch && (stored.Host != current.Host || stored.SigningKey != current.SigningKey) {
			err = s.executeControl(ctx, repostore.Control{Correction: &repostore.IdentityCorrection{DID: current.DID, Epoch: current.Epoch, Host: current.Host, SigningKey: current.SigningKey}})
		}
	}
	return err
}
