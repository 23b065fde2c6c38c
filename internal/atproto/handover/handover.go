// Package handover is the state machine of an account's move between hosts: what each host may do, and
// what the owner's client does next. It has no I/O, and all of its values are immutable.
//
// No acknowledged write is lost, because of three rules:
//   - The old host refuses writes for as long as a move that it knows of can still take effect.
//   - The client publishes a move only after the old host knows of it, and the new host has had the last copy.
//   - The new host activates only with that copy, so a delayed import of an earlier one has no lasting effect.
package handover

import (
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/plc"
)

// MaxClockSkew is how far the directory's clock may be behind that of a host or a client.
const MaxClockSkew = 10 * time.Minute

// Move stands for every operation that Signer signs with Prev as its predecessor. The directory accepts
// at most one of them, so publishing any other cancels the one that would move the account.
type Move struct {
	Prev   cid.CID `json:"prev"`
	Signer string  `json:"signer"` // A did:key.
}

// Observation is one read of the directory.
type Observation struct {
	History plc.History // Empty for a did:web, which has no moves.
	Time    time.Time   // When the read started.
	// IsNamed is set if the identity names the host in question, with a key that it holds. For a client, that is the new host.
	IsNamed bool
}

// CanTakeEffect reports whether the directory may still accept move. An operation that follows Prev
// does not prevent that if Signer outranks its signer: the move then nullifies it.
// Once the result is false, it is false for every later observation.
func (o Observation) CanTakeEffect(move Move) bool {
	if o.History.FindOperation(move.Prev) == nil {
		return move.Prev.Defined() // The observation is older than the move.
	}
	_, err := o.simulate(move)
	return err == nil
}

// simulate returns what would be observed if the directory accepted move now.
func (o Observation) simulate(move Move) (_ Observation, err error) {
	createdAtMs := max(o.Time.Add(-MaxClockSkew).UnixMilli(), o.History.Head().CreatedAt.UnixMilli()+1)
	o.History, err = o.History.Append(plc.AcceptedOperation{
		Operation: &plc.Operation{Prev: move.Prev}, Signer: move.Signer, CreatedAt: time.UnixMilli(createdAtMs),
	})
	return o, err
}
