// Package migration moves an account to another host, through the standard
// endpoints of both hosts and the directory.
//
// It executes the plans of package handover. Each action can be repeated, and State is saved after each
// step, so the process may be killed at any time. One goroutine, in one process, runs a migration.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	activateAccountNSID    = "com.atproto.server.activateAccount"
	deactivateAccountNSID  = "com.atproto.server.deactivateAccount"
	checkAccountStatusNSID = "com.atproto.server.checkAccountStatus"
	// formerHostTimeout bounds a request to the old host after the directory has changed.
	formerHostTimeout = 10 * time.Second
)

// State is what a migration needs to resume. It holds secrets.
type State struct {
	handover.Client
	Destination client.Session `json:"destination"` // Only Host is set before StepCreate completes.
	// SourceHost is the host that the directory named when the migration began. The state of format 3 lacks it.
	SourceHost string `json:"sourceHost,omitempty"`
	// SourceHandle is the handle from which that on the new host was derived. It is empty if the owner chose one.
	SourceHandle string `json:"sourceHandle,omitempty"`
	// InterimKey is the did:key with which a recovery revokes the old host. It is stored before the directory has it.
	InterimKey string `json:"interimKey,omitempty"`
	// IsDeactivated is set if the owner had deactivated the account, which then stays so.
	IsDeactivated bool `json:"deactivated,omitempty"`
	// ConfirmedBlobs are those that a standard new host has served, or has received after the import.
	ConfirmedBlobs []cid.CID `json:"confirmedBlobs,omitempty"`
	// ImportedCommit and ImportedRev are the head that the new host is known to have.
	ImportedRev    ids.TID `json:"importedRev,omitzero"`
	ImportedCommit cid.CID `json:"importedCommit,omitzero"`
	// InitialRev, if set, is the revision that a standard new host had before the first import.
	InitialRev ids.TID `json:"initialRev,omitzero"`
	// HasLaterPreferences is set if the backup was taken on the new host, during an earlier stay, or before another
	// device copied the preferences there.
	HasLaterPreferences bool `json:"hasLaterPreferences,omitempty"`
	// SeenAt is the time up to which the owner had read notifications on the old host.
	SeenAt string `json:"seenAt,omitempty"`
	// SeenSet tells delayed notifications from those that were read up to SeenAt.
	SeenSet string `json:"seenSet,omitempty"`
	// Operation is the change that the old host signed, kept because its token is valid only once.
	Operation *plc.Operation `json:"operation,omitempty"`

	MissingBlobs        []cid.CID `json:"missingBlobs,omitempty"`        // Referenced by records, but not obtainable.
	RemovedRotationKeys []string  `json:"removedRotationKeys,omitempty"` // The old host's, and any other that was not kept.
	Warnings            []string  `json:"warnings,omitempty"`
	// UnmovedRev, if set, is the revision of the old host's later writes, which are only in Config.OtherCopyDirectory.
	UnmovedRev ids.TID `json:"unmovedRev,omitzero"`
}

// NewState returns the state of a migration to a normalized URL that has not begun.
func NewState(destinationURL string) State {
	return State{Client: handover.Client{Step: handover.StepCreate}, Destination: client.Session{Host: destinationURL}}
}

// Config describes a migration. It must describe the same account in every run.
type Config struct {
	DID       ids.DID
	Directory plc.Client
	HTTP      *http.Client
	// Resolver, if set, checks a recovery's handle outside the new host's domains before the identity changes.
	Resolver *identity.Resolver
	// Source is a session on the old host. If it is nil, the old host is never
	// contacted: the data comes from BackupDirectory, and RotationKey must be
	// among the identity's keys.
	Source *client.Client
	// BackupDirectory holds a backup or, with a Source, receives one.
	BackupDirectory string
	// OtherCopyDirectory receives a copy that is newer than the one being moved: that of the new host from an
	// earlier stay, or that of a standard old host after the move. It also receives whatever the move would otherwise
	// destroy. The default is beside BackupDirectory.
	OtherCopyDirectory string
	// LateWrites is the owner's choice after ErrLateWrites.
	LateWrites LateWritePolicy
	// RotationKey is the user's own, and ranks first afterwards. If the identity
	// does not list it yet, the old host must sign the move.
	RotationKey signing.PrivateKey
	// KeptRotationKeys rank between RotationKey and the new host's. All others are removed.
	KeptRotationKeys []signing.PublicKey
	// PLCToken is the code that a standard host sends by email before it signs.
	PLCToken string
	// ReadSourcePassword is called if a Mumble host must sign, and PLCToken is empty.
	ReadSourcePassword func() (string, error)
	// SkipOversizedBlobs leaves out the blobs above the new host's limit, which otherwise prevent the move.
	SkipOversizedBlobs bool

	// Account describes the account on the new host. The default Handle keeps a
	// custom domain, and otherwise puts the old name under the new host's domain.
	// Without a Password, a run that is killed in StepCreate cannot be resumed.
	Account client.SignUpInput
	// ReadDestinationPassword, if set, is called when the account must be created and Account has no Password.
	ReadDestinationPassword func() (string, error)

	SaveState      func(State) error   // Optional. It must make State durable.
	ReportProgress func(status string) // Optional.
	// ReportAbortWarning, if set, is called if Abort has had to change the identity's rotation keys, or has confirmed a removal.
	ReportAbortWarning func(warning string)
	// OnPublished, if set, is called once the directory has an operation that
	// was sent at sentAt. The first one ends the old host's epoch.
	OnPublished func(operation *plc.Operation, sentAt time.Time)
}

