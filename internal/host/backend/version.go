package backend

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
func (b *Backend) ReadMigrationVersion(did ids.DID) (ids.TID, error) {
	row, err := b.Store.ReadRow(buildMigrationVersionKey(did))
	if row == nil {
		return 0, err
	}
	return ids.ParseTID(string(row))
}

// AdvanceMigrationVersion makes change invalidate every request that expects the current version.
func (b *Backend) AdvanceMigrationVersion(change *commit.Change) error {
	version, err := b.ReadMigrationVersion(change.DID)
	change.Set(buildMigrationVersionKey(change.DID), b.Committer.Clock.NewRevision(version).Append(nil))
	return err
}

// CheckMigrationVersion enforces the handover.ExpectedVersionHeader of r, if it has one, and then advances the version.
func (b *Backend) CheckMigrationVersion(r *http.Request, change *commit.Change) error {
	if r.Header.Get(handover.ExpectedVersionHeader) == "" {
		return nil
	}
	if err := b.CheckExpectedVersion(r, change.DID); err != nil {
		return err
	}
	return b.AdvanceMigrationVersion(change)
}

// CheckExpectedVersion enforces the handover.ExpectedVersionHeader of r, if it has one. The caller holds up the writes of did.
func (b *Backend) CheckExpectedVersion(r *http.Request, did ids.DID) error {
	expected := r.Header.Get(handover.ExpectedVersionHeader)
	if expected == "" {
		return nil
	}
	version, err := b.ReadMigrationVersion(did)
	if err != nil {
		return err
	}
	if expected != version.String() {
		return xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "%s is %.40q, but the migrationVersion of checkAccountStatus is now %s",
			handover.ExpectedVersionHeader, expected, version)
	}
	return nil
}
