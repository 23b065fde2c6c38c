package migration

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
)

// listSigningKeys returns every key that has been the identity's, newest first.
func listSigningKeys(history plc.History) (keys []signing.PublicKey) {
	for _, operation := range slices.Backward(history.Operations) {
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// findLatestWithKey returns the newest operation that is not nullified and lists a rotation key, or nil.
func findLatestWithKey(history plc.History, didKey string) *plc.Operation {
	for _, ancestor := range history.ListAncestors() {
		if slices.Contains(ancestor.Data.RotationKeys, didKey) {
			return ancestor.Operation
		}
	}
	return nil
}

// SelectRotationKey returns the one of keys that the identity listed most
// recently, at the highest priority. It returns false if it never listed any.
func SelectRotationKey(ctx context.Context, directory plc.Client, did ids.DID, keys []signing.PrivateKey) (signing.PrivateKey, bool, error) {
	history, err := directory.FetchHistory(ctx, did)
	if err != nil {
		return signing.PrivateKey{}, false, err
	}
	keyByDIDKey := make(map[string]signing.PrivateKey)
	for _, key := range keys {
		keyByDIDKey[key.Public().DIDKey()] = key
	}
	for _, operation := range slices.Backward(history.Operations) {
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
