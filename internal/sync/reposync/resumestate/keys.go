package resumestate

import (
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
)

// Keys of the resume state. Each prefix ends with '/'.
const (
	DirectoryCursorKey = "directory"        // Decimal sequence number of the last identity change applied.
	DirectoryAnchorKey = "directory-anchor" // Decimal sequence number, a space, and the DID that changed there.
	SourcePrefix       = "s/"               // + URL: decimal sequence number of the last finished event.
	ReceivedPrefix     = "h/"               // + URL: the highest decimal sequence number that a relay has received from the host.
	AuditPrefix        = "c/"               // + URL: cursor of listChangedRepos, after a complete listing has been compared.
	WebPrefix          = "w/"               // + DID: the identity of a stored did:web account, as JSON.
	UnresolvedPrefix   = "n/"               // + DID: decimal HostID of a host that listed it while its identity was unavailable.
	ListedPrefix       = "l/"               // + URL: present once the host's accounts have been backfilled.
	StaleGonePrefix    = "g/"               // + URL: present if the host was declared gone before it had confirmed an old disk.
	GoneAccountPrefix  = "a/"               // + DID: the same for one account.
	OutagePrefix       = "o/"               // + URL: since when the host fails, and whether it is dormant, as JSON.
	ComparedPrefix     = "k/"               // + URL: a confirmationState.ComparedAt, in decimal Unix microseconds.
	MarkerPrefix       = "r/"               // + HostID + "/" + DID: the repository needs a repair.
	PolicyPrefix       = "p/"               // + URL: a view's Policy, as JSON.
	QuotaPrefix        = "q/"               // + HostID: account count, and whether accounts were refused.
	MigrationPrefix    = "m/"               // + DID: decimal HostID of the host that it has migrated to beyond the account limit.
	EvidencePrefix     = "e/"               // + DID: the latest Evidence, as JSON.

	// IdentityEventPrefix + URL + " /" + a slot: the seq and the DID of an #identity event that a relay has republished.
	IdentityEventPrefix = "i/"

	// LegacyUnlistedPrefix + DID marks an account that an earlier release has stored before its host had reported it.
	LegacyUnlistedPrefix = "u/"
)

// FormatMarkerKey returns the key of a repair marker, or with an empty did the prefix of all markers of the host.
func FormatMarkerKey(hostID repostate.HostID, did ids.DID) string {
	return fmt.Sprintf("%s%016x/%s", MarkerPrefix, uint64(hostID), did)
}

// WebIndexKey is present if every stored did:web account should have its key. An earlier release stored none.
const WebIndexKey = "webIndex"
