package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/testing/checker/independent"
)

// listCollection yields the path and fields of each record in a collection of the export.
func (a *auditor) listCollection(ctx context.Context, collection string) iter.Seq2[string, map[string]any] {
	return func(yield func(string, map[string]any) bool) {
		for _, path := range slices.Sorted(maps.Keys(a.export.Records)) {
			recordKey, isInCollection := strings.CutPrefix(path, collection+"/")
			if _, err := syntax.ParseRecordKey(recordKey); err != nil || !isInCollection || slices.Contains(a.result.TakenDown, path) {
				continue
			}
			// A record that does not decode is in no feed.
			if fields, err := a.export.DecodeRecord(ctx, path); err == nil && !yield(path, fields) {
				return
			}
		}
	}
}

type feedItem struct {
	Post struct {
		URI, CID string
		Author   struct{ DID string }
		Record   json.RawMessage
	}
	Reason *struct {
		URI string
		By  struct{ DID string }
	}
}

// compareAuthorFeed does not require every repost, because a view rightly hides those of deleted posts.
func (a *auditor) compareAuthorFeed(ctx context.Context) error {
	uriPrefix, shown := "at://"+a.result.DID+"/", make(map[string]bool)
	itemCount, err := visitAll(ctx, a, "app.bsky.feed.getAuthorFeed", url.Values{"actor": {a.result.DID}, "limit": {"100"}}, "feed", func(item feedItem) {
		if !matchesCID(item.Post.Record, item.Post.CID) {
			a.addDifference("the feed shows %q with a record that does not hash to its CID", item.Post.URI)
		}
		if !strings.HasPrefix(item.Post.URI, "at://"+item.Post.Author.DID+"/") {
			a.addDifference("the feed shows %q with the author %q", item.Post.URI, item.Post.Author.DID)
		}
		path, isOwnPost := strings.CutPrefix(item.Post.URI, uriPrefix)
		if isOwnPost && a.export.Records[path] != item.Post.CID || !isOwnPost && item.Reason == nil {
			a.addDifference("the feed shows %q with CID %q; the repository has %q", item.Post.URI, item.Post.CID, a.export.Records[path])
		}
		if item.Reason != nil {
			path = strings.TrimPrefix(item.Reason.URI, uriPrefix)
			repost, _ := a.export.DecodeRecord(ctx, path)
			subject, _ := repost["subject"].(map[string]any)
			if subject["uri"] != item.Post.URI || item.Reason.By.DID != a.result.DID || !strings.HasPrefix(item.Reason.URI, uriPrefix+"app.bsky.feed.repost/") {
				a.addDifference("the feed shows a repost of %q by %q that the repository lacks", item.Post.URI, item.Reason.By.DID)
			} else if !isOwnPost && subject["cid"] != item.Post.CID {
				a.result.Unverified = append(a.result.Unverified, item.Post.URI)
			}
		}
		if shown[path] {
			a.addDifference("the feed repeats %q", path)
		}
		shown[path] = true
	})
	if err != nil {
		return err
	}
	a.result.FeedItemCount = itemCount
	for path, post := range a.listCollection(ctx, "app.bsky.feed.post") {
		_, hasText := post["text"].(string)
		createdAt, _ := post["createdAt"].(string)
		if _, err := syntax.ParseDatetime(createdAt); hasText && err == nil && !shown[path] {
			a.addDifference("the feed lacks %q", path)
		}
	}
	return nil
}

func (a *auditor) compareFollows(ctx context.Context) error {
	unlisted := make(map[string]bool)
	for _, follow := range a.listCollection(ctx, "app.bsky.graph.follow") {
		subject, _ := follow["subject"].(string)
		if _, err := syntax.ParseDID(subject); err == nil {
			unlisted[subject] = true
		}
	}
	_, err := visitAll(ctx, a, "app.bsky.graph.getFollows", url.Values{"actor": {a.result.DID}, "limit": {"100"}}, "follows", func(profile struct{ DID string }) {
		if !unlisted[profile.DID] {
			a.addDifference("the view lists a follow of %q that the repository lacks, or lists it twice", profile.DID)
		}
		delete(unlisted, profile.DID)
	})
	if err != nil {
		return err
	}
	for _, did := range slices.Sorted(maps.Keys(unlisted)) {
		a.addDifference("the view lacks the follow of %s", did)
	}
	return nil
}

// matchesCID reports whether record hashes to expectedCID, as it is or without a view's marks of invalid legacy blobs.
func matchesCID(record []byte, expectedCID string) bool {
	computed, _ := independent.HashRecord(record)
	if computed != expectedCID {
		computed, _ = independent.HashRecord(bytes.ReplaceAll(record, []byte(`,"$invalid":true,"mimeType":`), []byte(`,"mimeType":`)))
	}
	return computed == expectedCID
}
