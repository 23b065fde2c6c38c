package bsky

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxGateLists is the lexicon's limit on the rules of a threadgate.
const maxGateLists = 5

// Gate is a threadgate or a postgate. The zero value stands for none, and permits everything.
type Gate struct {
	// IsRestricted means that only the post's author, and the accounts that the other fields allow,
	// may reply (threadgate) or quote (postgate).
	IsRestricted                                     bool
	AllowsMentioned, AllowsFollowers, AllowsFollowed bool
	AllowedLists                                     []string

	// excluded is the array of the hidden replies, or of the detached quotes.
	excluded dagcbor.Value
	// startTime is the createdAt from which the rules apply.
	startTime int64
}

// GetGateURI returns the URI of a post's record in ThreadgateCollection or PostgateCollection.
func GetGateURI(collection, postURI string) string {
	did, path := SplitURI(postURI)
	return FormatURI(did, collection+strings.TrimPrefix(path, PostCollection))
}

// ParseGate returns false if record, which is at GetGateURI of postURI, is not a gate of that post.
func ParseGate(record viewstate.Record, postURI string) (gate Gate, isValid bool) {
	value := dagcbor.Value(record.Value)
	if len(value) > MaxRecordBytes || string(value.Get("post").TextBytes()) != postURI {
		return Gate{}, false
	}
	// A client that edits a gate renews its createdAt, whereas SortTime is that of the first version.
	gate.startTime = getClaimedTime(&record)
	if record.Collection() == ThreadgateCollection {
		gate.excluded = value.Get("hiddenReplies")
		gate.parseReplyRules(value.Get("allow"))
		return gate, true
	}
	gate.excluded = value.Get("detachedEmbeddingUris")
	for rule := range value.Get("embeddingRules").Items() {
		gate.IsRestricted = gate.IsRestricted || string(rule.Get("$type").TextBytes()) == PostgateCollection+"#disableRule"
	}
	return gate, true
}

func (g *Gate) parseReplyRules(rules dagcbor.Value) {
	g.IsRestricted = rules.Kind() == dagcbor.KindArray
	for rule := range rules.Items() {
		switch string(rule.Get("$type").TextBytes()) {
		case ThreadgateCollection + "#mentionRule":
			g.AllowsMentioned = true
		case ThreadgateCollection + "#followerRule":
			g.AllowsFollowers = true
		case ThreadgateCollection + "#followingRule":
			g.AllowsFollowed = true
		case ThreadgateCollection + "#listRule":
			if uri := rule.Get("list").Text(); len(g.AllowedLists) < maxGateLists && IsURIIn(ListCollection, uri) {
				g.AllowedLists = append(g.AllowedLists, uri)
			}
		}
	}
}

// getClaimedTime returns the createdAt of record, or else the time of its key, or zero. Unlike its SortTime, that is the same in every view.
func getClaimedTime(record *viewstate.Record) int64 {
	if createdAt, err := time.Parse(time.RFC3339, dagcbor.Value(record.Value).Get("createdAt").Text()); err == nil {
		return createdAt.UnixMicro()
	}
	keyTime, _ := parseKeyTime(record.Path)
	return keyTime
}

func parseKeyTime(path string) (unixMicroseconds int64, isTID bool) {
	_, recordKey, _ := strings.Cut(path, "/")
	key, err := ids.ParseTID(recordKey)
	if err != nil {
		return 0, false
	}
	return key.Time().UnixMicro(), true
}

// RestrictsKey reports whether the rules apply to any record at path, because its key is no TID from before the gate.
func (g *Gate) RestrictsKey(path string) bool {
	keyTime, isTID := parseKeyTime(path)
	return g.IsRestricted && (!isTID || keyTime >= g.startTime)
}

// Restricts reports whether the rules apply to record, a reply or a quote. They spare one that was created between
// the gated post and the gate, and whose key is a TID from before the gate.
func (g *Gate) Restricts(record, gated *viewstate.Record) bool {
	claimedTime := getClaimedTime(record)
	return g.RestrictsKey(record.Path) || g.IsRestricted && (claimedTime >= g.startTime || claimedTime <= getClaimedTime(gated))
}

// Excludes reports whether the gate hides the reply, or detaches the quote, at uri.
func (g *Gate) Excludes(uri string) bool {
	if len(g.excluded) < len(uri) || !bytes.Contains(g.excluded, []byte(uri)) {
		return false
	}
	for excluded := range g.excluded.Items() {
		if string(excluded.TextBytes()) == uri {
			return true
		}
	}
	return false
}

// HasMention reports whether a facet of post mentions did.
func HasMention(post dagcbor.Value, did ids.DID) bool {
	return slices.ContainsFunc(ListFeatures(post, mentionFeature), func(feature dagcbor.Value) bool {
		return ids.DID(feature.Get("did").TextBytes()) == did
	})
}

func extractGateAuthor(record viewstate.Record, emit emitFunc) { emit(string(record.DID), nil) }
