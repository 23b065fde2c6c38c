package migration

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/cli/backup"
)

// LateWritePolicy says what becomes of the writes that a host without a fence has acknowledged since the last copy.
// Nothing proves whether it signed them before the move or after it, so the default is to ask.
type LateWritePolicy string

// The choices.
const (
	LateWritesKeep    LateWritePolicy = "keep"
	LateWritesDiscard LateWritePolicy = "discard"
)

// ErrLateWrites means that the owner must set Config.LateWrites. Config.OtherCopyDirectory has the later copy.
var ErrLateWrites = errors.New("the old host has signed writes since the last copy, possibly after the move")

// maxFinalCopyCount bounds the copies from a deactivated host whose head keeps changing.
const maxFinalCopyCount = 3

// hasUncopiedWrites is false for a host that is fenced, because the last copy followed the fence, and for one that a
// restore has taken back to before that copy.
func (m *migration) hasUncopiedWrites(ctx context.Context) (bool, error) {
	if m.Source == nil || m.state.IsFenced {
		return false, nil
	}
	latest, err := backup.FetchLatestCommit(ctx, m.Source)
	return err == nil && latest.CID != m.state.ImportedCommit && latest.Rev >= m.state.ImportedRev, err
}

// copyUntilUnchanged collects, before the move is published, the writes that were in progress during the last copy.
func (m *migration) copyUntilUnchanged(ctx context.Context) error {
	for copyCount := 0; ; copyCount++ {
		if hasWrites, err := m.hasUncopiedWrites(ctx); !hasWrites {
			return err
		}
		if copyCount == maxFinalCopyCount {
			return errors.New("the old host keeps accepting writes; close the apps that reactivate the account there")
		}
		if err := m.copyData(ctx); err != nil {
			return err
		}
	}
}

// copyLateWrites applies Config.LateWrites, after the move is published.
func (m *migration) copyLateWrites(ctx context.Context) error {
	if m.Source == nil {
		return nil
	}
	if err := retireAccount(ctx, m.Source); err != nil {
		return err
	}
	status, err := fetchStatus(ctx, m.destination)
	if err != nil {
		return err
	}
	if hasArrived, err := m.hasArrived(ctx, status); err != nil {
		return err
	} else if hasArrived {
		// Another device has completed the move, and has fenced a Mumble host. checkForLateWrites compares any other.
		m.state.IsFenced, err = isMumbleHost(ctx, m.HTTP, m.Source.Session())
		return err
	}
	if m.LateWrites == LateWritesKeep {
		m.state.UnmovedRev = 0
		return m.copyData(ctx)
	}
	hasWrites, err := m.hasUncopiedWrites(ctx)
	if err != nil {
		return err
	}
	if !hasWrites {
		return m.openBackup().UpdatePreferences(ctx, m.Source) // The activation uploads them.
	}
	if err := m.saveLateWrites(ctx); err != nil || m.LateWrites == LateWritesDiscard {
		return err
	}
	return ErrLateWrites
}

// saveLateWrites keeps the old host's repository without moving it.
func (m *migration) saveLateWrites(ctx context.Context) error {
	summary, err := m.openOtherCopy().Update(ctx, m.Source)
	if err != nil {
		return fmt.Errorf("saving the writes that the old host has signed since the last copy: %w", err)
	}
	m.state.UnmovedRev = summary.Rev
	return nil
}

// checkForLateWrites finds a write that outlasted the activation of the new host, and so cannot be moved.
func (m *migration) checkForLateWrites(ctx context.Context) error {
	if hasWrites, err := m.hasUncopiedWrites(ctx); !hasWrites {
		return err
	}
	return m.saveLateWrites(ctx)
}
