package repostore

import (
	"bytes"
	"encoding/json"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// format2Definitions are the indexes with which every schema of format 2 starts, as formatDefinition
// describes them. That format stores a hash of the whole schema in place of a catalog.
var format2Definitions = [...]struct{ name, definition string }{
	{"likes", `0 ["app.bsky.feed.like/"] true false`},
	{"reposts", `0 ["app.bsky.feed.repost/"] true false`},
	{"replies", `0 ["app.bsky.feed.post/"] false false`},
	{"quotes", `0 ["app.bsky.feed.post/"] false false`},
	{"follows", `0 ["app.bsky.graph.follow/"] true false`},
	{"blocks", `0 ["app.bsky.graph.block/"] true false`},
	{"authorFeed", `0 ["app.bsky.feed.post/" "app.bsky.feed.repost/"] false true`},
	{"mediaFeed", `0 ["app.bsky.feed.post/"] false true`},
	{"posts", `0 ["app.bsky.feed.post/"] false true`},
	{"mentions", `0 ["app.bsky.feed.post/"] false true`},
	{"latest", `0 ["app.bsky.feed.post/"] false true`},
	{"names", `0 ["app.bsky.actor.profile/"] false true`},
}

// deriveFormat2Catalog describes a store that has accounts and no catalog. The indexes of apps are
// dropped, because their definitions are unknown, and so are all indexes of an interrupted reindexing.
func deriveFormat2Catalog(reader writeback.Iterable, encodedMetadata []byte, memberURL string) (*Catalog, error) {
	var metadata struct {
		Schema       string `json:"schema"`
		IsReindexing bool   `json:"reindexing"`
	}
	if err := json.Unmarshal(encodedMetadata, &metadata); err != nil {
		return nil, err
	}
	state := IndexReady
	if metadata.IsReindexing || metadata.Schema == "invalid" {
		state = IndexDropped
	}
	hasInvalidPost := false
	if memberURL != "" {
		var err error
		if hasInvalidPost, err = findInvalidPost(reader); err != nil {
			return nil, err
		}
	}
	catalog := &Catalog{Member: memberURL}
	for _, index := range format2Definitions {
		entry := CatalogEntry{Name: index.name, Fingerprint: hashDefinition(index.name, index.definition), State: state}
		if hasInvalidPost && strings.Contains(index.definition, format2PostPrefix) {
			entry.State = IndexDropped
		}
		catalog.Entries = append(catalog.Entries, entry)
	}
	// An account has a count for every index in which it has had an entry.
	return catalog, store.Scan(reader, store.PrefixBounds([]byte{tableAccount}), func(_, value []byte) error {
		var account account
		err := account.decode(value)
		for len(catalog.Entries) < len(account.entryCounts) {
			catalog.Entries = append(catalog.Entries, CatalogEntry{State: IndexDropped})
		}
		return err
	})
}

const format2PostPrefix = "app.bsky.feed.post/"

// findInvalidPost reports whether a stored post is outside the data model. A member of format 2 receives one
// only from an upgraded leader, and gives it entries that the current indexes would never remove.
func findInvalidPost(reader writeback.Iterable) (found bool, err error) {
	checkRow := func(key, value []byte) error {
		did, encodedPath, err := compact.DecodeDID(key[1:])
		if err != nil || !bytes.HasPrefix(encodedPath, []byte(format2PostPrefix)) {
			return err
		}
		record, err := decodeRecord(did, encodedPath, value)
		if found = err == nil && dagcbor.Validate(record.Value) != nil; found {
			return store.ErrStopScan
		}
		return err
	}
	err = store.Scan(reader, store.PrefixBounds([]byte{tableRecord}), checkRow)
	return found, err
}
