package migration

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/backup"
)

// ErrOversizedBlob means that the new host would refuse a blob, and Config.SkipOversizedBlobs is not set.
var ErrOversizedBlob = errors.New("a blob exceeds the new host's limit")

func (m *migration) openBackup() backup.Backup {
	return backup.Backup{
		Directory: m.BackupDirectory, RetainedDirectory: m.OtherCopyDirectory, Keys: ListSigningKeys(m.observation.History), HTTP: m.HTTP,
		TruncatedBlobs: &m.truncatedBlobs, ReportProgress: m.ReportProgress, ReportWarning: func(warning string) { m.addWarning("%s", warning) },
	}
}

// openOtherCopy returns the backup in Config.OtherCopyDirectory, whose earlier content may be the last copy of an earlier migration's writes.
func (m *migration) openOtherCopy() backup.Backup {
	other := m.openBackup()
	other.Directory, other.RetainsEveryRevision = m.OtherCopyDirectory, true
	return other
}

// copyData brings the new host up to date with the old one, or with the backup.
func (m *migration) copyData(ctx context.Context) error {
	skippedBlobs, err := m.downloadData(ctx)
	if err != nil {
		return err
	}
	if err := m.uploadData(ctx, skippedBlobs); err != nil {
		return err
	}
	return m.copyUnreferencedBlobs(ctx)
}

// copyUnreferencedBlobs lets an app refer to a blob on the new host that it has uploaded to the old one. A standard host lists none.
func (m *migration) copyUnreferencedBlobs(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	if isMumble, err := isMumbleHost(ctx, m.HTTP, m.Source.Session()); !isMumble {
		return err
	}
	var copiedBlobs []cid.CID
	isMumble, err := isMumbleHost(ctx, m.HTTP, m.state.Destination)
	if isMumble {
		copiedBlobs, err = backup.ListUnreferencedBlobs(ctx, m.destination)
	}
	if err != nil {
		return err
	}
	server, err := hostapi.NewClient(m.HTTP, m.state.Destination.Host).DescribeServer(ctx)
	if err != nil {
		return err
	}
	return m.openBackup().CopyUnreferencedBlobs(ctx, m.Source, m.destination, copiedBlobs, server.BlobUploadLimit)
}

// checkSessionMayMove finds, before anything changes, a session from which a Mumble host withholds part of the account.
func (m *migration) checkSessionMayMove(ctx context.Context) error {
	if isMumble, err := isMumbleHost(ctx, m.HTTP, m.Source.Session()); !isMumble {
		return err
	}
	_, err := backup.ListUnreferencedBlobs(ctx, m.Source)
	if client.HasErrorName(err, "ScopeMissingError") {
		return ErrLimitedSession
	}
	return nil // The copy reports any other failure.
}

// downloadData updates the backup, and returns the blobs in it that are to be left out.
func (m *migration) downloadData(ctx context.Context) (skippedBlobs []cid.CID, err error) {
	if m.Source != nil {
		wasDeactivated := m.state.IsDeactivated
		if err := m.checkSourceIsComplete(ctx); err != nil {
			return nil, err
		}
		if m.state.IsDeactivated != wasDeactivated { // A recovery needs the status even if this step fails.
			if err := m.SaveState(m.state); err != nil {
				return nil, err
			}
		}
		// An old host below the download's revision has lost commits in a restore, and has signed none since. So the
		// download has every write that it has acknowledged.
		download := m.openBackup()
		download.KeepsLaterRevision, download.History = true, m.observation.History
		if _, err := download.Update(ctx, m.Source); err != nil {
			return nil, err
		}
	}
	return m.checkBlobSizes(ctx)
}