type migration struct {
	Config
	state       State
	destination *client.Client       // Set after StepCreate.
	observation handover.Observation // Read at the start of the step.
	recommended plc.Data             // The new host's credentials, in StepSwitch.

	truncatedBlobs sync.Map
}

// Run continues a migration to its end. It returns the latest state, also with an error.
func Run(ctx context.Context, config Config, state State) (State, error) {
	m, err := newMigration(config, state)
	if err != nil {
		return state, err
	}
	for m.state.Step != handover.StepDone {
		if err := m.runStep(ctx); err != nil {
			return m.state, fmt.Errorf("migration step %q: %w", m.state.Step, err)
		}
		if err := m.SaveState(m.state); err != nil {
			return m.state, err
		}
	}
	return m.state, nil
}

func (m *migration) runStep(ctx context.Context) error {
	if err := m.observeDirectory(ctx); err != nil {
		return err
	}
	if m.state.IsSuperseded(m.observation.History) {
		return fmt.Errorf("%w: the directory names %q", ErrSuperseded, m.observation.History.Head().Data.Host())
	}
	if err := m.replaceLostAccount(ctx); err != nil {
		return err
	}
	if m.state.Step == handover.StepSwitch {
		if err := m.fetchCredentials(ctx); err != nil {
			return err
		}
	}
	if err := m.checkSourceHasAuthority(); err != nil {
		return err
	}
	actions, nextStep := m.state.Plan(m.observation)
	if nextStep == "" {
		return errors.New("the step is unknown")
	}
	if err := m.executeActions(ctx, actions); err != nil {
		return err
	}
	m.state.Step = nextStep
	return nil
}

func (m *migration) observeDirectory(ctx context.Context) (err error) {
	m.observation = handover.Observation{Time: time.Now()}
	m.observation.History, err = m.Directory.FetchHistory(ctx, m.DID)
	return err
}

func (m *migration) executeActions(ctx context.Context, actions []handover.Action) error {
	executors := map[handover.Action]func(context.Context) error{
		handover.ActionCreate:         m.createAccount,
		handover.ActionCopy:           m.copyData,
		handover.ActionChooseMove:     m.chooseMove,
		handover.ActionFence:          m.fenceSource,
		handover.ActionPublish:        m.publishMove,
		handover.ActionCopyLateWrites: m.copyLateWrites,
		handover.ActionActivate:       m.activateAccount,
		handover.ActionRetire:         m.retireSource,
		handover.ActionCancelMove:     m.cancelMove,
		handover.ActionReactivate:     m.reactivateSource,
	}
	for _, action := range actions {
		if err := executors[action](ctx); err != nil {
			return err
		}
	}
	return nil
}

// getOwnerKey returns the did:key of RotationKey.
func (m *migration) getOwnerKey() string { return m.RotationKey.Public().DIDKey() }

func newMigration(config Config, state State) (*migration, error) {
	if !config.DID.IsPLC() {
		return nil, fmt.Errorf("%s is not a did:plc, so only an edit of its DID document can move it", config.DID)
	}
	if !config.RotationKey.Defined() {
		return nil, errors.New("a migration needs the user's rotation key")
	}
	if config.SaveState == nil {
		config.SaveState = func(State) error { return nil }
	}
	if config.ReportProgress == nil {
		config.ReportProgress = func(string) {}
	}
	if config.OnPublished == nil {
		config.OnPublished = func(*plc.Operation, time.Time) {}
	}
	config.OtherCopyDirectory = cmp.Or(config.OtherCopyDirectory, config.BackupDirectory+"-retained")
	m := &migration{Config: config, state: state}
	if config.Source == nil && m.openBackup().IsDeactivated() {
		m.state.IsDeactivated = true
	}
	var err error
	if state.Step != handover.StepCreate {
		m.destination, err = client.Resume(state.Destination, m.getDestinationOptions())
	}
	return m, err
}

func (m *migration) getDestinationOptions() client.Options {
	return client.Options{HTTPClient: m.HTTP, OnRefresh: func(session client.Session) error {
		m.state.Destination = session
		return m.SaveState(m.state)
	}}
}

// retireSource only warns of a failure, because the network no longer listens to the old host.
func (m *migration) retireSource(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	retireCtx, cancel := context.WithTimeout(ctx, formerHostTimeout)
	defer cancel()
	if err := retireAccount(retireCtx, m.Source); err != nil && ctx.Err() == nil {
		m.addWarning("the old host did not deactivate its copy of the account: %v", err)
	} else if err := m.checkForLateWrites(ctx); err != nil && ctx.Err() == nil {
		m.addWarning("the old host may have acknowledged a write that was not moved: %v", err)
	}
	return ctx.Err()
}

func (m *migration) addWarning(format string, args ...any) {
	if warning := fmt.Sprintf(format, args...); !slices.Contains(m.state.Warnings, warning) {
		m.state.Warnings = append(m.state.Warnings, warning)
	}
}

func isMumbleHost(ctx context.Context, httpClient *http.Client, session client.Session) (bool, error) {
	_, err := hostapi.NewClient(httpClient, session.Host).GetHeads(ctx, []ids.DID{ids.DID(session.DID)})
	if hostapi.IsUnsupported(err) {
		return false, nil
	}
	return err == nil, err
}

func retireAccount(ctx context.Context, host *client.Client) error {
	return host.Procedure(ctx, deactivateAccountNSID, handover.DeactivationInput{OnlyIfMoved: true}, nil)
}
