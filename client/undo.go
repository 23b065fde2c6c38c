package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Unfollow deletes every follow of the account with the given handle or DID.
func (c *Client) Unfollow(ctx context.Context, actor string) (WriteResult, error) {
	did, err := c.ResolveActor(ctx, actor)
	if err != nil {
		return WriteResult{}, err
	}
	return c.deleteDuplicates(ctx, "app.bsky.graph.follow", did, func(ctx context.Context) (string, error) {
		profile, err := c.GetProfile(ctx, did)
		return profile.Viewer.Following, err
	})
}

// Unlike deletes every like of the post with the given AT URI, including those made on other devices.
func (c *Client) Unlike(ctx context.Context, postURI string) (WriteResult, error) {
	return c.deleteReactions(ctx, "app.bsky.feed.like", postURI, func(post Post) string { return post.Viewer.Like })
}

// Unrepost deletes every repost of the post with the given AT URI.
func (c *Client) Unrepost(ctx context.Context, postURI string) (WriteResult, error) {
	return c.deleteReactions(ctx, "app.bsky.feed.repost", postURI, func(post Post) string { return post.Viewer.Repost })
}

// deleteReactions resolves a handle in postURI, because a record names its subject by DID.
func (c *Client) deleteReactions(ctx context.Context, collection, postURI string, getReaction func(Post) string) (WriteResult, error) {
	parsed, err := syntax.ParseATURI(postURI)
	if err != nil {
		return WriteResult{}, fmt.Errorf("postURI=%.300q: %w", postURI, err)
	}
	did, err := c.ResolveActor(ctx, parsed.Authority().String())
	if err != nil {
		return WriteResult{}, err
	}
	postURI = "at://" + did + "/" + parsed.Path()
	return c.deleteDuplicates(ctx, collection, postURI, func(ctx context.Context) (string, error) {
		post, err := c.GetPost(ctx, postURI)
		return getReaction(post), err
	})
}

// maxTakedownReads is the number of taken-down records that an undo reads one by one. With more, it lists their collection.
const maxTakedownReads = 20

// maxProofBytes exceeds the largest record together with its tree nodes.
const maxProofBytes = 8 << 20

// waitsForWritesKey marks a context whose reads must include the last write despite Options.AllowStaleReads.
type waitsForWritesKey struct{}

// deleteDuplicates deletes the record that findRecord reads from the view, until that names no other.
// It then checks those that the view has taken down, or the whole collection if the view lags, hides the subject or names no record at all.
func (c *Client) deleteDuplicates(
	ctx context.Context, collection, subject string, findRecord func(context.Context) (uri string, err error),
) (result WriteResult, err error) {
	if err := c.requireHostHead(ctx); err != nil {
		return result, err
	}
	viewCtx := context.WithValue(ctx, waitsForWritesKey{}, true)
	for deletedURI := ""; ; {
		uri, err := findRecord(viewCtx)
		if err != nil || uri == deletedURI {
			deleted, listingErr := c.deleteListedRecords(ctx, collection, subject, result)
			if listingErr == nil && err != nil && deleted.Commit.Rev == "" && c.isAtFormerHost(ctx, err) {
				return deleted, fmt.Errorf("the account has left %s, whose copy may lack the record; sign in at its current host: %w", c.Session().Host, err)
			}
			return deleted, listingErr
		}
		if uri == "" {
			return c.deleteTakenDownRecords(viewCtx, collection, subject, result)
		}
		if syntax.ATURI(uri).Collection().String() != collection {
			return result, fmt.Errorf("the view names %.300q, expected a record of %s", uri, collection)
		}
		if result, err = c.DeleteRecord(ctx, uri); err != nil {
			return result, err
		}
		deletedURI = uri
	}
}

// deleteTakenDownRecords is deleteListedRecords for the records that the view omits.
func (c *Client) deleteTakenDownRecords(ctx context.Context, collection, subject string, result WriteResult) (WriteResult, error) {
	recordKeys, isComplete := c.listTakenDownKeys(ctx, collection)
	if !isComplete {
		return c.deleteListedRecords(ctx, collection, subject, result)
	}
	for _, recordKey := range recordKeys {
		var record struct {
			URI   string
			Value json.RawMessage
		}
		params := url.Values{"repo": {c.Session().DID}, "collection": {collection}, "rkey": {recordKey}}
		err := c.Query(ctx, "com.atproto.repo.getRecord", params, xrpc.RequireFields(&record, "uri", "value"))
		if err == nil && readSubject(record.Value) == subject {
			result, err = c.DeleteRecord(ctx, record.URI)
		}
		if HasErrorName(err, "RecordTakendown") {
			result, err = c.deleteHiddenRecord(ctx, collection, recordKey, subject, result)
		}
		if err != nil && !HasErrorName(err, "RecordNotFound") {
			return result, err
		}
	}
	return result, nil
}