func (m *migration) checkBlobSizes(ctx context.Context) (skippedBlobs []cid.CID, err error) {
	server, err := hostapi.NewClient(m.HTTP, m.state.Destination.Host).DescribeServer(ctx)
	if err != nil || server.BlobUploadLimit <= 0 {
		return nil, err
	}
	oversized, err := m.openBackup().ListOversizedBlobs(server.BlobUploadLimit)
	var lines strings.Builder
	for _, blob := range oversized {
		skippedBlobs = append(skippedBlobs, blob.CID)
		fmt.Fprintf(&lines, "\n  %s has %d bytes, in at://%s/%s", blob.CID, blob.SizeBytes, m.DID, blob.RecordPath)
	}
	if err == nil && len(oversized) > 0 && !m.SkipOversizedBlobs {
		err = fmt.Errorf("%w of %d bytes:%s", ErrOversizedBlob, server.BlobUploadLimit, &lines)
	}
	return skippedBlobs, err
}

func (m *migration) uploadData(ctx context.Context, skippedBlobs []cid.CID) error {
	data := m.openBackup()
	head, err := backup.ReadHead(m.BackupDirectory)
	if err != nil {
		return err
	}
	isMumble, err := isMumbleHost(ctx, m.HTTP, m.state.Destination)
	if err != nil {
		return err
	}
	data.CheckUpload = func() error { return m.checkUploadIsCurrent(ctx, head) }
	if isMumble && m.state.ImportedCommit.Defined() {
		if err := m.forgetLostImport(ctx); err != nil {
			return err
		}
	}
	// If the old host is lost midway, the user's backup may be older than what was already copied.
	if head.CID != m.state.ImportedCommit && head.Commit.Rev >= m.state.ImportedRev {
		if err := m.revisitLaterPreferences(ctx, head); err != nil {
			return err
		}
		if isMumble {
			err = data.ImportRepository(ctx, m.destination)
		} else if err = m.recordInitialRev(ctx); err == nil {
			err = data.ImportAndVerifyRepository(ctx, m.destination, m.deriveInterimKey())
		}
		if err != nil {
			return err
		}
		m.state.ImportedCommit, m.state.ImportedRev = head.CID, head.Commit.Rev
	}
	if !m.state.HasLaterPreferences {
		data.CheckUpload = func() error {
			if err := m.checkUploadIsCurrent(ctx, head); err != nil || m.Source != nil {
				return err
			}
			return m.saveReplacedPreferences(ctx)
		}
		omittedTypes, err := data.RestorePreferences(ctx, m.destination, !isMumble)
		if err != nil {
			return err
		}
		if len(omittedTypes) > 0 {
			if err := m.saveOmittedPreferences(omittedTypes); err != nil {
				return err
			}
		}
	}
	return m.uploadBlobs(ctx, isMumble, skippedBlobs)
}

// uploadBlobs saves State.ConfirmedBlobs after a failure too, so that the next run does not request them again.
func (m *migration) uploadBlobs(ctx context.Context, isMumble bool, skippedBlobs []cid.CID) error {
	var confirmedBlobs sync.Map
	for _, blob := range m.state.ConfirmedBlobs {
		confirmedBlobs.Store(blob, true)
	}
	data := m.openBackup()
	if !isMumble {
		data.ConfirmedBlobs = &confirmedBlobs
	}
	missingBlobs, err := data.RestoreBlobs(ctx, m.destination, skippedBlobs...)
	m.state.ConfirmedBlobs = nil
	for blob := range confirmedBlobs.Range {
		m.state.ConfirmedBlobs = append(m.state.ConfirmedBlobs, blob.(cid.CID))
	}
	if err == nil {
		m.state.MissingBlobs = missingBlobs
	} else if len(m.state.ConfirmedBlobs) > 0 {
		err = errors.Join(err, m.SaveState(m.state))
	}
	return err
}

// forgetLostImport clears State.ImportedCommit if a restore has taken the new host back to before that import. Any other
// head there consists of commits that it has fetched since.
func (m *migration) forgetLostImport(ctx context.Context) error {
	status, err := fetchStatus(ctx, m.destination)
	hasNoImport := status.MigrationVersion == ids.TID(0).String()
	if err == nil && status.RepoCommit != m.state.ImportedCommit.String() && (hasNoImport || status.LacksCommits || status.RepoRev < m.state.ImportedRev.String()) {
		m.state.ImportedCommit = cid.CID{}
	}
	return err
}
