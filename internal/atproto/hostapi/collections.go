package hostapi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// MethodListReposByCollection is the standard listing of the accounts that have records in a collection.
const MethodListReposByCollection = "com.atproto.sync.listReposByCollection"

const (
	// MaxCollections is the number of collections in one filter.
	MaxCollections = 64
	// AccountHashBytes is the size of an encoded result of HashAccount, which is big-endian.
	AccountHashBytes = 4
)

// HashAccount returns the CRC-32 (IEEE) of did. Filters name accounts by it, so a collision only adds an account to a result.
func HashAccount(did ids.DID) uint32 { return crc32.ChecksumIEEE([]byte(did)) }

// AppendAccountHash appends the encoded form of hash.
func AppendAccountHash(dst []byte, hash uint32) []byte {
	return binary.BigEndian.AppendUint32(dst, hash)
}

// DecodeAccountHashes reverses AppendAccountHash, and ignores an incomplete last hash.
func DecodeAccountHashes(encoded []byte) (hashes []uint32) {
	for ; len(encoded) >= AccountHashBytes; encoded = encoded[AccountHashBytes:] {
		hashes = append(hashes, binary.BigEndian.Uint32(encoded))
	}
	return hashes
}

// CheckCollections returns an error unless collections has at most MaxCollections NSIDs.
func CheckCollections(collections []string) error {
	if len(collections) > MaxCollections {
		return fmt.Errorf("there are %d collections, expected at most %d", len(collections), MaxCollections)
	}
	for _, collection := range collections {
		if _, err := syntax.ParseNSID(collection); err != nil {
			return fmt.Errorf("the collection %.100q is not an NSID", collection)
		}
	}
	return nil
}

// CollectionRepo is an element of CollectionRepos.
type CollectionRepo struct {
	DID ids.DID `json:"did"`
}

// CollectionRepos is one page of MethodListReposByCollection. Only the absence of Cursor ends the listing.
type CollectionRepos struct {
	Repos  []CollectionRepo `json:"repos"`
	Cursor string           `json:"cursor,omitempty"`
}

// ParseCollectionListing returns the parameters "collection" and "limit" of MethodListReposByCollection.
func ParseCollectionListing(query url.Values) (collection string, limit int, err error) {
	const defaultLimit, maxLimit = 500, 2000
	collection = query.Get("collection")
	if err := CheckCollections([]string{collection}); err != nil {
		return "", 0, xrpc.InvalidRequest("%v", err)
	}
	limit, err = xrpc.ParseLimit(query, defaultLimit, maxLimit)
	return collection, limit, err
}

// ListReposByCollection returns one page of MethodListReposByCollection, which the reference PDS does not serve.
func (c Client) ListReposByCollection(ctx context.Context, collection, cursor string, limit int) (CollectionRepos, error) {
	params := buildPageParams(cursor, limit)
	params.Set("collection", collection)
	return query[CollectionRepos](ctx, c, MethodListReposByCollection, params, "repos")
}

// MayHaveCollections asks com.atproto.repo.describeRepo, which every host serves, whether an account has records in one of
// collections. It returns true if the host cannot describe this account, and an error if it answers for none at present.
func (c Client) MayHaveCollections(ctx context.Context, did ids.DID, collections []string) (bool, error) {
	description, err := query[struct{ Collections []string }](ctx, c, "com.atproto.repo.describeRepo", url.Values{"repo": {string(did)}}, "collections")
	if refusal, isRefusal := errors.AsType[*xrpc.Error](err); isRefusal && refusal.Status != http.StatusTooManyRequests && refusal.Status <= http.StatusNotImplemented {
		return true, nil
	}
	return slices.ContainsFunc(description.Collections, func(collection string) bool { return slices.Contains(collections, collection) }), err
}
