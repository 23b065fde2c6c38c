package commit

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// A request that changes nothing has no event. Its repetition after a restore can only undo a later commit, so the next
// one publishes its digest. See journal/bugs/restore-forgets-request-ids.md.

const maxUnpublishedRequests = 100

// unpublishedRequests is the row at state.BuildUnpublishedRequestsKey after a pipeline's proposals. It requires pipeline.mutex.
type unpublishedRequests struct {
	digests  []byte
	isLoaded bool
}

func (u *unpublishedRequests) loadRow(store *state.Store, did ids.DID) (err error) {
	if !u.isLoaded {
		u.digests, err = store.ReadUnpublishedRequests(did)
		u.isLoaded = err == nil
	}
	return err
}

// hasCapacity reports whether the row stays within maxUnpublishedRequests with the IDs of parts.
func (u *unpublishedRequests) hasCapacity(parts []Request) bool {
	return len(u.digests)+len(appendDigests(nil, parts)) <= maxUnpublishedRequests*len(state.RequestDigest{})
}

// addParts makes command store the IDs of parts. It requires hasCapacity.
func (u *unpublishedRequests) addParts(command *state.Command, parts []Request) {
	if digests := appendDigests(slices.Clip(u.digests), parts); len(digests) > len(u.digests) {
		u.digests = digests
		command.Set(state.BuildUnpublishedRequestsKey(command.DID), u.digests)
	}
}

// takeDigests returns the digests, and makes command delete them.
func (u *unpublishedRequests) takeDigests(command *state.Command) (digests []byte) {
	if digests, u.digests = slices.Clip(u.digests), nil; len(digests) > 0 {
		command.Delete(state.BuildUnpublishedRequestsKey(command.DID))
	}
	return digests
}

func appendDigests(digests []byte, parts []Request) []byte {
	for _, part := range parts {
		if part.Origin.ID != "" {
			digests = append(digests, part.digest[:]...)
		}
	}
	return digests
}
