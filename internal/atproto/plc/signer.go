package plc

import (
	"mumble.social/mumble/internal/atproto/signing"
)

// SignerQuery asks which of Keys signed Operation.
type SignerQuery struct {
	Operation *Operation
	Keys      []string
	Signer    string // Set by FindSigners; "" if none of Keys did.
}

// FindSigners answers every query with batched verification. It tries keys
// from the lowest priority up, because a host's key signs most operations and
// ranks last, so that the usual cost is one verification per operation.
func FindSigners(queries []SignerQuery) {
	parsedKeys := make(map[string]signing.PublicKey) // Accounts of one host share a rotation key.
	var items []signing.BatchItem
	var owners []*SignerQuery
	for attempt, hasMoreKeys := 1, true; hasMoreKeys; attempt++ {
		items, owners, hasMoreKeys = items[:0], owners[:0], false
		for index := range queries {
			query := &queries[index]
			if query.Signer != "" || attempt > len(query.Keys) {
				continue
			}
			hasMoreKeys = true
			if key, ok := parseRotationKey(parsedKeys, query.Keys[len(query.Keys)-attempt]); ok {
				items = append(items, signing.BatchItem{Key: key, Digest: query.Operation.digest, Signature: query.Operation.signature})
				owners = append(owners, query)
			}
		}
		signing.VerifyBatch(items)
		for index, query := range owners {
			if items[index].Valid {
				query.Signer = query.Keys[len(query.Keys)-attempt]
			}
		}
	}
}

// FindSigner returns the one of keys that signed the operation, or "".
func (o *Operation) FindSigner(keys []string) string {
	queries := []SignerQuery{{Operation: o, Keys: keys}}
	FindSigners(queries)
	return queries[0].Signer
}

func parseRotationKey(parsedKeys map[string]signing.PublicKey, didKey string) (signing.PublicKey, bool) {
	if key, found := parsedKeys[didKey]; found {
		return key, true
	}
	key, err := signing.ParseDIDKey(didKey)
	if err == nil {
		parsedKeys[didKey] = key
	}
	return key, err == nil
}
