package backend

import (
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/state"
)

// EraseAccount makes change keep only the DID and a takedown. The next garbage collection deletes the blobs.
func EraseAccount(change *commit.Change) {
	current := change.Current
	change.Account = &state.Account{DID: current.DID, Takendown: current.Takendown, RevisionFloor: current.Rev}
	_ = change.Account.Apply(handover.Erased{}) // It is valid in every phase.
	change.Head = &state.Head{}
	change.DeletePrefix(current.Storage.Prefix())
	change.DeletePrefix(state.DetailsKey(current.DID))
	change.Delete(state.PreferencesKey(current.DID))
	change.Delete(state.SeenAtKey(current.DID))
	change.Delete(state.SignupKey(current.DID))
	directoryclient.ForgetOperations(change.Command)
}

// DeleteAccount is EraseAccount, but also keeps the takedowns of records and blobs, which apply if the DID is created here again.
func (b *Backend) DeleteAccount(change *commit.Change) error {
	details, err := b.Store.ReadDetails(change.DID)
	if EraseAccount(change); err != nil || len(details.Takedowns) == 0 {
		return err
	}
	return change.SetDetails(state.Details{Takedowns: details.Takedowns})
}
