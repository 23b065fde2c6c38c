// Package identity answers which key and host an account has now.
//
// A Replica is a validated local copy of the directory, for the commit path. Its
// barrier orders an input after every identity change that the directory had
// acknowledged when the input arrived. A Resolver looks up single identities
// and handles over the network. Both are safe for concurrent use; a Replica's
// goroutines belong to its Run method.
package identity

import (
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
)

// ErrNotFound reports a DID that does not exist.
var ErrNotFound = plc.ErrNotFound

// Identity is the current state of a DID. It is comparable.
type Identity struct {
	DID ids.DID
	// Epoch is the CID of the last operation that changed SigningKey, Host or
	// Tombstoned. For did:web it is a hash of the key and the host.
	Epoch      cid.CID
	SigningKey signing.PublicKey // Undefined if the identity has no usable key.
	Host       string            // A normalized URL, or "" if the identity has no usable host.
	Handle     string            // Claimed and normalized but not verified, or "".
	Tombstoned bool
	// KeyReused reports that another host may hold SigningKey, because this
	// DID once bound the key to it. A did:web has no history, so this is always true of one.
	KeyReused bool
	// Rotated reports that there may have been an earlier epoch. It is always true of a did:web.
	Rotated bool
	// Seq is the directory sequence number of the last operation. It is 0 for a did:web and from a Resolver.
	Seq int64
}

// binding is a signing key together with a host that has held it.
type binding struct {
	key  signing.PublicKey
	host string
}

// history derives epochs from the successive states of one DID.
type history struct {
	Identity
	// formerBindings are those of all earlier epochs, nullified ones included, without duplicates.
	formerBindings []binding
}

// advance applies the next state, which is named stateID if it starts an epoch.
func (h *history) advance(stateID cid.CID, next Identity) {
	h.Handle = next.Handle
	current := binding{h.SigningKey, h.Host}
	if h.Epoch.Defined() && current == (binding{next.SigningKey, next.Host}) && h.Tombstoned == next.Tombstoned {
		return
	}
	if current.key.Defined() && !slices.Contains(h.formerBindings, current) {
		h.formerBindings = append(h.formerBindings, current)
	}
	h.Rotated = h.Epoch.Defined()
	h.Epoch, h.SigningKey, h.Host, h.Tombstoned = stateID, next.SigningKey, next.Host, next.Tombstoned
	h.KeyReused = slices.ContainsFunc(h.formerBindings, func(former binding) bool {
		return former.key == h.SigningKey && former.host != h.Host
	})
}

// extractState returns the fields of Identity that one operation determines by itself.
func extractState(operation *plc.Operation) Identity {
	key, _ := signing.ParseDIDKey(operation.Data.SigningKey()) // An unsupported key verifies nothing.
	state := normalizeState(key, operation.Data.Host(), operation.Data.Handle())
	state.Tombstoned = operation.IsTombstone()
	return state
}

// normalizeState leaves out a malformed host or handle, which a directory accepts.
func normalizeState(key signing.PublicKey, hostURL, handle string) Identity {
	state := Identity{SigningKey: key, Host: NormalizeHostURL(hostURL)}
	if parsed, err := syntax.ParseHandle(handle); err == nil {
		state.Handle = parsed.Normalize().String()
	}
	return state
}

// maxHostURLBytes holds a scheme, the longest DNS name and a port.
const maxHostURLBytes = 300

// NormalizeHostURL returns the normalized form of a host's URL that a peer has named, or "" if it is unusable.
func NormalizeHostURL(text string) string {
	hostURL, err := netclient.NormalizeURL(text)
	if err != nil || len(hostURL) > maxHostURLBytes {
		return ""
	}
	return hostURL
}
