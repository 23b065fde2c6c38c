package repostate

// Role is the kind of node that an engine works for.
type Role uint8

// The roles. The zero value is invalid.
const (
	RoleRelay Role = iota + 1
	RoleView
)

// StoresRecords reports whether changes carry operations and snapshots, for a RecordSink. Otherwise they carry frames to republish.
func (r Role) StoresRecords() bool { return r == RoleView }

// SubscribesToHosts reports whether the streams are those of given hosts, whose accounts are counted. Otherwise they are
// those of relays, and hosts are discovered in the directory.
func (r Role) SubscribesToHosts() bool { return r == RoleRelay }

// ReadsAhead reports whether streams are read at their live end, as far as the memory budget allows. A relay reads
// past a backlog only if it is in the spool, and otherwise slows the one host down: its subscribers may take
// commits that are far out of order for lost ones.
func (r Role) ReadsAhead() bool { return r == RoleView }
