package replication

import (
	"context"
	"fmt"
)

func (s *serviceState) formatIncarnation() string {
	return fmt.Sprintf("%d-%d", s.Incarnation, s.StartIndex)
}

// FormatIncarnation returns a name that the members of this incarnation share, and that a restore from a copy of the archive lacks.
func (g *Group) FormatIncarnation() string { return g.archiver.service.Load().formatIncarnation() }

// IsCurrentInsteadOf reads the archive, and reports whether that has this member's incarnation as its latest, although
// another with the result other of FormatIncarnation exists. A restore from this archive raises the record before it starts.
func (g *Group) IsCurrentInsteadOf(ctx context.Context, other string) bool {
	service := g.archiver.service.Load()
	if g.archiver.log == nil || service.formatIncarnation() == other {
		return false
	}
	manifest, err := g.archiver.log.ReadManifest(ctx)
	return err == nil && manifest.ServiceID == service.ID && manifest.Incarnation == service.Incarnation
}
