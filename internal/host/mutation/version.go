package mutation

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

func buildMigrationVersionKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'M') }

// ReadMigrationVersion returns the value that handover.ExpectedVersionHeader must have.
func (m *Mutator) ReadMigrationVersion(did ids.DID) (ids.TID, error) {
	row, err := m.store.ReadRow(buildMigrationVersionKey(did))
	if row == nil {
		return 0, err
	}
	return ids.ParseTID(string(row))
}

// AdvanceMigrationVersion makes change invalidate every request that expects the current version.
func (m *Mutator) AdvanceMigrationVersion(change *commit.Change) error {
	version, err := m.ReadMigrationVersion(change.DID)
	change.Set(buildMigrationVersionKey(change.DID), m.committer.Clock.NewRevision(version).Append(nil))
	return err
}

// checkExpectedVersion enforces the handover.ExpectedVersionHeader of r, if it has one. The caller holds up the writes of did.
func (m *Mutator) checkExpectedVersion(r *http.Request, did ids.DID) error {
	expected := r.Header.Get(handover.ExpectedVersionHeader)
	if expected == "" {
		return nil
	}
	version, err := m.ReadMigrationVersion(did)
	if err != nil {
		return err
	}
	if expected != version.String() {
		return xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "%s is %.40q, but the migrationVersion of checkAccountStatus is now %s",
			handover.ExpectedVersionHeader, expected, version)
	}
	return nil
}
