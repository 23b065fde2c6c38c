package migration

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/platform/netclient"
)

// ListSigningKeys returns every key that has been the identity's, newest first.
func ListSigningKeys(history plc.History) (keys []signing.PublicKey) {
	for _, operation := range slices.Backward(history.Operations) {
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// findRecoveryBase returns the operation that a recovery with a rotation key must follow, or nil if the directory
// accepts none. That is the latest one, unless the key can nullify an operation that removed or outranked it.
func findRecoveryBase(o handover.Observation, didKey string) (base *plc.Operation) {
	for _, ancestor := range o.History.ListAncestors() {
		if !o.CanTakeEffect(handover.Move{Prev: ancestor.CID, Signer: didKey}) {
			continue
		}
		earlierKeys := listHigherKeys(ancestor.Operation, didKey)
		if base == nil || slices.ContainsFunc(listHigherKeys(base, didKey), func(key string) bool { return !slices.Contains(earlierKeys, key) }) {
			base = ancestor.Operation
		}
	}
	return base
}

// listHigherKeys returns the rotation keys of operation that outrank didKey, which it must list.
func listHigherKeys(operation *plc.Operation, didKey string) []string {
	return operation.Data.RotationKeys[:slices.Index(operation.Data.RotationKeys, didKey)]
}

// SelectRotationKey returns the one of keys that gives the most control over the identity. It returns false if
// the directory accepts the signature of none, so a key that has been replaced is never selected.
func SelectRotationKey(history plc.History, keys []signing.PrivateKey) (selected signing.PrivateKey, found bool) {
	o, bestRank := handover.Observation{History: history, Time: time.Now()}, 0
	for _, key := range keys {
		didKey := key.Public().DIDKey()
		base := findRecoveryBase(o, didKey)
		if base == nil {
			continue
		}
		rank := len(listHigherKeys(base, didKey))
		if !found || rank < bestRank || rank == bestRank && base.CID == history.Head().CID {
			selected, found, bestRank = key, true, rank
		}
	}
	return selected, found
}

func isHost(data plc.Data, hostURL string) bool {
	normalized, _ := netclient.NormalizeURL(data.Host()) // A malformed URL equals no host.
	return normalized == hostURL
}

// IsInterim reports whether no host holds the signing key of data, because a recovery has only revoked the old host.
// rotationKey is the user's, and saved is the unfinished migration, or nil.
func IsInterim(did ids.DID, data plc.Data, rotationKey signing.PrivateKey, saved *State) bool {
	hostURL, _ := netclient.NormalizeURL(data.Host())
	return data.HasInterimMarker() || saved != nil && saved.HasRevokedSource(data) ||
		rotationKey.Defined() && data.SigningKey() == deriveInterimKey(rotationKey, did, hostURL).Public().DIDKey()
}

// FindInterimKey returns the signing key of data if one of rotationKeys has derived it for a recovery to one of hostURLs. Otherwise the result is undefined.
func FindInterimKey(did ids.DID, data plc.Data, rotationKeys []signing.PrivateKey, hostURLs []string) signing.PrivateKey {
	for _, rotationKey := range rotationKeys {
		for _, hostURL := range hostURLs {
			if key := deriveInterimKey(rotationKey, did, hostURL); key.Public().DIDKey() == data.SigningKey() {
				return key
			}
		}
	}
	return signing.PrivateKey{}
}

// nameKeptRev returns the data of the operation after base, which continues the repository from the revision rev. Views take a
// revision that an earlier operation has named for a mere repetition, and apply every earlier move to the copy. The operation
// says so where either would be wrong.
func (m *migration) nameKeptRev(data plc.Data, base *plc.Operation, rev ids.TID) plc.Data {
	data = data.WithKeptRev(rev)
	if base.Data.SigningKey() == m.deriveInterimKey().Public().DIDKey() && base.Data.Host() == data.Host() && base.Data.KeptRev() == rev {
		return data // The interim operation was the move.
	}
	operations := m.observation.History.Operations
	signerIndex := len(operations) - 1
	if head, err := backup.ReadHead(m.BackupDirectory); err == nil && head.Commit.Rev == rev {
		for index, operation := range operations {
			if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && head.Commit.Verify(key) == nil {
				signerIndex = index
			}
		}
	}
	signer := operations[signerIndex]
	isRepeated := slices.ContainsFunc(operations, func(earlier plc.AcceptedOperation) bool { return earlier.Data.KeptRev() == rev })
	hasMovedSince := slices.ContainsFunc(operations[signerIndex:], func(later plc.AcceptedOperation) bool {
		return later.Data.Host() != signer.Data.Host() || later.Data.KeptRev() != 0 && later.Data.KeptRev() != signer.Data.KeptRev()
	})
	if isRepeated || hasMovedSince {
		return data.WithCopyEpoch(base.CID, ids.NewTID(signer.CreatedAt, 0))
	}
	return data
}