// listTakenDownKeys is not complete if the view cannot answer, or has more than maxTakedownReads.
func (c *Client) listTakenDownKeys(ctx context.Context, collection string) (recordKeys []string, isComplete bool) {
	params := url.Values{"did": {c.Session().DID}, "collection": {collection}}
	for {
		var page struct {
			Cursor  string
			Records []struct{ Path string }
		}
		if c.QueryView(ctx, "social.mumble.view.listTakedownPaths", params, xrpc.RequireFields(&page, "records")) != nil {
			return nil, false
		}
		for _, record := range page.Records {
			recordKeys = append(recordKeys, strings.TrimPrefix(record.Path, collection+"/"))
		}
		if len(recordKeys) > maxTakedownReads || page.Cursor <= params.Get("cursor") {
			return recordKeys, len(recordKeys) <= maxTakedownReads && page.Cursor == ""
		}
		params.Set("cursor", page.Cursor)
	}
}

// isAtFormerHost reports whether viewErr or a Mumble host says that the identity has another key or host.
// The reference PDS also denies validDid for other reasons.
func (c *Client) isAtFormerHost(ctx context.Context, viewErr error) bool {
	var status struct {
		ValidDID         bool
		MigrationVersion string
	}
	if c.Query(ctx, "com.atproto.server.checkAccountStatus", nil, &status) == nil && (status.ValidDID || status.MigrationVersion != "") {
		return !status.ValidDID
	}
	return HasErrorName(viewErr, "BadJwtSignature")
}

// deleteListedRecords deletes the records about subject, a DID or an AT URI. It returns result if there is none.
func (c *Client) deleteListedRecords(ctx context.Context, collection, subject string, result WriteResult) (WriteResult, error) {
	params := url.Values{"repo": {c.Session().DID}, "collection": {collection}, "limit": {"100"}}
	for {
		var page struct {
			Cursor  string
			Records []struct {
				URI   string
				Value json.RawMessage
			}
			Takendown []syntax.ATURI
		}
		if err := c.Query(ctx, "com.atproto.repo.listRecords", params, xrpc.RequireFields(&page, "records")); err != nil {
			return result, err
		}
		for _, record := range page.Records {
			if readSubject(record.Value) != subject {
				continue
			}
			var err error
			if result, err = c.DeleteRecord(ctx, record.URI); err != nil {
				return result, err
			}
		}
		for _, uri := range page.Takendown {
			var err error
			if result, err = c.deleteHiddenRecord(ctx, collection, uri.RecordKey().String(), subject, result); err != nil {
				return result, err
			}
		}
		if page.Cursor == "" || page.Cursor == params.Get("cursor") {
			return result, nil
		}
		params.Set("cursor", page.Cursor)
	}
}

// deleteHiddenRecord deletes a record that the host has taken down, if it is about subject. Only its proof has its content.
func (c *Client) deleteHiddenRecord(ctx context.Context, collection, recordKey, subject string, result WriteResult) (WriteResult, error) {
	did, path := c.Session().DID, collection+"/"+recordKey
	response, err := c.Send(ctx, Request{NSID: "com.atproto.sync.getRecord", Params: url.Values{"did": {did}, "collection": {collection}, "rkey": {recordKey}}})
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	proof, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxProofBytes))
	if err != nil {
		return result, err
	}
	_, block, err := repo.CheckRecordProof(proof, path)
	if err != nil || block == nil {
		return result, err
	}
	record, _ := atdata.UnmarshalCBOR(block) // A malformed record names no subject.
	if encoded, _ := json.Marshal(record); readSubject(encoded) != subject {
		return result, nil
	}
	return c.DeleteRecord(ctx, "at://"+did+"/"+path)
}

// readSubject returns "" for a record that names no subject.
func readSubject(record json.RawMessage) string {
	var follow struct{ Subject string }
	if json.Unmarshal(record, &follow) == nil {
		return follow.Subject
	}
	var reaction struct{ Subject Ref }
	_ = json.Unmarshal(record, &reaction)
	return reaction.Subject.URI
}
