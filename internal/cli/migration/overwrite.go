package migration

import (
	"context"
	"fmt"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/cli/backup"
)

// checkUploadIsCurrent fails if an upload of the backup with that head would replace what another device has
// copied to the new host, or what the owner has written there.
func (m *migration) checkUploadIsCurrent(ctx context.Context, head repo.Head) error {
	published, err := m.Directory.FetchHead(ctx, m.DID)
	if err != nil {
		return err
	}
	status, err := fetchStatus(ctx, m.destination)
	if err != nil {
		return err
	}
	hasArrived, err := m.hasArrived(ctx, status)
	if err != nil {
		return err
	}
	if hasArrived || published.Data.Host() != m.observation.History.Head().Data.Host() {
		return fmt.Errorf("%w: the directory names %q", ErrSuperseded, published.Data.Host())
	}
	if status.RepoCommit == head.CID.String() || status.RepoCommit == m.state.ImportedCommit.String() {
		return nil
	}
	if hasCopy, err := m.hasDestinationCopy(ctx, status); !hasCopy || status.RepoRev <= head.Commit.Rev.String() {
		return err
	}
	if m.Source == nil {
		return m.saveNewerCopy(ctx, head)
	}
	if !isHost(published.Data, m.Source.Session().Host) {
		return nil
	}
	// The old host's current head replaces a later revision that checkRetainedCopy has accepted.
	latest, err := backup.FetchLatestCommit(ctx, m.Source)
	if err != nil || latest.CID == head.CID {
		return err
	}
	stored, err := backup.FetchHead(ctx, m.destination) // The reference PDS reports the time of an import as its revision.
	if err == nil && stored.Commit.Rev > head.Commit.Rev {
		err = fmt.Errorf("the new host has the later revision %s, which another device may have copied; run the command again", stored.Commit.Rev)
	}
	return err
}

// hasArrived reports whether the new host has completed a move.
func (m *migration) hasArrived(ctx context.Context, status accountStatus) (bool, error) {
	if isNamed := isHost(m.observation.History.Head().Data, m.state.Destination.Host); !isNamed || status.Activated {
		return isNamed, nil
	}
	heads, err := hostapi.NewClient(m.HTTP, m.state.Destination.Host).GetHeads(ctx, []ids.DID{m.DID})
	if !hostapi.IsUnsupported(err) && (err != nil || heads[0].HasArrived) {
		return err == nil, err
	}
	return m.hasSignedSinceImport(ctx, status)
}

// hasSignedSinceImport detects an arrival on a standard host, which does not report it. The
// directory must name the new host. Its key can also have signed an earlier stay's head, or a new account's.
func (m *migration) hasSignedSinceImport(ctx context.Context, status accountStatus) (bool, error) {
	if status.RepoCommit == m.state.ImportedCommit.String() {
		return false, nil
	}
	if hasCopy, err := m.hasDestinationCopy(ctx, status); !hasCopy {
		return false, err
	}
	head, err := backup.FetchHead(ctx, m.destination)
	if err != nil || head.Commit.Rev <= m.state.ImportedRev {
		return false, err
	}
	currentKey := m.observation.History.Head().Data.SigningKey()
	return m.wasSignedUnder(head, func(data plc.Data) bool { return data.SigningKey() == currentKey }), nil
}
