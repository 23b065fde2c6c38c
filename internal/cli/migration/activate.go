package migration

import (
	"context"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/backup"
)

// activateAccount also records the new head, so that the user's next read waits for the move.
func (m *migration) activateAccount(ctx context.Context) error {
	m.ReportProgress("Activating the account on " + m.state.Destination.Host)
	err := m.completeAndActivate(ctx)
	if client.HasErrorName(err, handover.ErrorRepoBehind) { // A delayed import or a restore has replaced the last import.
		m.state.ImportedCommit = cid.CID{}
		err = m.completeAndActivate(ctx)
	}
	if err != nil {
		return err
	}
	m.restoreSeenAt(ctx)
	latest, err := backup.FetchLatestCommit(ctx, m.destination)
	if err == nil {
		m.state.Destination.Rev = latest.Rev.String()
	}
	return err
}

// completeAndActivate first uploads what the new host lacks, which it may have lost in a restore.
func (m *migration) completeAndActivate(ctx context.Context) error {
	status, err := fetchStatus(ctx, m.destination)
	if err != nil {
		return err
	}
	if hasWritten, err := m.hasDestinationWritten(ctx, status); err != nil {
		return err
	} else if hasWritten {
		if m.state.IsDeactivated && status.Activated {
			m.addWarning("the account was deactivated on the old host, and has been activated on the new one")
		}
		return nil
	}
	if !status.Activated {
		// The network no longer listens to the old host, so its failure must not stop the move.
		statusCtx, cancel := context.WithTimeout(ctx, formerHostTimeout)
		_ = m.recordLateDeactivation(statusCtx)
		cancel()
		skippedBlobs, err := m.checkBlobSizes(ctx)
		if err != nil {
			return err
		}
		if err := m.uploadData(ctx, skippedBlobs); err != nil {
			return err
		}
	}
	return m.requestActivation(ctx)
}

func (m *migration) requestActivation(ctx context.Context) error {
	isMumble, err := isMumbleHost(ctx, m.HTTP, m.state.Destination)
	if err != nil {
		return err
	}
	if m.state.IsDeactivated {
		m.addWarning("the account stays deactivated until you reactivate it on the new host")
	}
	if isMumble {
		lostRevs, err := m.openBackup().ReadLostRevs()
		if err != nil {
			return err
		}
		// The new host has every acknowledged write, so it must take nothing more from the old one.
		input := struct {
			handover.Precondition
			SkipPreviousHost bool               `json:"skipPreviousHost"`
			LostRevs         []hostapi.RevRange `json:"lostRevs,omitempty"`
		}{handover.Precondition{Operation: m.observation.History.Head().CID, MinRev: m.state.ImportedRev, KeepDeactivated: m.state.IsDeactivated}, true, lostRevs}
		return m.destination.Procedure(ctx, activateAccountNSID, input, nil)
	}
	if m.state.IsDeactivated {
		m.addWarning("views will then show it only after its next write, with which that host signs the repository")
		return m.destination.Procedure(ctx, deactivateAccountNSID, struct{}{}, nil)
	}
	if err := m.destination.Procedure(ctx, activateAccountNSID, nil, nil); err != nil {
		return err
	}
	// A standard host leaves the old key's signature on the head until its first commit.
	return m.destination.Procedure(ctx, "com.atproto.repo.applyWrites", map[string]any{"repo": m.DID, "writes": []any{}}, nil)
}

// hasDestinationWritten reports whether the new host has signed a commit above the copy. An earlier run has then
// activated the account, and whatever the owner has changed since must stay.
func (m *migration) hasDestinationWritten(ctx context.Context, status accountStatus) (bool, error) {
	if hasArrived, err := m.hasArrived(ctx, status); hasArrived && !status.Activated || err != nil {
		return hasArrived, err
	}
	if hasCopy, err := m.hasDestinationCopy(ctx, status); !hasCopy {
		return false, err
	}
	latest, err := backup.FetchLatestCommit(ctx, m.destination)
	if err != nil || latest.CID == m.state.ImportedCommit {
		return false, err
	}
	head, err := backup.FetchHead(ctx, m.destination) // The reference PDS reports the time of an import as its revision.
	// Another device's import can have a later revision too.
	return err == nil && head.Commit.Rev > m.state.ImportedRev && (status.Activated || !m.wasSignedByOtherHost(head)), err
}
