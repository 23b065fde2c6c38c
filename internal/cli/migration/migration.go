// Package migration moves an account to another host, through the standard
// endpoints of both hosts and the directory.
//
// A migration is a sequence of steps. Each can be repeated, and State is saved
// after each, so the process may be killed at any time. The old host stops
// accepting writes before the last copy, and the directory changes only after
// that copy is on the new host, so no acknowledged write is lost. One
// goroutine, in one process, runs a migration.
package migration

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
)

const (
	activateAccountNSID = "com.atproto.server.activateAccount"
	// formerHostTimeout bounds a request to the old host after the directory has changed.
	formerHostTimeout = 10 * time.Second
)

// Step names a part of a migration.
type Step string

// The steps, in order.
const (
	StepCreate   Step = "create"   // Create an inactive account on the new host.
	StepCopy     Step = "copy"     // Copy the data while the old host still accepts writes.
	StepSwitch   Step = "switch"   // Stop writes, copy the rest, and publish the new host and key.
	StepActivate Step = "activate" // Let the new host accept writes.
	StepRetire   Step = "retire"   // Deactivate the account on the old host.
	StepDone     Step = "done"
)

// State is what a migration needs to resume. It holds secrets.
type State struct {
	Step        Step           `json:"step"`
	Destination client.Session `json:"destination"` // Only Host is set before StepCreate completes.
	// ImportedCommit and ImportedRev are the head that the new host is known to have.
	ImportedRev    ids.TID `json:"importedRev,omitzero"`
	ImportedCommit cid.CID `json:"importedCommit,omitzero"`
	// Operation is the change that the old host signed, kept because its token is valid only once.
	Operation *plc.Operation `json:"operation,omitempty"`

	MissingBlobs        []cid.CID `json:"missingBlobs,omitempty"`        // Referenced by records, but not obtainable.
	RemovedRotationKeys []string  `json:"removedRotationKeys,omitempty"` // The old host's, and any other that was not kept.
	Warnings            []string  `json:"warnings,omitempty"`
}

// NewState returns the state of a migration to a normalized URL that has not begun.
func NewState(destinationURL string) State {
	return State{Step: StepCreate, Destination: client.Session{Host: destinationURL}}
}

// Config describes a migration. It must describe the same account in every run.
type Config struct {
	DID       ids.DID
	Directory plc.Client
	HTTP      *http.Client
	// Source is a session on the old host. If it is nil, the old host is never
	// contacted: the data comes from BackupDirectory, and RotationKey must be
	// among the identity's keys.
	Source *client.Client
	// BackupDirectory holds a backup or, with a Source, receives one.
	BackupDirectory string
	// RotationKey is the user's own, and ranks first afterwards. If the identity
	// does not list it yet, the old host must sign the move.
	RotationKey signing.PrivateKey
	// KeptRotationKeys rank between RotationKey and the new host's. All others are removed.
	KeptRotationKeys []signing.PublicKey
	// PLCToken is the code that a standard host sends by email before it signs.
	PLCToken string

	// Account describes the account on the new host. The default Handle keeps a
	// custom domain, and otherwise puts the old name under the new host's domain.
	// Without a Password, a run that is killed in StepCreate cannot be resumed.
	Account client.SignUpInput

	SaveState      func(State) error   // Optional. It must make State durable.
	ReportProgress func(status string) // Optional.
	// OnPublished, if set, is called once the directory has an operation that
	// was sent at sentAt. The first one ends the old host's epoch.
	OnPublished func(operation *plc.Operation, sentAt time.Time)
}

type migration struct {
	Config
	state       State
	destination *client.Client // Set after StepCreate.
}

// Run continues a migration to its end. It returns the latest state, also with an error.
func Run(ctx context.Context, config Config, state State) (State, error) {
	m, err := newMigration(config, state)
	if err != nil {
		return state, err
	}
	steps := []struct {
		step, next Step
		run        func(context.Context) error
	}{
		{StepCreate, StepCopy, m.createAccount},
		{StepCopy, StepSwitch, m.copyData},
		{StepSwitch, StepActivate, m.switchHost},
		{StepActivate, StepRetire, m.activateAccount},
		{StepRetire, StepDone, m.retireSource},
	}
	for _, current := range steps {
		if current.step != m.state.Step {
			continue
		}
		if err := current.run(ctx); err != nil {
			return m.state, fmt.Errorf("migration step %q: %w", current.step, err)
		}
		m.state.Step = current.next
		if err := m.SaveState(m.state); err != nil {
			return m.state, err
		}
	}
	if m.state.Step != StepDone {
		return m.state, fmt.Errorf("migration state has the unknown step %q", m.state.Step)
	}
	return m.state, nil
}

