// Package scheduler divides a node's processors and memory among those who ask for them, so that
// excess work delays only whoever caused it.
//
// Queue and Machine are deterministic and have no clock, so simulations run them in virtual time.
// Scheduler runs a Machine for goroutines; a node has one. Budget divides bytes or connections.
// See journal/decisions/scheduler.md.
package scheduler

// Class is a kind of work. Each has a guaranteed share of the processors, and gets what the others leave idle.
type Class uint8

const (
	// Read is work for which a reader waits.
	Read Class = iota
	// Fill is the rest of an admitted read that needs storage. It does not compete with new reads for a share.
	Fill
	// Live is work on a commit that is expected in the feeds at once.
	Live
	// Bulk is deferred work: large commits, catch-up, imports and exports.
	Bulk
	// Repair is work on damaged repositories, and maintenance.
	Repair

	classCount
)

// foregroundWeight lets both background classes together take a fifth of the processors from one
// saturated foreground class, and less from several.
const foregroundWeight = 8

func (c Class) String() string {
	return [classCount]string{"read", "fill", "live", "bulk", "repair"}[c]
}

// IsBackground reports whether no user waits for work of this class.
func (c Class) IsBackground() bool { return c >= Bulk }

func (c Class) getWeight() float64 {
	switch {
	case c.IsBackground():
		return 1
	case c == Live:
		return 2 * foregroundWeight // As much as the reads with their fills.
	default:
		return foregroundWeight
	}
}

// Key names who is charged for a piece of work.
type Key struct {
	Class Class
	// Tenant is a host, a stream or a client.
	Tenant string
	// Account divides a tenant's share. It may be empty.
	Account string
}
