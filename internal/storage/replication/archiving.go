package replication

import (
	"context"
	"errors"

	"mumble.social/mumble/internal/platform/durable"
)

// Restoration describes the restore that began the present incarnation.
type Restoration struct {
	// IsFromArchive means that the state has every command of ProposeArchived up to the point of the restore, and that
	// sequence numbers continue above all that were issued. It is false after a restore from a backup file alone.
	IsFromArchive bool `json:"fromArchive,omitempty"`
	// IsPointInTime means that the operator chose a point before the archive's end.
	IsPointInTime bool `json:"pointInTime,omitempty"`
}

// ProposeArchived is Propose for a command that is applied, on any member, only once the archive has it. Later commands
// of Propose can be applied before it. While the archive is unreachable, it fails with ErrArchiveUnavailable.
// It is Propose for a service without an archive, and during the upgrade that precedes a service's first snapshot.
func (g *Group) ProposeArchived(command []byte, local any) *Proposal {
	return g.Propose(command, local)
}

// WaitUntilArchived returns once the archive has every command that this member had applied before the call, or at once
// for a service without an archive. It returns ErrNotArchived after a few seconds.
func (g *Group) WaitUntilArchived(context.Context) error {
	return nil
}

// Incarnation returns a number that each restore of the service raises. It is zero until the service has been
// registered in an archive or restored.
func (g *Group) Incarnation() uint64 {
	return 0
}

// GetRestoration is meaningful while Continuity is StateRestored.
func (g *Group) GetRestoration() Restoration {
	return Restoration{}
}

// IsRestoredFromArchive returns GetRestoration().IsFromArchive.
func (g *Group) IsRestoredFromArchive() bool {
	return g.GetRestoration().IsFromArchive
}

// Supersede stops this member, and keeps its data directory from starting again, because reason shows that the service
// has a later incarnation.
func (g *Group) Supersede(reason error) {
	g.stop(errors.Join(reason, durable.WriteFile(g.fs, g.fs.PathJoin(g.directory, divergenceFileName), []byte(reason.Error()))))
}
