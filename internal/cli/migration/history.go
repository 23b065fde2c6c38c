package migration

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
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
