package changestream

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/viewstate"
)

// Limits on the parameters of one subscription.
const (
	MaxCollections = 100
	MaxDIDs        = 1000
)

// filter holds the parameters that select a subscription's messages.
type filter struct {
	// pathPrefixes is nil for all collections. It is sorted, as is dids, which is nil for all accounts.
	pathPrefixes []string
	dids         []ids.DID
	hasBackfill  bool
}

func parseFilter(params url.Values, stored viewstate.Collections) (filter, error) {
	result, err := newFilter(params["collection"], params["did"], MaxDIDs, stored)
	if err != nil {
		return result, err
	}
	if result.hasBackfill, err = strconv.ParseBool(cmp.Or(params.Get("backfill"), "true")); err != nil {
		return result, xrpc.InvalidRequest("backfill=%.20q is neither true nor false", params.Get("backfill"))
	}
	return result, nil
}

// newFilter refuses a collection that the view does not store, because its stream would pass for that of an empty one.
func newFilter(collections, dids []string, maxDIDs int, stored viewstate.Collections) (result filter, err error) {
	if len(collections) > MaxCollections || len(dids) > maxDIDs {
		return result, xrpc.InvalidRequest("%d collections and %d DIDs exceed the limits of %d and %d", len(collections), len(dids), MaxCollections, maxDIDs)
	}
	for _, collection := range collections {
		prefix, example := collection+"/", collection
		if strings.HasSuffix(collection, ".*") {
			prefix = strings.TrimSuffix(collection, "*")
			example = prefix + "any.name"
		}
		if _, err := syntax.ParseNSID(example); err != nil {
			return result, xrpc.InvalidRequest("collection=%.100q is neither an NSID nor a prefix such as app.bsky.feed.*", collection)
		}
		if stored.IsPartial() && !slices.ContainsFunc(stored.Stored, func(name string) bool { return strings.HasPrefix(name+"/", prefix) }) {
			return result, xrpc.NewError(http.StatusNotImplemented, "MethodNotImplemented", "this view does not store %s, but only %s; ask a full view", collection, strings.Join(stored.Stored, ", "))
		}
		result.pathPrefixes = append(result.pathPrefixes, prefix)
	}
	for _, text := range dids {
		did, err := ids.ParseDID(text)
		if err != nil {
			return result, xrpc.InvalidRequest("did: %v", err)
		}
		result.dids = append(result.dids, did)
	}
	slices.Sort(result.pathPrefixes)
	slices.Sort(result.dids)
	result.pathPrefixes, result.dids = slices.Compact(result.pathPrefixes), slices.Compact(result.dids)
	return result, nil
}

func (f filter) matchesDID(did ids.DID) bool {
	_, isListed := slices.BinarySearch(f.dids, did)
	return isListed || f.dids == nil
}

func (f filter) matchesPath(path string) bool {
	return f.pathPrefixes == nil || slices.ContainsFunc(f.pathPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
}

// computeHash identifies the selection, because a cursor says nothing about what it excluded.
func (f filter) computeHash() uint64 {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%q %q", f.pathPrefixes, f.dids)
	return hash.Sum64()
}
