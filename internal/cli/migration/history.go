package migration

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
)

// history is the validated audit log of an identity, which is never empty.
type history []*plc.Operation

func fetchHistory(ctx context.Context, directory plc.Client, did ids.DID) (history, error) {
	entries, err := directory.FetchAuditLog(ctx, did)
	if err != nil {
		return nil, err
	}
	return plc.ValidateLog(did, entries)
}

func (h history) getHead() *plc.Operation {
	return h[len(h)-1]
}

// listSigningKeys returns every key that has been the identity's, newest first.
func (h history) listSigningKeys() (keys []signing.PublicKey) {
	for _, operation := range slices.Backward(h) {
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// findLatestWithKey returns the newest operation that is not nullified and lists a rotation key, or nil.
func (h history) findLatestWithKey(didKey string) *plc.Operation {
	inForce := h.getHead().CID
	for _, operation := range slices.Backward(h) {
		if operation.CID != inForce {
			continue
		}
		if slices.Contains(operation.Data.RotationKeys, didKey) {
			return operation
		}
		inForce = operation.Prev
	}
	return nil
}

// SelectRotationKey returns the one of keys that the identity listed most
// recently, at the highest priority. It returns false if it never listed any.
func SelectRotationKey(ctx context.Context, directory plc.Client, did ids.DID, keys []signing.PrivateKey) (signing.PrivateKey, bool, error) {
	history, err := fetchHistory(ctx, directory, did)
	if err != nil {
		return signing.PrivateKey{}, false, err
	}
	keyByDIDKey := make(map[string]signing.PrivateKey)
	for _, key := range keys {
		keyByDIDKey[key.Public().DIDKey()] = key
	}
	for _, operation := range slices.Backward(history) {
		for _, didKey := range operation.Data.RotationKeys {
			if key, found := keyByDIDKey[didKey]; found {
				return key, true, nil
			}
		}
	}
	return signing.PrivateKey{}, false, nil
}

func isHost(data plc.Data, hostURL string) bool {
	normalized, _ := netclient.NormalizeURL(data.Host()) // A malformed URL equals no host.
	return normalized == hostURL
}
