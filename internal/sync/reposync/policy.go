package reposync

// rolePolicy is everything in which the engines of a relay and a view differ.
type rolePolicy struct {
	// storesRecords says that changes carry operations and snapshots. Otherwise they carry frames to republish.
	storesRecords bool
	// subscribesToHosts says that the streams are those of the hosts given to SetHost, whose accounts are
	// counted. Otherwise they are those of relays, and hosts are discovered in the directory.
	subscribesToHosts bool
	// readsAhead says that streams are read at their live end, as far as the memory budget allows. A relay reads
	// past a backlog only if it is in the spool, and otherwise slows the one host down: its subscribers may take
	// commits that are far out of order for lost ones.
	readsAhead bool
}

var (
	relayPolicy = rolePolicy{subscribesToHosts: true}
	viewPolicy  = rolePolicy{storesRecords: true, readsAhead: true}
)
