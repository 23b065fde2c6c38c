package migration

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

// Reasons why a migration does not continue.
var (
	ErrSuperseded    = errors.New("the account has moved since this migration began, so its copy is outdated")
	ErrSourceRevoked = errors.New("the old host no longer speaks for the account, so nothing more can be copied from it")

	errRevokedByRecovery = fmt.Errorf("%w: an unfinished recovery has replaced its signing key", ErrSourceRevoked)
)

// IsSuperseded reports whether something other than this migration has moved the account.
func (s State) IsSuperseded(history plc.History) bool {
	head := history.Head().Data
	switch {
	case isHost(head, s.Destination.Host):
		return false
	case s.Step == handover.StepActivate || s.Step == handover.StepRetire:
		return true
	}
	return s.Step != handover.StepCreate && s.SourceHost != "" && head.Host() != s.SourceHost
}

// HasPublished reports whether this migration, and not another device, has made the directory name the new host.
// The caller has checked that the directory names it. A state that the first release saved has no Move.
func (s State) HasPublished() bool {
	return s.Move.Prev.Defined() || s.SourceHost == "" && (s.Step == handover.StepActivate || s.Step == handover.StepRetire)
}

// HasRevokedSource reports whether head names the interim key of this recovery.
func (s State) HasRevokedSource(head plc.Data) bool {
	return s.InterimKey != "" && head.SigningKey() == s.InterimKey
}

func (m *migration) isInterim(data plc.Data) bool {
	return IsInterim(m.DID, data, m.RotationKey, &m.state)
}

// checkSourceHasAuthority refuses a step that would copy from a host which the directory does not name.
func (m *migration) checkSourceHasAuthority() error {
	isCopying := m.state.Step == handover.StepCopy || m.state.Step == handover.StepSwitch
	head := m.observation.History.Head().Data
	switch {
	case m.Source == nil || !isCopying:
		return nil
	case m.isInterim(head):
		return errRevokedByRecovery
	case isHost(head, m.Source.Session().Host):
		return nil
	}
	if m.observation.IsNamed && m.state.HasPublished() {
		return nil
	}
	return fmt.Errorf("%w: the directory names %q", ErrSourceRevoked, head.Host())
}

// replaceLostAccount creates the account again if the new host has lost it before the move is published.
func (m *migration) replaceLostAccount(ctx context.Context) error {
	head := m.observation.History.Head().Data
	isUnpublished := !isHost(head, m.state.Destination.Host) || m.isInterim(head)
	if m.Source != nil {
		isUnpublished = isHost(head, m.Source.Session().Host)
	}
	if m.state.Step == handover.StepCreate || !isUnpublished {
		return nil
	}
	// Without a session, an earlier run was killed here.
	if isPresent, err := hasAccount(ctx, m.HTTP, m.state.Destination.Host, m.DID); isPresent && m.state.Destination.AccessToken != "" || err != nil {
		return err
	}
	m.state.Destination = client.Session{Host: m.state.Destination.Host}
	m.state.ImportedCommit, m.state.ImportedRev, m.recommended = cid.CID{}, 0, plc.Data{}
	m.state.ConfirmedBlobs, m.state.InitialRev, m.state.HasLaterPreferences = nil, 0, false
	if err := m.SaveState(m.state); err != nil {
		return err
	}
	if err := m.createAccount(ctx); err != nil {
		return err
	}
	if err := m.SaveState(m.state); err != nil || m.Source != nil {
		return err
	}
	return m.observeDirectory(ctx) // A recovery has published its interim key.
}

// CanStartOver reports whether a recovery to destinationURL may replace an unfinished migration. The signed move
// must be unable to nullify the recovery, and the migration must be superseded, have another destination or have
// lost its account there.
func CanStartOver(ctx context.Context, directory plc.Client, did ids.DID, state State, destinationURL string) (bool, error) {
	m := &migration{Config: Config{DID: did, Directory: directory}}
	if err := m.observeDirectory(ctx); err != nil || m.observation.CanTakeEffect(state.Move) {
		return false, err
	}
	if destinationURL != state.Destination.Host || state.IsSuperseded(m.observation.History) {
		return true, nil
	}
	isPresent, err := hasAccount(ctx, directory.HTTP, destinationURL, did)
	return !isPresent, err
}
