package migration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
)

// ErrNewerCopy means that a move or a recovery would replace a newer repository on the new host, which may be the only copy.
var ErrNewerCopy = errors.New("the new host has a newer copy of the account than the one being moved")

// checkRetainedCopy keeps an older repository from overwriting what the new host has kept from an earlier stay.
func (m *migration) checkRetainedCopy(ctx context.Context) error {
	head, err := backup.ReadHead(m.BackupDirectory)
	if err != nil {
		return err
	}
	status, err := fetchStatus(ctx, m.destination)
	if err != nil {
		return err
	}
	if status.RepoCommit != head.CID.String() {
		if err := m.saveLostCopy(ctx, status); err != nil {
			return err
		}
	}
	if m.Source != nil {
		return m.checkSourceIsNotBehind(ctx, head, status)
	}
	if hasCopy, err := m.hasDestinationCopy(ctx, status); !hasCopy {
		return err
	}
	latest, err := backup.FetchLatestCommit(ctx, m.destination)
	if err != nil {
		return err
	}
	if latest.CID == head.CID && m.wasSignedByDestination(head) {
		var stored struct{ Preferences []json.RawMessage }
		err := m.destination.Query(ctx, "app.bsky.actor.getPreferences", nil, &stored)
		m.state.HasLaterPreferences = len(stored.Preferences) > 0
		return err
	}
	if latest.CID == head.CID {
		return m.keepLaterPreferences(ctx, status)
	}
	if latest.Rev <= head.Commit.Rev {
		return nil
	}
	return m.saveNewerCopy(ctx, head)
}

// saveLostCopy downloads the new host's copy if a recovery has given up its last writes, which nothing else may have.
func (m *migration) saveLostCopy(ctx context.Context, status accountStatus) error {
	if isLost, err := m.hasLostCopy(ctx, status); !isLost {
		return err
	}
	if _, err := m.openOtherCopy().Update(ctx, m.destination); err != nil {
		return fmt.Errorf("the new host has writes of an earlier stay that the account lacks, which could not be saved: %w", err)
	}
	m.addWarning("the backup %s is kept, because it has writes of the earlier stay on %s that the account had lost", m.OtherCopyDirectory, m.state.Destination.Host)
	return m.SaveState(m.state)
}

// hasLostCopy also asks the directory, because no range covers a write that the former host acknowledged after the next
// host's activation, and a standard host reports no range.
func (m *migration) hasLostCopy(ctx context.Context, status accountStatus) (bool, error) {
	moved := m.openBackup()
	lostRevs, err := moved.ReadLostRevs()
	if err != nil || status.IndexedRecords == 0 {
		return false, err
	}
	if rev, _ := ids.ParseTID(status.RepoRev); hostapi.ContainsRev(lostRevs, rev) {
		return true, nil
	}
	moved.History = m.observation.History
	if !slices.ContainsFunc(moved.History.Operations, func(operation plc.AcceptedOperation) bool { return operation.Data.KeptRev() != 0 }) {
		return false, nil
	}
	head, err := backup.FetchHead(ctx, m.destination)
	return err == nil && moved.IsLostInMove(head), err
}

// checkSourceIsNotBehind detects a restore of the old host whose loss that host does not report. status is the new host's.
func (m *migration) checkSourceIsNotBehind(ctx context.Context, head repo.Head, status accountStatus) error {
	if status.IndexedRecords == 0 || status.RepoCommit == head.CID.String() {
		return nil
	}
	latest, err := backup.FetchLatestCommit(ctx, m.Source) // Another device may have copied a later head.
	if err != nil || status.RepoRev <= latest.Rev.String() {
		return err
	}
	return m.saveNewerCopy(ctx, head)
}