// Abort lets the old host accept writes again. It fails once the directory names the new host.
func Abort(ctx context.Context, config Config, state State) error {
	head, err := config.Directory.FetchHead(ctx, config.DID)
	if err != nil {
		return err
	}
	if isHost(head.Data, state.Destination.Host) && state.Step != StepCreate {
		return fmt.Errorf("the directory already names %s, so the migration can only be completed", state.Destination.Host)
	}
	if state.Step != StepSwitch || config.Source == nil {
		return nil
	}
	return config.Source.Procedure(ctx, activateAccountNSID, nil, nil)
}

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
	m := &migration{Config: config, state: state}
	var err error
	if state.Step != StepCreate {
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

func (m *migration) openBackup(keys []signing.PublicKey) backup.Backup {
	return backup.Backup{Directory: m.BackupDirectory, Keys: keys, ReportProgress: m.ReportProgress}
}

// copyData brings the new host up to date with the old one, or with the backup.
func (m *migration) copyData(ctx context.Context) error {
	if m.Source != nil {
		if err := m.downloadData(ctx); err != nil {
			return err
		}
	}
	return m.uploadData(ctx)
}

func (m *migration) downloadData(ctx context.Context) error {
	history, err := fetchHistory(ctx, m.Directory, m.DID)
	if err == nil {
		_, err = m.openBackup(history.listSigningKeys()).Update(ctx, m.Source)
	}
	return err
}

func (m *migration) uploadData(ctx context.Context) error {
	data := m.openBackup(nil) // An upload verifies no signature.
	head, err := backup.ReadHead(m.BackupDirectory)
	if err != nil {
		return err
	}
	// If the old host is lost midway, the user's backup may be older than what was already copied.
	if head.CID != m.state.ImportedCommit && head.Commit.Rev >= m.state.ImportedRev {
		if err := data.ImportRepository(ctx, m.destination); err != nil {
			return err
		}
		m.state.ImportedCommit, m.state.ImportedRev = head.CID, head.Commit.Rev
	}
	missingBlobs, err := data.RestoreAttachments(ctx, m.destination)
	if err == nil {
		m.state.MissingBlobs = missingBlobs
	}
	return err
}

// activateAccount also records the new head, so that the user's next read waits for the move.
func (m *migration) activateAccount(ctx context.Context) error {
	m.ReportProgress("Activating the account on " + m.state.Destination.Host)
	if err := m.requestActivation(ctx); err != nil {
		return err
	}
	latest, err := hostapi.NewClient(m.HTTP, m.state.Destination.Host).GetLatestCommit(ctx, m.DID)
	if err == nil {
		m.state.Destination.Rev = latest.Rev.String()
	}
	return err
}

func (m *migration) requestActivation(ctx context.Context) error {
	isMumble, err := isMumbleHost(ctx, m.HTTP, m.state.Destination)
	if err != nil {
		return err
	}
	if isMumble {
		// The new host has every acknowledged write, so it must take nothing more from the old one.
		return m.destination.Procedure(ctx, activateAccountNSID, map[string]bool{"skipPreviousHost": true}, nil)
	}
	if err := m.destination.Procedure(ctx, activateAccountNSID, nil, nil); err != nil {
		return err
	}
	// A standard host leaves the old key's signature on the head until its first commit.
	return m.destination.Procedure(ctx, "com.atproto.repo.applyWrites", map[string]any{"repo": m.DID, "writes": []any{}}, nil)
}

// retireSource only warns of a failure, because the network no longer listens to the old host.
func (m *migration) retireSource(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	retireCtx, cancel := context.WithTimeout(ctx, formerHostTimeout)
	defer cancel()
	if err := deactivateAccount(retireCtx, m.Source); err != nil && ctx.Err() == nil {
		m.addWarning("the old host did not deactivate its copy of the account: %v", err)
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

func deactivateAccount(ctx context.Context, host *client.Client) error {
	return host.Procedure(ctx, "com.atproto.server.deactivateAccount", struct{}{}, nil)
}
