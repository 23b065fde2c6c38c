package migration

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Abort cancels the signed move, if there is one, and lets the old host accept writes again. It fails once
// the directory names the new host, and succeeds only if it can no longer come to name it.
func Abort(ctx context.Context, config Config, state State) error {
	if config.SaveState == nil {
		config.SaveState = func(State) error { return nil }
	}
	m := &migration{Config: config, state: state}
	actions, err := m.planAbort(ctx)
	if err != nil {
		return err
	}
	if m.Source != nil && !isHost(m.observation.History.Head().Data, m.Source.Session().Host) {
		m.Source = nil // The account has moved on, so its copy there stays inactive.
	}
	if err := m.executeActions(ctx, actions); err != nil {
		return err
	}
	if _, err := m.planAbort(ctx); err != nil {
		return err
	}
	if move := m.state.Move; m.observation.CanTakeEffect(move) {
		return fmt.Errorf("the move that %s signed can still take effect, and only that key or a higher one can cancel it", move.Signer)
	}
	return nil
}

func (m *migration) planAbort(ctx context.Context) ([]handover.Action, error) {
	if err := m.observeDirectory(ctx); err != nil {
		return nil, err
	}
	// If another device has moved the account there, this migration has nothing to complete.
	if head := m.observation.History.Head().Data; isHost(head, m.state.Destination.Host) {
		m.observation.IsNamed = m.state.HasPublished() || head.SigningKey() == m.deriveInterimKey().Public().DIDKey()
	} else {
		m.observation.IsNamed = m.state.HasRevokedSource(head)
	}
	return m.state.PlanAbort(m.observation, m.getOwnerKey())
}

// cancelMove publishes the identity's current data in place of the move.
func (m *migration) cancelMove(ctx context.Context) error {
	history := m.observation.History
	data := history.Head().Data
	currentKeys := data.RotationKeys
	// The owner's signature must not confirm a removal or demotion of the owner's key that the move would have nullified.
	if base := history.FindOperation(m.state.Move.Prev); base != nil && slices.Contains(base.Data.RotationKeys, m.getOwnerKey()) {
		data.RotationKeys = restoreKeyRank(currentKeys, base, m.getOwnerKey())
	}
	operation, err := plc.NewUpdate(m.state.Move.Prev, data, m.RotationKey)
	if err == nil {
		err = m.Directory.Submit(ctx, m.DID, operation)
	}
	if err != nil {
		return fmt.Errorf("canceling the signed move: %w", err)
	}
	if m.ReportAbortWarning != nil && !slices.Equal(data.RotationKeys, currentKeys) {
		m.ReportAbortWarning(fmt.Sprintf("the rotation keys had changed to %v since the move was signed; your key has its rank again, so they are now %v", currentKeys, data.RotationKeys))
	}
	if base := history.FindOperation(m.state.Move.Prev); base != nil && m.ReportAbortWarning != nil {
		removedKeys := slices.DeleteFunc(slices.Clone(base.Data.RotationKeys), func(key string) bool { return slices.Contains(data.RotationKeys, key) })
		if len(removedKeys) > 0 {
			m.ReportAbortWarning(fmt.Sprintf("the rotation keys %v were removed since the move was signed, and the abort has confirmed that; add again any that you need", removedKeys))
		}
	}
	return nil
}

// restoreKeyRank returns currentKeys with didKey before every key that did not outrank it in base.
func restoreKeyRank(currentKeys []string, base *plc.Operation, didKey string) []string {
	var higherKeys, lowerKeys []string
	for index, key := range currentKeys {
		if slices.Contains(listHigherKeys(base, didKey), key) && !slices.Contains(currentKeys[:index], didKey) {
			higherKeys = append(higherKeys, key)
		} else if key != didKey {
			lowerKeys = append(lowerKeys, key)
		}
	}
	keys := slices.Concat(higherKeys, []string{didKey}, lowerKeys)
	return keys[:min(len(keys), plc.MaxRotationKeys)]
}

// reactivateStandardSource first has the host cancel a move that it signed, which its activateAccount does not.
func (m *migration) reactivateStandardSource(ctx context.Context) error {
	if move := m.state.Move; m.observation.CanTakeEffect(move) && move.Signer != m.getOwnerKey() {
		operation, err := RequestSignature(ctx, m.Source, m.HTTP, m.observation.History.Head().Data, m.PLCToken, nil)
		if err == nil && operation.Prev != m.observation.History.Head().CID {
			err = ErrIdentityChanged
		}
		if err == nil {
			err = m.Directory.Submit(ctx, m.DID, operation)
		}
		if err != nil {
			return fmt.Errorf("canceling the move that the old host signed: %w", err)
		}
	}
	if m.state.IsDeactivated || !m.state.Move.Prev.Defined() {
		return nil
	}
	return m.Source.Procedure(ctx, activateAccountNSID, nil, nil)
}

// reactivateSource keeps the status that the owner chose. It also cancels a move of the owner's key that only the
// old host has a record of.
func (m *migration) reactivateSource(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	isMumble, err := isMumbleHost(ctx, m.HTTP, m.Source.Session())
	if err != nil {
		return err
	}
	if !isMumble {
		return m.reactivateStandardSource(ctx)
	}
	if err := cmp.Or(m.checkSourceIsComplete(ctx), m.recordSourceStatus(ctx)); err != nil {
		return err
	}
	return m.unfenceSource(ctx)
}

func (m *migration) unfenceSource(ctx context.Context) error {
	input := handover.Precondition{KeepDeactivated: true}
	if err := m.Source.Procedure(ctx, activateAccountNSID, input, nil); !client.HasErrorName(err, handover.ErrorMoveInProgress) {
		return err
	}
	// A client.Error lacks the fields that name the move.
	session := m.Source.Session()
	host := xrpc.Client{HTTP: m.HTTP, BaseURL: session.Host, Token: session.AccessToken}
	err := host.Procedure(ctx, activateAccountNSID, input, nil)
	move, isPending := handover.FindPendingMove(err)
	if !isPending || !m.RotationKey.Defined() || move.Signer != m.getOwnerKey() {
		return err
	}
	m.state.Move = move
	if err := m.cancelMove(ctx); err != nil {
		return err
	}
	return m.Source.Procedure(ctx, activateAccountNSID, input, nil)
}

// EndFence lets a Mumble host accept writes again after the directory has briefly named another key.
func EndFence(ctx context.Context, host *client.Client, httpClient *http.Client) error {
	m := &migration{Config: Config{Source: host, HTTP: httpClient}}
	return m.reactivateSource(ctx)
}