// saveCopyAboveIncompleteSource returns ErrNewerCopy if the new host has kept a later revision than the restored old host has.
func (m *migration) saveCopyAboveIncompleteSource(ctx context.Context) (err error) {
	if m.destination, err = m.signInToExistingAccount(ctx); m.destination == nil || err != nil {
		return err
	}
	source, sourceErr := fetchStatus(ctx, m.Source)
	if noImport := ids.TID(0).String(); source.IndexedRecords == 0 && source.MigrationVersion == noImport {
		source.RepoRev = noImport // The empty head of a new account can have any revision.
	}
	retained, err := fetchStatus(ctx, m.destination)
	if err := errors.Join(sourceErr, err); err != nil || retained.IndexedRecords == 0 || retained.RepoRev <= source.RepoRev {
		return err
	}
	var head repo.Head
	if head.Commit.Rev, err = ids.ParseTID(source.RepoRev); err != nil {
		return err
	}
	if err = m.saveNewerCopy(ctx, head); !errors.Is(err, ErrNewerCopy) {
		return err
	}
	// The restore has also lost whether the owner had deactivated the account.
	return errors.Join(err, backup.Backup{Directory: m.OtherCopyDirectory}.SetDeactivated(true))
}

// saveNewerCopy downloads the new host's copy, and returns ErrNewerCopy if its revision is above that of head.
func (m *migration) saveNewerCopy(ctx context.Context, head repo.Head) error {
	retained := m.openOtherCopy()
	summary, err := retained.Update(ctx, m.destination)
	if err != nil {
		return fmt.Errorf("the new host has a revision above %s, which could not be saved: %w", head.Commit.Rev, err)
	}
	if summary.Rev <= head.Commit.Rev { // The reference PDS reports the time of an import as its revision.
		return nil
	}
	if err := retained.SetDeactivated(m.state.IsDeactivated); err != nil { // The owner may recover from this copy instead.
		return err
	}
	return fmt.Errorf("%w: revision %s against %s", ErrNewerCopy, summary.Rev, head.Commit.Rev)
}

// hasDestinationCopy tells a repository on the new host, even one whose records have all been deleted, from the empty
// commit of a new account or of an interrupted import, which can have any revision.
func (m *migration) hasDestinationCopy(ctx context.Context, status accountStatus) (bool, error) {
	if status.IndexedRecords > 0 || status.RepoCommit == "" || status.LacksCommits {
		return status.IndexedRecords > 0, nil
	}
	head, err := backup.FetchHead(ctx, m.destination)
	if err != nil || head.Commit.Verify(m.deriveInterimKey().Public()) == nil {
		return false, err
	}
	isFromEarlierStay := m.state.ImportedRev == 0 && m.wasSignedByDestination(head) // A new account's key is not published yet.
	return isFromEarlierStay || head.Commit.Prev.Defined() || m.state.InitialRev != 0 && head.Commit.Rev > m.state.InitialRev, nil
}

// recordInitialRev sets State.InitialRev before the first import, unless the new host reports no revision.
func (m *migration) recordInitialRev(ctx context.Context) error {
	if m.state.ImportedRev != 0 {
		return nil
	}
	status, err := fetchStatus(ctx, m.destination)
	m.state.InitialRev, _ = ids.ParseTID(status.RepoRev)
	return err
}

// wasSignedByDestination tells a copy from an earlier stay on the new host from one that an abandoned move has left.
func (m *migration) wasSignedByDestination(head repo.Head) bool {
	return m.wasSignedUnder(head, func(data plc.Data) bool { return isHost(data, m.state.Destination.Host) })
}

func (m *migration) wasSignedByOtherHost(head repo.Head) bool {
	return m.wasSignedUnder(head, func(data plc.Data) bool { return !isHost(data, m.state.Destination.Host) })
}

// wasSignedUnder reports whether head has the signing key of an operation that isSelected accepts.
func (m *migration) wasSignedUnder(head repo.Head, isSelected func(plc.Data) bool) bool {
	return slices.ContainsFunc(m.observation.History.Operations, func(operation plc.AcceptedOperation) bool {
		key, err := signing.ParseDIDKey(operation.Data.SigningKey())
		return err == nil && isSelected(operation.Data) && head.Commit.Verify(key) == nil
	})
}
