package migration

import (
	"context"
	"fmt"
	"slices"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Abort cancels the signed move, if there is one, and lets the old host accept writes again.
// It fails once the directory names the new host.
func Abort(ctx context.Context, config Config, state State) error {
	m := &migration{Config: config, state: state}
	if err := m.observeDirectory(ctx); err != nil {
		return err
	}
	m.observation.IsNamed = isHost(m.observation.History.Head().Data, state.Destination.Host)
	actions, err := state.PlanAbort(m.observation, m.getOwnerKey())
	if err != nil {
		return err
	}
	return m.executeActions(ctx, actions)
}

// cancelMove publishes the identity's current data in place of the move.
func (m *migration) cancelMove(ctx context.Context) error {
	history := m.observation.History
	data := history.Head().Data
	// The owner's signature must not confirm a removal of the owner's key that the move would have nullified.
	if base := history.FindOperation(m.state.Move.Prev); base != nil && slices.Index(data.RotationKeys, m.getOwnerKey()) != 0 {
		data.RotationKeys = base.Data.RotationKeys
	}
	operation, err := plc.NewUpdate(m.state.Move.Prev, data, m.RotationKey)
	if err == nil {
		err = m.Directory.Submit(ctx, m.DID, operation)
	}
	if err != nil {
		return fmt.Errorf("canceling the signed move: %w", err)
	}
	return nil
}

// reactivateSource also cancels a move of the owner's key that only the old host has a record of.
func (m *migration) reactivateSource(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	if err := m.Source.Procedure(ctx, activateAccountNSID, nil, nil); !client.HasErrorName(err, handover.ErrorMoveInProgress) {
		return err
	}
	// A client.Error lacks the fields that name the move.
	session := m.Source.Session()
	host := xrpc.Client{HTTP: m.Directory.HTTP, BaseURL: session.Host, Token: session.AccessToken}
	err := host.Procedure(ctx, activateAccountNSID, nil, nil)
	move, isPending := handover.FindPendingMove(err)
	if !isPending || move.Signer != m.getOwnerKey() {
		return err
	}
	m.state.Move = move
	if err := m.cancelMove(ctx); err != nil {
		return err
	}
	return m.Source.Procedure(ctx, activateAccountNSID, nil, nil)
}
